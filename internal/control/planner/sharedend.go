package planner

import (
	"fmt"
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
)

// This file makes both sides of a split keep the same frames from before its fork (H8). One such frame
// may hold a payment from a slot that has moved to one that has not, of which each side then owns a half.

// PlanSharedFrames returns what a forced failover of shardID, which continues the log chosen, takes from the other sides of its splits.
func (v ForkView) PlanSharedFrames(shardID int, chosen gtid.Set) (plan adminapi.SharedFrames) {
	for _, request := range v.listRequestedSplits() {
		if request.Source != shardID && request.Child != shardID {
			continue
		}
		otherID := request.Source + request.Child - shardID
		hasFork := false
		logs, _ := v.findShard(otherID).listReachableLogs()
		for _, status := range logs {
			last := chosen.Last()
			end := findSharedEnd(request, status)
			if last.Compare(end) < 0 && plan.End.Compare(end) < 0 && status.History.MayContain(last) && status.LogBase <= last.Sequence {
				plan.End, plan.Shard = end, otherID
			}
			hasFork = hasFork || status.Ownership.FindFork(request.Child) != nil
		}
		plan.KeepsSource = plan.KeepsSource || request.Child == shardID && (!hasFork || plan.End.Sequence > 0)
	}
	return plan
}

// CheckSharedFrames refuses a forced failover of shardID whose history ends at last, with the result of PlanSharedFrames, if that precedes
// a fork and voters of the other side may come back with more. It returns a warning for each other side that may keep more all the same.
func (v ForkView) CheckSharedFrames(shardID int, last gtid.GTID, request adminapi.Request) (warnings []string, err error) {
	for _, requested := range v.listRequestedSplits() {
		fork := FindFork(v.forks, requested.Child)
		hasFork := last.Epoch.Generation() >= requested.ChildEpoch.Generation() || fork != nil && fork.Last.Sequence > 0 && last.Compare(fork.Last) >= 0
		if hasFork || requested.Source != shardID && requested.Child != shardID {
			continue
		}
		other := v.findShard(requested.Source + requested.Child - shardID)
		if unconfirmed := other.listUnconfirmedVoters(request.ConfirmStopped); len(unconfirmed) > 0 && !request.DryRun {
			return nil, fmt.Errorf("no reachable node has all the transactions that this shard shares with shard=%d from before their split; start its voters=%v, "+
				"or if they are lost too, add their zones or region to --confirm-stopped", other.ID, listIDs(unconfirmed))
		}
		logs, replacedLogs := other.listReachableLogs()
		hasMoreFrames := func(status shard.Status) bool { return last.Compare(findSharedEnd(requested, status)) < 0 }
		if slices.ContainsFunc(logs, func(status shard.Status) bool { return status.Detail == nodeapi.OpeningDetail }) {
			return nil, fmt.Errorf("a node of shard=%d, which shares transactions with this shard, is still opening its log; repeat the command", other.ID)
		}
		switch {
		case slices.ContainsFunc(logs, hasMoreFrames):
			warnings = append(warnings, fmt.Sprintf("warning: shard %d keeps transactions from before the split that this shard cannot take from its logs; "+
				"a payment between the two shards in those transactions keeps only one half", other.ID))
		case len(other.listUnconfirmedVoters(nil)) > 0:
			warnings = append(warnings, fmt.Sprintf("warning: the lost voters of shard %d may have more transactions from before the split; "+
				"force a failover of that shard too before any of them starts", other.ID))
		case slices.ContainsFunc(replacedLogs, hasMoreFrames):
			warnings = append(warnings, fmt.Sprintf("warning: replaced nodes of shard %d have more transactions from before the split; if another forced failover "+
				"continues their log, a payment between the two shards in those transactions keeps only one half", other.ID))
		}
	}
	return warnings, nil
}

// findShard returns a shard without nodes if the view lacks shardID.
func (v ForkView) findShard(shardID int) Shard {
	if index := slices.IndexFunc(v.shards, func(s Shard) bool { return s.ID == shardID }); index >= 0 {
		return v.shards[index]
	}
	return Shard{ID: shardID}
}

// listUnconfirmedVoters returns the unreachable voters that confirmed does not name as stopped.
func (s Shard) listUnconfirmedVoters(confirmed []string) []topology.NodeSpec {
	return s.selectNodes(func(node topology.NodeSpec) bool {
		return isVoter(node) && !s.Health[node.ID].Reachable &&
			!slices.ContainsFunc(confirmed, func(target string) bool { return namesNode(target, node, s.Layout.Nodes) })
	})
}

// listRequestedSplits returns those that have forked, or that a forced failover of their source makes fork.
func (v ForkView) listRequestedSplits() (requests []split.Split) {
	for _, fork := range v.forks {
		requests = append(requests, fork.Split)
	}
	for _, s := range v.shards {
		if state := s.Layout.Split; state != nil && state.Phase == topology.SplitForking && FindFork(v.forks, s.ID) == nil {
			requests = append(requests, state.Split)
		}
	}
	return requests
}

// listReachableLogs returns as replaced each log from before the shard's last forced failover, unless that has chosen it. No node may ever serve its end.
func (s Shard) listReachableLogs() (current, replaced []shard.Status) {
	chosen := s.Record.GetMembership().Current
	if s.Record.Origin != nil {
		chosen = s.Record.Origin.Configuration
	}
	for _, node := range s.Layout.ListNodes() {
		health := s.Health[node.ID]
		_, isChosen := chosen.FindMember(node.ID)
		isReplaced := !s.Record.Epoch.IsForked() && health.Status.History.Last().Epoch.Generation() < s.Record.Epoch.Generation() && !isChosen
		switch {
		case !health.Reachable || health.Status.Durable.Errant || health.Status.State == shard.StateRebuilding:
		case isReplaced:
			replaced = append(replaced, health.Status.Status)
		default:
			current = append(current, health.Status.Status)
		}
	}
	return current, replaced
}

// findSharedEnd returns the last frame in the log of status, a node of either side, that may precede the fork of request.
func findSharedEnd(request split.Split, status shard.Status) gtid.GTID {
	last := status.History.Last()
	isBeforeFork := last.Epoch.Generation() < request.ChildEpoch.Generation()
	switch fork := status.Ownership.FindFork(request.Child); {
	case fork != nil && (!fork.IsImposed || !isBeforeFork):
		return fork.Last
	case isBeforeFork:
		return last
	}
	return gtid.GTID{}
}

// DescribeSharedFrames returns the lines of a recovery's plan for frames.
func DescribeSharedFrames(frames adminapi.SharedFrames) []string {
	if frames.End.Sequence == 0 {
		return nil
	}
	return []string{fmt.Sprintf("take the transactions up to gtid=%s from shard %d, which shares them; if that has no primary, it needs a forced failover too", frames.End, frames.Shard)}
}

// ReopenSplit returns the step that lets the nodes of source, whose forced failover has frames, reach those of child again.
func ReopenSplit(source, child Shard, frames adminapi.SharedFrames) SplitAction {
	if state := child.Layout.Split; frames.End.Sequence == 0 || frames.Shard != child.ID || state == nil || state.Phase != topology.SplitDone {
		return SplitAction{}
	}
	return SplitView{Source: source, Child: child}.editLayout(func(layout *topology.Layout, state *topology.SplitState) {
		state.Phase, layout.Source = topology.SplitForked, &topology.SplitSource{Shard: source.ID}
	})
}
