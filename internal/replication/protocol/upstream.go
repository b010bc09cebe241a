package protocol

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// streamDialer opens and closes the streams that an upstream selects.
type streamDialer interface {
	// dialStream subscribes after the log's end, and returns that end and the log's stamp.
	dialStream(StreamID, source) (gtid.Position, Stamp)
	closeStream(StreamID)
}

// upstream selects a node's parent, and owns the streams from it. A change is
// make-before-break: the new stream starts as a candidate stream beside the current one,
// and replaces it only once it delivers (T3). While the planned parent fails,
// the node tries the others by itself, and keeps probing the planned one.
type upstream struct {
	dialer streamDialer
	random *rand.Rand

	current *stream
	// candidateStreams holds one stream at most, except in the search for a purged frame.
	candidateStreams []*stream
	lastStreamID     StreamID
	// ancestors lists the nodes above this one, the parent last. It is shared
	// with feeds, and so replaced rather than modified.
	ancestors []string

	planned source
	// plannedError is the last failure of a stream from the planned parent.
	plannedError string
	retry        pacer

	// secondary is the second stream of a moved voter or a relay. See advanceSecondary.
	secondary        *stream
	plannedSecondary source
	secondaryError   string
	secondaryRetry   pacer

	search parentSearch
	lag    lagMonitor
}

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
}

// advance opens and closes streams. It reports whether only a snapshot helps,
// because some nodes have purged the next frame and none has it (T3, T6).
func (u *upstream) advance(now time.Duration, tree treeView) (needsSnapshot bool) {
	if tree.planned != u.planned {
		u.planned, u.plannedError, u.retry, u.search.isNext = tree.planned, "", pacer{}, false
		u.closeStreams(u.isCandidateStream)
		if u.planned.mode == ModeTail {
			u.search.startedAt = now // A request to a silent node would delay the next one to the new leader.
		}
	}
	isWorking := u.current != nil && !u.current.isSilent(now) && now-u.current.progressAt < stallTimeout
	if isWorking {
		u.search = parentSearch{startedAt: now}
	}
	u.advanceSecondary(now, tree, isWorking)
	for index := len(u.candidateStreams) - 1; index >= 0; index-- {
		u.expireCandidateStream(now, u.candidateStreams[index], isWorking, tree)
	}
	if len(u.candidateStreams) > 0 {
		return false
	}
	isOnPlan := u.current != nil && u.current.source == u.planned && !u.current.isSilent(now)
	isSearchDue := !isWorking && u.shouldSearch(now, tree)
	isSearchFirst := isSearchDue && (u.search.isNext || len(u.search.purged) > 0)
	switch {
	case !isOnPlan && u.planned.parent != "" && now >= u.retry.dueAt && !isSearchFirst:
		u.openCandidateStream(now, u.planned)
		u.search.isNext, u.retry.dueAt = true, now+reconnectInterval
		if isWorking {
			u.retry.dueAt = now + returnInterval
		}
	case isSearchDue:
		u.search.isNext = false
		return u.continueSearch(now, tree)
	case isWorking && !tree.isVoter && u.lag.isTrialDue(now, tree.staleness):
		u.openTrialStream(now, tree)
	}
	return false
}

// suspend replaces advance while the node needs no parent.
func (u *upstream) suspend(now time.Duration) { u.search.startedAt = now }

// follow keeps a stream from one source open, while the upstream is suspended.
func (u *upstream) follow(now time.Duration, from source) {
	if u.current == nil && u.retry.tryAcquire(now, reconnectInterval) {
		u.current = u.openStream(now, from)
	}
}

// retryNow ends the wait before the next attempt to reach the planned parent.
func (u *upstream) retryNow() { u.retry = pacer{} }

// returnToPlan makes the planned parent the next one to try, at once.
func (u *upstream) returnToPlan() {
	u.retry, u.search.isNext = pacer{}, false
	u.closeStreams(func(s *stream) bool { return u.isCandidateStream(s) && s.source != u.planned })
}

