package planner

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// confirmedRequest accepts data loss, and confirms that every unreachable node of newShard, and a voter outside it, is stopped.
var confirmedRequest = adminapi.Request{AcceptDataLoss: true, ConfirmStopped: []string{"home", "east", "west", "v6"}}

// planWithConsent returns the report of a recovery that accepts data loss.
func planWithConsent(t *testing.T, shardView Shard) adminapi.Recovery {
	t.Helper()
	plan, err := PlanRecovery(confirmedRequest, shardView, nil)
	if err != nil {
		t.Fatal(err)
	}
	return plan.Report
}

func TestFenceKeepsEvidenceOfVotersOutsideClusterFile(t *testing.T) {
	shardView := loseStore(setCondition(newShardWithOldStore(), Down, "east-reader0", "east-reader1"))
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

// expectConsentAndWarning fails the test unless a recovery of shardView needs consent, and warns of lost writes.
func expectConsentAndWarning(t *testing.T, shardView Shard) adminapi.Recovery {
	t.Helper()
	if _, err := PlanRecovery(adminapi.Request{}, shardView, nil); !errors.Is(err, ErrConsentRequired) {
		t.Errorf("PlanRecovery() = %v; expected ErrConsentRequired", err)
	}
	plan, err := PlanRecovery(confirmedRequest, shardView, nil)
	if text := strings.Join(DescribeRecovery(shardView, plan), "\n"); err != nil || !strings.Contains(text, "may be lost") || len(plan.Report.FencedQuorum) > 0 {
		t.Errorf("the recovery has error=%v and description=%q; expected a warning, and no fenced quorum", err, text)
	}
	return plan.Report
}

// newShardWithOldStore returns a shard whose voters have all caught up and report their membership, with a restored store.
func newShardWithOldStore() Shard {
	shardView := newShard(0)
	shardView.Restored = true
	for _, id := range voterIDs {
		shardView = changeHealth(shardView, id, func(health *Health) {
			health.Status.Membership = durability.Membership{Current: shardView.Record.Configuration}
		})
	}
	return shardView
}

func TestRecoveryOfOldStoreReportsLossOfLaterGeneration(t *testing.T) {
	const witnessID = "east-reader0"
	epoch := gtid.Epoch(1).NextGeneration() + 7
	oldStore := newShardWithOldStore()
	if report := planWithConsent(t, oldStore); describeRisk(report) != "" {
		t.Fatalf("report=%+v without a witness; expected no risk", report)
	}
	withPromise := changeHealth(oldStore, witnessID, func(health *Health) { health.Status.Durable.PromisedEpoch = epoch })
	withOrigin := setOrigin(oldStore, witnessID, shard.Origin{StoreID: "forced", Epoch: epoch})
	unlisted := oldStore
	unlisted.Restored, unlisted.Unlisted = false, map[string]Health{"added": withOrigin.Health[witnessID]}
	for name, shardView := range map[string]Shard{"promise": withPromise, "origin": withOrigin, "lost store": loseStore(withOrigin), "unlisted witness": unlisted} {
		t.Run(name, func(t *testing.T) {
			if report := expectConsentAndWarning(t, shardView); report.LostEpoch != epoch {
				t.Errorf("report=%+v; expected lost_epoch=%d", report, epoch)
			}
		})
	}
}

func TestRecoveryOfOldStoreContinuesFromRestartedNodeOfLaterGeneration(t *testing.T) {
	epoch := gtid.Epoch(1).NextGeneration() + 7
	for _, id := range []string{"v5", "east-reader0"} {
		shardView := extendLog(setOrigin(newShardWithOldStore(), id, shard.Origin{StoreID: "forced", Epoch: epoch}), id, gtid.GTID{Epoch: epoch + 1, Sequence: 101})
		shardView = changeHealth(shardView, id, func(health *Health) { health.Status.ReplicaStartedAt = health.Status.CurrentAt.Add(time.Second) })
		if report := expectConsentAndWarning(t, shardView); report.Source != id {
			t.Errorf("report=%+v; expected source=%s", report, id)
		}
	}
}

// startRecovery returns shardView with the record and the layout of a recovery that has no primary yet. The reachable nodes have booted from it.
func startRecovery(t *testing.T, shardView Shard) Shard {
	t.Helper()
	plan, err := PlanRecovery(confirmedRequest, shardView, nil)
	if err != nil {
		t.Fatal(err)
	}
	origin := shard.Origin{StoreID: "recovered", Epoch: plan.Record.Epoch + 7}
	shardView.Record, shardView.Layout, shardView.Restored = plan.Record, plan.Layout, false
	shardView.Record.Revision, shardView.Record.StoreID, shardView.Record.Origin = 2, origin.StoreID, &origin
	for id, health := range shardView.Health {
		if health.Reachable {
			shardView = changeHealth(setOrigin(shardView, id, origin), id, func(health *Health) {
				health.Status.Role, health.Status.Primary, health.Status.Membership = plan.Layout.Nodes[id].Role, "", durability.Membership{}
			})
		}
	}
	return shardView
}

func TestRepeatedLosslessRecoveryNeedsNoConsent(t *testing.T) {
	shardView := newShardWithOldStore()
	shardView.Layout.FormatVersion = shard.MaxFormatVersion
	if plan, err := PlanRecovery(adminapi.Request{}, startRecovery(t, shardView), nil); err != nil {
		t.Errorf("PlanRecovery() = %+v, %v; expected no risk", plan.Report, err)
	}
}

func TestRepeatedRecoveryWarnsOfVotersThatFirstOneReplaced(t *testing.T) {
	shardView := startRecovery(t, loseStore(setCondition(newShard(0), Down, voterIDs...)))
	if report := expectConsentAndWarning(t, shardView); !slices.Equal(report.MissingVoters, voterIDs) {
		t.Errorf("MissingVoters=%v; expected %v", report.MissingVoters, voterIDs)
	}
}

// The cluster file has outdated roles, and the fence of a canceled command has erased the name of the primary.
func TestRepeatedRecoveryWarnsOfUnreachableNodesWithUnknownRoles(t *testing.T) {
	unreachableIDs := []string{"east-reader0", "east-relay1"}
	shardView := loseStore(setCondition(newShard(0), Down, unreachableIDs...))
	for id := range shardView.Health {
		shardView = changeHealth(shardView, id, func(health *Health) { health.Status.Role, health.Status.Primary = shard.RoleReader, "" })
	}
	if report := expectConsentAndWarning(t, shardView); !slices.Equal(report.MissingVoters, unreachableIDs) {
		t.Errorf("MissingVoters=%v; expected %v", report.MissingVoters, unreachableIDs)
	}
	// The command that has fenced them knew the roles.
	if shardView.AcceptedRecovery.Source = "v1"; describeRisk(planWithConsent(t, shardView)) != "" {
		t.Error("the fence has added a risk to its own recovery")
	}
}

// The voters have moved to east, which is lost. Only v5, which has missed that, reports a membership.
func TestObsoleteMembershipProvesNoRevocation(t *testing.T) {
	shardView := newShardWithOldStore()
	shardView.Restored = false
	for _, member := range shardView.Record.AckSet {
		shardView = changeHealth(shardView, member.ID, func(health *Health) { health.Status.Inherited = []string{member.Incarnation} })
	}
	withoutPrimary := setCondition(shardView, Down, "v1")
	// A reader's later log cannot hold a change of the membership that no surviving voter has.
	withoutPrimary = extendLog(withoutPrimary, "east-reader0", gtid.GTID{Epoch: 1, Sequence: 120})
	if report := planWithConsent(t, withoutPrimary); !slices.Equal(report.FencedQuorum, voterIDs[1:]) {
		t.Errorf("with the present membership, fenced_quorum=%v; expected %v", report.FencedQuorum, voterIDs[1:])
	}

	for _, id := range voterIDs[:4] {
		shardView = changeHealth(extendLog(shardView, id, gtid.GTID{Epoch: 2, Sequence: 500}), id, func(health *Health) {
			health.Status.Role, health.Status.Primary, health.Status.Membership = shard.RoleReader, "east-relay1", durability.Membership{}
		})
	}
	expectConsentAndWarning(t, setCondition(shardView, Down, "east-relay1", "east-relay2"))
}
