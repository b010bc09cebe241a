package planner

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/lineage"
)

// ErrLogUnknown reports a node that runs, but cannot say yet what its log holds.
var ErrLogUnknown = errors.New("its log is unknown; wait for it, or stop it to continue without its log")

// IsStoreRefused reports whether a node has seen the store of the shard's record go back in time.
// Only a voter's report counts, or those of two other nodes, so that a reader cannot prevent its own removal.
func (s Shard) IsStoreRefused() bool {
	return isCredible(s.selectNodes(func(node topology.NodeSpec) bool { return s.refusesStore(node.ID) }))
}

func (s Shard) refusesStore(id string) bool {
	return s.Record.StoreID != "" && (s.Health[id].Status.RestoredStoreID == s.Record.StoreID || s.followsLaterStore(id))
}

// followsLaterStore reports whether node id follows the store of a later forced failover, or
// one that was rebuilt after this one for the same history.
func (s Shard) followsLaterStore(id string) bool {
	origin, storeID := s.getDataOrigin(id), s.Health[id].Status.LayoutStoreID
	if origin == nil || storeID == "" || storeID == s.Record.StoreID {
		return false
	}
	isSameHistory := origin.IsSame(s.Record.Origin) || origin.StoreID == s.Record.StoreID
	return s.compareWithRecord(*origin) == lineage.Newer || isSameHistory && getRebuildNumber(storeID) > getRebuildNumber(s.Record.StoreID)
}

// isOldCopy reports whether the nodes know a later state of the shard than the store has.
func (s Shard) isOldCopy() bool {
	return s.Restored || s.IsLayoutOutdated() || slices.ContainsFunc(s.Layout.ListNodes(), s.hasUnrecordedHistory)
}

// ExtendOldCopy returns s with the nodes of unlisted, which only the cluster file has, if the store is an
// old copy. One of those is witness enough, since it may be the only survivor of a later layout.
func (s Shard) ExtendOldCopy(unlisted Shard) Shard {
	extended := s
	extended.Layout, extended.Health = s.Layout.Clone(), maps.Clone(s.Health)
	maps.Copy(extended.Layout.Nodes, unlisted.Layout.Nodes)
	maps.Copy(extended.Health, unlisted.Health)
	for id, health := range unlisted.Health {
		if health.Reachable && (extended.refusesStore(id) || extended.followsLaterLayout(id)) {
			extended.Restored = true
		}
	}
	if extended.isOldCopy() {
		return extended
	}
	s.Unlisted = unlisted.Health
	return s
}

// isUnrecordedMember reports whether node id has received data under this store, which knows it neither as a
// member nor as a removed one. Revisions do not show that, since each command on an old copy raises them.
// A node that is behind a member proves nothing: release 8207e64 recorded no removal.
func (s Shard) isUnrecordedMember(id string, status nodeapi.NodeStatus) bool {
	_, isMember := s.Layout.Nodes[id]
	_, wasRemoved := s.Layout.MinIssueTimes[id]
	last := status.History.Last()
	isBehind := slices.ContainsFunc(s.Layout.ListNodes(), func(node topology.NodeSpec) bool {
		return s.hasUsableLog(node.ID) && s.Health[node.ID].Status.History.Last().Compare(last) > 0
	})
	return !isMember && !wasRemoved && !s.Layout.Withdrawn[id] && status.LayoutStoreID == s.Record.StoreID && last.Sequence > 0 && !isBehind
}

// CheckUnrecordedMembers refuses a recovery beside a node for which isUnrecordedMember holds. Only the operator knows
// whether the store is an old copy that lacks the node, or an earlier release has removed it.
func (s Shard) CheckUnrecordedMembers() error {
	for _, id := range slices.Sorted(maps.Keys(s.Unlisted)) {
		if health := s.Unlisted[id]; health.Reachable && s.isUnrecordedMember(id, health.Status) {
			return fmt.Errorf("node=%s of the cluster file has the shard's data, but the store knows neither it nor its removal; "+
				"run `cascade add-node %[1]s --no-wait` if it is a member, or stop it", id)
		}
	}
	return nil
}

// checkUnlistedLogs refuses to continue from sourceID while a node outside the layout has a later log. Only the operator
// knows whether the store is an old copy that lacks the node's return, or the node was removed and must not be trusted.
func (s Shard) checkUnlistedLogs(sourceID string) error {
	sourceLast, unlisted := s.Health[sourceID].Status.History.Last(), Shard{Health: s.Unlisted}
	for _, id := range slices.Sorted(maps.Keys(s.Unlisted)) {
		if err := s.Unlisted[id].checkLogKnown(id); err != nil {
			return err
		}
		if last := s.Unlisted[id].Status.History.Last(); unlisted.hasSourceLog(id) && last.Compare(sourceLast) > 0 {
			remedy := "add-node " + id
			if _, isMember := s.Layout.Nodes[id]; isMember {
				remedy = "readdress"
			}
			return fmt.Errorf("node=%s of the cluster file has gtid=%s, which no reachable member has; run `cascade %s --no-wait` to keep its log, or stop it",
				id, last, remedy)
		}
	}
	return nil
}

