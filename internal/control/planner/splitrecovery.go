package planner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
)

// This file keeps a recovery from undoing a fork (H6), and from giving slots to a child that has none.

// ForkView is what a recovery knows about the splits of the whole fleet.
type ForkView struct {
	shards []Shard
	// forks has committedForks, and those that a recovery may commit.
	forks, committedForks []split.Fork
	initialShardCount     int
}

// NewForkView takes every shard, those without slots included.
func NewForkView(shards []Shard, initialShardCount int) ForkView {
	committedForks := ListForks(shards)
	forks := slices.Clone(committedForks)
	for _, s := range shards {
		if _, isElected := s.FindElectedPrimary(); isElected {
			continue
		}
		// The child may have seen a commit that only the lost primary knew of.
		for _, health := range s.Health {
			for _, fork := range health.Status.Ownership.ListForks() {
				if health.Reachable && FindFork(forks, fork.Child) == nil {
					forks = append(forks, fork)
				}
			}
		}
	}
	return ForkView{shards, forks, committedForks, initialShardCount}
}

// AddForks returns the view with forks, which an earlier one has known.
func (v ForkView) AddForks(forks []split.Fork) ForkView {
	v.forks = MergeForks(v.forks, forks)
	return v
}

// ListForks returns the known forks.
func (v ForkView) ListForks() []split.Fork { return v.forks }

// ListForksOf returns the known forks from and to shardID.
func (v ForkView) ListForksOf(shardID int) []split.Fork { return SelectForksOf(v.forks, shardID) }

// SelectForksOf returns those of forks that are from or to shardID.
func SelectForksOf(forks []split.Fork, shardID int) []split.Fork {
	return slices.DeleteFunc(slices.Clone(forks), func(fork split.Fork) bool { return fork.Source != shardID && fork.Child != shardID })
}

// IsUnforkedChild reports whether shardID is a child, and nothing shows that it has got its slots.
func (v ForkView) IsUnforkedChild(shardID int) bool {
	return shardID >= v.initialShardCount && FindFork(v.forks, shardID) == nil
}

// LacksSlots reports whether request must not recover shardID, a child, as the owner of its slots. A source that elects by itself
// may still discard an uncommitted fork. That counts only if the store has lost the split, and request recovers the source too.
func (v ForkView) LacksSlots(shardID int, request adminapi.Request) bool {
	isCommitted := shardID < v.initialShardCount || FindFork(v.committedForks, shardID) != nil
	return v.IsUnforkedChild(shardID) || !isCommitted && (request.Shard != nil || v.findShard(shardID).IsStoreCurrent())
}

// DescribeSplitsOf lists what a forced failover of source does to its unfinished splits. It refuses if one
// may have forked and cannot be imposed, or if the survivors may have missed one, unless the request accepts that.
func (v ForkView) DescribeSplitsOf(source Shard, request adminapi.Request) (lines []string, err error) {
	const imposition = "warning: the log may have forked, so shard %d gets its slots in any case"
	for _, child := range v.shards {
		state, fork := child.Layout.Split, FindFork(v.forks, child.ID)
		isRecorded := state.AwaitsFork() && state.Source == source.ID && child.IsStoreCurrent() && source.IsStoreCurrent()
		switch {
		case isRecorded && fork == nil && state.Phase == topology.SplitCopying:
			lines = append(lines, fmt.Sprintf("cancel the split into shard %d", child.ID))
		case isRecorded && fork == nil, fork != nil && fork.Source == source.ID && FindFork(v.committedForks, child.ID) == nil:
			lines = append(lines, fmt.Sprintf(imposition, child.ID))
		}
	}
	var refusals []error
	for _, lost := range v.listLostSplits() {
		if lost.Source == source.ID {
			refusals = append(refusals, errors.New(v.describeUnknownFork(lost)))
		}
	}
	if refusal := source.checkSplitsAreKnown(); refusal != nil {
		refusals = append(refusals, refusal)
	}
	for _, refusal := range refusals {
		warnings, refusal := warnOrRefuse(request, refusal)
		lines, err = append(lines, warnings...), cmp.Or(err, refusal)
	}
	return lines, err
}

// SettleSplit returns the step that keeps the split of child from changing while its source is recovered by force.
// fork, unless nil, is the known one. A split that may have forked counts as forked, so that its slots never have two owners.
func SettleSplit(source, child Shard, fork *split.Fork) SplitAction {
	view, state := SplitView{Source: source, Child: child}, child.Layout.Split
	reason := fmt.Sprintf("shard %d was recovered by force", source.ID)
	switch {
	case !state.AwaitsFork() || state.Source != source.ID:
		return SplitAction{}
	case fork != nil:
		return view.ApplyResult(split.Result{Fork: fork})
	case state.Phase == topology.SplitForking:
		return view.ApplyResult(split.Result{Fork: &split.Fork{Split: state.Split, IsImposed: true}, Reason: reason})
	case state.CancelReason == "":
		return view.editLayout(func(_ *topology.Layout, state *topology.SplitState) { state.CancelReason = reason })
	}
	return SplitAction{}
}

// PlanWithdrawal returns the record and the layout that cancel the split of a child whose state the store has lost.
func PlanWithdrawal(child Shard) RecoveryPlan {
	state := topology.SplitState{Split: split.Split{Child: child.ID}}
	if child.Layout.Split != nil {
		state = *child.Layout.Split
	}
	for _, node := range child.Layout.ListNodes() { // Only the split's own ID releases its nodes.
		for _, routed := range child.Health[node.ID].Status.RoutedSplits {
			if routed.Child == child.ID {
				state.Split = routed.Split
			}
		}
	}
	return RecoveryPlan{
		Record: shard.Record{Revision: child.Record.Revision, Configuration: durability.Configuration{Rule: child.Layout.Rule}},
		Layout: withdrawChild(child.Layout, state, "the store was lost during the split"),
	}
}

// MergeForks returns forks with those of others whose child it lacks.
func MergeForks(forks, others []split.Fork) []split.Fork {
	return slices.Concat(forks, slices.DeleteFunc(slices.Clone(others), func(other split.Fork) bool { return FindFork(forks, other.Child) != nil }))
}

// KeepForks gives the plan of shardID's recovery the forks from and to it, and the result of PlanSharedFrames.
func (p *RecoveryPlan) KeepForks(shardID int, forks []split.Fork, frames adminapi.SharedFrames) {
	if p.IsRebuild {
		p.Record.SplitID, p.Record.Forks = p.Record.Origin.SplitID, p.Record.Origin.Forks
	} else {
		p.Record.Forks, p.Record.SharedEnd = forks, frames.End
	}
	if own := FindFork(forks, shardID); own != nil {
		p.Record.SplitID = own.ID
		p.Layout.Source, p.Layout.Split = nil, &topology.SplitState{Split: own.Split, Phase: topology.SplitDone, Fork: own}
		if frames.KeepsSource {
			p.Layout.Source, p.Layout.Split.Phase = &topology.SplitSource{Shard: own.Source, Split: &own.Split}, topology.SplitForked
		}
	}
}
