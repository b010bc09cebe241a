package planner

import (
	"maps"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// newElectingShard returns a shard whose voters elect among themselves.
func newElectingShard() Shard {
	shardView := newShard(0)
	for index := range shardView.Record.AckSet {
		shardView.Record.AckSet[index].Incarnation = "first"
	}
	shardView.Record.Origin = &shard.Origin{StoreID: "store"}
	for id := range shardView.Health {
		shardView = changeHealth(shardView, id, func(health *Health) {
			health.Status.Durable.FormatVersion, health.Status.Durable.Election = shard.FormatVersion2, &shard.ElectionState{Origin: *shardView.Record.Origin}
			if shardView.isInAckSet(id) {
				health.Status.Membership.Current = shardView.Record.Configuration
			}
		})
	}
	return shardView
}

func TestRebuildFollowsTheVotersAndNotTheClusterFile(t *testing.T) {
	shardView := loseStore(newElectingShard())
	shardView.Layout.Rule = durability.All
	setRole(shardView.Layout, shardView.Layout.Nodes["v5"], shard.RoleReader)
	setRole(shardView.Layout, shardView.Layout.Nodes["east-reader0"], shard.RoleVoter)
	plan, err := PlanRebuild(shardView, "v1")
	if expected := newElectingShard(); err != nil || !maps.Equal(plan.Layout.Nodes, expected.Layout.Nodes) || plan.Layout.Rule != durability.Majority ||
		!plan.Record.Equal(expected.Record.Configuration) || !expected.Record.Origin.IsSame(plan.Record.Origin) {
		t.Errorf("PlanRebuild() = %+v, %v; expected the running shard's roles, rule, ack set and origin", plan, err)
	}
	delete(shardView.Layout.Nodes, "v5")
	if _, err := PlanRebuild(shardView, "v1"); err == nil {
		t.Error("PlanRebuild would revoke a member of the ack set")
	}
}

func TestRebuildNamesNodesThatMayHaveBeenRemoved(t *testing.T) {
	describeRebuild := func(shardView Shard) string {
		plan, err := PlanRebuild(shardView, "v1")
		if err != nil {
			t.Fatal(err)
		}
		return strings.Join(DescribeRebuild(shardView, plan), "\n")
	}
	shardView := loseStore(newElectingShard())
	if text := describeRebuild(shardView); strings.Contains(text, "remove-node") {
		t.Errorf("text=%q; expected no warning while all nodes stream", text)
	}
	shardView = changeHealth(setCondition(shardView, Down, "v5", "east-reader0"), "east-reader1", func(health *Health) {
		health.Status.State = shard.StateConnecting
	})
	if text, expected := describeRebuild(shardView), "membership of east-reader0, east-reader1;"; !strings.Contains(text, expected) {
		t.Errorf("text=%q; expected %q", text, expected)
	}
}

func TestPrimaryOfOlderGenerationIsIgnored(t *testing.T) {
	shardView := changeHealth(newElectingShard(), "east-reader0", func(health *Health) {
		health.Status.Durable.PromisedEpoch = gtid.Epoch(1).NextGeneration()
	})
	if id, found := shardView.FindElectedPrimary(); found {
		t.Errorf("FindElectedPrimary() = %s; expected none", id)
	}
}

func TestOnlyTheRebuiltStoreClaimsNodes(t *testing.T) {
	lost := changeHealth(newElectingShard(), "v1", func(health *Health) { health.Status.Durable.StoreID = "rebuilt.1" })
	if MissedRecovery(lost, "v1") {
		t.Error("the lost store would take back the primary")
	}
	plan, err := PlanRebuild(loseStore(newElectingShard()), "v1")
	rebuilt := setCondition(lost, Down, "v1")
	rebuilt.Record, rebuilt.Layout, rebuilt.Record.StoreID = plan.Record, plan.Layout, lost.NumberRebuild("again", time.Unix(0, 0))
	if err != nil || !MissedRecovery(rebuilt, "v2") {
		t.Errorf("a voter that missed two rebuilds would not be told without a primary; error=%v", err)
	}
	rebuilt.Layout.RecoveryEpoch = 0
	rebuilt = changeHealth(rebuilt, "v2", func(health *Health) {
		health.Status.Status = shard.Status{Durable: shard.DurableState{StoreID: "rebuilt.1"}}
	})
	if !MissedRecovery(rebuilt, "v2") {
		t.Error("an empty voter that missed a rebuild would not be told without a primary")
	}
	for epoch, expected := range map[gtid.Epoch]bool{plan.Record.Epoch: true, plan.Record.Epoch.NextGeneration(): false} {
		restarted := changeHealth(rebuilt, "v2", func(health *Health) { health.Status.Durable.PromisedEpoch = epoch })
		if actual := MissedRecovery(restarted, "v2"); actual != expected {
			t.Errorf("MissedRecovery() = %t for a voter with promised_epoch=%d that an earlier rebuild restarted", actual, epoch)
		}
	}
}

func TestRebuildsAreOrderedBeforeAnyNodeAdoptsThem(t *testing.T) {
	shardView, now := newElectingShard(), time.Now()
	first, second := shardView.NumberRebuild("first", now), shardView.NumberRebuild("second", now.Add(time.Second))
	if getRebuildNumber(second) <= getRebuildNumber(first) {
		t.Errorf("store_id=%s follows store_id=%s, expected a higher number", second, first)
	}
}

func TestForcedFailoverSaysWhetherTheOldPrimaryIsRevoked(t *testing.T) {
	for expected, lostIDs := range map[string][]string{
		"nodes=[v1 v2 v3] may still acknowledge": {"v1", "v2", "v3"},
		"nodes=[v3 v4 v5] may still acknowledge": {"v3", "v4", "v5"},
		"the other voters cannot elect another":  {"v1", "v2"},
	} {
		shardView := setCondition(newElectingShard(), Down, lostIDs...)
		plan, err := PlanRecovery(adminapi.Request{DryRun: true}, shardView, nil)
		if text := strings.Join(DescribeRecovery(shardView, plan), "\n"); err != nil || !strings.Contains(text, expected) || plan.Record.Epoch.Generation() != 1 {
			t.Errorf("without %v: epoch=%d, error=%v, text=%q; expected a new generation and %q", lostIDs, plan.Record.Epoch, err, text, expected)
		}
	}
}
