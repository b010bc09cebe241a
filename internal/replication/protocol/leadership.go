package protocol

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// leadership is the state of an epoch's leader: a candidate that has appended
// its epoch-start frame, and then the published primary. Its epoch is always
// the promised one.
type leadership struct {
	epoch       gtid.Epoch
	epochStart  gtid.Sequence
	isPublished bool
	// configuration is the published one. change, if any, is required too (A2).
	configuration durability.Configuration
	change        *configurationChange
	policy        ackSetPolicy
	// followers holds only progress acknowledged in this epoch (C3).
	followers []*follower

	round, confirmedRound uint64
	// probe is the oldest heartbeat that is not yet both confirmed and committed.
	probe            probe
	requestsFailover bool
	needsVoters      bool
	// applied is storage's sequence, unchanged while behind since appliedAt.
	applied   gtid.Sequence
	appliedAt time.Duration

	heartbeat, announce, watermarks pacer
}

// probe marks the leader's round and log at one moment.
type probe struct {
	round     uint64
	last      gtid.Sequence
	startedAt time.Duration
	clock     Instant
}

// follower is the leader's view of one incarnation of a voter.
type follower struct {
	member  durability.Member
	synced  gtid.Sequence
	round   uint64
	penalty CandidatePenalty
	heardAt time.Duration
	// currentAt is the latest time whose whole log the follower has synced,
	// if isCurrentKnown. It moves each time that the follower passes target.
	currentAt      time.Duration
	isCurrentKnown bool
	target         probe
}

// Propose appends a frame with count sequences from first, if this node is
// accepting writes in epoch and its log ends just before first (C1). Otherwise
// it returns ErrNotPrimary.
func (r *Replica) Propose(header frame.Header, first gtid.Sequence, payload []byte) error {
	last := r.log.Last()
	if !r.isAccepting() || header.Epoch != r.leadership.epoch || first != last.Sequence+1 {
		return shard.ErrNotPrimary
	}
	r.appendFrame(frame.Build(last, header, payload))
	r.publish()
	return nil
}

// RequestConfirmation starts a round. Once Progress.ConfirmedRound reaches it,
// this node was still the primary of epoch at the time of the call (C5).
func (r *Replica) RequestConfirmation(epoch gtid.Epoch) (round uint64, err error) {
	if !r.isPrimary() || epoch != r.leadership.epoch {
		return 0, shard.ErrNotPrimary
	}
	r.leadership.round++
	r.publish()
	return r.leadership.round, nil
}

// HandleAck takes a voter's acknowledgement.
func (r *Replica) HandleAck(id FeedID, ack Ack) {
	// ModeTail feeds are closed when the leadership ends.
	feed := r.findFeed(id)
	if feed != nil {
		r.sampleClock(feed, ack.Clock)
	}
	if feed == nil || feed.Mode != ModeTail || !feed.isStarted {
		return
	}
	if ack.Synced > r.log.Last().Sequence || ack.Round > r.leadership.round {
		r.HandleFeedClosed(id) // No correct voter acknowledges what was never sent.
		return
	}
	f := r.leadership.findFollower(feed.Child)
	f.synced, f.round = max(f.synced, ack.Synced), max(f.round, ack.Round)
	f.penalty, f.heardAt = ack.Penalty, r.now
	r.advance()
}

func (r *Replica) isPrimary() bool { return r.leadership != nil && r.leadership.isPublished }

func (r *Replica) isAccepting() bool {
	return r.isPrimary() && (r.attempt == nil || r.attempt.phase == attemptAllocating)
}

// startLeading follows the publication, which commits the epoch-start frame (F5).
func (r *Replica) startLeading() {
	l := r.leadership
	l.isPublished, l.configuration, l.appliedAt = true, r.record.Configuration, r.now
	for _, member := range l.configuration.AckSet {
		// A follower of another incarnation is the newer one, and has a feed.
		if member.ID != r.options.ID && !slices.ContainsFunc(l.followers, func(f *follower) bool { return f.member.ID == member.ID }) {
			r.resetFollower(member)
		}
	}
	r.commit = max(r.commit, l.epochStart)
	// The news of the publication may be old, but the probe precedes the publication itself.
	r.confirmProbe(0)
	r.hasFollowedPrimary = true
	r.upstream.clearAncestors()
	l.round++
	l.probe = r.startProbe()
	r.announce(func(string) bool { return true })
}

