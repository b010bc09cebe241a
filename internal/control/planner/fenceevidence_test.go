package planner

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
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
				CurrentAt: before.CurrentAt, ReplicaStartedAt: before.CurrentAt.Add(time.Second),
				Durable: shard.DurableState{Incarnation: "fenced", PromisedEpoch: before.Durable.PromisedEpoch, StoreID: fenceStoreID},
			}
		})
	}
	return shardView
}

func TestLaterAttemptKeepsEvidenceOnlyOfUnchangedNodes(t *testing.T) {
	before := loseStore(newShard(0))
	for name, testCase := range map[string]struct {
		change       func(*nodeapi.NodeStatus)
		needsConsent bool
	}{
		"unchanged":         {func(*nodeapi.NodeStatus) {}, false},
		"process restarted": {func(status *nodeapi.NodeStatus) { status.StartedAt = status.StartedAt.Add(time.Second) }, true},
		"log shortened": {func(status *nodeapi.NodeStatus) {
			status.History = gtid.Set{}.Extend(gtid.GTID{Epoch: 1, Sequence: 99})
		}, true},
		"log damaged":    {func(status *nodeapi.NodeStatus) { status.Durable.EndBeforeDamage = gtid.GTID{Epoch: 1, Sequence: 101} }, true},
		"log torn":       {func(status *nodeapi.NodeStatus) { status.Durable.TornEnd = gtid.GTID{Epoch: 1, Sequence: 101} }, true},
		"other store":    {func(status *nodeapi.NodeStatus) { status.Durable.StoreID = "other" }, true},
		"replica booted": {func(status *nodeapi.NodeStatus) { status.State = shard.StateConnecting }, true},
	} {
		var evidence FenceEvidence
		fenced := fenceNodes(before)
		evidence.Record(before, fenceStoreID)
		evidence.Record(fenced, fenceStoreID) // As a second attempt does.
		for _, id := range voterIDs {
			fenced = changeHealth(fenced, id, func(health *Health) { testCase.change(&health.Status) })
		}
		_, err := PlanRecovery(adminapi.Request{}, evidence.Restore(fenced, fenceStoreID), nil)
		if testCase.needsConsent && !errors.Is(err, ErrConsentRequired) || !testCase.needsConsent && err != nil {
			t.Errorf("%s: PlanRecovery() = %v; expected needs_consent=%t", name, err, testCase.needsConsent)
		}
	}
}

func TestLaterAttemptKeepsEvidenceOfRisk(t *testing.T) {
	before := changeHealth(loseStore(newShard(0)), "v1", func(health *Health) { health.Status.Children = []string{"v2", "v6"} })
	before = changeHealth(before, "v2", func(health *Health) { health.Status.ReplicaStartedAt = health.Status.CurrentAt.Add(time.Second) })
	var evidence FenceEvidence
	evidence.Record(before, fenceStoreID)
	report := planWithConsent(t, evidence.Restore(fenceNodes(before), fenceStoreID))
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
