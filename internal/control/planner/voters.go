package planner

import (
	"maps"
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// This file decides which nodes may have voted, and may still vote (S5, S6). A node counts unless evidence excludes it.

// listPossibleVoters returns the nodes that may have acknowledged a write. The
// layout may come from a cluster file that is out of date, so they include the nodes
// that others name as their primary, and the nodes outside the layout that a primary feeds.
// An unproven voter of AcceptedRecovery stays one, so that only its own answer removes its risk.
func (s Shard) listPossibleVoters() []string {
	ids := slices.Concat(s.AcceptedRecovery.MissingVoters, s.AcceptedRecovery.RestartedVoters, s.listReplacedVoters())
	if s.areRolesUnknown() {
		ids = append(ids, s.listPromotableIDs()...)
	}
	for id, node := range s.Layout.Nodes {
		health := s.Health[id]
		if node.Role == shard.RoleVoter || s.isInAckSet(id) || health.Reachable && health.Status.Role == shard.RoleVoter {
			ids = append(ids, id)
		}
		ids = append(ids, durability.ListIDs(health.Status.Membership.ListMembers())...)
		if !health.Reachable || health.Status.Primary == "" {
			continue
		}
		ids = append(ids, health.Status.Primary)
		for _, child := range health.Status.Children {
			if _, isMember := s.Layout.Nodes[child]; !isMember && health.Status.Role == shard.RolePrimary {
				ids = append(ids, child)
			}
		}
	}
	return listSorted(ids)
}

// listPossibleElectors returns listPossibleVoters, and every other node that may be or become a voter beside the recovery with report.
// isComplete is true if all of them belong to the history that the survivors know, so that a quorum of survivors revokes them.
func (s Shard) listPossibleElectors(report adminapi.Recovery) (ids []string, isComplete bool) {
	ids = slices.Concat(s.listPossibleVoters(), durability.ListIDs(s.Record.GetMembership().ListMembers()),
		s.AcceptedRecovery.UnfencedVoters, slices.Collect(maps.Keys(s.Layout.FormerVoters)))
	if s.mayHaveMissedPromotion(report) {
		return listSorted(ids, s.listPromotableIDs()), false
	}
	if !s.HasStandbyStores || s.isRestoredBackup(report) {
		return listSorted(ids), true
	}
	// Another group's store may have continued the shard on the unreachable nodes. The last recovery has covered those that it missed.
	known := s.listKnownNodes()
	var others []topology.NodeSpec
	for _, id := range s.listPromotableIDs() {
		if !s.Health[id].Reachable && !s.Layout.HasMissedRecovery(id) {
			others = append(others, known[id])
		}
	}
	return listSorted(ids, listIDs(others)), isSingleZone(others)
}

// listPromotableIDs returns the nodes of which another store may have made voters: the members, and the unreachable spare nodes.
func (s Shard) listPromotableIDs() []string {
	return listSorted(listIDs(s.Layout.ListNodes()), listIDs(s.UnreachableSpares))
}

// ListUnreachableSpares returns the spare nodes that do not answer, and that no working shard has or has removed.
func (v SpareView) ListUnreachableSpares() (spares []topology.NodeSpec) {
	working := slices.DeleteFunc(slices.Clone(v.Shards), func(s Shard) bool {
		_, isElected := s.FindElectedPrimary()
		return !isElected
	})
	for _, spare := range v.Spares {
		if !spare.Reachable && !slices.ContainsFunc(working, func(s Shard) bool {
			return s.Layout.Nodes[spare.Node.ID].ID != "" || s.Layout.MinIssueTimes[spare.Node.ID] == topology.AllRevoked
		}) {
			spares = append(spares, spare.Node)
		}
	}
	return spares
}

// listReplacedVoters returns the unfenced voters that an unfinished recovery has made readers. The recovery that replaces it has the same risk.
func (s Shard) listReplacedVoters() (ids []string) {
	for id, node := range s.Layout.Unfenced {
		if node.Role == shard.RoleVoter && s.isRecoveryUnfinished() {
			ids = append(ids, id)
		}
	}
	return ids
}

// areRolesUnknown reports whether only an outdated store or the cluster file says who the voters were. A fence without
// evidence erases what a node knows of them, one that has not caught up may know earlier ones, and so may one whose
// log is behind another. A restored backup has had none in this cluster.
func (s Shard) areRolesUnknown() bool {
	if s.IsStoreCurrent() || s.AcceptedRecovery.Source != "" {
		return false
	}
	_, membershipEnd := s.findNewestMembership()
	hasWitness, hasLaterLog := false, false
	for id, health := range s.Health {
		status := health.Status
		if health.Reachable && status.Durable.IsUnusedRestore() {
			return false
		}
		hasWitness = hasWitness || health.Reachable && status.HasCaughtUp() && (status.Primary != "" || len(status.Membership.Current.AckSet) > 0)
		hasLaterLog = hasLaterLog || s.hasUsableLog(id) && status.History.Last().Compare(membershipEnd) > 0
	}
	return !hasWitness || hasLaterLog
}

// mayHaveMissedPromotion reports whether a recovery that this store does not know may have made any node a voter.
func (s Shard) mayHaveMissedPromotion(report adminapi.Recovery) bool {
	return (!s.IsStoreCurrent() || s.isOldCopy()) && !s.isRestoredBackup(report) || report.LostEpoch.Generation() > s.Record.Epoch.Generation()
}

// isRestoredBackup reports whether the recovery with report starts a restored cluster, which has had neither a vote nor a recovery.
func (s Shard) isRestoredBackup(report adminapi.Recovery) bool {
	return s.Health[report.Source].Status.Durable.IsUnusedRestore()
}

// isOnlyProcess reports whether the reachable process of node id shows that no earlier one runs elsewhere. An empty
// directory, a copy or a moved disk can take over a member's ID while the original commits behind a partition.
func (s Shard) isOnlyProcess(id string) bool {
	status := s.Health[id].Status
	state, hasLog := status.Durable, status.History.Last() != gtid.GTID{}
	isAccepted := s.AcceptedRecovery.Source != "" && !slices.Contains(s.AcceptedRecovery.UnfencedVoters, id)
	if state.IsUnusedRestore() || isAccepted && hasLog { // The fence replaces the incarnation.
		return true
	}
	// The record may lag, so it decides only without a voter's report.
	membership, _ := s.findNewestMembership()
	members := slices.Concat(membership.ListMembers(), s.Record.GetMembership().ListMembers())
	if index := slices.IndexFunc(members, func(member durability.Member) bool { return member.ID == id && member.Incarnation != "" }); index >= 0 {
		return s.continuesProcess(members[index])
	}
	if status.HasCaughtUp() {
		return state.MovedFrom == ""
	}
	// Without a store or a voter, the marks that the replicas keep still name the last process that has acknowledged.
	marks := s.mergeMarks()
	if index := slices.IndexFunc(marks, func(mark shard.Mark) bool { return mark.Node == id }); index >= 0 {
		return s.continuesProcess(durability.Member{ID: id, Incarnation: marks[index].Incarnation})
	}
	return state.MovedFrom == "" && hasLog && (state.Election == nil || len(state.Election.Predecessors) > 0)
}

// continuesProcess reports whether the reachable process of member's ID is that of member, or has its disk on the same machine, or its location.
func (s Shard) continuesProcess(member durability.Member) bool {
	status := s.Health[member.ID].Status
	sharesDisk := shard.Predecessor{Incarnation: status.Durable.Incarnation}.SharesDiskWith(shard.Mark{Incarnation: member.Incarnation})
	return s.answersFor(member) || status.Location.HasHosted(member.Incarnation) || sharesDisk && status.Durable.MovedFrom == ""
}

// mergeMarks returns the marks that the nodes report, the highest first.
func (s Shard) mergeMarks() (marks shard.Marks) {
	for _, node := range s.Layout.ListNodes() {
		if election := s.Health[node.ID].Status.Durable.Election; election != nil {
			marks = marks.Merge(election.Marks)
		}
	}
	return marks
}

// listKnownNodes returns the layout's nodes, and each other possible voter whose zone is known.
func (s Shard) listKnownNodes() map[string]topology.NodeSpec {
	known := make(map[string]topology.NodeSpec)
	membership, _ := s.findNewestMembership()
	for _, member := range slices.Concat(s.Record.GetMembership().ListMembers(), membership.ListMembers()) {
		known[member.ID] = topology.NodeSpec{ID: member.ID, Zone: member.Zone, Region: member.Region}
	}
	for _, node := range s.UnreachableSpares {
		known[node.ID] = node
	}
	for id, node := range s.Layout.Unfenced {
		if s.Layout.HasMissedRecovery(id) {
			known[id] = node
		}
	}
	maps.Copy(known, s.Layout.FormerVoters)
	maps.Copy(known, s.Layout.Nodes)
	return known
}

// recordFormerVoters adds to after.FormerVoters the voters of before that after demotes or removes, and updates after.RemovedOldVoters.
func recordFormerVoters(before, after topology.Layout) {
	for id, node := range before.Nodes {
		if isVoter(node) && !isVoter(after.Nodes[id]) {
			after.FormerVoters[id] = node
		}
		if _, isMember := after.Nodes[id]; !isMember && before.IsOldVoter(id) {
			after.RemovedOldVoters[id] = true
		}
	}
}

// SettleFormerVoters returns a copy of the layout without the FormerVoters that no primary can count any more.
// Any member of the ack set may be the next primary, so each must have read the layout.
func SettleFormerVoters(s Shard) topology.Layout {
	layout := s.Layout.Clone()
	memberIDs := durability.ListIDs(s.Health[s.Record.Primary].Status.Membership.ListMembers())
	if s.IsWritable() && !slices.ContainsFunc(memberIDs, func(id string) bool {
		status := s.Health[id].Status
		return status.LayoutStoreID != s.Record.StoreID || status.LayoutRevision < s.Layout.Revision
	}) {
		maps.DeleteFunc(layout.FormerVoters, func(id string, _ topology.NodeSpec) bool { return !slices.Contains(memberIDs, id) })
	}
	return layout
}

// listSorted returns each ID of lists once, in ascending order.
func listSorted(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}
