package tree

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/shard"
)

// This file finds another parent while the planned one fails (T3), and decides when only a snapshot helps (T6).

// parentSearch is what a node has learned since it last had a working stream.
type parentSearch struct {
	startedAt time.Duration
	// tried lists the parents that were asked, and purged those that no
	// longer had the next frame.
	tried, purged []string
	// stalled lists the parents that answered without delivering, before the first of purged.
	stalled []string
	// purgedAt is the time of the first answer in purged.
	purgedAt time.Duration
	// awaitedUntil holds, for each node that lacks the next frame too, until when it may still fetch a snapshot.
	awaitedUntil map[string]time.Duration
	// successorAwaitedUntil is until when a node that waits for the same snapshot may take over, if its transfer fails.
	successorAwaitedUntil time.Duration
	// rebuilding lists the nodes that have said that they fetch a snapshot.
	rebuilding []string
	// isPurgeConfirmed is true once a pass over all nodes has ended with purged.
	isPurgeConfirmed bool
	// failedPassCount counts the passes over all nodes. The next one starts at nextPassAt.
	failedPassCount int
	nextPassAt      time.Duration
	// isNext follows a candidate stream of the planned parent. One with a round trip above
	// reconnectInterval is always due again, and would starve the search.
	isNext bool
	// needsPrimary puts the primary first, which alone can settle a conflict (T4).
	needsPrimary bool
	// hasStalledParent does the same for an unverified log, which may be ahead of the history.
	hasStalledParent bool
	// isRedirected is true if the primary has sent this voter to catch up elsewhere.
	isRedirected bool
	// slowParents is that of its Refusal.
	slowParents []string
}

// shouldSearch reports whether to look beyond the planned parent. A voter
// first waits out a failover, which gives it a new one.
func (u *Upstream) shouldSearch(now time.Duration, view UpstreamView) bool {
	s := &u.search
	return now >= s.nextPassAt &&
		(len(s.purged) > 0 || s.isRedirected || view.HasHistory && (!view.IsVoter || now-s.startedAt >= ParentTimeout))
}

// shouldSkipRetry reports whether a relay or reader asks another node before it asks its
// planned parent again. That has just been silent for ParentTimeout, and would cost as much once more.
func (u *Upstream) shouldSkipRetry(now time.Duration, view UpstreamView) bool {
	return !view.IsVoter && u.current != nil && u.current.Source == u.planned && u.current.isSilent(now) &&
		len(u.search.tried) == 0 && u.search.failedPassCount == 0
}

// listSilentZone returns the nodes in the zone of a silent parent, which may have failed with it.
func (u *Upstream) listSilentZone(now time.Duration, view UpstreamView) (ids []string) {
	if u.current == nil || !u.current.isSilent(now) {
		return nil
	}
	index := slices.IndexFunc(view.Peers, func(peer shard.Peer) bool { return peer.ID == u.current.Parent })
	for _, peer := range view.Peers {
		if index >= 0 && peer.Zone == view.Peers[index].Zone {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

// continueSearch tries each other node once, and reports whether the pass has
// shown that the next frame is purged. Nodes retain about the same log, so after
// one has purged it, all others are asked at once: writes may be waiting for this node.
func (u *Upstream) continueSearch(now time.Duration, view UpstreamView) (isPurged bool) {
	s := &u.search
	parents := view.rankParents(u.options.Random, append(u.listSilentZone(now, view), s.slowParents...)...)
	if (s.needsPrimary || s.hasStalledParent && !view.IsVerified) && view.Primary != "" && view.Primary != view.Self.ID {
		parents = slices.Insert(parents, 0, view.Primary)
	}
	for _, parent := range parents {
		if !slices.Contains(s.tried, parent) && (len(u.candidateStreams) == 0 || len(s.purged) > 0) {
			s.tried = append(s.tried, parent)
			u.openCandidateStream(now, Source{Parent: parent})
		}
	}
	if len(u.candidateStreams) > 0 {
		return false
	}
	s.tried, s.nextPassAt = nil, now+returnInterval
	s.failedPassCount++
	s.isPurgeConfirmed = len(s.purged) > 0
	return s.isPurgeConfirmed && (s.canFollowSnapshot(view) || !s.awaitsRegionSnapshot(now, view))
}

// shouldHedge reports whether a relay or reader should ask another parent beside those that it has asked. Replies may be waiting
// for it, and all of those are overdue: they are in its region, and have not answered. So one request at most crosses the long link.
func (u *Upstream) shouldHedge(now time.Duration, view UpstreamView) bool {
	isAwaited := func(s *stream) bool {
		return s.heardAt > s.openedAt || now-s.openedAt < HedgeDelay ||
			!slices.ContainsFunc(view.Peers, func(peer shard.Peer) bool { return peer.ID == s.Parent && peer.Region == view.Self.Region })
	}
	return view.HasRegionLag && !view.IsVoter && len(u.candidateStreams) > 0 && len(u.search.purged) == 0 &&
		u.shouldSearch(now, view) && !slices.ContainsFunc(u.candidateStreams, isAwaited)
}

// hedgeSearch asks the best parent that this pass has not tried.
func (u *Upstream) hedgeSearch(now time.Duration, view UpstreamView) {
	for _, parent := range view.rankParents(u.options.Random) {
		if !slices.Contains(u.search.tried, parent) && !slices.ContainsFunc(u.candidateStreams, func(s *stream) bool { return s.Parent == parent }) {
			u.search.tried = append(u.search.tried, parent)
			u.openCandidateStream(now, Source{Parent: parent})
			return
		}
	}
}

// canFollowSnapshot reports whether a reader that needs a snapshot can get it from a node above it, while that receives it (T6).
func (s *parentSearch) canFollowSnapshot(view UpstreamView) bool {
	return s.isPurgeConfirmed && view.ForwardsSnapshots && !view.IsVoter && slices.ContainsFunc(view.Peers, func(peer shard.Peer) bool {
		return view.isAboveInRegion(peer) && slices.Contains(s.rebuilding, peer.ID)
	})
}

func (t UpstreamView) isAboveInRegion(peer shard.Peer) bool {
	rank := t.getParentRank(peer)
	return rank == rankNearbyRelay || rank == rankPrecedingReader
}

func (s *parentSearch) awaitNode(id string, until time.Duration) {
	if s.awaitedUntil == nil {
		s.awaitedUntil = map[string]time.Duration{}
	}
	s.awaitedUntil[id] = max(s.awaitedUntil[id], until)
}

// awaitsRegionSnapshot reports whether a reader should wait to copy the
// snapshot of a node above it, instead of fetching its own from another region (T6).
// One that is still a member does not, since writes may be waiting for it.
func (s *parentSearch) awaitsRegionSnapshot(now time.Duration, view UpstreamView) bool {
	if view.IsVoter {
		return false
	}
	hasNearbyDonor := slices.ContainsFunc(view.Peers, func(peer shard.Peer) bool {
		return peer.Region == view.Self.Region && slices.Contains(s.purged, peer.ID)
	})
	// Whoever this node would wait for may itself wait for that descendant.
	isNeededByDescendant := slices.ContainsFunc(view.Peers, func(peer shard.Peer) bool {
		return slices.Contains(s.rebuilding, peer.ID) && view.isPlannedDescendant(peer)
	})
	return !hasNearbyDonor && !isNeededByDescendant && now-s.purgedAt < maxRegionSnapshotWait && slices.ContainsFunc(view.Peers, func(peer shard.Peer) bool {
		return view.isAboveInRegion(peer) && now < s.awaitedUntil[peer.ID] && !view.isPlannedDescendant(peer)
	})
}