// expireCandidateStream ends a candidate stream that is not needed or does not deliver. Beside a
// working stream, a planned parent that is behind may take as long as it needs.
//
// Opening a stream takes up to three round trips, which on a congested link
// exceed parentTimeout. Only a node's first search uses that short timeout, and only
// a voter, for which writes may be waiting, lets it decide on a snapshot.
func (u *upstream) expireCandidateStream(now time.Duration, s *stream, isWorking bool, tree treeView) {
	timeout, progressTimeout := slowLinkTimeout, parentTimeout
	if len(u.search.purged) > 0 && !tree.isVoter {
		progressTimeout = slowLinkTimeout
	} else if !isWorking && u.search.failedPassCount == 0 {
		timeout = parentTimeout
	}
	timeout, progressTimeout = timeout+tree.linkAllowance, progressTimeout+tree.linkAllowance
	switch {
	case isWorking && s.isTrial && now-s.openedAt < slowLinkTimeout:
	case isWorking && (s.isTrial || s.source != u.planned || u.current.source == u.planned):
		u.closeStream(s)
	case now-s.heardAt >= timeout:
		u.failStream(s, "no reply")
		u.retry.dueAt = now + returnInterval
	case !isWorking && now-s.openedAt >= progressTimeout && s.heardAt > s.openedAt:
		if len(u.search.purged) > 0 {
			u.search.awaitNode(s.parent, max(u.search.purgedAt+regionSnapshotWait, u.search.successorAwaitedUntil))
		} else if !slices.Contains(u.search.stalled, s.parent) {
			u.search.stalled = append(u.search.stalled, s.parent)
		}
		u.failStream(s, "parent makes no progress")
		u.retry.dueAt = now + returnInterval
		u.search.hasStalledParent = true
	}
}

// considerCandidateStream switches to a candidate stream that has passed the log's end at the time
// of the request, and reports whether it did. Leaving a live parent takes one
// that is more current than this node was. For the planned parent, isRecent
// suffices: it is about as current as this node.
func (u *upstream) considerCandidateStream(now time.Duration, candidate *stream, isRecent bool) bool {
	if u.isCandidateStream(candidate) && candidate.isTrial && u.current != nil {
		if !u.hasWonTrial(now, candidate) {
			return false
		}
		u.recordFailure(u.current, "parent is too slow")
		u.retry.dueAt = now + slowParentPenalty
		u.adoptCandidateStream(now, candidate)
		return true
	}
	isBetter := candidate.stamp.isAfter(candidate.startStamp) || candidate.source == u.planned && isRecent
	if !u.isCandidateStream(candidate) || candidate.mode != ModeTail && u.current != nil && !u.current.isSilent(now) && !isBetter {
		return false
	}
	if candidate.mode == ModeCommitted && candidate.isBehind && now-candidate.openedAt < slowLinkTimeout && u.current != nil && candidate.received.Sequence < u.current.received.Sequence {
		return false // On a long link a new stream needs many round trips to catch up, which would delay readers.
	}
	if candidate.mode != ModeTail && len(u.search.purged) > 0 && candidate.received == candidate.start {
		return false // The next frame exists, and only a parent that delivers it may end the search (T6).
	}
	u.adoptCandidateStream(now, candidate)
	return true
}

func (u *upstream) adoptCandidateStream(now time.Duration, candidate *stream) {
	u.closeStreams(func(s *stream) bool { return s != candidate && s != u.secondary })
	u.current, u.candidateStreams, candidate.progressAt = candidate, nil, now
	if candidate.source == u.planned {
		u.plannedError = ""
	}
}

// shouldSearch reports whether to look beyond the planned parent. A voter
// first waits out a failover, which gives it a new one.
func (u *upstream) shouldSearch(now time.Duration, tree treeView) bool {
	s := &u.search
	return now >= s.nextPassAt &&
		(len(s.purged) > 0 || s.isRedirected || tree.hasHistory && (!tree.isVoter || now-s.startedAt >= parentTimeout))
}

