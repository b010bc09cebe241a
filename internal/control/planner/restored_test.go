package planner

import (
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

func buildHistory(epoch gtid.Epoch, count int) gtid.Set {
	return frame.Build(gtid.Position{}, frame.Header{Kind: frame.KindTransactions, Epoch: epoch, Count: count}, nil).Extend(gtid.Checkpoint{}).History
}

// newRestoredShard has voters that were just restored, and empty other nodes.
func newRestoredShard() Shard {
	shardView := loseStore(newShard(0))
	for id, node := range shardView.Layout.Nodes {
		shardView = changeHealth(shardView, id, func(health *Health) {
			if health.Status.Status = (shard.Status{State: shard.StateStarting}); node.Role == shard.RoleVoter {
				health.Status.History, health.Status.Durable = buildHistory(1, 10), shard.DurableState{Incarnation: shard.RestoredPrefix + id, BootCounter: 1}
			}
		})
	}
	return shardView
}

func TestRecoveryContinuesOnlyFromTheRestoredTarget(t *testing.T) {
	request := confirmedRequest
	if plan, err := PlanRecovery(request, newRestoredShard(), nil); err != nil || plan.Report.History.Last().Sequence != 10 {
		t.Fatalf("PlanRecovery() has report=%+v, %v; expected the restored history", plan.Report, err)
	}
	withOldReader := changeHealth(newRestoredShard(), "east-reader0", func(health *Health) {
		health.Status.History = buildHistory(gtid.Epoch(1).NextGeneration(), 12)
	})
	for expectedName, shardView := range map[string]Shard{"east-reader0": withOldReader, "v1": setCondition(newRestoredShard(), Down, voterIDs...)} {
		if plan, err := PlanRecovery(request, shardView, nil); err == nil || !strings.Contains(err.Error(), expectedName) {
			t.Errorf("PlanRecovery() has source=%s, %v; expected a refusal that names %s", plan.Report.Source, err, expectedName)
		}
	}
}

func TestOnlyForcedFailoverStartsShardEmpty(t *testing.T) {
	omitted := newRestoredShard()
	for _, id := range voterIDs {
		omitted = changeHealth(omitted, id, func(health *Health) { health.Status.Status = shard.Status{State: shard.StateStarting} })
	}
	for kind, isRefused := range map[adminapi.Kind]bool{adminapi.KindRecoverStore: true, adminapi.KindFailoverRegion: true, adminapi.KindForceFailover: false} {
		request := confirmedRequest
		request.Kind = kind
		if _, err := PlanRecovery(request, omitted, nil); (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "cascade force-failover 0") {
			t.Errorf("kind=%s has error=%v, expected is_refused=%t", kind, err, isRefused)
		}
	}
	created := changeHealth(omitted, "v1", func(health *Health) { health.Status.Durable.StoreID = "lost" })
	if _, err := PlanRecovery(confirmedRequest, created, nil); err != nil {
		t.Errorf("a shard whose store was lost before its first election has error=%v", err)
	}
}
