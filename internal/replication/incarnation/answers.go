package incarnation

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

const (
	// answerTimeout is how long a restarted voter waits for all mark stores. It waits
	// only shortAnswerTimeout once the store and every region have answered.
	answerTimeout      = 5 * time.Second
	shortAnswerTimeout = 200 * time.Millisecond
	// storeAnswerTimeout is how long it waits for the store alone.
	storeAnswerTimeout = 2 * time.Second
)

// answers collects the answers that a restarted voter needs before it may
// answer for its predecessors (D10).
type answers struct {
	// self is the restarted voter.
	self      shard.Peer
	startedAt time.Duration

	answered         []string
	hasStoreAnswered bool
}

// recordAnswer reports that the marks of node id have been checked.
func (a *answers) recordAnswer(id string) {
	if !a.hasAnswered(id) {
		a.answered = append(a.answered, id)
	}
}

// hasAnswered reports whether node id need not be asked.
func (a *answers) hasAnswered(id string) bool {
	return id == a.self.ID || slices.Contains(a.answered, id)
}

// listUnanswered returns the peers that must still be asked.
func (a *answers) listUnanswered(peers []shard.Peer) (ids []string) {
	for _, peer := range peers {
		if !a.hasAnswered(peer.ID) {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

// isComplete reports whether enough of the store, the shard's peers and the
// log's members have answered.
func (a *answers) isComplete(now time.Duration, peers []shard.Peer, members []durability.Member) bool {
	isMissing := func(peer shard.Peer) bool { return !a.hasAnswered(peer.ID) }
	hasAllMembers := !slices.ContainsFunc(members, func(member durability.Member) bool { return !a.hasAnswered(member.ID) })
	hasAllPeers := hasAllMembers && !slices.ContainsFunc(peers, isMissing)
	switch waited := now - a.startedAt; {
	case hasAllPeers:
		// The store knows only what some node has told it.
		return a.hasStoreAnswered || waited >= storeAnswerTimeout
	case waited >= answerTimeout:
		// Like the store, a relay or reader knows of a rollback that all voters share.
		hasReplica := slices.ContainsFunc(peers, func(peer shard.Peer) bool {
			return peer.Role != shard.RoleVoter && peer.ID != a.self.ID && !isMissing(peer)
		})
		return a.hasStoreAnswered || hasAllMembers || hasReplica && a.hasAllRegions(peers)
	case waited >= shortAnswerTimeout:
		return a.hasStoreAnswered && a.hasAllRegions(peers)
	}
	return false
}

// hasAllRegions reports whether most nodes of each other region have answered.
// They would know of a forced failover that this region's store has missed (S7).
func (a *answers) hasAllRegions(peers []shard.Peer) bool {
	margins := map[string]int{}
	for _, peer := range peers {
		if a.hasAnswered(peer.ID) {
			margins[peer.Region]++
		} else {
			margins[peer.Region]--
		}
	}
	return !slices.ContainsFunc(peers, func(peer shard.Peer) bool { return peer.Region != a.self.Region && margins[peer.Region] <= 0 })
}