// stepDown ends any leadership. From here on nothing commits or is confirmed (C5).
func (r *Replica) stepDown(reason string) {
	if r.leadership == nil {
		return
	}
	if r.leadership.isPublished {
		r.publish() // Frames that committed in this step still get their replies.
		r.report(shard.EventDeposed, r.leadership.epoch, "%s", reason)
		r.detector.primaryHeardAt = r.now
	}
	r.leadership = nil
	r.closeUncommittedFeeds()
}

// advanceLeadership advances the commit sequence and the confirmed round (C3, C5).
func (r *Replica) advanceLeadership() {
	if !r.isPrimary() {
		return
	}
	l := r.leadership
	// Publication committed everything up to the epoch-start frame, so any
	// further frame is of this epoch.
	r.commit = max(r.commit, findWatermark(l, r.getSynced))
	l.confirmedRound = max(l.confirmedRound, findWatermark(l, r.getRound))
	r.advanceChange()
}

// findWatermark returns the progress that satisfies every required configuration (A2).
func findWatermark[T ~uint64](l *leadership, getProgress func(durability.Member) T) T {
	watermark := durability.FindWatermark(l.configuration, getProgress)
	if l.change != nil {
		watermark = min(watermark, durability.FindWatermark(l.change.record.Configuration, getProgress))
	}
	return watermark
}

// getSynced returns how much of the log member holds durably. The leader too
// counts only after its own fsync (C1).
func (r *Replica) getSynced(member durability.Member) gtid.Sequence {
	if member.ID == r.options.ID {
		return r.log.Synced()
	}
	if f := r.leadership.findFollower(member); f != nil {
		return f.synced
	}
	return 0
}

func (r *Replica) getRound(member durability.Member) uint64 {
	if member.ID == r.options.ID {
		return r.leadership.round
	}
	if f := r.leadership.findFollower(member); f != nil {
		return f.round
	}
	return 0
}

func (l *leadership) findFollower(member durability.Member) *follower {
	for _, f := range l.followers {
		if isSameIncarnation(f.member, member) {
			return f
		}
	}
	return nil
}

// resetFollower forgets what any incarnation of member has acknowledged, since
// its disk may have been replaced or rolled back since then (D2, D3).
func (r *Replica) resetFollower(member durability.Member) {
	l, heardAt := r.leadership, r.now
	if known := l.findFollower(member); known != nil {
		heardAt = known.heardAt // A voter that subscribes but never acknowledges is unreachable.
	}
	l.followers = slices.DeleteFunc(l.followers, func(f *follower) bool { return f.member.ID == member.ID })
	l.followers = append(l.followers, &follower{member: member, heardAt: heardAt, target: r.startProbe()})
}

func (r *Replica) startProbe() probe {
	return probe{round: r.leadership.round, last: r.log.Last().Sequence, startedAt: r.now, clock: r.readClock()}
}

// confirmProbe records that the committed log holds the whole history as of the probe's start (T7).
func (r *Replica) confirmProbe(stampIndex uint64) {
	l := r.leadership
	r.freshness.observe(historyEnd{commit: r.commit, at: l.probe.clock}, r.commit)
	r.markCurrent(Stamp{Epoch: l.epoch, Index: stampIndex, UnixNano: r.convertToTime(l.probe.clock).UnixNano()})
}

