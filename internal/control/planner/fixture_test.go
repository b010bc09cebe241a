package planner

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

var currentBuild = shard.CurrentBuild

// newShard returns a healthy shard: voters v1 to v5 in zones a, a,
// b, b and c, and in each of the regions east and west, relays 1 and 2 and
// readers 0 to 9, such as east-relay1 and west-reader9. In shard 0, v1 is the primary.
func newShard(id int) Shard {
	var nodes []topology.NodeSpec
	addNode := func(name string, role shard.Role, zone, region string) {
		nodes = append(nodes, topology.NodeSpec{
			ID: name, Shard: id, Role: role, Host: "host-" + name, Zone: zone, Region: region, Promotable: role == shard.RoleVoter,
		})
	}
	for index, zone := range []string{"a", "a", "b", "b", "c"} {
		addNode(fmt.Sprintf("v%d", index+1), shard.RoleVoter, zone, "home")
	}
	for _, region := range []string{"east", "west"} {
		for index := range 2 {
			addNode(fmt.Sprintf("%s-relay%d", region, index+1), shard.RoleRelay, fmt.Sprint(region, index), region)
		}
		for index := range 10 {
			addNode(fmt.Sprintf("%s-reader%d", region, index), shard.RoleReader, fmt.Sprint(region, index/5), region)
		}
	}
	shardView := Shard{ID: id, MinAckSetSize: 2, Health: map[string]Health{}}
	shardView.Layout = topology.NewLayout(nodes, durability.Majority)
	shardView.Layout, _ = PlanBootstrap(shardView, repeatShard(shardView))
	shardView.Record = shard.Record{Revision: 1, StoreID: "store", Epoch: 1, PrimaryEpoch: 1}
	shardView.Record.Primary = shardView.Layout.PreferredPrimary
	for _, node := range nodes {
		shardView = setCondition(shardView, Stable, node.ID)
	}
	return settle(shardView)
}

// repeatShard returns a fleet in which shardView and the shards before it are equal.
func repeatShard(shardView Shard) map[int]topology.Shard {
	fleet := make(map[int]topology.Shard)
	for id := range shardView.ID + 1 {
		fleet[id] = shardView.Shard
	}
	return fleet
}

// setCondition returns shard with nodes in condition. Down and Suspect ones are unreachable.
func setCondition(shard Shard, condition Condition, ids ...string) Shard {
	shard.Health = maps.Clone(shard.Health)
	for _, id := range ids {
		health := shard.Health[id]
		health.Status.Build = currentBuild
		health.Condition, health.Reachable = condition, condition != Down && condition != Suspect
		shard.Health[id] = health
	}
	return shard
}

// settle returns shard once its reachable nodes follow the layout.
func settle(shardView Shard) Shard {
	shardView.Health = maps.Clone(shardView.Health)
	for id, node := range shardView.Layout.Nodes {
		health := shardView.Health[id]
		health.Status.Status = shard.Status{
			Role: node.Role, State: shard.StateStreaming, Parent: shardView.GetPlannedParent(id),
			Primary: shardView.Record.Primary, PrimaryEpoch: shardView.Record.PrimaryEpoch,
			History: gtid.Set{}.Extend(gtid.GTID{Epoch: 1, Sequence: 100}), Commit: 100, CurrentAt: time.Unix(1, 0),
			Durable: shard.DurableState{Incarnation: "first", PromisedEpoch: shardView.Record.Epoch, StoreID: shardView.Record.StoreID},
		}
		if id == shardView.Record.Primary {
			health.Status.Role, health.Status.State = shard.RolePrimary, shard.StateLeading
		}
		shardView.Health[id] = health
	}
	shardView.Record.Rule = shardView.Layout.Rule
	shardView.Record.AckSet = shardView.buildConfiguration("", shardView.selectNodes(func(node topology.NodeSpec) bool {
		return belongsInAckSet(node) && shardView.Health[node.ID].Reachable
	})).AckSet
	return shardView
}

// changeHealth returns shard after change to the health of node id.
func changeHealth(shard Shard, id string, change func(*Health)) Shard {
	shard.Health = maps.Clone(shard.Health)
	health := shard.Health[id]
	change(&health)
	shard.Health[id] = health
	return shard
}

func repair(shard Shard) Shard {
	shard.Layout = Repair(shard)
	return settle(shard)
}

// execute returns shard after request, or the refusal.
func execute(shard Shard, request adminapi.Request) (Shard, error) {
	steps, err := PlanSteps(request, []Shard{shard}, map[int]topology.Shard{shard.ID: shard.Shard})
	if err != nil || len(steps) == 0 {
		return shard, err
	}
	result, err := simulate(shard, BuildStages(request, steps[0]))
	return settle(result), err
}

func mustExecute(t *testing.T, shard Shard, requests ...adminapi.Request) Shard {
	t.Helper()
	for _, request := range requests {
		var err error
		if shard, err = execute(shard, request); err != nil {
			t.Fatalf("%v: %v", request, err)
		}
	}
	return shard
}

func newReparent(node, to string) adminapi.Request {
	return adminapi.Request{Kind: adminapi.KindReparent, Nodes: []string{node}, To: to}
}

func newDrain(target string) adminapi.Request {
	return adminapi.Request{Kind: adminapi.KindDrain, Target: target}
}

func newSwitchover(to string) adminapi.Request {
	return adminapi.Request{Kind: adminapi.KindSwitchover, Shard: new(0), To: to}
}

// countFeeds counts the reachable nodes of region that stream from another region.
func countFeeds(shard Shard, region string) int {
	return len(shard.selectNodes(func(node topology.NodeSpec) bool {
		return node.Region == region && shard.Health[node.ID].Reachable && shard.Layout.Nodes[shard.GetPlannedParent(node.ID)].Region != region
	}))
}
