package planner

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

func expectChildCounts(t *testing.T, shard Shard, expected map[string]int) {
	t.Helper()
	for id, expectedCount := range expected {
		if count := shard.countChildren(id, ""); count != expectedCount {
			t.Errorf("%s has %d planned children; expected %d; parents=%v", id, count, expectedCount, shard.Layout.Parents)
		}
	}
}

func TestFirstTreeSparesPrimaryAndLongLinks(t *testing.T) {
	shardView := newShard(0)
	expectChildCounts(t, shardView, map[string]int{"v1": 0, "v2": 1, "v3": 1, "v4": 1, "v5": 1, "east-relay1": 5, "east-relay2": 5, "west-relay1": 5})
	for _, region := range []string{"east", "west"} {
		first, second := shardView.Layout.Parents[region+"-relay1"], shardView.Layout.Parents[region+"-relay2"]
		if countFeeds(shardView, region) != MaxFeedCount || shardView.Layout.Nodes[first].Zone == shardView.Layout.Nodes[second].Zone {
			t.Errorf("region=%s is fed by %s and %s; expected two voters in different zones", region, first, second)
		}
	}
	for id, parent := range shardView.Layout.Parents {
		if node := shardView.Layout.Nodes[id]; node.Role == shard.RoleReader && shardView.Layout.Nodes[parent].Zone != node.Zone {
			t.Errorf("%s is under %s, in another zone", id, parent)
		}
	}
	if warnings := ListWarnings(shardView); len(warnings) > 0 {
		t.Errorf("ListWarnings() = %v; expected none", warnings)
	}
}

func TestChildrenLeaveFailedRelayAndReturnOnlyByRebalance(t *testing.T) {
	shard := newShard(0)
	expectChildCounts(t, repair(setCondition(shard, Suspect, "east-relay1")), map[string]int{"east-relay1": 5})
	expectChildCounts(t, repair(setCondition(shard, Lagging, "east-relay1")), map[string]int{"east-relay2": 10})

	shard = repair(setCondition(repair(setCondition(shard, Down, "east-relay1")), Stable, "east-relay1"))
	expectChildCounts(t, shard, map[string]int{"east-relay1": 0, "east-relay2": 10})
	expectChildCounts(t, mustExecute(t, shard, adminapi.Request{Kind: adminapi.KindRebalance}), map[string]int{"east-relay1": 5, "east-relay2": 5})
}

func TestRegionWithoutRelaysUsesLongLinkOnce(t *testing.T) {
	shard := repair(setCondition(newShard(0), Down, "east-relay1", "east-relay2"))
	if count := countFeeds(shard, "east"); count != 1 {
		t.Errorf("region east has %d feeds; expected 1; parents=%v", count, shard.Layout.Parents)
	}
	expectChildCounts(t, repair(setCondition(shard, Recovering, "east-relay1")), map[string]int{"east-relay1": 0})
	expectChildCounts(t, repair(setCondition(shard, Stable, "east-relay1")), map[string]int{"east-relay1": 10})
}

func TestThirdRelayStreamsWithinItsRegion(t *testing.T) {
	shard := mustExecute(t, newShard(0), adminapi.Request{Kind: adminapi.KindSetRole, Nodes: []string{"east-reader0"}, Role: shard.RoleRelay})
	if count := countFeeds(shard, "east"); count != MaxFeedCount {
		t.Errorf("region east has %d feeds; expected %d", count, MaxFeedCount)
	}
	if count := countFeeds(repair(setCondition(shard, Down, "east-relay2")), "east"); count != MaxFeedCount {
		t.Errorf("region east has %d feeds after losing one; expected %d", count, MaxFeedCount)
	}
}

func TestUnreachableRegionIsLeftAlone(t *testing.T) {
	shard := newShard(0)
	shard = setCondition(shard, Down, listIDs(shard.selectNodes(matchTarget("west")))...)
	if !Repair(shard).Equal(shard.Layout) {
		t.Errorf("Repair() moved nodes that it cannot reach: %v", DescribeChanges(shard, repair(shard)))
	}
	if unavailable := ListUnavailable(shard); len(unavailable) != 12 {
		t.Errorf("ListUnavailable() = %v; expected the 12 nodes of the region", unavailable)
	}
	shard = changeHealth(shard, "v2", func(health *Health) { health.Status.Children = []string{"west-relay1"} })
	if unavailable := ListUnavailable(shard); len(unavailable) > 0 {
		t.Errorf("ListUnavailable() = %v, although a voter still feeds the region", unavailable)
	}
}

