package election

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

const (
	// witnessWait is how long a restarted voter waits for all witnesses. It waits
	// only shortWitnessWait once the store and every region have answered.
	witnessWait      = 5 * time.Second
	shortWitnessWait = 200 * time.Millisecond
	// storeWait is how long it waits for the store alone.
	storeWait = 2 * time.Second
	// maxUnnamedCount bounds the predecessors that this log's membership does not name. Another log's may.
	maxUnnamedCount = 64
)

// AddPredecessor returns the predecessors of state, followed by latest (E10).
// After many starts it drops the oldest that is not among members.
//
// Those that latest inherited take its entry, so that its mark cannot disprove
// them once a witness or this list has dropped the older ones.
func AddPredecessor(state shard.ElectionState, latest shard.Predecessor, members []durability.Member) []shard.Predecessor {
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

// CountDisproved returns how many of self's predecessors, from the oldest, marks
// prove to have lost durable state (E12).
func CountDisproved(self durability.Member, predecessors []shard.Predecessor, marks shard.Marks) (count int) {
	markCount := 0
	for _, mark := range marks {
		if mark.Node != self.ID {
			continue
		}
		markCount++
		owner := slices.IndexFunc(predecessors, func(p shard.Predecessor) bool { return p.Incarnation == mark.Incarnation })
		// A process that this disk does not know may have answered for any predecessor
		// that ended before it. So may those whose lower marks the witness has dropped.
		isUnknown := owner < 0 && mark.Incarnation != self.Incarnation || markCount == shard.MaxMarksPerNode
		for index, predecessor := range predecessors {
			if (index == owner || isUnknown && mark.Reached.Epoch >= predecessor.EndEpoch) && !predecessor.Covers(mark) {
				count = max(count, index+1) // It may have answered for all before it.
			}
		}
	}
	return count
}

// Inquiry collects the answers that a restarted voter needs before it may
// answer for its predecessors (E12).
type Inquiry struct {
	// Self is the restarted voter.
	Self      shard.Peer
	StartedAt time.Duration

	answered         []string
	hasStoreAnswered bool
}

// RecordAnswer reports that the marks of node id have been checked.
func (i *Inquiry) RecordAnswer(id string) {
	if !i.HasAnswered(id) {
		i.answered = append(i.answered, id)
	}
}

// RecordStoreAnswer reports that the store's marks have been checked.
func (i *Inquiry) RecordStoreAnswer() { i.hasStoreAnswered = true }

// HasAnswered reports whether node id need not be asked.
func (i *Inquiry) HasAnswered(id string) bool {
	return id == i.Self.ID || slices.Contains(i.answered, id)
}

// HasStoreAnswered reports whether the store need not be asked.
func (i *Inquiry) HasStoreAnswered() bool { return i.hasStoreAnswered }

// IsComplete reports whether enough of the store, the shard's peers and the
// log's members have answered.
func (i *Inquiry) IsComplete(now time.Duration, peers []shard.Peer, members []durability.Member) bool {
	isMissing := func(peer shard.Peer) bool { return !i.HasAnswered(peer.ID) }
	hasAllMembers := !slices.ContainsFunc(members, func(member durability.Member) bool { return !i.HasAnswered(member.ID) })
	hasAllPeers := hasAllMembers && !slices.ContainsFunc(peers, isMissing)
	switch waited := now - i.StartedAt; {
	case hasAllPeers:
		// The store knows only what some node has told it.
		return i.hasStoreAnswered || waited >= storeWait
	case waited >= witnessWait:
		return i.hasStoreAnswered || hasAllMembers
	case waited >= shortWitnessWait:
		return i.hasStoreAnswered && i.hasAllRegions(peers)
	}
	return false
}

// hasAllRegions reports whether most nodes of each other region have answered.
// They would know of a forced failover that this region's store has missed (E13).
func (i *Inquiry) hasAllRegions(peers []shard.Peer) bool {
	margins := map[string]int{}
	for _, peer := range peers {
		if i.HasAnswered(peer.ID) {
			margins[peer.Region]++
		} else {
			margins[peer.Region]--
		}
	}
	return !slices.ContainsFunc(peers, func(peer shard.Peer) bool { return peer.Region != i.Self.Region && margins[peer.Region] <= 0 })
}
