package planner

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// rebuildSeparator precedes the rebuild number at the end of a store identity.
const rebuildSeparator = "."

// FindElectedPrimary returns the node that reports itself as the working primary
// of the newest origin, whatever the store says.
func (s Shard) FindElectedPrimary() (id string, found bool) {
	current := s.selectCurrentHealth()
	for nodeID, health := range current {
		status := health.Status
		if health.Reachable && status.State == shard.StateLeading && status.Durable.Election != nil && !status.Durable.IsSuperseded() &&
			status.PrimaryEpoch > s.Health[id].Status.PrimaryEpoch {
			id = nodeID
		}
	}
	for _, health := range current {
		if health.getLatestKnownEpoch().Generation() > s.Health[id].Status.PrimaryEpoch.Generation() {
			return "", false // It has missed a forced failover.
		}
	}
	return id, id != ""
}

// IsChangingAckSet reports whether the primary's ack set may not be committed yet (A6).
func (s Shard) IsChangingAckSet(primaryID string) bool {
	return len(s.Health[primaryID].Status.Membership.Previous) > 0
}

// PlanRebuild returns a record and a layout that describe what the voters of a
// working shard have decided (S7). Nothing stops, and no log changes. The plan
// has no Report. It must not be stored while IsChangingAckSet, and the nodes adopt the store afterwards.
func PlanRebuild(shardView Shard, primaryID string) (RecoveryPlan, error) {
	if err := shardView.checkSingleHistory(); err != nil {
		return RecoveryPlan{}, err
	}
	primary := shardView.Health[primaryID].Status
	// The store's layout is what permits a node to take part.
	for _, id := range slices.Concat(durability.ListIDs(primary.Membership.Current.AckSet), primary.Children) {
		if _, isMember := shardView.Layout.Nodes[id]; !isMember {
			return RecoveryPlan{}, fmt.Errorf("primary=%s replicates to the unknown node=%s; start the controllers with empty data directories and a cluster file that lists it", primaryID, id)
		}
	}
	origin, layout := primary.Durable.Election.Origin, shardView.cloneCurrentLayout()
	shardView.restoreExclusions(&layout, primaryID)
	shardView.Record = shard.Record{
		Revision: shardView.Record.Revision, Epoch: primary.PrimaryEpoch, PrimaryEpoch: primary.PrimaryEpoch,
		Configuration: primary.Membership.Current, Origin: &origin,
	}
	layout.Rule, layout.FormatVersion, layout.RecoveryEpoch = shardView.Record.Rule, primary.Durable.FormatVersion, origin.Epoch
	for _, node := range layout.ListNodes() {
		role := shardView.getReportedRole(node)
		if layout.HasMissedRecovery(node.ID) && role == shard.RoleVoter && !shardView.isInAckSet(node.ID) {
			role = shard.RoleReader // The forced failover that it missed has replaced it.
		}
		if role != node.Role {
			setRole(layout, node, role)
		}
	}
	shardView.Layout = layout
	layout = buildTree(shardView, func(id string) bool { return shardView.Health[id].Reachable })
	return RecoveryPlan{Record: shardView.Record, Layout: layout, IsRebuild: true, Marks: primary.Durable.Election.Marks}, nil
}

// getReportedRole returns the role in which node runs. Its Role may be out of date.
func (s Shard) getReportedRole(node topology.NodeSpec) shard.Role {
	switch health := s.Health[node.ID]; {
	case s.isInAckSet(node.ID):
		return shard.RoleVoter
	case node.Role == shard.RoleVoter && (s.hasEarlierOrigin(node.ID) ||
		health.Status.Durable.PromisedEpoch != 0 && health.Status.Durable.PromisedEpoch.Generation() < s.Record.Epoch.Generation()):
		return shard.RoleReader // The forced failover that it missed has replaced it.
	case health.Reachable && health.Status.State == shard.StateStreaming:
		return health.Status.Role
	}
	return node.Role
}

// NumberRebuild returns storeID with a number above that of every store that the
// nodes know. It lets a rebuilt store tell older stores from newer ones. The number
// also grows with now, because the nodes may have yet to adopt the last rebuild.
func (s Shard) NumberRebuild(storeID string, now time.Time) string {
	highest := int(now.UnixMilli())
	for _, health := range s.Health {
		highest = max(highest, getRebuildNumber(health.Status.Durable.StoreID))
	}
	return storeID + rebuildSeparator + strconv.Itoa(highest+1)
}

func getRebuildNumber(storeID string) int {
	number, _ := strconv.Atoi(storeID[strings.LastIndex(storeID, rebuildSeparator)+1:]) // 0 if it has none.
	return number
}

// missedRebuild reports whether node id has an older store than this one, or
// another than the working primary. A lost store that returns matches neither.
func (s Shard) missedRebuild(id string) bool {
	seen, origin := s.Health[id].Status.Durable, s.Record.Origin
	if s.Layout.RecoveryEpoch == 0 && getRebuildNumber(s.Record.StoreID) == 0 && seen.Election == nil && s.Health[id].Status.History.Last().Sequence > 0 &&
		s.Health[id].Status.History.MaxCommonPrefix(s.Health[s.Record.Primary].Status.History) == 0 {
		return false // Its data precedes the bootstrap of this store.
	}
	if primary, found := s.FindElectedPrimary(); found && s.Health[primary].Status.Durable.StoreID == s.Record.StoreID {
		return getRebuildNumber(seen.StoreID) <= getRebuildNumber(s.Record.StoreID)
	}
	// A node without the origin may be taking part in a forced failover, unless it has
	// never known an epoch, or an earlier rebuild restarted it and it has not booted since.
	epoch := max(seen.PromisedEpoch, s.Health[id].Status.History.Last().Epoch)
	isAwaitingRebuiltStore := seen.Election == nil && getRebuildNumber(seen.StoreID) > 0 && epoch.Generation() <= s.Record.Epoch.Generation()
	hasOrigin := seen.Election != nil && seen.Election.Origin.IsSame(origin)
	return (epoch == 0 || isAwaitingRebuiltStore || hasOrigin) && getRebuildNumber(seen.StoreID) < getRebuildNumber(s.Record.StoreID)
}

// DescribeRebuild lists what a plan from PlanRebuild does to shard.
func DescribeRebuild(shard Shard, plan RecoveryPlan) []string {
	summary := fmt.Sprintf("rebuild the record from %s, which stays the primary; no log changes, and writes continue", plan.Record.Primary)
	return append([]string{summary}, describeLayoutChanges(shard, plan)...)
}
