package planner

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

const fenceStoreID = "fence"

// fenceNodes returns shardView as a poll sees it once every node has adopted fenceStoreID and has restarted its replica.
func fenceNodes(shardView Shard) Shard {
	for id := range shardView.Health {
		shardView = changeHealth(shardView, id, func(health *Health) {
			before := health.Status.Status
			health.Status.Status = shard.Status{
				Role: shard.RoleReader, State: shard.StateStarting, History: before.History,
				ReplicaStartedAt: before.CurrentAt.Add(time.Second), FenceEvidence: shard.NewFenceEvidence(before, fenceStoreID),
				Durable: shard.DurableState{Incarnation: "fenced", PromisedEpoch: before.Durable.PromisedEpoch, StoreID: fenceStoreID},
			}
		})
	}
	return shardView
}

func TestRestoreFenceEvidence(t *testing.T) {
	fenced := fenceNodes(loseStore(newShardWithOldStore()))
	restart := func(ids ...string) Shard {
		restarted := fenced
		for _, id := range ids {
			restarted = changeHealth(restarted, id, func(health *Health) { health.Status.FenceEvidence = nil })
		}
		return restarted
	}
	withUnlistedNode := fenced
	withUnlistedNode.Unlisted = map[string]Health{"v6": {}}
	for name, testCase := range map[string]struct {
		shardView                          Shard
		sameNeedsConsent, nextNeedsConsent bool
	}{
		"unchanged":                      {fenced, false, false},
		"voters of one zone restarted":   {restart("v1", "v2"), false, false},
		"voters of two zones restarted":  {restart("v1", "v3"), true, true},
		"voter down":                     {setCondition(fenced, Down, "v5"), true, true},
		"reader down":                    {setCondition(fenced, Down, "east-reader0"), false, true},
		"readers of two zones restarted": {restart("east-reader0", "east-reader9"), false, true},
		"node outside the layout":        {withUnlistedNode, false, true},
	} {
		for storeID, needsConsent := range map[string]bool{fenceStoreID: testCase.sameNeedsConsent, "next": testCase.nextNeedsConsent, "": testCase.nextNeedsConsent} {
			plan, err := PlanRecovery(adminapi.Request{}, testCase.shardView.RestoreFenceEvidence(storeID), nil)
			if needsConsent && !errors.Is(err, ErrConsentRequired) || !needsConsent && err != nil {
				t.Errorf("%s: PlanRecovery() = %v with store_id=%q; expected needs_consent=%t", name, err, storeID, needsConsent)
			}
			if evidence := testCase.shardView.Health[plan.Report.Source].Status.FenceEvidence; evidence != nil && !plan.Report.CurrentAt.Equal(evidence.Before.CurrentAt) {
				t.Errorf("%s: current_at=%s with store_id=%q; expected %s", name, plan.Report.CurrentAt, storeID, evidence.Before.CurrentAt)
			}
		}
	}
}

func TestLaterAttemptKeepsEvidenceOfRisk(t *testing.T) {
	before := changeHealth(loseStore(newShard(0)), "v1", func(health *Health) { health.Status.Children = []string{"v2", "v6"} })
	before = changeHealth(before, "v2", func(health *Health) { health.Status.ReplicaStartedAt = health.Status.CurrentAt.Add(time.Second) })
	report := planWithConsent(t, fenceNodes(before).RestoreFenceEvidence(fenceStoreID))
	if !slices.Equal(report.MissingVoters, []string{"v6"}) || !slices.Equal(report.RestartedVoters, []string{"v2"}) {
		t.Errorf("report=%+v; expected missing_voters=[v6] and restarted_voters=[v2]", report)
	}
}

func TestRefusalNamesForkThatChildLacks(t *testing.T) {
	child := changeHealth(loseStore(newShard(0)), "v1", func(health *Health) { health.Status.Durable.PromisedEpoch = gtid.Epoch(1).ComputeForkEpoch(7) })
	_, err := PlanRecovery(adminapi.Request{}, child, nil)
	if !errors.Is(err, ErrConsentRequired) || !strings.Contains(err.Error(), "lacks the fork") || strings.Contains(err.Error(), "failover") {
		t.Errorf("PlanRecovery() = %v; expected ErrConsentRequired that names the fork, and no failover", err)
	}
}

func newRecoveryOperation(startTime int64, state adminapi.State, acceptsDataLoss bool) adminapi.Operation {
	return adminapi.Operation{Request: adminapi.Request{ID: "first", Kind: adminapi.KindRecoverStore, AcceptDataLoss: acceptsDataLoss}, State: state, StartedAt: time.Unix(0, startTime)}
}

func TestRepeatedRecoveryTrustsFenceOfOneThatEndedInThisStore(t *testing.T) {
	fenced := setCondition(fenceNodes(loseStore(newShardWithOldStore())), Down, "east-reader0")
	for id := range fenced.Health {
		fenced = changeHealth(fenced, id, func(health *Health) {
			health.Status.FenceEvidence = shard.NewFenceEvidence(health.Status.FenceEvidence.Before, "aa-10")
			health.Status.FenceEvidence = shard.NewFenceEvidence(health.Status.Status, "aa-20")
		})
	}
	for name, testCase := range map[string]struct {
		first        adminapi.Operation
		needsConsent bool
	}{
		"canceled":         {newRecoveryOperation(0x10, adminapi.StateCanceled, false), false},
		"running":          {newRecoveryOperation(0x10, adminapi.StateRunning, false), true},
		"with consent":     {newRecoveryOperation(0x10, adminapi.StateCanceled, true), true},
		"of another store": {newRecoveryOperation(0x11, adminapi.StateCanceled, false), true},
	} {
		fenced.Operations = []adminapi.Operation{testCase.first}
		if _, err := PlanRecovery(adminapi.Request{}, fenced.RestoreFenceEvidence("aa-20"), nil); errors.Is(err, ErrConsentRequired) != testCase.needsConsent {
			t.Errorf("%s: PlanRecovery() = %v; expected needs_consent=%t", name, err, testCase.needsConsent)
		}
	}
}

func TestRecoveryWaitsForOneThatHasStoredItsRecord(t *testing.T) {
	shardView := startRecovery(t, setCondition(newShard(0), Down, voterIDs...))
	shardView.Record.StoreID = "aa-10"
	for state, isRefused := range map[adminapi.State]bool{adminapi.StateRunning: true, adminapi.StateCanceled: false} {
		shardView.Operations = []adminapi.Operation{newRecoveryOperation(0x10, state, true)}
		if err := shardView.CheckNoRunningRecovery(); (err != nil) != isRefused {
			t.Errorf("beside an operation with state=%s, CheckNoRunningRecovery() = %v; expected is_refused=%t", state, err, isRefused)
		}
	}
}
