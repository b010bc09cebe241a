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

func countPrimaries(fleet map[int]topology.Shard) primaryLoad {
	load := primaryLoad{byZone: map[string]int{}, byHost: map[string]int{}, shardCount: len(fleet)}
	for _, shard := range fleet {
		load.add(shard.Layout.Nodes[shard.Record.Primary], 1)
	}
	return load
}

func (l primaryLoad) add(primary topology.NodeSpec, count int) {
	l.byZone[primary.Zone] += count
	l.byHost[primary.Host] += count
}

// getCost orders voters by the primaries in their zone, then by those on their host.
func (l primaryLoad) getCost(voter topology.NodeSpec) int {
	return l.byZone[voter.Zone]*(l.shardCount+1) + l.byHost[voter.Host]
}

// balancePrimaries returns a successor for each shard that should switch over
// to be in its primary region, and to even out zones and then hosts. Every move lowers the imbalance, so a
// balanced fleet yields none.
func balancePrimaries(shards []Shard, load primaryLoad) map[int]string {
	successors := make(map[int]string)
	for isChanged := true; isChanged; {
		isChanged = false
		for _, shard := range shards {
			if !shard.IsWritable() {
				continue
			}
			best := shard.Layout.Nodes[cmp.Or(successors[shard.ID], shard.Record.Primary)]
			load.add(best, -1)
			for _, candidate := range append([]topology.NodeSpec{shard.Layout.Nodes[shard.Record.Primary]}, shard.listSuccessors()...) {
				isBetter := load.getCost(candidate) < load.getCost(best)
				if isInRegion := shard.isInPrimaryRegion(candidate); isInRegion != shard.isInPrimaryRegion(best) {
					isBetter = isInRegion
				}
				if isBetter && !shard.hasFullDisk(candidate) {
					best, isChanged = candidate, true
				}
			}
			load.add(best, 1)
			if successors[shard.ID] = best.ID; best.ID == shard.Record.Primary {
				delete(successors, shard.ID)
			}
		}
	}
	return successors
}