func (r *Replica) tickLeadership() {
	l := r.leadership
	if l.heartbeat.isDue(r.now, heartbeatInterval) {
		l.round++
		if l.isPublished && l.confirmedRound >= l.probe.round && r.commit >= l.probe.last {
			r.confirmProbe(r.stamp.Index + 1)
			l.probe = r.startProbe()
		}
	}
	for _, f := range l.followers {
		if f.synced >= f.target.last && r.isReachable(f) {
			f.currentAt, f.isCurrentKnown, f.target = f.target.startedAt, true, r.startProbe()
		}
	}
	if !l.isPublished {
		return
	}
	r.planChange()
	l.requestsFailover = r.shouldRequestFailover()
	if l.requestsFailover {
		r.penalizedUntil = r.now + penaltyDuration // Its longer log would get this node elected again.
	}
	if l.announce.isDue(r.now, resendInterval) {
		// A voter that is to leave the ack set needs the news that it may move.
		r.announce(func(id string) bool {
			return r.getPlacement(id) != placementDirect ||
				!slices.ContainsFunc(l.followers, func(f *follower) bool { return f.member.ID == id && r.now-f.heardAt <= 2*resendInterval })
		})
	}
	if l.watermarks.isDue(r.now, watermarkInterval) {
		r.publishWatermarks()
	}
	if r.record.Epoch > l.epoch && r.attempt == nil && r.now >= r.detector.quietUntil+stuckEpochTimeout {
		// An attempt died after F1. Until an epoch is published again, the ack
		// set cannot change and voters that restart cannot follow (F0).
		r.attempt = r.newAttempt()
		r.attempt.target = r.options.ID
	}
}

func (r *Replica) isReachable(f *follower) bool { return r.now-f.heardAt < r.options.FailureTimeout }

func (r *Replica) isCaughtUp(f *follower) bool {
	return r.isReachable(f) && f.isCurrentKnown && r.now-f.currentAt <= maxFollowerLag
}

// getBlockedDuration returns how long the oldest heartbeat or frame has waited.
func (r *Replica) getBlockedDuration() time.Duration { return r.now - r.leadership.probe.startedAt }

// shouldRequestFailover reports whether the primary cannot commit and cannot mend
// that by changing the ack set. Voters then treat it as lost (F0).
func (r *Replica) shouldRequestFailover() bool {
	l, blocked := r.leadership, r.getBlockedDuration()
	if applied := r.options.GetApplied(); applied != l.applied || applied >= r.commit {
		l.applied, l.appliedAt = applied, r.now
	}
	if blocked > blockedTimeout || r.now-l.appliedAt > blockedTimeout {
		return true
	}
	if blocked <= r.options.FailureTimeout {
		return false
	}
	if !r.isViable(r.selectConfiguration(r.isReachable)) {
		return true
	}
	// A disk that is slow on every voter is no reason to fail over.
	return blocked > slowMemberTimeout && r.log.Synced() < l.probe.last &&
		r.isViable(r.selectConfiguration(func(f *follower) bool { return f.synced >= l.probe.last }))
}

// announce tells the selected voters who leads the promised epoch.
func (r *Replica) announce(isSelected func(id string) bool) {
	announcement := Announcement{Epoch: r.state.PromisedEpoch, Record: r.record}
	if l := r.leadership; l != nil {
		announcement.History, announcement.NeedsVoters, announcement.RequestsFailover = r.log.History(), l.needsVoters, l.requestsFailover
	}
	for _, id := range r.listVoters() {
		if id != r.options.ID && isSelected(id) {
			r.send(id, Message{Announcement: &announcement})
		}
	}
}

// publishWatermarks lets a voter that restarts from an old disk notice (D2). It
// includes the followers outside the ack set, which may be added at any time.
func (r *Replica) publishWatermarks() {
	watermarks := shard.Watermarks{}
	for _, member := range r.selectConfiguration(func(*follower) bool { return true }).AckSet {
		sequence := min(r.getSynced(member), r.commit)
		watermarks[member.ID] = shard.Watermark{Incarnation: member.Incarnation, Epoch: r.log.History().EpochAt(sequence), Sequence: sequence}
	}
	r.effects.RaiseWatermarks(r.record, watermarks)
}
