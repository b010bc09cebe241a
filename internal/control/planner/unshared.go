package planner

import (
	"fmt"
	"strings"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
)

// This file finds the splits for which H8 has failed: one side has transactions from before the fork that the other lacks.

// UnsharedHistoryError describes the transactions from before a fork that only one of its sides has.
type UnsharedHistoryError struct {
	ends        topology.ForkEnds
	description string
}

func (u *UnsharedHistoryError) Error() string { return u.description }

// FindUnsharedHistory compares the fork as the primaries of both sides record it. It returns nil if they have the same earlier
// transactions, or if an operator has accepted their difference. isKnown is false unless each side has a primary with the fork.
func (v SplitView) FindUnsharedHistory() (unshared *UnsharedHistoryError, isKnown bool) {
	source, sourceFork := v.Source.findPrimaryFork(v.Child.ID)
	child, childFork := v.Child.findPrimaryFork(v.Child.ID)
	if sourceFork == nil || childFork == nil || v.Child.Layout.Split == nil {
		return nil, false
	}
	ends := topology.ForkEnds{Source: sourceFork.Last, Child: childFork.Last}
	if ends.Source == ends.Child || ends == v.Child.Layout.Split.AcceptedEnds {
		return nil, true
	}
	shared := min(getLastBeforeFork(sourceFork), getLastBeforeFork(childFork), source.History.MaxCommonPrefix(child.History))
	var ranges []string
	describeSide := func(shardID int, history gtid.Set, fork *split.Fork) {
		if getLastBeforeFork(fork) > shared {
			ranges = append(ranges, fmt.Sprintf("only shard %d has those after gtid=%s up to gtid=%s (list them with `cascade inspect NODE --first %d --last %d` for one of its nodes)",
				shardID, history.Prefix(shared).Last(), fork.Last, shared+1, fork.Last.Sequence))
		}
	}
	describeSide(v.Source.ID, source.History, sourceFork)
	describeSide(v.Child.ID, child.History, childFork)
	if len(ranges) == 0 {
		return nil, true
	}
	return &UnsharedHistoryError{ends, fmt.Sprintf("shards %d and %d have different transactions from before their split: %s; "+
		"a payment in them may have only one half, or two credits, which no repair finds; "+
		"correct those balances and run `cascade reconcile --accept-unshared %[2]d`, or restore the shards to an earlier time",
		v.Source.ID, v.Child.ID, strings.Join(ranges, ", and "))}, true
}

// AcceptUnsharedHistory returns the action after which FindUnsharedHistory omits unshared, but no other difference.
func (v SplitView) AcceptUnsharedHistory(unshared *UnsharedHistoryError) SplitAction {
	return v.editLayout(func(_ *topology.Layout, state *topology.SplitState) { state.AcceptedEnds = unshared.ends })
}

// findPrimaryFork returns the status of the shard's primary, and its record of the fork of childID. That is nil if either is missing.
func (s Shard) findPrimaryFork(childID int) (shard.Status, *split.Fork) {
	id, isElected := s.FindElectedPrimary()
	if !isElected {
		return shard.Status{}, nil
	}
	status := s.Health[id].Status.Status
	return status, status.Ownership.FindFork(childID)
}

// getLastBeforeFork omits the fork's own frame, which holds no payment.
func getLastBeforeFork(fork *split.Fork) gtid.Sequence {
	if fork.IsImposed {
		return fork.Last.Sequence
	}
	return fork.Last.Sequence - 1
}