func TestRelayLeavesNewPrimaryOnceItIsStable(t *testing.T) {
	shard := mustExecute(t, newShard(0), newSwitchover("v3"))
	expectChildCounts(t, repair(shard), map[string]int{"v3": 1})
	expectChildCounts(t, repair(setCondition(shard, Stable, "v3")), map[string]int{"v3": 0, "v1": 1})
}

func TestPinIsSuspendedOnlyWhileItsParentIsDown(t *testing.T) {
	shard := mustExecute(t, newShard(0), newReparent("east-reader0", "west-relay1"))
	for _, step := range []struct {
		condition     Condition
		isPinFollowed bool
	}{{Stable, true}, {Lagging, true}, {Down, false}, {Recovering, false}, {Stable, true}} {
		shard = repair(setCondition(shard, step.condition, "west-relay1"))
		if parent := shard.Layout.Parents["east-reader0"]; (parent == "west-relay1") != step.isPinFollowed {
			t.Errorf("with the pinned parent in condition=%d, the parent is %s", step.condition, parent)
		}
	}
	shard = mustExecute(t, shard, newReparent("east-reader0", adminapi.ToAuto))
	if count := countFeeds(shard, "east"); count != MaxFeedCount {
		t.Errorf("region east has %d feeds after the pin was released; expected %d", count, MaxFeedCount)
	}
}

func TestMovedVoterReturnsWhenRuleNeedsIt(t *testing.T) {
	shard := mustExecute(t, newShard(0), newReparent("v5", "v2"))
	if shard = repair(setCondition(shard, Down, "v3", "v4")); !shard.isInAckSet("v5") {
		t.Errorf("v5 is the only voter outside zone a, but has parent=%s", shard.Layout.Parents["v5"])
	}
	if shard = repair(setCondition(shard, Stable, "v3", "v4")); shard.Layout.Parents["v5"] != "v2" {
		t.Errorf("v5 did not return to its pinned parent: parents=%v", shard.Layout.Parents)
	}
}

func TestPausedShardMovesOnlyForOperators(t *testing.T) {
	shard := mustExecute(t, newShard(0), adminapi.Request{Kind: adminapi.KindPause})
	expectChildCounts(t, repair(setCondition(shard, Down, "east-relay1")), map[string]int{"east-relay1": 5})
	expectChildCounts(t, mustExecute(t, shard, newDrain("east-relay1")), map[string]int{"east-relay1": 0})
}

func TestFanOutIsBounded(t *testing.T) {
	shardView := newShard(0)
	for index := range 60 {
		reader := topology.NodeSpec{ID: fmt.Sprint("added", index), Role: shard.RoleReader, Region: "east"}
		shardView = mustExecute(t, shardView, adminapi.Request{Kind: adminapi.KindAddNode, Node: &reader})
	}
	for id := range shardView.Layout.Nodes {
		if count := shardView.countChildren(id, ""); count > MaxFanOut {
			t.Errorf("%s has %d children; expected at most %d", id, count, MaxFanOut)
		}
	}
}

func TestAssessNeedsTimeToLoseAndRegainTrust(t *testing.T) {
	const id = "east-reader0"
	healthy := newShard(0)
	unreachable := setCondition(healthy, Down, id)
	lagging := changeHealth(healthy, id, func(health *Health) { health.Status.LagMs = 2 * maxLagMs })
	laggingParent := changeHealth(lagging, healthy.Layout.Parents[id], func(health *Health) { health.Status.LagMs = 2 * maxLagMs })
	stillFeeding := changeHealth(unreachable, "east-reader1", func(health *Health) { health.Status.Parent = id })

	now, trend := time.Unix(1, 0), Trend{}
	for index, step := range []struct {
		elapsed  time.Duration
		shard    Shard
		expected Condition
	}{
		{0, healthy, Recovering}, {SettleDelay, healthy, Stable},
		{time.Second, unreachable, Suspect}, {RepairDelay - 1, unreachable, Suspect}, {1, unreachable, Down},
		{time.Second, healthy, Recovering}, {SettleDelay - 1, healthy, Recovering}, {1, healthy, Stable},
		{time.Second, lagging, Suspect}, {RepairDelay, lagging, Lagging},
		{time.Second, laggingParent, Suspect}, {time.Hour, laggingParent, Suspect},
		{time.Second, stillFeeding, Suspect}, {time.Hour, stillFeeding, Suspect},
	} {
		now = now.Add(step.elapsed)
		var condition Condition
		if condition, trend = Assess(step.shard, id, trend, now); condition != step.expected {
			t.Errorf("step %d: condition=%d; expected %d", index, condition, step.expected)
		}
	}
}

