package protocol

import (
	"slices"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/ackset"
	"example.com/cascade/internal/replication/election"
)

// feed is the parent's end of a subscription. One that is not in
// ModeCommitted exists only while its epoch is the promised one and the log
// is not truncated.
type feed struct {
	id FeedID
	Subscription
	isStarted bool
	// start is the StartFeed that waits for the end of the step that has admitted the child.
	start *feedStart
	// isConflicting is true if the log lacks the child's. A primary says so
	// once conflictRound is confirmed (T4).
	isConflicting bool
	conflictRound uint64
	notice        pacer
	clock         ClockSample
	// chained is that of the last Ack.
	chained gtid.Position
}

type feedStart struct{ isUrgent bool }

// HandleSubscription takes a child's request for a stream.
func (r *Replica) HandleSubscription(id FeedID, subscription Subscription) {
	f := &feed{id: id, Subscription: subscription}
	r.feeds = append(r.feeds, f)
	if f.Mode == ModeTail && f.Epoch == r.state.PromisedEpoch {
		if r.refuseDuplicate(f) {
			return
		}
		r.closeFeeds(func(old *feed) bool { return old != f && old.Mode == ModeTail && old.Child.ID == f.Child.ID })
	}
	r.sampleClock(f, subscription.Clock)
	r.advance()
}

// HandleFeedFailure reports that a started feed cannot go on. The reason is
// RefusalConflict if the log has the child's last GTID under another hash or
// inside a frame, and RefusalPurged if it no longer has the next frame.
func (r *Replica) HandleFeedFailure(id FeedID, reason RefusalReason) {
	f := r.findFeed(id)
	if f == nil {
		return
	}
	if reason == RefusalConflict {
		r.markConflict(f)
	} else {
		r.refuseFeed(f, Refusal{Reason: reason})
	}
	r.advance()
}

// HandleFeedClosed reports that a child's connection failed or ended.
func (r *Replica) HandleFeedClosed(id FeedID) {
	if f := r.findFeed(id); f != nil && f.Mode == ModeTail && f.isStarted {
		r.leadership.marks = pacer{} // The voter may be about to restart (D2).
	}
	r.closeFeeds(func(f *feed) bool { return f.id == id })
}

func (r *Replica) findFeed(id FeedID) *feed {
	for _, f := range r.feeds {
		if f.id == id {
			return f
		}
	}
	return nil
}

func (r *Replica) hasTailFeed(member durability.Member) bool {
	return slices.ContainsFunc(r.feeds, func(f *feed) bool { return f.Mode == ModeTail && f.isStarted && isSameIncarnation(f.Child, member) })
}

func (r *Replica) advanceFeeds() {
	// Backwards, since a refusal removes its feed.
	for index := len(r.feeds) - 1; index >= 0; index-- {
		f := r.feeds[index]
		if f.Mode == ModeCommitted && !r.isVerified && !r.state.Errant && !r.needsSnapshot() && !r.isPlannedVoter(f.Child.ID) {
			// When a region starts, a refusal would send every reader across the long
			// link. A voter does not wait, since a failover may need its search to end.
			r.deferFeed(f)
			continue
		}
		if f.Mode == ModeTail && r.isCampaigning(f.Epoch) {
			continue // The voter subscribed as it voted (E6).
		}
		if f.Mode == ModeCommitted && r.needsSnapshot() {
			reason := RefusalRebuilding
			if r.options.IsRebuildBlocked != nil && r.options.IsRebuildBlocked() {
				reason = RefusalUnavailable // The child must not wait for this snapshot.
			}
			r.refuseFeed(f, Refusal{Reason: reason})
			continue
		}
		if !r.canServe(f) {
			r.refuseFeed(f, Refusal{Reason: RefusalUnavailable})
			continue
		}
		if !f.isStarted && !f.isConflicting {
			r.admitFeed(f)
		}
		if f.isConflicting {
			r.reportConflict(f)
		}
	}
}

func (r *Replica) canServe(f *feed) bool {
	if !r.isActive() {
		return false
	}
	switch f.Mode {
	case ModeCommitted:
		return r.isVerified && !r.needsSnapshot() // An unverified log may be errant (T4).
	case ModeTail:
		return r.leadership != nil && f.Epoch == r.leadership.epoch
	case ModeCopy:
		return f.Epoch == r.state.PromisedEpoch && r.truncation == nil
	case ModeChained:
		return f.Epoch == r.state.PromisedEpoch && r.upstream.isFollowingLeader()
	default:
		return false
	}
}

