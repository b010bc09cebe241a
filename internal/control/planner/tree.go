package planner

import (
	"cmp"
	"maps"
	"slices"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

const (
	// MaxFanOut is the number of children beyond which a node takes more only
	// if no other node can.
	MaxFanOut = 16
	// MaxFeedCount is the number of relays of a region that stream over the
	// long link. Two keep half the readers current while the other is replaced.
	MaxFeedCount = 2
)

// tier ranks the kinds of parent for a child, the best first.
type tier int

const (
	tierLocalRelay   tier = iota // a reader under a relay of its region
	tierLocalVoter               // under a voter of its region, other than the primary
	tierFeed                     // one of the first MaxFeedCount relays of a region, under a distant voter
	tierSiblingRelay             // a further relay, under a relay of its region
	tierLocalReader              // a reader under a reader, so that a region without relays uses the link once
	tierRemoteVoter
	tierPrimary
	tierOther
	tierCount
)

// Repair returns the shard's layout with a new parent for each node whose own
// is down, lagging, drained or gone, or which has a stable parent of a better
// tier. It keeps the tree acyclic and follows pins while they are usable. On a
// paused shard it acts only on drains and removals.
func Repair(shard Shard) topology.Layout {
	return newTree(shard).arrange()
}

// Rebalance is Repair that also evens out the children of equal parents, and
// does not wait for parents to be stable.
func Rebalance(shard Shard) topology.Layout {
	t := newTree(shard)
	t.isBalancing = true
	return t.arrange()
}

// tree is a shard whose layout is a copy under construction.
type tree struct {
	Shard
	nodes       []topology.NodeSpec
	isBalancing bool
}

func newTree(shardView Shard) *tree {
	shardView.Layout = shardView.Layout.Clone()
	// Parents are placed before their children.
	roleOrder := []shard.Role{shard.RoleVoter, shard.RoleRelay, shard.RoleReader}
	nodes := shardView.Layout.ListNodes()
	slices.SortStableFunc(nodes, func(a, b topology.NodeSpec) int {
		return cmp.Compare(slices.Index(roleOrder, a.Role), slices.Index(roleOrder, b.Role))
	})
	return &tree{Shard: shardView, nodes: nodes}
}

func (t *tree) arrange() topology.Layout {
	isObsolete := func(child, parent string) bool {
		return child == t.Record.Primary || !t.hasNode(child) || parent != "" && !t.hasNode(parent)
	}
	maps.DeleteFunc(t.Layout.Parents, isObsolete)
	maps.DeleteFunc(t.Layout.Pins, isObsolete)

	// One move can enable another. Each lowers a cost, so few passes are needed.
	for range len(t.nodes) {
		before := maps.Clone(t.Layout.Parents)
		for _, node := range t.nodes {
			setParent(t.Layout, node.ID, t.chooseParent(node))
		}
		if maps.Equal(before, t.Layout.Parents) {
			break
		}
	}
	return t.Layout
}

func setParent(layout topology.Layout, child, parent string) {
	if parent == "" {
		delete(layout.Parents, child)
	} else {
		layout.Parents[child] = parent
	}
}

func (t *tree) hasNode(id string) bool {
	_, found := t.Layout.Nodes[id]
	return found
}

func (t *tree) chooseParent(child topology.NodeSpec) string {
	if child.ID == t.Record.Primary {
		return ""
	}
	if pin, isPinned := t.Layout.Pins[child.ID]; isPinned && t.canFollowPin(child, pin) {
		return pin
	}
	if child.Role == shard.RoleVoter {
		return ""
	}
	current := t.Layout.Parents[child.ID]
	if current == "" || t.Layout.Nodes[current].Drained || t.hasFailed(child, current, Down, Lagging) {
		return cmp.Or(t.findBestParent(child, t.isUsable), current)
	}
	isOptimal := !t.isBalancing && t.getTier(child, t.Layout.Nodes[current]) == tierLocalRelay
	if isOptimal || !t.isSettled(current) || !t.isSettled(child.ID) {
		return current
	}
	if best := t.findBestParent(child, t.isSettled); best != "" && t.isImprovement(child, current, best) {
		return best
	}
	return current
}

// hasFailed reports whether child should leave parent for being in one of the
// conditions. A child that is down too stays: both are usually cut off together.
func (t *tree) hasFailed(child topology.NodeSpec, parent string, conditions ...Condition) bool {
	return !t.Layout.Paused && t.Health[child.ID].Reachable && slices.Contains(conditions, t.Health[parent].Condition)
}

// isSettled reports whether id may take part in a move that is optional.
func (t *tree) isSettled(id string) bool {
	if t.isBalancing {
		return t.isUsable(id)
	}
	return !t.Layout.Paused && t.Health[id].Condition == Stable
}

func (t *tree) canFollowPin(child topology.NodeSpec, pin string) bool {
	switch {
	case pin == "":
		return true
	case t.Layout.Nodes[pin].Drained:
		return false
	case pin == t.Record.Primary && child.Role == shard.RoleVoter:
		return true
	case t.Layout.Parents[child.ID] == pin:
		return !t.hasFailed(child, pin, Down)
	}
	return t.isSettled(pin) && t.isConnected(child, pin)
}

// isConnected reports whether frames reach parent from the primary without
// passing child or a node that has failed or is still to be placed.
func (t *tree) isConnected(child topology.NodeSpec, parent string) bool {
	return !slices.ContainsFunc(t.listPath(parent), func(id string) bool {
		node, condition := t.Layout.Nodes[id], t.Health[id].Condition
		_, isPinned := t.Layout.Pins[id]
		isPlaced := node.Role == shard.RoleVoter || isPinned || t.Layout.Parents[id] != ""
		return id == child.ID || node.Drained || condition == Down || condition == Lagging || !isPlaced
	})
}

// findBestParent returns the best eligible parent for child, or "" if there is none.
func (t *tree) findBestParent(child topology.NodeSpec, isEligible func(id string) bool) string {
	var bestID string
	var bestCost []int
	for _, parent := range t.nodes {
		if parent.Drained || !isEligible(parent.ID) || !t.isConnected(child, parent.ID) ||
			bestID != "" && int(t.getTier(child, parent)) > bestCost[0] {
			continue
		}
		if cost := t.getCost(child, parent); bestID == "" || slices.Compare(cost, bestCost) < 0 {
			bestID, bestCost = parent.ID, cost
		}
	}
	return bestID
}

// isImprovement lets a repair move a child only for a better tier.
func (t *tree) isImprovement(child topology.NodeSpec, current, candidate string) bool {
	currentCost, candidateCost := t.getCost(child, t.Layout.Nodes[current]), t.getCost(child, t.Layout.Nodes[candidate])
	return candidateCost[0] < currentCost[0] || t.isBalancing && slices.Compare(candidateCost, currentCost) < 0
}

// getCost orders parents by tier, depth, load and zone. A relay of a reader's
// own zone counts as unloaded until it has its share of the region's readers.
func (t *tree) getCost(child, parent topology.NodeSpec) []int {
	parentTier, load := t.getTier(child, parent), t.countChildren(parent.ID, child.ID)
	if parentTier == tierLocalRelay && parent.Zone == child.Zone &&
		load*t.countInRegion(shard.RoleRelay, child.Region) < t.countInRegion(shard.RoleReader, child.Region) {
		load = 0
	}
	return []int{int(parentTier), len(t.listPath(parent.ID)), load, t.countZoneOverlap(child, parent)}
}

func (t *tree) countInRegion(role shard.Role, region string) int {
	count := 0
	for _, node := range t.nodes {
		if node.Role == role && node.Region == region && !node.Drained {
			count++
		}
	}
	return count
}

func (t *tree) getTier(child, parent topology.NodeSpec) tier {
	isLocal, isRelay := child.Region == parent.Region, child.Role == shard.RoleRelay
	result := tierOther
	switch {
	case parent.ID == t.getRoot():
		result = tierPrimary
	case parent.Role == shard.RoleVoter && isLocal:
		result = tierLocalVoter
	case parent.Role == shard.RoleVoter && isRelay && t.countOtherFeeds(child) < MaxFeedCount:
		result = tierFeed
	case parent.Role == shard.RoleVoter:
		result = tierRemoteVoter
	case parent.Role == shard.RoleRelay && isLocal && isRelay:
		result = tierSiblingRelay
	case parent.Role == shard.RoleRelay && isLocal:
		result = tierLocalRelay
	case isLocal && !isRelay:
		result = tierLocalReader
	}
	if t.countChildren(parent.ID, child.ID) >= MaxFanOut {
		result += tierCount
	}
	return result
}

// countPlaced counts the nodes other than excluded for which matches is true
// of the node and its parent.
func (t *tree) countPlaced(excluded topology.NodeSpec, matches func(node, parent topology.NodeSpec) bool) int {
	count := 0
	for id, parent := range t.Layout.Parents {
		if id != excluded.ID && matches(t.Layout.Nodes[id], t.Layout.Nodes[parent]) {
			count++
		}
	}
	return count
}

// countOtherFeeds counts the working relays of relay's region that stream from another region.
func (t *tree) countOtherFeeds(relay topology.NodeSpec) int {
	return t.countPlaced(relay, func(node, parent topology.NodeSpec) bool {
		condition := t.Health[node.ID].Condition
		return node.Role == shard.RoleRelay && node.Region == relay.Region && parent.Region != relay.Region &&
			!node.Drained && condition != Down && condition != Lagging
	})
}

// countZoneOverlap breaks ties. A distant child avoids the zones that already
// feed its region, and a local child prefers its own zone.
func (t *tree) countZoneOverlap(child, candidate topology.NodeSpec) int {
	switch {
	case child.Region != candidate.Region:
		return t.countPlaced(child, func(node, parent topology.NodeSpec) bool {
			return node.Region == child.Region && parent.Region == candidate.Region && parent.Zone == candidate.Zone
		})
	case child.Zone != candidate.Zone:
		return 1
	}
	return 0
}
