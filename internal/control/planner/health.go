package planner

import (
	"time"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// Condition says how far the planner trusts a node as a parent. The gap between
// losing children and getting them back is what keeps the tree from flapping.
type Condition int

// The conditions, from the least to the most trusted, apart from the zero value.
const (
	// Suspect is a node that does not serve now. It keeps its children and gets no more.
	Suspect Condition = iota
	// Down is a node that has not served for RepairDelay. It loses its children.
	Down
	// Lagging is a node that has been far behind its parent for RepairDelay. It
	// keeps only the children that an operator put under it.
	Lagging
	// Recovering is a node that has served in its present role for less than
	// SettleDelay. It takes only children that must move.
	Recovering
	// Stable is a node that has served for SettleDelay.
	Stable
)

const (
	// RepairDelay outlasts a restart. It need not be short: a node whose parent
	// is gone picks a temporary one by itself.
	RepairDelay = 3 * time.Second
	// SettleDelay also postpones optional moves after a failover.
	SettleDelay = 10 * time.Second

	// maxLagMs is the lag beyond which a node does not serve. It is half the
	// default max_staleness, so that children move before they refuse reads.
	maxLagMs = 5000
)

// Trend records since when a node has been in its present state.
type Trend struct {
	// outcome is the condition that the node reaches if nothing changes.
	outcome   Condition
	isPrimary bool
	// storeID restarts the trend after a bootstrap or a recovery, for which every node was waiting.
	storeID string
	since   time.Time
}

// Assess returns the condition of node id at time now, and the trend to pass
// next time. It ignores the Condition fields in shard.Health.
func Assess(shard Shard, id string, previous Trend, now time.Time) (Condition, Trend) {
	trend := Trend{outcome: findOutcome(shard, id), isPrimary: id == shard.Record.Primary, storeID: shard.Record.StoreID, since: previous.since}
	if trend != previous || previous.since.IsZero() {
		trend.since = now
	}
	switch age := now.Sub(trend.since); {
	case trend.outcome == Stable && age < SettleDelay:
		return Recovering, trend
	case trend.outcome != Stable && age < RepairDelay:
		return Suspect, trend
	}
	return trend.outcome, trend
}

func findOutcome(shardView Shard, id string) Condition {
	health := shardView.Health[id]
	if !health.Reachable {
		for _, child := range shardView.Health {
			if child.Reachable && child.Status.Parent == id && child.Status.State == shard.StateStreaming && !isFarBehind(child) {
				return Suspect // Perhaps only the controller is cut off from it.
			}
		}
		return Down
	}
	switch health.Status.State {
	case shard.StateStarting, shard.StateErrant, shard.StateRebuilding:
		return Down
	}
	switch storeID := health.Status.Durable.StoreID; {
	case shardView.Exists() && storeID != "" && storeID != shardView.Record.StoreID:
		return Down // It missed a recovery, or belongs to another cluster.
	case health.Status.IsSyncStalled:
		return Suspect
	case !isFarBehind(health):
		return Stable
	case shardView.IsWritable() && !health.Status.IsLinkLimited && !isFarBehind(shardView.Health[health.Status.Parent]):
		return Lagging
	}
	return Suspect // The cause is further up the tree, or a link that its children would have to cross too.
}

// ListUnavailable returns the replicas that clients should not read from now.
// It leaves out a region that the controller cannot reach but a node still
// feeds: the fault is then more likely the controller's.
func ListUnavailable(shard Shard) []string {
	isVisible, isFed := make(map[string]bool), make(map[string]bool)
	for id, health := range shard.Health {
		if health.Reachable {
			isVisible[shard.Layout.Nodes[id].Region] = true
			for _, child := range health.Status.Children {
				isFed[shard.Layout.Nodes[child].Region] = true
			}
		}
	}
	return listIDs(shard.selectNodes(func(node topology.NodeSpec) bool {
		isObservable := len(isVisible) > 0 && (isVisible[node.Region] || !isFed[node.Region])
		hasFailed := findOutcome(shard, node.ID) == Down || shard.IsWritable() && isFarBehind(shard.Health[node.ID])
		return node.ID != shard.Record.Primary && isObservable && hasFailed
	}))
}

func isFarBehind(health Health) bool {
	return health.Reachable && health.Status.LagMs > maxLagMs
}
