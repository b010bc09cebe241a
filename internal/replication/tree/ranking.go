package tree

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"example.com/cascade/internal/model/shard"
)

// The ranks of a substitute for the planned parent. Lower is better.
const (
	rankNearbyRelay = iota
	rankNearbyVoter
	rankPrecedingReader
	rankDistantVoter
	rankPrimary
	rankNearbyNode
	rankDistantNode
)

// rankParents orders the other nodes as substitutes for the planned parent:
// from the tier above, nearby first, and the primary only before the tiers below.
//
// A reader tries the readers of its region that precede it by ID before it leaves
// the region. Without relays, only the first live one then uses the long link.
// Within a rank, slowParents come last.
func (t UpstreamView) rankParents(random *rand.Rand, slowParents ...string) []string {
	getRank := t.getParentRank
	return t.rankPeers(random, func(a, b shard.Peer) int {
		if getRank(a) == rankPrecedingReader && getRank(b) == rankPrecedingReader {
			return cmp.Compare(a.ID, b.ID)
		}
		return cmp.Or(cmp.Compare(getRank(a), getRank(b)), compareBools(slices.Contains(slowParents, a.ID), slices.Contains(slowParents, b.ID)))
	})
}

func (t UpstreamView) getParentRank(peer shard.Peer) int {
	isNearby, isReader := peer.Region == t.Self.Region, t.Self.Role == shard.RoleReader
	switch {
	case peer.ID == t.Primary:
		return rankPrimary
	case peer.Role == shard.RoleVoter && isNearby:
		return rankNearbyVoter
	case peer.Role == shard.RoleVoter:
		return rankDistantVoter
	case !isNearby:
		return rankDistantNode
	case isReader && peer.Role == shard.RoleRelay:
		return rankNearbyRelay
	case isReader && peer.ID < t.Self.ID:
		return rankPrecedingReader
	}
	return rankNearbyNode
}

// isPlannedDescendant reports whether the plan has peer stream through this node.
func (t UpstreamView) isPlannedDescendant(peer shard.Peer) bool {
	for range t.Peers {
		index := slices.IndexFunc(t.Peers, func(other shard.Peer) bool { return other.ID == peer.Parent })
		if index < 0 || peer.Parent == t.Self.ID {
			return index >= 0
		}
		peer = t.Peers[index]
	}
	return false
}

// rankDonors orders the other nodes as sources of a snapshot: nearby first,
// sparing the voters, and the primary last (T6).
func (t UpstreamView) rankDonors(random *rand.Rand) []string {
	getRank := func(peer shard.Peer) int {
		switch {
		case peer.ID == t.Primary:
			return 3
		case peer.Region != t.Self.Region:
			return 2
		case peer.Role == shard.RoleVoter:
			return 1
		}
		return 0
	}
	// The plan gives relays different parents. Two that drew the same donor would each get half of its bandwidth.
	isOwnFeed := func(peer shard.Peer) bool { return t.Self.Role == shard.RoleRelay && peer.ID == t.Self.Parent }
	return t.rankPeers(random, func(a, b shard.Peer) int {
		return cmp.Or(cmp.Compare(getRank(a), getRank(b)), compareBools(isOwnFeed(b), isOwnFeed(a)))
	})
}

// rankPeers sorts the other nodes, undrained ones first. Ties are broken at
// random, so that the children of a dead parent spread out.
func (t UpstreamView) rankPeers(random *rand.Rand, compare func(a, b shard.Peer) int) []string {
	peers := slices.DeleteFunc(slices.Clone(t.Peers), func(peer shard.Peer) bool { return peer.ID == t.Self.ID })
	random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	slices.SortStableFunc(peers, func(a, b shard.Peer) int { return cmp.Or(compareBools(a.Drained, b.Drained), compare(a, b)) })
	ids := make([]string, len(peers))
	for index, peer := range peers {
		ids[index] = peer.ID
	}
	return ids
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}
