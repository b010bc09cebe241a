package planner

import (
	"testing"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
)

func TestSpareOfEarlierReleaseOrWithUnwritableDirectoryGetsNoShard(t *testing.T) {
	for name, status := range map[string]nodeapi.SpareStatus{
		"release 0.5.0": {},
		"read-only":     {Build: shard.CurrentBuild, DirectoryError: "read-only file system"},
	} {
		view := newSpareView([]Shard{newShard(0)}, 1, "a2", "a3")
		view.Spares[0].Status = status
		if free := view.ListFreeSpares(); len(free) != 1 || free[0].Host != "a3" {
			t.Errorf("case=%q: free=%+v, expected only the node on a3", name, free)
		}
		view.Shards[0].Layout.AddNode(topology.NodeSpec{ID: view.Spares[0].Node.ID, Role: shard.RoleReader})
		if requests := view.PlanSpareRequests(); len(requests) > 0 {
			t.Errorf("case=%q: requests=%+v, expected no assignment", name, requests)
		}
	}
}

// The store is an old copy, or that of controllers which stand by. A later split has taken the same number and the same node.
func TestCanceledSplitReleasesNoNodeOfLaterSplit(t *testing.T) {
	ready := newReadySplit(t)
	view := newSplitFleet(1, 1)
	view.Shards = append(view.Shards, ready.Child)
	assignment := view.PlanSpareRequests()[0].Assignment
	view.Shards[1].Layout = *ready.ApplyResult(split.Result{}).Layout
	for _, test := range []struct {
		splitID              string
		isListed, isReleased bool
	}{{assignment.SplitID, false, true}, {"later", true, false}, {"later", false, false}, {"", true, true}, {"", false, false}} {
		spare := &view.Spares[0]
		spare.Status.Assignment = &nodeapi.Assignment{Shard: 1, SplitID: test.splitID}
		view.Shards[1].Layout.Withdrawn[spare.Node.ID] = test.isListed
		if requests := view.PlanSpareRequests(); (len(requests) > 0) != test.isReleased {
			t.Errorf("case=%+v: requests=%+v", test, requests)
		}
	}
}
