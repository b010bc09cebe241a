package election

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

const (
	// markStoreTimeout is how long a restarted voter waits for all mark stores. It waits
	// only shortMarkStoreTimeout once the store and every region have answered.
	markStoreTimeout      = 5 * time.Second
	shortMarkStoreTimeout = 200 * time.Millisecond
	// storeWait is how long it waits for the store alone.
	storeWait = 2 * time.Second
	// maxUnnamedCount bounds the predecessors that this log's membership does not name. Another log's may.
	maxUnnamedCount = 64
)

// AddPredecessor returns the predecessors of state, followed by latest (E10).
// After many starts it drops the oldest that is not among members.
//
// If latest inherited the others, it voted and acknowledged for them, so they take
// its PromisedEpoch and Last. With their own, lower values, the mark of latest
// would look like a rollback once this list or a mark store has dropped an incarnation.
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

// CountRolledBack returns how many of self's predecessors, from the oldest, marks
// prove to have lost durable state (E12).
func CountRolledBack(self durability.Member, predecessors []shard.Predecessor, marks shard.Marks) (count int) {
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

// MarkQuery collects the answers that a restarted voter needs before it may
// answer for its predecessors (E12).
type MarkQuery struct {
	// Self is the restarted voter.
	Self      shard.Peer
	StartedAt time.Duration

	answered         []string
	hasStoreAnswered bool
}

// RecordAnswer reports that the marks of node id have been checked.
func (q *MarkQuery) RecordAnswer(id string) {
	if !q.HasAnswered(id) {
		q.answered = append(q.answered, id)
	}
}

// RecordStoreAnswer reports that the store's marks have been checked.
func (q *MarkQuery) RecordStoreAnswer() { q.hasStoreAnswered = true }

// HasAnswered reports whether node id need not be asked.
func (q *MarkQuery) HasAnswered(id string) bool {
	return id == q.Self.ID || slices.Contains(q.answered, id)
}

// ListUnanswered returns the peers that must still be asked.
func (q *MarkQuery) ListUnanswered(peers []shard.Peer) (ids []string) {
	for _, peer := range peers {
		if !q.HasAnswered(peer.ID) {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

// HasStoreAnswered reports whether the store need not be asked.
func (q *MarkQuery) HasStoreAnswered() bool { return q.hasStoreAnswered }

// IsComplete reports whether enough of the store, the shard's peers and the
// log's members have answered.
func (q *MarkQuery) IsComplete(now time.Duration, peers []shard.Peer, members []durability.Member) bool {
	isMissing := func(peer shard.Peer) bool { return !q.HasAnswered(peer.ID) }
	hasAllMembers := !slices.ContainsFunc(members, func(member durability.Member) bool { return !q.HasAnswered(member.ID) })
	hasAllPeers := hasAllMembers && !slices.ContainsFunc(peers, isMissing)
	switch waited := now - q.StartedAt; {
	case hasAllPeers:
		// The store knows only what some node has told it.
		return q.hasStoreAnswered || waited >= storeWait
	case waited >= markStoreTimeout:
		// Like the store, a relay or reader knows of a rollback that all voters share.
		hasReplica := slices.ContainsFunc(peers, func(peer shard.Peer) bool {
			return peer.Role != shard.RoleVoter && peer.ID != q.Self.ID && !isMissing(peer)
		})
		return q.hasStoreAnswered || hasAllMembers || hasReplica && q.hasAllRegions(peers)
	case waited >= shortMarkStoreTimeout:
		return q.hasStoreAnswered && q.hasAllRegions(peers)
	}
	return false
}

// hasAllRegions reports whether most nodes of each other region have answered.
// They would know of a forced failover that this region's store has missed (E13).
func (q *MarkQuery) hasAllRegions(peers []shard.Peer) bool {
	margins := map[string]int{}
	for _, peer := range peers {
		if q.HasAnswered(peer.ID) {
			margins[peer.Region]++
		} else {
			margins[peer.Region]--
		}
	}
	return !slices.ContainsFunc(peers, func(peer shard.Peer) bool { return peer.Region != q.Self.Region && margins[peer.Region] <= 0 })
}
