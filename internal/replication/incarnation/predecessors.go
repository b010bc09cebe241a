package incarnation

import (
	"slices"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

// maxUnnamedCount bounds the predecessors that this log's membership does not name. Another log's may.
const maxUnnamedCount = 64

// addPredecessor returns the predecessors of state, followed by latest (D8).
// After many starts it drops the oldest that is not among members.
//
// If latest inherited the others, it voted and acknowledged for them, so they take
// its PromisedEpoch and Last. With their own, lower values, the mark of latest
// would look like a rollback once this list or a mark store has dropped an incarnation.
func addPredecessor(state shard.ElectionState, latest shard.Predecessor, members []durability.Member) []shard.Predecessor {
	predecessors := append(slices.Clone(state.Predecessors), latest)
	if state.HasInherited {
		for index := range predecessors {
			predecessors[index].PromisedEpoch, predecessors[index].Last = latest.PromisedEpoch, latest.Last
		}
	}
	var unnamedIndexes []int
	for index, predecessor := range predecessors {
		if !slices.ContainsFunc(members, func(member durability.Member) bool { return member.Incarnation == predecessor.Incarnation }) {
			unnamedIndexes = append(unnamedIndexes, index)
		}
	}
	if len(unnamedIndexes) > maxUnnamedCount {
		return slices.Delete(predecessors, unnamedIndexes[0], unnamedIndexes[0]+1)
	}
	return predecessors
}

// countRolledBack returns how many of self's predecessors, from the oldest, marks
// prove to have lost durable state (D10).
func countRolledBack(self durability.Member, predecessors []shard.Predecessor, marks shard.Marks) (count int) {
	markCount := 0
	for _, mark := range marks {
		if mark.Node != self.ID {
			continue
		}
		markCount++
		owner := slices.IndexFunc(predecessors, func(p shard.Predecessor) bool { return p.Incarnation == mark.Incarnation })
		// A process that this disk does not know may have answered for any predecessor
		// that ended before it. So may those whose lower marks the mark store has dropped.
		isUnknown := owner < 0 && mark.Incarnation != self.Incarnation
		if markCount == shard.MaxMarksPerNode {
			isUnknown, mark.Incarnation = true, ""
		}
		for index, predecessor := range predecessors {
			if (index == owner || isUnknown && predecessor.MayPrecede(mark)) && !predecessor.Covers(mark) {
				count = max(count, index+1) // It may have answered for all before it.
			}
		}
	}
	return count
}