// admitFeed compares the child's log with this one (T3).
func (r *Replica) admitFeed(f *feed) {
	child, limit := f.Log.Position(), r.log.Last().Sequence
	if f.Mode == ModeCommitted {
		limit = r.commit
	}
	r.isChosen = r.isChosen || f.Mode == ModeCopy
	// A leader's log ends the history. Any other node knows only its prefix.
	compared := child.Sequence
	if r.leadership == nil {
		compared = min(compared, limit)
	}
	switch {
	case r.log.History().MaxCommonPrefix(f.Log.History) < compared: // StartFeed compares the hashes.
		r.markConflict(f)
	case child.Sequence > limit:
		r.deferFeed(f)
	case child.Sequence < r.log.Base():
		r.refuseFeed(f, Refusal{Reason: RefusalPurged})
	case r.shouldRedirect(f):
		r.refuseFeed(f, Refusal{Reason: RefusalFarBehind})
	default:
		isUrgent := f.Mode == ModeCopy
		if l := r.leadership; f.Mode == ModeTail {
			isUrgent = !l.isEpochCommitted || r.mayCount(f)
			r.recordProgress()
			l.followers.reset(f.Child, r.takeRoundSample())
		}
		f.isStarted, f.start = true, &feedStart{isUrgent}
	}
}

// startAdmittedFeeds must follow publish, because a started feed may ship the published state at once (T8).
func (r *Replica) startAdmittedFeeds() {
	for _, f := range r.feeds {
		if f.start != nil {
			r.effects.StartFeed(f.id, f.Mode, f.Log.Position(), f.start.isUrgent)
			f.start = nil
		}
	}
}

// setChained stops or resumes the frames of a voter's feed, as Ack.Chained asks (T1).
func (r *Replica) setChained(f *feed, chained gtid.Position) {
	switch wasChained, isChained := f.chained.Sequence > 0, chained.Sequence > 0; {
	case isChained && !wasChained:
		r.effects.StartFeed(f.id, ModeHeartbeat, chained, true)
	case wasChained && !isChained:
		r.effects.StartFeed(f.id, ModeTail, f.chained, true)
	}
	f.chained = chained
}

// deferFeed keeps the child waiting.
func (r *Replica) deferFeed(f *feed) {
	if f.notice.tryAcquire(r.now, FeedHeartbeatInterval) {
		r.effects.SendRefusal(f.id, Refusal{Reason: RefusalBehind})
	}
}

// shouldRedirect reports whether a returning voter should catch up from another
// node, because that transfer would delay the frames that commits wait for
// (T5). A voter that reaches no other node gets a committed feed from this one.
func (r *Replica) shouldRedirect(f *feed) bool {
	l := r.leadership
	if f.Mode != ModeTail || !l.isEpochCommitted || r.getBlockedDuration() > r.options.FailureTimeout {
		return false
	}
	known := l.followers.findNode(f.Child.ID)
	isReturning := known == nil || r.now-known.heardAt >= ackset.RemovalTimeout || !r.mayCount(f)
	return isReturning && f.Log.Position().Sequence+r.options.MaxTailBacklog < r.commit
}

// mayCount reports whether f's child is in the ack set, or may inherit a member of it (E12).
func (r *Replica) mayCount(f *feed) bool {
	voter := election.Voter{Member: f.Child, Inherited: f.Predecessors}
	return slices.ContainsFunc(r.membership.ListMembers(), voter.AnswersFor)
}

func (r *Replica) markConflict(f *feed) {
	f.isStarted, f.isConflicting = false, true
	if r.leadership != nil && r.leadership.isEpochCommitted {
		r.leadership.round++
		f.conflictRound = r.leadership.round
	}
}

func (r *Replica) reportConflict(f *feed) {
	refusal := Refusal{Reason: RefusalConflict}
	if l := r.leadership; l != nil {
		if l.confirmedRound < f.conflictRound && r.getBlockedDuration() <= r.options.FailureTimeout {
			return
		}
		// Even unconfirmed, the refusal lets a voter discard its suffix and rejoin.
		refusal.Epoch, refusal.History = l.epoch, r.log.History()
		refusal.IsConfirmed = f.conflictRound > 0 && l.confirmedRound >= f.conflictRound
	}
	r.refuseFeed(f, refusal)
}

func (r *Replica) refuseFeed(f *feed, refusal Refusal) {
	r.effects.SendRefusal(f.id, refusal)
	r.closeFeeds(func(other *feed) bool { return other == f })
}

// closeUncommittedFeeds closes the feeds that depend on the promised epoch or
// on the uncommitted suffix of the log.
func (r *Replica) closeUncommittedFeeds() {
	r.closeFeeds(func(f *feed) bool { return f.Mode != ModeCommitted || f.isConflicting })
}

func (r *Replica) closeFeeds(isSelected func(*feed) bool) {
	r.feeds = slices.DeleteFunc(r.feeds, func(f *feed) bool {
		if !isSelected(f) {
			return false
		}
		r.effects.CloseFeed(f.id)
		return true
	})
}
