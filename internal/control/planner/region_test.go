package planner

import (
	"testing"

	"example.com/cascade/internal/control/adminapi"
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
	shardView.Record.Primary = chooseFirstPrimary(shardView)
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
