package tree

import (
	"slices"
	"time"

	"example.com/cascade/internal/base/pacing"
	"example.com/cascade/internal/model/gtid"
)

// Upstream selects a node's parent, and owns the streams from it. A change is
// make-before-break: the new stream starts as a candidate stream beside the current one,
// and replaces it only once it delivers (T3). While the planned parent fails,
// the node tries the others by itself, and keeps probing the planned one.
type Upstream struct {
	options Options
	// Freshness is the age of what the streams have delivered. A primary renews it itself.
	Freshness Freshness

	current *stream
	// candidateStreams holds one stream at most, except in a hedged search or in that for a purged frame.
	candidateStreams []*stream
	lastStreamID     StreamID
	// ancestors lists the nodes above this one, the parent last. It is shared
	// with downstreams, and so replaced rather than modified.
	ancestors []string

	planned Source
	// plannedError is the last failure of a stream from the planned parent.
	plannedError string
	retry        pacing.Pacer

	// secondary is the second stream of a moved voter or a relay. See advanceSecondary.
	secondary        *stream
	plannedSecondary Source
	secondaryError   string
	secondaryRetry   pacing.Pacer

	search parentSearch
	lag    lagMonitor
}

// NewUpstream returns an Upstream without streams.
func NewUpstream(options Options) *Upstream { return &Upstream{options: options} }

// Advance opens and closes streams. It reports whether only a snapshot helps,
// because some nodes have purged the next frame and none has it (T3, T6).
func (u *Upstream) Advance(now time.Duration, view UpstreamView) (needsSnapshot bool) {
	if view.Planned != u.planned {
		u.planned, u.plannedError, u.retry, u.search.isNext = view.Planned, "", pacing.Pacer{}, false
		u.closeStreams(u.dependsOnPlan)
		if u.planned.Mode == ModeTail {
			u.search.startedAt = now // A request to a silent node would delay the next one to the new leader.
		}
	}
	isWorking := u.IsWorking(now)
	if isWorking {
		u.search = parentSearch{startedAt: now}
	}
	u.advanceSecondary(now, view, isWorking)
	for index := len(u.candidateStreams) - 1; index >= 0; index-- {
		u.expireCandidateStream(now, u.candidateStreams[index], isWorking, view)
	}
	if !isWorking && u.shouldHedge(now, view) {
		u.hedgeSearch(now, view)
	}
	if isFollowing := u.search.canFollowSnapshot(view); isFollowing || len(u.candidateStreams) > 0 {
		return isFollowing
	}
	isOnPlan := u.current != nil && u.current.Source == u.planned && !u.current.isSilent(now)
	isSearchDue := !isWorking && u.shouldSearch(now, view)
	isSearchFirst := isSearchDue && (u.search.isNext || len(u.search.purged) > 0 || u.shouldSkipRetry(now, view))
	switch {
	case !isOnPlan && u.planned.Parent != "" && now >= u.retry.DueAt && !isSearchFirst:
		u.openCandidateStream(now, u.planned)
		u.search.isNext, u.retry.DueAt = true, now+reconnectInterval
		if isWorking {
			u.retry.DueAt = now + returnInterval
		}
	case isSearchDue:
		u.search.isNext = false
		return u.continueSearch(now, view)
	case isWorking && !view.IsVoter && u.lag.isTrialDue(now, u.Freshness.getStaleness(view.TickClock)):
		u.openTrialStream(now, view)
	}
	return false
}

// IsWorking reports whether the current stream delivers frames, or the stamps of a primary.
func (u *Upstream) IsWorking(now time.Duration) bool {
	return u.current != nil && !u.current.isSilent(now) && now-u.current.progressAt < stallTimeout
}

// IsHeartbeatOverdue reports whether the current stream has been silent for longer than a live parent's would be.
func (u *Upstream) IsHeartbeatOverdue(now time.Duration) bool {
	return u.current != nil && now-u.current.heardAt > HeartbeatInterval
}

// Suspend replaces Advance while the node needs no parent.
func (u *Upstream) Suspend(now time.Duration) { u.search.startedAt = now }

// Follow keeps a stream from one source open, while the upstream is suspended.
func (u *Upstream) Follow(now time.Duration, from Source) {
	if u.current == nil && u.retry.TryAcquire(now, reconnectInterval) {
		u.current = u.openStream(now, from)
	}
}

// RetryNow ends the wait before the next attempt to reach the planned parent.
func (u *Upstream) RetryNow() { u.retry = pacing.Pacer{} }

// ReturnToPlan makes the planned parent the next one to try, at once.
func (u *Upstream) ReturnToPlan() {
	u.retry, u.search.isNext = pacing.Pacer{}, false
	u.closeStreams(func(s *stream) bool { return u.dependsOnPlan(s) && s.Source != u.planned })
}

// dependsOnPlan reports whether a change of the plan or the leader cancels s. A request for a purged
// frame continues, since the search would take its parent for one that lacks the frame (T6).
func (u *Upstream) dependsOnPlan(s *stream) bool {
	return u.isCandidateStream(s) && (len(u.search.purged) == 0 || s.Source != Source{Parent: s.Parent})
}

