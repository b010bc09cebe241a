package planner

import (
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

func TestOnlyCopiesAreNotReleased(t *testing.T) {
	lost := extendLog(setCondition(newShard(0), Down, voterIDs...), "east-relay1", gtid.GTID{Epoch: 1, Sequence: 120})
	plan, err := PlanRecovery(confirmedRequest, lost, nil)
	if err != nil {
		t.Fatal(err)
	}
	recovering := extendLog(lost, "west-reader0", gtid.GTID{Epoch: 1, Sequence: 120})
	recovering.Record, recovering.Layout = plan.Record, plan.Layout
	for name, shardView := range map[string]Shard{"before": lost, "during": recovering} {
		for _, request := range []adminapi.Request{newDrain("east-relay1"), {Kind: adminapi.KindRemoveNode, Nodes: []string{"east-relay1"}}} {
			if _, err := execute(shardView, request); err == nil {
				t.Errorf("%v released the source %s a forced failover", request, name)
			}
		}
	}
}

func TestNodeThatFetchesSnapshotIsNoRemainingCopy(t *testing.T) {
	last := gtid.GTID{Epoch: 1, Sequence: 120}
	lost := extendLog(extendLog(setCondition(newShard(0), Down, voterIDs...), "east-relay1", last), "west-reader0", last)
	for state, isCopy := range map[shard.State]bool{shard.StateConnecting: true, shard.StateRebuilding: false} {
		shardView := changeHealth(lost, "west-reader0", func(health *Health) { health.Status.State = state })
		if _, err := execute(shardView, newDrain("east-relay1")); (err == nil) != isCopy {
			t.Errorf("a drain returned %v while the only other holder has state=%s", err, state)
		}
	}
}

func TestReplacementWaitsForDrainedSuccessor(t *testing.T) {
	added := topology.NodeSpec{ID: "v6", Role: shard.RoleVoter, Zone: "c", Region: "home"}
	shardView, drained := newShard(0), added
	drained.Drained = true
	shardView.Layout.Nodes[added.ID] = drained
	for _, request := range []adminapi.Request{{Kind: adminapi.KindReplaceNode, Nodes: []string{"v5"}, Node: &added}, {Kind: adminapi.KindAddNode, Node: &added}} {
		if progress, err := BuildStages(request, adminapi.Step{})[0].Check(shardView); err != nil || progress.Pending == "" {
			t.Errorf("%v has progress=%+v, %v; expected it to wait for v6", request, progress, err)
		}
	}
}

func TestRuleOfBlockedShardCanChange(t *testing.T) {
	shardView := newShard(0)
	shardView.Layout.Rule = durability.CrossRegion
	for _, id := range voterIDs[1:] {
		shardView = changeHealth(shardView, id, func(health *Health) { health.Condition, health.Status.LagMs = Suspect, 2*maxLagMs })
	}
	shardView = changeHealth(shardView, "v1", func(health *Health) { health.Status.State = shard.StateBlocked })
	mustExecute(t, shardView, adminapi.Request{Kind: adminapi.KindSetRule, Shard: new(0), Rule: durability.Majority})
}

func TestToleranceCountsOnlyVotersThatCanAcknowledge(t *testing.T) {
	for name, fault := range map[string]func(*Health){
		"hung disk": func(health *Health) { health.Status.IsSyncStalled = true },
		"partition": func(health *Health) { health.Status.State = shard.StateConnecting },
	} {
		shardView := changeHealth(newShard(0), "v2", fault)
		if tolerance := shardView.GetTolerance(); tolerance.NodeCount != 1 || tolerance.Zone || len(ListWarnings(shardView)) == 0 {
			t.Errorf("%s: tolerance=%+v with warnings=%q; expected one voter, no zone and a warning", name, tolerance, ListWarnings(shardView))
		}
	}
}

func TestDrainWaitsForClientsOfFormerPrimary(t *testing.T) {
	shardView := changeHealth(mustExecute(t, newShard(0), newDrain("v1")), "v1", func(health *Health) { health.Status.IsRedirecting = true })
	if pending := shardView.DescribePendingDrain(shardView.Layout.Nodes["v1"]); !strings.Contains(pending, "clients") {
		t.Errorf("DescribePendingDrain() = %q; expected a wait for the clients", pending)
	}
}

func TestDeadVoterIsNotReportedAsAdded(t *testing.T) {
	shardView := settle(setCondition(newShard(0), Down, "v4"))
	steps, err := PlanSteps(newReparent("east-reader0", "east-relay2"), []Shard{shardView}, map[int]topology.Shard{0: shardView.Shard})
	if err != nil || strings.Contains(strings.Join(steps[0].Changes, ";"), "ack set") {
		t.Errorf("PlanSteps() = %+v, %v; expected no change of the ack set", steps, err)
	}
}

func TestNeverPrimarySurvivesRoleChanges(t *testing.T) {
	layout := newShard(0).Layout
	excluded := layout.Nodes["v5"]
	excluded.Promotable = false
	setRole(layout, excluded, shard.RoleReader)
	if setRole(layout, layout.Nodes["v5"], shard.RoleVoter); layout.Nodes["v5"] != excluded {
		t.Errorf("node=%+v; expected %+v", layout.Nodes["v5"], excluded)
	}
}

func TestMoveUnderLaggingParentIsRefused(t *testing.T) {
	shardView := changeHealth(newShard(0), "west-relay1", func(health *Health) { health.Status.LagMs = 2 * maxLagMs })
	if _, err := execute(shardView, newReparent("east-reader0", "west-relay1")); err == nil {
		t.Error("a current reader was moved under a parent that is far behind")
	}
}

func TestHostReplacementMustCoverEveryShard(t *testing.T) {
	request := adminapi.Request{Kind: adminapi.KindReplaceHost, Host: "host-v5", Members: []topology.NodeSpec{{
		ID: "v6", Role: shard.RoleVoter, Host: "new", Zone: "c", Region: "home", ClientAddress: "new:1", PeerAddress: "new:2", AdminAddress: "new:3",
	}}}
	if _, err := SelectShards(request, map[int]topology.Shard{0: newShard(0).Shard, 1: newShard(1).Shard}); err == nil || !strings.Contains(err.Error(), "shard=1") {
		t.Errorf("SelectShards() = %v; expected a refusal for shard=1", err)
	}
}

func TestFirewalledVotersMayStillCommit(t *testing.T) {
	shardView := setCondition(newShard(0), Down, voterIDs...)
	for _, id := range voterIDs {
		shardView = changeHealth(shardView, id, func(health *Health) { health.IsStopped = true })
	}
	if !shardView.IsStateUnknown() {
		t.Error("writes are reported as refused while the voters feed current relays")
	}
}

func TestDeadRelayIsNamedBeforeItsReaders(t *testing.T) {
	shardView := changeHealth(setCondition(newShard(0), Down, "east-relay1"), "east-reader0", func(health *Health) { health.Status.State = shard.StateConnecting })
	if warnings := ListWarnings(shardView); warnings[0] != "east-relay1 is unreachable" {
		t.Errorf("warnings=%q; expected the relay first", warnings)
	}
}
