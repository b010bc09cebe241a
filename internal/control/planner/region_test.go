package planner

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

// newSpreadShard returns a shard with voters v1 and v2 in home, v3 and v4 in east, and v5 in west.
func newSpreadShard(id int, primaryRegion string) Shard {
	shardView := newShard(id)
	for nodeID, region := range map[string]string{"v3": "east", "v4": "east", "v5": "west"} {
		node := shardView.Layout.Nodes[nodeID]
		node.Region = region
		shardView.Layout.Nodes[nodeID] = node
	}
	shardView.Layout.PrimaryRegion = primaryRegion
	shardView.Record.Primary = chooseFirstPrimary(shardView, repeatShard(shardView))
	return repair(settle(shardView))
}

func getPrimaryRegion(shardView Shard) string {
	return shardView.Layout.Nodes[shardView.Record.Primary].Region
}

func TestPrimariesBelongInPrimaryRegion(t *testing.T) {
	for id := range 6 {
		shardView := newSpreadShard(id, "east")
		if region := getPrimaryRegion(shardView); region != "east" {
			t.Fatalf("shard=%d starts in region=%s", id, region)
		}
		shardView = mustExecute(t, shardView, adminapi.Request{Kind: adminapi.KindSwitchover, Shard: &id})
		if region := getPrimaryRegion(shardView); region != "east" {
			t.Fatalf("shard=%d switches over to region=%s", id, region)
		}
		shardView = mustExecute(t, shardView, adminapi.Request{Kind: adminapi.KindSwitchover, Shard: &id, To: "v5"}, adminapi.Request{Kind: adminapi.KindRebalance})
		if region := getPrimaryRegion(shardView); region != "east" {
			t.Fatalf("shard=%d rebalances to region=%s", id, region)
		}
	}
}

func TestPrimaryRegionDefaultsToMostVoters(t *testing.T) {
	for _, test := range []struct{ configured, demoted, expected string }{
		{"", "", ""}, {"", "v1", "east"}, {"west", "", "west"}, {"west", "v5", ""}, {"absent", "v3", "home"},
	} {
		layout := newSpreadShard(0, test.configured).Layout
		if test.demoted != "" {
			setRole(layout, layout.Nodes[test.demoted], shard.RoleReader)
		}
		if region := layout.BuildPlan().PrimaryRegion; region != test.expected {
			t.Errorf("%+v: region=%q", test, region)
		}
	}
}

func newMove(region string) adminapi.Request {
	return adminapi.Request{Kind: adminapi.KindMoveRegion, Region: region}
}

func newRegionRule() adminapi.Request {
	return adminapi.Request{Kind: adminapi.KindSetRule, Shard: new(0), Rule: durability.RegionMajority}
}

func TestMoveExchangesRoles(t *testing.T) {
	moved := mustExecute(t, newShard(0), newMove("east"))
	expected := []string{"east-reader0", "east-reader1", "east-reader2", "east-reader5", "east-reader6"}
	if voters := listIDs(moved.selectNodes(isVoter)); !slices.Equal(voters, expected) || getPrimaryRegion(moved) != "east" || countFeeds(repair(moved), "home") != MaxFeedCount {
		t.Fatalf("voters=%v primary=%s parents=%v", voters, moved.Record.Primary, moved.Layout.Parents)
	}
	if repeated := mustExecute(t, moved, newMove("east")); !repeated.Layout.Equal(moved.Layout) || repeated.Record.Primary != moved.Record.Primary {
		t.Errorf("a repeated move makes changes=%v", DescribeChanges(moved, repeated))
	}
	if returned := mustExecute(t, moved, newMove("home")); !maps.Equal(returned.Layout.Nodes, newShard(0).Layout.Nodes) {
		t.Errorf("the move back leaves changes=%v", DescribeChanges(newShard(0), returned))
	}
}

func TestMoveKeepsVotersUnderRegionMajority(t *testing.T) {
	spread := mustExecute(t, newSpreadShard(0, "home"), newRegionRule())
	if moved := mustExecute(t, spread, newMove("west")); moved.Record.Primary != "v5" || !maps.Equal(moved.Layout.Nodes, spread.Layout.Nodes) {
		t.Errorf("changes=%v", DescribeChanges(spread, moved))
	}
}

