package planner

import (
	"testing"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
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