// continueSearch tries each other node once, and reports whether the pass has
// shown that the next frame is purged. Nodes retain about the same log, so after
// one has purged it, all others are asked at once: writes may be waiting for this node.
func (u *upstream) continueSearch(now time.Duration, tree treeView) (isPurged bool) {
	s := &u.search
	parents := tree.rankParents(u.random)
	if (s.needsPrimary || s.hasStalledParent && !tree.isVerified) && tree.primary != "" && tree.primary != tree.self.ID {
		parents = slices.Insert(parents, 0, tree.primary)
	}
	for _, parent := range parents {
		if !slices.Contains(s.tried, parent) && (len(u.candidateStreams) == 0 || len(s.purged) > 0) {
			s.tried = append(s.tried, parent)
			u.openCandidateStream(now, source{parent: parent})
		}
	}
	if len(u.candidateStreams) > 0 {
		return false
	}
	s.tried, s.nextPassAt = nil, now+returnInterval
	s.failedPassCount++
	return len(s.purged) > 0 && !s.awaitsRegionSnapshot(now, tree)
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
func (s *parentSearch) awaitsRegionSnapshot(now time.Duration, tree treeView) bool {
	if tree.isVoter {
		return false
	}
	hasNearbyDonor := slices.ContainsFunc(tree.peers, func(peer shard.Peer) bool {
		return peer.Region == tree.self.Region && slices.Contains(s.purged, peer.ID)
	})
	// Whoever this node would wait for may itself wait for that descendant.
	isNeededByDescendant := slices.ContainsFunc(tree.peers, func(peer shard.Peer) bool {
		return slices.Contains(s.rebuilding, peer.ID) && tree.isPlannedDescendant(peer)
	})
	return !hasNearbyDonor && !isNeededByDescendant && now-s.purgedAt < maxRegionSnapshotWait && slices.ContainsFunc(tree.peers, func(peer shard.Peer) bool {
		rank := tree.getParentRank(peer)
		return (rank == rankNearbyRelay || rank == rankPrecedingReader) && now < s.awaitedUntil[peer.ID] && !tree.isPlannedDescendant(peer)
	})
}

// handleRefusal ends s, unless its parent only asks it to wait.
func (u *upstream) handleRefusal(now time.Duration, s *stream, reason RefusalReason) {
	if reason == RefusalBehind {
		s.heardAt = now
		u.recordFailure(s, string(reason))
		return
	}
	u.failStream(s, string(reason))
	if reason == RefusalPurged && !slices.Contains(u.search.purged, s.parent) {
		if u.search.purged = append(u.search.purged, s.parent); len(u.search.purged) == 1 {
			u.search.purgedAt = now
			for _, id := range u.search.stalled { // This pass does not ask them again.
				u.search.awaitNode(id, now+regionSnapshotWait)
			}
		}
	} else if reason == RefusalRebuilding {
		u.search.awaitNode(s.parent, now+regionSnapshotWait)
		// The first waiting reader needs one such wait to give up, and a search to start.
		u.search.successorAwaitedUntil = now + 3*regionSnapshotWait
		if !slices.Contains(u.search.rebuilding, s.parent) {
			u.search.rebuilding = append(u.search.rebuilding, s.parent)
		}
	}
	u.search.isRedirected = u.search.isRedirected || reason == RefusalFarBehind
}

// recordConflict makes the search ask the primary first (T4).
func (u *upstream) recordConflict() { u.search.needsPrimary = true }

func (u *upstream) recordFailure(s *stream, reason string) {
	switch s.source {
	case u.planned:
		u.plannedError = reason
	case u.plannedSecondary:
		u.secondaryError = reason
	}
}

// rankDonors orders the sources of a snapshot. Those known to be ahead of this
// node precede all others, whose snapshots may be no newer than its data.
func (u *upstream) rankDonors(tree treeView) []string {
	donors := tree.rankDonors(u.random)
	slices.SortStableFunc(donors, func(a, b string) int {
		return compareBools(slices.Contains(u.search.purged, b), slices.Contains(u.search.purged, a))
	})
	return donors
}

// setAncestors takes the ancestors of the parent of s, if s is the current stream.
func (u *upstream) setAncestors(s *stream, above []string) {
	if count := len(above); s == u.current && (len(u.ancestors) != count+1 || u.ancestors[count] != s.parent || !slices.Equal(u.ancestors[:count], above)) {
		u.ancestors = append(slices.Clone(above), s.parent)
	}
}

// clearAncestors makes this node the root of the tree.
func (u *upstream) clearAncestors() { u.ancestors = nil }

func (u *upstream) openStream(now time.Duration, from source) *stream {
	u.lastStreamID++
	start, stamp := u.dialer.dialStream(u.lastStreamID, from)
	return &stream{
		id: u.lastStreamID, source: from, start: start, startStamp: stamp, received: start,
		openedAt: now, heardAt: now, progressAt: now,
	}
}

func (u *upstream) openCandidateStream(now time.Duration, from source) {
	if u.current != nil && u.current.source == from {
		u.current.isSuperseded = true
	}
	u.candidateStreams = append(u.candidateStreams, u.openStream(now, from))
}

func (u *upstream) isCandidateStream(s *stream) bool { return slices.Contains(u.candidateStreams, s) }

func (u *upstream) findStream(id StreamID) *stream {
	for _, s := range append([]*stream{u.current, u.secondary}, u.candidateStreams...) {
		if s != nil && s.id == id {
			return s
		}
	}
	return nil
}

func (u *upstream) failStream(s *stream, reason string) {
	u.recordFailure(s, reason)
	u.closeStream(s)
}

func (u *upstream) closeStream(s *stream) {
	u.closeStreams(func(other *stream) bool { return other == s })
}

func (u *upstream) closeAllStreams() { u.closeStreams(func(*stream) bool { return true }) }

func (u *upstream) closeStreams(isSelected func(*stream) bool) {
	for _, s := range append([]*stream{u.current, u.secondary}, u.candidateStreams...) {
		if s == nil || !isSelected(s) {
			continue
		}
		u.dialer.closeStream(s.id)
		switch s {
		case u.current:
			u.current = nil
		case u.secondary:
			u.secondary = nil
		default:
			u.candidateStreams = slices.DeleteFunc(u.candidateStreams, func(candidate *stream) bool { return candidate == s })
		}
	}
}
