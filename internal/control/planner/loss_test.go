package planner

import (
	"slices"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// planWithConsent returns the report of a recovery that accepts data loss.
func planWithConsent(t *testing.T, shardView Shard) adminapi.Recovery {
	t.Helper()
	plan, err := PlanRecovery(adminapi.Request{AcceptDataLoss: true}, shardView, nil)
	if err != nil {
		t.Fatal(err)
	}
	return plan.Report
}

func TestFenceKeepsEvidenceOfVotersOutsideClusterFile(t *testing.T) {
	shardView := loseStore(setCondition(newShard(0), Down, "east-reader0", "east-reader1"))
	shardView = changeHealth(shardView, "v1", func(health *Health) { health.Status.Children = []string{"v2", "v6"} })
	shardView = changeHealth(shardView, "v2", func(health *Health) { health.Status.Primary = "east-reader0" })
	for id := range shardView.Health {
		shardView = changeHealth(shardView, id, func(health *Health) {
			fenced := health.Status.Status
			fenced.Role, fenced.Primary, fenced.Children = shard.RoleReader, "", nil
			health.Status.Status = KeepEvidence(fenced, health.Status.Status)
		})
	}
	if report, expected := planWithConsent(t, shardView), []string{"east-reader0", "v6"}; !slices.Equal(report.MissingVoters, expected) {
		t.Errorf("MissingVoters=%v; expected %v", report.MissingVoters, expected)
	}
}

func TestRevisedRecoveryKeepsAcceptedRisk(t *testing.T) {
	const voterID = "east-reader0" // Only the accepted report names it as a voter.
	answering := loseStore(newShard(0))
	unreachable, history := setCondition(answering, Down, voterID), answering.Health["v1"].Status.History
	missing := adminapi.Recovery{History: history, MissingVoters: []string{voterID}}
	lostCommits := adminapi.Recovery{History: history, KnownLostCount: 7}
	lostGeneration := adminapi.Recovery{History: history, MissingVoters: []string{voterID}, LostEpoch: gtid.Epoch(1).NextGeneration()}
	for _, testCase := range []struct {
		name               string
		shardView          Shard
		accepted, expected adminapi.Recovery
	}{
		{"missing voter is unreachable", unreachable, missing, missing},
		{"missing voter answers", answering, missing, adminapi.Recovery{}},
		{"restarted voter is unreachable", unreachable, adminapi.Recovery{History: history, RestartedVoters: []string{voterID}}, missing},
		{"no node has the lost commits", answering, lostCommits, lostCommits},
		{"a node has the lost commits", extendLog(answering, "v2", gtid.GTID{Epoch: 1, Sequence: history.Last().Sequence + 7}), lostCommits, adminapi.Recovery{}},
		{"no node has the lost generation", unreachable, lostGeneration, lostGeneration},
	} {
		testCase.shardView.AcceptedRecovery = testCase.accepted
		report, expected := planWithConsent(t, testCase.shardView), testCase.expected
		if !slices.Equal(report.MissingVoters, expected.MissingVoters) || report.KnownLostCount != expected.KnownLostCount || report.LostEpoch != expected.LostEpoch {
			t.Errorf("%s: report=%+v; expected the risk of %+v", testCase.name, report, expected)
		}
	}
}