// expireCandidateStream ends a candidate stream that is not needed or does not deliver. Beside a
// working stream, a planned parent that is behind may take as long as it needs.
//
// Opening a stream takes up to three round trips, which on a congested link
// exceed ParentTimeout. Only a node's first search uses that short timeout, and only
// a voter, for which writes may be waiting, lets it decide on a snapshot.
func (u *Upstream) expireCandidateStream(now time.Duration, s *stream, isWorking bool, view UpstreamView) {
	timeout, progressTimeout := slowLinkTimeout, ParentTimeout
	if len(u.search.purged) > 0 && !view.IsVoter {
		progressTimeout = slowLinkTimeout
	} else if !isWorking && u.search.failedPassCount == 0 {
		timeout = ParentTimeout
	}
	timeout, progressTimeout = timeout+view.LinkAllowance, progressTimeout+view.LinkAllowance
	switch {
	case isWorking && s.isTrial && now-s.openedAt < slowLinkTimeout:
	case isWorking && (s.isTrial || s.Source != u.planned || u.current.Source == u.planned):
		u.closeStream(s)
	case now-s.heardAt >= timeout:
		u.failStream(s, "no reply")
		u.retry.DueAt = now + returnInterval
	case !isWorking && now-s.openedAt >= progressTimeout && s.heardAt > s.openedAt:
		if len(u.search.purged) > 0 {
			u.search.awaitNode(s.Parent, max(u.search.purgedAt+regionSnapshotWait, u.search.successorAwaitedUntil))
		} else if !slices.Contains(u.search.stalled, s.Parent) {
			u.search.stalled = append(u.search.stalled, s.Parent)
		}
		u.failStream(s, "parent makes no progress")
		u.retry.DueAt = now + returnInterval
		u.search.hasStalledParent = true
	}
}

// considerCandidateStream switches to a candidate stream that has passed the log's end at the time
// of the request, and reports whether it did. Leaving a live parent takes one
// that is more current than this node was. For the planned parent, isRecent
// suffices: it is about as current as this node.
func (u *Upstream) considerCandidateStream(now time.Duration, candidate *stream, isRecent bool) bool {
	if u.isCandidateStream(candidate) && candidate.isTrial && u.current != nil {
		if !u.hasWonTrial(now, candidate) {
			return false
		}
		u.recordFailure(u.current, "parent is too slow")
		u.retry.DueAt = now + slowParentPenalty
		u.adoptCandidateStream(now, candidate)
		return true
	}
	isBetter := candidate.stamp.isAfter(candidate.startStamp) || candidate.Source == u.planned && isRecent
	if !u.isCandidateStream(candidate) || candidate.Mode != ModeTail && u.current != nil && !u.current.isSilent(now) && !isBetter {
		return false
	}
	if candidate.Mode == ModeCommitted && candidate.isBehind && now-candidate.openedAt < slowLinkTimeout && u.current != nil && candidate.received.Sequence < u.current.received.Sequence {
		return false // On a long link a new stream needs many round trips to catch up, which would delay readers.
	}
	if candidate.Mode != ModeTail && len(u.search.purged) > 0 && candidate.received == candidate.Start {
		return false // The next frame exists, and only a parent that delivers it may end the search (T6).
	}
	u.adoptCandidateStream(now, candidate)
	return true
}

func (u *Upstream) adoptCandidateStream(now time.Duration, candidate *stream) {
	u.closeStreams(func(s *stream) bool { return s != candidate && s != u.secondary })
	u.current, u.candidateStreams, candidate.progressAt = candidate, nil, now
	if candidate.Source == u.planned {
		u.plannedError = ""
	}
}

// handleRefusal ends s, unless its parent only asks it to wait.
func (u *Upstream) handleRefusal(now time.Duration, s *stream, reason RefusalReason) {
	if reason == RefusalBehind {
		s.heardAt = now
		u.recordFailure(s, string(reason))
		return
	}
	u.failStream(s, string(reason))
	if reason == RefusalPurged && !slices.Contains(u.search.purged, s.Parent) {
		if u.search.purged = append(u.search.purged, s.Parent); len(u.search.purged) == 1 {
			u.search.purgedAt = now
			// A node that was silent before this answer may have been behind a partition that has just ended.
			u.search.tried = slices.DeleteFunc(u.search.tried, func(id string) bool { return id != s.Parent && !slices.Contains(u.search.stalled, id) })
			for _, id := range u.search.stalled { // This pass does not ask them again.
				u.search.awaitNode(id, now+regionSnapshotWait)
			}
		}
	} else if reason == RefusalRebuilding {
		u.search.awaitNode(s.Parent, now+regionSnapshotWait)
		// The first waiting reader needs one such wait to give up, and a search to start.
		u.search.successorAwaitedUntil = now + 3*regionSnapshotWait
		if !slices.Contains(u.search.rebuilding, s.Parent) {
			u.search.rebuilding = append(u.search.rebuilding, s.Parent)
		}
	}
	u.search.isRedirected = u.search.isRedirected || reason == RefusalFarBehind
}