// TestProperties interleaves operators' requests, failures and failovers.
func TestProperties(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shard := newShard(0)
		t.Repeat(map[string]func(*rapid.T){
			"condition": func(t *rapid.T) {
				condition := rapid.SampledFrom([]Condition{Suspect, Down, Lagging, Recovering, Stable}).Draw(t, "condition")
				shard = repair(setCondition(shard, condition, drawNode(t, shard)))
			},
			"failover": func(t *rapid.T) {
				voters := listIDs(shard.selectNodes(func(node topology.NodeSpec) bool { return node.Promotable && !node.Drained }))
				if len(voters) == 0 {
					t.Skip("no voter is eligible")
				}
				shard.Record.Primary = rapid.SampledFrom(voters).Draw(t, "primary")
				shard = repair(shard)
			},
			"request": func(t *rapid.T) {
				request := drawRequest(t, shard)
				result, err := execute(shard, request)
				if err != nil {
					return
				}
				if shard.canMeetRule(shard.listAvailableVoters()) && !result.canMeetRule(result.listAvailableVoters()) {
					t.Fatalf("%v was accepted and stops writes", request)
				}
				if repeated, err := execute(result, request); err == nil && !repeated.Layout.HasSameIntent(result.Layout) {
					t.Fatalf("repeating %v made changes: %v", request, DescribeChanges(result, repeated))
				}
				shard = repair(result)
			},
			"": func(t *rapid.T) { checkTree(t, shard) },
		})

		shard = repair(setCondition(shard, Stable, slices.Collect(maps.Keys(shard.Layout.Nodes))...))
		checkTree(t, shard)
		for id, parent := range shard.Layout.Parents {
			if shard.Layout.Nodes[parent].Drained {
				t.Fatalf("with every node stable, %s is still under the drained %s", id, parent)
			}
		}
	})
}

// drawNode favours the voters and relays, whose changes move other nodes.
func drawNode(t *rapid.T, shardView Shard) string {
	inner := shardView.selectNodes(func(node topology.NodeSpec) bool { return node.Role != shard.RoleReader })
	return rapid.SampledFrom(listIDs(slices.Concat(inner, inner, shardView.Layout.ListNodes()))).Draw(t, "node")
}

func drawRequest(t *rapid.T, shardView Shard) adminapi.Request {
	node, other := drawNode(t, shardView), drawNode(t, shardView)
	role := rapid.SampledFrom([]shard.Role{shard.RoleVoter, shard.RoleRelay, shard.RoleReader}).Draw(t, "role")
	return rapid.SampledFrom([]adminapi.Request{
		newReparent(node, other), newReparent(other, node), newReparent(node, adminapi.ToAuto), newReparent(node, adminapi.ToPrimary),
		newSwitchover(node), newDrain(node), newDrain(shardView.Layout.Nodes[node].Zone),
		{Kind: adminapi.KindUndrain, Target: shardView.Layout.Nodes[node].Region},
		{Kind: adminapi.KindRebalance},
		{Kind: adminapi.KindSetRole, Nodes: []string{node}, Role: role},
		{Kind: adminapi.KindRemoveNode, Nodes: []string{node}},
	}).Draw(t, "request")
}

// checkTree checks that a repaired tree is acyclic, names only members, and is final.
func checkTree(t *rapid.T, shard Shard) {
	for id := range shard.Layout.Nodes {
		ancestor := id
		for range len(shard.Layout.Nodes) {
			if _, isMember := shard.Layout.Nodes[ancestor]; !isMember && ancestor != "" {
				t.Fatalf("%s has the removed ancestor %s", id, ancestor)
			}
			ancestor = shard.Layout.Parents[ancestor]
		}
		if ancestor != "" {
			t.Fatalf("%s is on or below a cycle: parents=%v", id, shard.Layout.Parents)
		}
	}
	if changes := DescribeChanges(shard, repair(shard)); len(changes) > 0 {
		t.Fatalf("a second repair with the same health made changes: %v", changes)
	}
}

// Voters that have missed a demotion can elect that node while the store is down.
func TestElectedReaderCanBecomeVoterAgain(t *testing.T) {
	elected := newShard(0)
	id := elected.Record.Primary
	setRole(elected.Layout, elected.Layout.Nodes[id], shard.RoleReader)
	changed := mustExecute(t, elected, adminapi.Request{Kind: adminapi.KindSetRole, Nodes: []string{id}, Role: shard.RoleVoter})
	if node := changed.Layout.Nodes[id]; node.Role != shard.RoleVoter || !node.Promotable || changed.Record.Primary != id {
		t.Errorf("node=%+v beside primary=%s; expected a promotable voter that stays the primary", node, changed.Record.Primary)
	}
}
