package planner

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/election"
)

// successorCost ranks the voters that could become the primary, the lowest first.
type successorCost func(topology.NodeSpec) int

// buildSwitchover makes target the primary. Without a target it replaces the primary of step, which any
// later primary has done, so that a resumed operation switches once. A canceled switchover changes only the epoch.
func buildSwitchover(target string, step adminapi.Step, getCost successorCost) Stage {
	return Stage{chooseSuccessor: func(shard Shard) (string, error) {
		switch {
		case target == "" && shard.Record.PrimaryEpoch > step.Epoch && shard.Record.Primary != step.Primary, target != "" && target == shard.Record.Primary:
			return "", nil
		case target == "":
			return shard.chooseSuccessor(matchNode(shard.Record.Primary), getCost)
		}
		return target, shard.checkSuccessor(target)
	}, describePending: func(shard Shard) (string, error) { return shard.DescribeOutage(), nil }}
}

// replacePrimary chooses a successor while the primary is one of the leaving nodes.
func replacePrimary(isLeaving selector, getCost successorCost) func(Shard) (string, error) {
	return func(shard Shard) (string, error) {
		if primary, found := shard.Layout.Nodes[shard.Record.Primary]; !found || !isLeaving(primary) {
			return "", nil
		}
		return shard.chooseSuccessor(isLeaving, getCost)
	}
}

// chooseSuccessor ranks the voters as a failover does, but by getCost first among those of the primary region.
func (s Shard) chooseSuccessor(isExcluded selector, getCost successorCost) (string, error) {
	candidates := slices.DeleteFunc(s.listSuccessors(), isExcluded)
	if len(candidates) == 0 {
		return "", fmt.Errorf("no other voter can replace primary=%s: one must be promotable, not drained, current and in the ack set", s.Record.Primary)
	}
	describe := func(node topology.NodeSpec) shard.Peer {
		return shard.Peer{ID: node.ID, Zone: node.Zone, Region: node.Region}
	}
	successors := make([]election.Successor, len(candidates))
	for index, node := range candidates {
		successors[index] = election.Successor{Peer: describe(node), IsMember: true, PlacementCost: getCost(node), ChildCount: s.countChildren(node.ID, "")}
		if s.hasFullDisk(node) {
			successors[index].Penalty = election.PenaltyUnusable
		}
	}
	election.Succession{Previous: describe(s.Layout.Nodes[s.Record.Primary]), PrimaryRegion: s.Layout.GetPrimaryRegion(), KeepsTies: true}.RankSuccessors(successors)
	return successors[0].ID, nil
}

func (s Shard) getPrimary() topology.NodeSpec { return s.Layout.Nodes[s.Record.Primary] }

// isInPrimaryRegion also holds for every node of a shard that has no primary region.
func (s Shard) isInPrimaryRegion(node topology.NodeSpec) bool {
	region := s.Layout.GetPrimaryRegion()
	return region == "" || node.Region == region
}

func (s Shard) hasFullDisk(node topology.NodeSpec) bool {
	return s.Health[node.ID].Status.Disk.Space == nodeapi.SpaceFull
}

func (s Shard) listSuccessors() []topology.NodeSpec {
	return s.selectNodes(func(node topology.NodeSpec) bool {
		return node.ID != s.Record.Primary && s.checkSuccessor(node.ID) == nil
	})
}

func (s Shard) checkSuccessor(id string) error {
	node, isMember := s.Layout.Nodes[id]
	switch {
	case !isMember:
		return fmt.Errorf("target=%s is not a node of this shard", id)
	case node.Role != shard.RoleVoter:
		return fmt.Errorf("target=%s has role=%s, and only a voter can be the primary", id, node.Role)
	case !node.Promotable:
		return fmt.Errorf("target=%s is configured never to be the primary", id)
	case node.Drained:
		return fmt.Errorf("target=%s is drained", id)
	case !s.isUsable(id):
		return fmt.Errorf("target %s", s.describeState(id))
	case !s.isAcknowledging(id) || !belongsInAckSet(node):
		return fmt.Errorf("target=%s is not in the ack set; let it catch up", id)
	}
	return nil
}

// primaryLoad counts the fleet's primaries in each zone and on each host.
type primaryLoad struct {
	byZone, byHost map[string]int
	shardCount     int
}

func newPrimaryLoad(shardCount int) primaryLoad {
	return primaryLoad{byZone: map[string]int{}, byHost: map[string]int{}, shardCount: shardCount}
}

func countShardPrimaries(shards []Shard) primaryLoad {
	load := newPrimaryLoad(len(shards))
	for _, shard := range shards {
		load.add(shard.getPrimary(), 1)
	}
	return load
}

func countPrimaries(fleet map[int]topology.Shard) primaryLoad {
	load := newPrimaryLoad(len(fleet))
	for _, shard := range fleet {
		load.add(shard.Layout.Nodes[shard.Record.Primary], 1)
	}
	return load
}

func (l primaryLoad) add(primary topology.NodeSpec, count int) {
	l.byZone[primary.Zone] += count
	l.byHost[primary.Host] += count
}

// getCost orders voters by the primaries on their host, then by those in their zone.
func (l primaryLoad) getCost(voter topology.NodeSpec) int {
	return l.byHost[voter.Host]*(l.shardCount+1) + l.byZone[voter.Zone]
}

// choosePrimary returns the eligible voter of shard with the lowest cost, the primary region first. It prefers current, which l counts.
func (l primaryLoad) choosePrimary(shard Shard, current topology.NodeSpec, isEligible selector) topology.NodeSpec {
	l.add(current, -1)
	defer l.add(current, 1)
	best := current
	for _, candidate := range append([]topology.NodeSpec{shard.getPrimary()}, shard.listSuccessors()...) {
		isBetter := l.getCost(candidate) < l.getCost(best)
		if isInRegion := shard.isInPrimaryRegion(candidate); isInRegion != shard.isInPrimaryRegion(best) {
			isBetter = isInRegion
		}
		if isBetter && !shard.hasFullDisk(candidate) && isEligible(candidate) {
			best = candidate
		}
	}
	return best
}

// balancePrimaries returns a successor for each shard that should switch over
// to be in its primary region, and to even out hosts and then zones. Every move lowers the imbalance, so a
// balanced fleet yields none.
func balancePrimaries(shards []Shard, load primaryLoad) map[int]string {
	successors := make(map[int]string)
	for isChanged := true; isChanged; {
		isChanged = false
		for _, shard := range shards {
			if !shard.IsWritable() {
				continue
			}
			current := shard.Layout.Nodes[cmp.Or(successors[shard.ID], shard.Record.Primary)]
			best := load.choosePrimary(shard, current, func(topology.NodeSpec) bool { return true })
			isChanged = isChanged || best != current
			load.add(current, -1)
			load.add(best, 1)
			if successors[shard.ID] = best.ID; best.ID == shard.Record.Primary {
				delete(successors, shard.ID)
			}
		}
	}
	return successors
}