func TestRegionRequestsAreRefused(t *testing.T) {
	spread := mustExecute(t, newSpreadShard(0, "home"), newRegionRule())
	bounded := changeHealth(mustExecute(t, newShard(0), newDrain("west")), "v1", func(health *Health) { health.Status.MaxRegionLag = time.Second })
	for _, test := range []struct {
		shard    Shard
		request  adminapi.Request
		expected string
	}{
		{newShard(0), newRegionRule(), "writes would stop"},
		{settle(setCondition(newSpreadShard(0, "home"), Down, "v5")), newRegionRule(), "needs working voters in 3 regions"},
		{spread, adminapi.Request{Kind: adminapi.KindRemoveNode, Nodes: []string{"v3"}}, "region=home has 2 of the 4 voters"},
		{spread, adminapi.Request{Kind: adminapi.KindRemoveNode, Nodes: []string{"v5"}}, "use `cascade replace-node`"},
		{spread, adminapi.Request{Kind: adminapi.KindSetRole, Nodes: []string{"east-reader0"}, Role: shard.RoleVoter}, "region=east has 3 of the 6 voters"},
		{newShard(0), newMove("north"), "no node in region=north"},
		{mustExecute(t, newShard(0), newDrain("east1")), newMove("east"), "in two zones"},
		{bounded, newDrain("east"), "max_region_lag=1s needs a node in a second region"},
	} {
		if _, err := execute(test.shard, test.request); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%v: error=%v, expected %q", test.request, err, test.expected)
		}
	}
}

func TestAssessRegionLoss(t *testing.T) {
	now, spread := time.Unix(100, 0), mustExecute(t, newSpreadShard(0, "home"), newRegionRule())
	spread.Record.IsPrimaryOptional = true
	lagging, lone := newShard(0), newShard(0)
	for id, node := range lagging.Layout.Nodes {
		if node.Region != "home" {
			lagging = changeHealth(lagging, id, func(health *Health) {
				health.Status.LagMs, health.Reachable, health.HeardAt = 70, false, now.Add(-time.Second)
			})
			lone = changeHealth(lone, id, func(health *Health) { *health = Health{} })
		}
	}
	bounded := changeHealth(lagging, "v1", func(health *Health) { health.Status.MaxRegionLag = 500 * time.Millisecond })
	for name, test := range map[string]struct {
		shard    Shard
		expected adminapi.RegionLoss
	}{
		"spread":       {spread, adminapi.RegionLoss{Survives: true, Loses: adminapi.LossNothing}},
		"without west": {setCondition(spread, Down, "v5"), adminapi.RegionLoss{CriticalRegions: []string{"east", "home"}, Loses: adminapi.LossNothing}},
		"lagging":      {lagging, adminapi.RegionLoss{CriticalRegions: []string{"home"}, Loses: adminapi.LossRecent, LossMs: 1070}},
		"bounded":      {bounded, adminapi.RegionLoss{CriticalRegions: []string{"east", "home", "west"}, Loses: adminapi.LossRecent, LossMs: 500, MaxRegionLagMs: 500}},
		"lone":         {lone, adminapi.RegionLoss{CriticalRegions: []string{"home"}, Loses: adminapi.LossEverything}},
	} {
		if actual := test.shard.AssessRegionLoss(now); !reflect.DeepEqual(actual, test.expected) {
			t.Errorf("%s: %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestMoveAddsMissingVoters(t *testing.T) {
	reduced := mustExecute(t, newShard(0), adminapi.Request{Kind: adminapi.KindSetRole, Nodes: []string{"v2", "v4", "v5"}, Role: shard.RoleReader})
	recovered := reduced
	recovered.Record.Epoch = recovered.Record.Epoch.NextGeneration()
	for expected, before := range map[int]Shard{3: reduced, 5: settle(recovered)} {
		for _, region := range []string{"home", "east"} {
			if voters := listIDs(mustExecute(t, before, newMove(region)).selectNodes(isVoter)); len(voters) != expected {
				t.Errorf("region=%s gets voters=%v, expected %d", region, voters, expected)
			}
		}
	}
}
