package planner

import (
	"cmp"
	"slices"
	"time"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// This file decides which spare nodes are free, which nodes are absent, and what each spare process is told.

// Spare is a spare node of the cluster file.
type Spare struct {
	// Node has neither a shard nor a role.
	Node topology.NodeSpec
	// Reachable is true if the node answered the latest poll. Status is its last answer, if any.
	Reachable bool
	Status    nodeapi.SpareStatus
}

// DescribeDefect says why a spare node that answers must get no shard, or returns "".
// A process of an earlier release would run its shard with the cluster file that it read at its start, however long ago that was.
func (s Spare) DescribeDefect() string {
	switch {
	case s.Status.MaxFormatVersion < shard.MaxFormatVersion:
		return "it runs an earlier release, and may have outdated settings and accounts; upgrade and restart it, as `cascade rolling-restart` does"
	case s.Status.DirectoryError != "":
		return "it cannot write to its data directory: " + s.Status.DirectoryError
	}
	return ""
}

// SpareView is what the planner knows about the whole fleet when it uses spare nodes.
type SpareView struct {
	// Shards must have been read after Spares were polled.
	Shards []Shard
	Spares []Spare
	// HasOperation is true for each shard that an unfinished operation has yet to change.
	HasOperation map[int]bool
	// AbsentSince is the latest result of TrackAbsences.
	AbsentSince  map[string]time.Time
	ReplaceAfter time.Duration
	Now          time.Time
}

type zoneKey struct{ region, zone string }

func getZoneKey(node topology.NodeSpec) zoneKey { return zoneKey{node.Region, node.Zone} }

// TrackAbsences returns since when each member has been out of contact with the controller and with every other member,
// while something else in its zone answers. A zone's outage or a drain restarts that time, since machines return one by one.
func (v SpareView) TrackAbsences() map[string]time.Time {
	isZoneReachable := make(map[zoneKey]bool)
	for _, spare := range v.Spares {
		isZoneReachable[getZoneKey(spare.Node)] = isZoneReachable[getZoneKey(spare.Node)] || spare.Reachable
	}
	for _, shard := range v.Shards {
		for id, node := range shard.Layout.Nodes {
			isZoneReachable[getZoneKey(node)] = isZoneReachable[getZoneKey(node)] || shard.Health[id].Reachable
		}
	}
	absentSince := make(map[string]time.Time)
	for _, shard := range v.Shards {
		for id, node := range shard.Layout.Nodes {
			if !shard.hasContact(id) && (!node.Drained || shard.isDrainedByReplacement(id)) && isZoneReachable[getZoneKey(node)] {
				absentSince[id] = cmp.Or(v.AbsentSince[id], v.Now)
			}
		}
	}
	return absentSince
}

// hasContact reports whether the controller or a member that answers it is in contact with node id.
func (s Shard) hasContact(id string) bool {
	for _, other := range s.Health {
		if other.Reachable && slices.Contains(other.Status.HeardChildren, id) {
			return true
		}
	}
	return s.Health[id].Reachable || findOutcome(s, id) != Down
}

// isOverdue reports whether node id of shard has been absent for ReplaceAfter.
func (v SpareView) isOverdue(shard Shard, id string) bool {
	since, isAbsent := v.AbsentSince[id]
	return isAbsent && !shard.hasContact(id) && v.Now.Sub(since) >= v.ReplaceAfter
}

// ListAssignedSpares returns the spare nodes that have a shard by their own report, or else by the saved layout of any node.
// One that has read no layout counts as a reader.
func (v SpareView) ListAssignedSpares() (assigned []topology.NodeSpec) {
	reported := make(map[string]topology.NodeSpec)
	for _, s := range v.Shards {
		for _, node := range s.Layout.ListNodes() {
			for _, member := range s.Health[node.ID].Status.SpareMembers {
				if member.Shard = s.ID; reported[member.ID].Role != shard.RoleVoter { // A recovery must assume that it still votes.
					reported[member.ID] = member
				}
			}
		}
	}
	for _, spare := range v.Spares {
		node, member := spare.Node, reported[spare.Node.ID]
		if status := spare.Status; status.Assignment != nil {
			member.Shard, member.Role, member.Promotable = status.Assignment.Shard, cmp.Or(status.Role, shard.RoleReader), status.Promotable
		}
		if node.Shard, node.Role, node.Promotable = member.Shard, member.Role, member.Promotable && member.Role == shard.RoleVoter; node.Role != "" {
			assigned = append(assigned, node)
		}
	}
	return assigned
}

// IndexMembers returns the shard of each member, by its ID.
func (v SpareView) IndexMembers() map[string]*Shard {
	shards := make(map[string]*Shard)
	for index, shard := range slices.Backward(v.Shards) {
		for id := range shard.Layout.Nodes {
			shards[id] = &v.Shards[index]
		}
	}
	return shards
}

// ListFreeSpares returns the spare nodes that any shard may take. A host with a drained node offers none.
func (v SpareView) ListFreeSpares() (free []topology.NodeSpec) {
	if len(v.Spares) == 0 {
		return nil
	}
	isUsed, isHostDrained := make(map[string]bool), make(map[string]bool)
	for _, shard := range v.Shards {
		if shard.CheckRecord() != nil && shard.Exists() {
			return nil // Its layout may lack members.
		}
		for id, node := range shard.Layout.Nodes {
			isUsed[id], isHostDrained[node.Host] = true, isHostDrained[node.Host] || node.Drained && !shard.isDrainedByReplacement(id)
		}
		for id := range shard.Layout.MinIssueTimes {
			isUsed[id] = true
		}
		for id := range shard.Layout.Withdrawn {
			isUsed[id] = true
		}
	}
	for _, spare := range v.Spares {
		if spare.Reachable && spare.Status.Assignment == nil && spare.DescribeDefect() == "" && !isUsed[spare.Node.ID] && !isHostDrained[spare.Node.Host] {
			free = append(free, spare.Node)
		}
	}
	return free
}

// SpareRequest is a request to a spare process.
type SpareRequest struct {
	Node topology.NodeSpec
	// Assignment lacks an ID unless IsRelease.
	Assignment nodeapi.Assignment
	IsRelease  bool
}

// PlanSpareRequests assigns each waiting spare that is a member to its shard, and releases those that were withdrawn.
// A release erases data, so it needs the layout's record of the withdrawal, and a working primary that no longer counts the node.
// The node of a canceled split must say itself that it has no fork, since the store may be an old copy. It checks that again when it is released.
func (v SpareView) PlanSpareRequests() (requests []SpareRequest) {
	shards := v.IndexMembers()
	for _, spare := range v.Spares {
		id, assignment := spare.Node.ID, spare.Status.Assignment
		if !spare.Reachable {
			continue
		}
		if shard, isMember := shards[id]; isMember && assignment == nil && spare.DescribeDefect() == "" && shard.IsStoreCurrent() {
			requests = append(requests, SpareRequest{Node: spare.Node, Assignment: shard.buildAssignment()})
		} else if !isMember && assignment != nil && slices.ContainsFunc(v.Shards, func(shard Shard) bool {
			isCanceledChild := shard.hasCanceledSplitOf(id, *assignment) && shard.IsStoreCurrent() && !spare.Status.MayHaveFork
			return shard.ID == assignment.Shard && (isCanceledChild || shard.Layout.Withdrawn[id] && shard.isSettled() && !shard.isInQuorum(id))
		}) {
			requests = append(requests, SpareRequest{Node: spare.Node, Assignment: *assignment, IsRelease: true})
		}
	}
	return requests
}

func (s Shard) buildAssignment() nodeapi.Assignment {
	if state := s.Layout.Split; state.AwaitsFork() {
		return nodeapi.Assignment{Shard: s.ID, SplitID: state.ID, ControllerGroup: shard.GetControllerGroup(s.Record.StoreID)}
	}
	return nodeapi.Assignment{Shard: s.ID}
}

// hasCanceledSplitOf reports whether the shard is the canceled child that node id has joined. A later split may have reused its number,
// and a layout without members has no node that could show it to be outdated. An assignment by release 0.5.0 names no split.
func (s Shard) hasCanceledSplitOf(id string, assignment nodeapi.Assignment) bool {
	state := s.Layout.Split
	return state.IsCanceled() && (assignment.SplitID == "" && s.Layout.Withdrawn[id] || assignment.SplitID != "" && assignment.SplitID == state.ID)
}

// isSettled reports whether the shard commits, and its layout is the one that its nodes follow.
func (s Shard) isSettled() bool { return s.IsWritable() && !NeedsRecovery(s) }