// RecordRedirect makes the search ask slowParents after the other voters (T5).
func (u *Upstream) RecordRedirect(slowParents []string) { u.search.slowParents = slowParents }

// RecordConflict makes the search ask the primary first (T4).
func (u *Upstream) RecordConflict() { u.search.needsPrimary = true }

func (u *Upstream) recordFailure(s *stream, reason string) {
	switch s.Source {
	case u.planned:
		u.plannedError = reason
	case u.plannedSecondary:
		u.secondaryError = reason
	}
}

// RankDonors orders the sources of a snapshot. Those known to be ahead of this
// node, or to forward a snapshot, precede all others, whose snapshots may be no newer than its data.
func (u *Upstream) RankDonors(view UpstreamView) []string {
	donors := view.rankDonors(u.options.Random)
	canFollow := u.search.canFollowSnapshot(view)
	isAhead := func(id string) bool {
		return slices.Contains(u.search.purged, id) || canFollow && slices.Contains(u.search.rebuilding, id)
	}
	slices.SortStableFunc(donors, func(a, b string) int { return compareBools(isAhead(b), isAhead(a)) })
	return donors
}

// setAncestors takes the ancestors of the parent of s, if s is the current stream.
func (u *Upstream) setAncestors(s *stream, above []string) {
	if count := len(above); s == u.current && (len(u.ancestors) != count+1 || u.ancestors[count] != s.Parent || !slices.Equal(u.ancestors[:count], above)) {
		u.ancestors = append(slices.Clone(above), s.Parent)
	}
}

// GetAncestors returns the nodes above this one, the parent last. The result must not be modified.
func (u *Upstream) GetAncestors() []string { return u.ancestors }

// ClearAncestors makes this node the root of the tree.
func (u *Upstream) ClearAncestors() { u.ancestors = nil }

// openStream subscribes after the log's end, or after the frame that from tests.
func (u *Upstream) openStream(now time.Duration, from Source) *stream {
	u.lastStreamID++
	log := u.options.Log
	end := gtid.Checkpoint{History: log.History(), Hash: log.Last().Hash}
	if from.TestedSequence > 0 {
		// After a read error the leader refuses the whole log again, until the damage is repaired.
		if middle, err := log.FindPosition(from.TestedSequence); err == nil {
			end = gtid.Checkpoint{History: end.History.Truncate(middle.GTID), Hash: middle.Hash}
		}
	}
	child, predecessors := u.options.GetIdentity()
	u.options.Transport.OpenStream(u.lastStreamID, from.Parent, Subscription{
		Child: child, Mode: from.Mode, Epoch: from.Epoch, Log: end, IsStandby: from.IsStandby, Clock: u.options.ReadClock(), Predecessors: predecessors,
		OriginEpoch: u.options.GetOriginEpoch(),
	})
	return &stream{
		id: u.lastStreamID, Request: Request{Source: from, Start: end.Position()}, startStamp: u.Freshness.stamp, received: end.Position(),
		openedAt: now, heardAt: now, progressAt: now,
	}
}

func (u *Upstream) openCandidateStream(now time.Duration, from Source) {
	if u.current != nil && u.current.Source == from {
		u.current.isSuperseded = true
	}
	u.candidateStreams = append(u.candidateStreams, u.openStream(now, from))
}

func (u *Upstream) isCandidateStream(s *stream) bool { return slices.Contains(u.candidateStreams, s) }

func (u *Upstream) findStream(id StreamID) *stream {
	for _, s := range append([]*stream{u.current, u.secondary}, u.candidateStreams...) {
		if s != nil && s.id == id {
			return s
		}
	}
	return nil
}

func (u *Upstream) failStream(s *stream, reason string) {
	u.recordFailure(s, reason)
	u.closeStream(s)
}

func (u *Upstream) closeStream(s *stream) {
	u.closeStreams(func(other *stream) bool { return other == s })
}

// CloseCopyStreams ends a candidate's copy of the chosen log.
func (u *Upstream) CloseCopyStreams() {
	u.closeStreams(func(s *stream) bool { return s.Mode == ModeCopy })
}

// CloseUncommittedStreams closes the streams that depend on the promised epoch (C2).
func (u *Upstream) CloseUncommittedStreams() {
	u.closeStreams(func(s *stream) bool { return s.Mode != ModeCommitted })
}

// CloseStreamsFrom closes the streams from the selected parents.
func (u *Upstream) CloseStreamsFrom(isSelected func(parent string) bool) {
	u.closeStreams(func(s *stream) bool { return isSelected(s.Parent) })
}

// CloseAllStreams leaves the log unchanged until the next call of Advance or Follow.
func (u *Upstream) CloseAllStreams() { u.closeStreams(func(*stream) bool { return true }) }

func (u *Upstream) closeStreams(isSelected func(*stream) bool) {
	for _, s := range append([]*stream{u.current, u.secondary}, u.candidateStreams...) {
		if s == nil || !isSelected(s) {
			continue
		}
		u.options.Transport.CloseStream(s.id)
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