// cloneCurrentLayout returns the layout that a recovery starts from. That of an old copy of the
// store loses its drains, pins and pause, which operators may have ended since.
func (s Shard) cloneCurrentLayout() topology.Layout {
	layout := s.Layout.Clone()
	if s.isOldCopy() {
		layout.Paused = false
		clear(layout.Pins)
		for id, node := range layout.Nodes {
			node.Drained = false
			layout.Nodes[id] = node
		}
	}
	return layout
}

// IsLayoutOutdated reports whether nodes follow a later layout of the same store. Either the
// layout has changed since it was read, or the store is an old copy. It must not be the base of another.
func (s Shard) IsLayoutOutdated() bool {
	return isCredible(s.selectNodes(func(node topology.NodeSpec) bool { return s.followsLaterLayout(node.ID) }))
}

func (s Shard) followsLaterLayout(id string) bool {
	status := s.Health[id].Status
	return status.LayoutStoreID == s.Record.StoreID && status.LayoutRevision > s.Layout.Revision
}

// IsStoreCurrent reports whether the store has a record of the shard, and the nodes know of no later state.
func (s Shard) IsStoreCurrent() bool { return s.CheckRecord() == nil && !s.IsLayoutOutdated() }

// HasFollowerOf reports whether nodes have read a layout with the identity storeID.
func (s Shard) HasFollowerOf(storeID string) bool {
	return isCredible(s.selectNodes(func(node topology.NodeSpec) bool { return s.Health[node.ID].Status.LayoutStoreID == storeID }))
}

func isCredible(witnesses []topology.NodeSpec) bool {
	return len(witnesses) > 1 || len(witnesses) == 1 && witnesses[0].Role == shard.RoleVoter
}

// hasUnrecordedHistory reports whether node holds data of a history that the record
// neither describes nor has replaced by a recovery.
func (s Shard) hasUnrecordedHistory(node topology.NodeSpec) bool {
	origin := s.getDataOrigin(node.ID)
	return origin != nil && origin.StoreID != s.Record.StoreID && slices.Contains([]lineage.Order{lineage.Newer, lineage.Conflicting}, s.compareWithRecord(*origin))
}

// compareWithRecord returns how a node's origin relates to the history of the shard's record.
func (s Shard) compareWithRecord(origin shard.Origin) lineage.Order {
	return lineage.Compare(lineage.IdentifyOrigin(origin), lineage.IdentifyRecord(s.Record))
}

// getLatestKnownEpoch returns an epoch of the latest generation that the node has promised, has fenced itself for, or can prove.
func (h Health) getLatestKnownEpoch() gtid.Epoch {
	return max(h.Status.Durable.PromisedEpoch, h.Status.Durable.GetSupersedingEpoch(), h.Status.SignedRecoveryEpoch)
}

// checkLogsKnown keeps a node that has not opened its log from counting as empty.
func (s Shard) checkLogsKnown() error {
	for _, node := range s.Layout.ListNodes() {
		if err := s.Health[node.ID].checkLogKnown(node.ID); err != nil {
			return err
		}
	}
	return nil
}

func (h Health) checkLogKnown(id string) error {
	switch {
	case h.Reachable && h.Status.Detail == nodeapi.OpeningDetail:
		return fmt.Errorf("node=%s is opening its data directory: %w", id, ErrLogUnknown)
	case h.Reachable && h.Status.IsLogUnopened:
		return fmt.Errorf("node=%s is replacing its storage: %w", id, ErrLogUnknown)
	}
	return nil
}

// DescribeShortfall says what report would lose that the accepted one keeps, or returns "".
func DescribeShortfall(accepted, report adminapi.Recovery) string {
	if describeRisk(report) == "" || report.History.Last().Compare(accepted.History.Last()) >= 0 {
		return ""
	}
	return fmt.Sprintf("waiting for %s, which has gtid=%s; to continue from %s at gtid=%s instead, stop %[1]s and repeat the command",
		accepted.Source, accepted.History.Last(), report.Source, report.History.Last())
}

// getLoggedRule returns the rule in the log of sourceID if the layout's may be older, or else "".
// A restored backup takes the rule of its new cluster.
func (s Shard) getLoggedRule(sourceID string) durability.Rule {
	status := s.Health[sourceID].Status
	isLayoutCurrent := s.IsStoreCurrent() && status.History.Last().Epoch.Generation() <= s.Record.Epoch.Generation()
	if isLayoutCurrent || status.Durable.IsUnusedRestore() {
		return ""
	}
	return cmp.Or(status.LoggedRule, status.Membership.Current.Rule)
}

// MayHaveLostFormatHold reports whether the store has lost its contents during an upgrade of the shard.
func (s Shard) MayHaveLostFormatHold() bool {
	isRestored := func(node topology.NodeSpec) bool { return s.Health[node.ID].Status.Durable.IsUnusedRestore() }
	return !s.IsStoreCurrent() && s.GetFormatVersion() < shard.MaxFormatVersion && !slices.ContainsFunc(s.Layout.ListNodes(), isRestored)
}
