package protocol

import (
	"fmt"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/replication/ackset"
	"example.com/cascade/internal/replication/tree"
)

// leadership is the state of an epoch's leader, from its first frame until it is
// deposed. Its epoch is always the promised one.
type leadership struct {
	epoch      gtid.Epoch
	epochStart gtid.Sequence
	// isEpochCommitted is true once the frame at epochStart is committed.
	isEpochCommitted bool
	monitor          ackset.Monitor
	followers        followers

	round, confirmedRound uint64
	// roundSample is the oldest heartbeat that is not yet both confirmed and committed.
	roundSample roundSample

	heartbeat, announce, marks pacer
}

// roundSample marks the leader's round and log at one moment.
type roundSample struct {
	round     uint64
	last      gtid.Sequence
	startedAt time.Duration
	clock     tree.Instant
}

// Propose appends proposed, if this node is accepting writes in its epoch and the
// log ends just before it (C1). Otherwise it returns ErrNotPrimary.
func (r *Replica) Propose(proposed frame.Frame) error { return r.propose(proposed, true) }

// ProposePeriodic is Propose for a frame that no client has caused, so that the shard may count as idle.
func (r *Replica) ProposePeriodic(proposed frame.Frame) error { return r.propose(proposed, false) }

func (r *Replica) propose(proposed frame.Frame, isClientWrite bool) error {
	if !r.isAccepting() || proposed.Epoch() != r.leadership.epoch || proposed.Previous() != r.log.Last() {
		return shard.ErrNotPrimary
	}
	if r.appendFrame(proposed); isClientWrite {
		r.elector.ObserveWrite(r.clock.now)
	}
	r.measureLags()
	r.publish()
	return nil
}

// ProposeControlFrame appends, at sequence, the frame that
// Progress.NeedsControlFrame asks for. If none is needed any more, or under the
// conditions of Propose, it returns ErrNotPrimary.
func (r *Replica) ProposeControlFrame(epoch gtid.Epoch, sequence gtid.Sequence) error {
	if !r.needsControlFrame() || epoch != r.leadership.epoch || sequence != r.log.Last().Sequence+1 {
		return shard.ErrNotPrimary
	}
	r.appendNextMembership()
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
	r.measureLags()
	r.publish()
	return r.leadership.round, nil
}

// isPrimary reports whether this node may execute requests. It
// ships them right behind its first frame (F5).
func (r *Replica) isPrimary() bool {
	return r.leadership != nil
}

func (r *Replica) isAccepting() bool { return r.isPrimary() && !r.elector.IsTransferring() }

// startEpoch appends the first frame of the promised epoch (F5).
func (r *Replica) startEpoch(first durability.Membership) {
	epoch := r.state.PromisedEpoch
	if clock := r.options.ShardClock; clock != nil {
		clock.ObserveHybrid(r.log.ReadFrameTime(r.log.Last()))
	}
	r.loadOwnership(r.log.Checkpoint()) // An imposed fork names the log's end (H6).
	r.appendMembership(first, r.split.ownership)
	r.leadership = &leadership{
		epoch: epoch, epochStart: r.log.Last().Sequence,
		monitor: ackset.Monitor{FailureTimeout: r.options.FailureTimeout},
	}
	r.leadership.roundSample = r.takeRoundSample()
	r.verification.RecordEpochStart()
	r.followLeader(r.options.ID, epoch)
}

func (r *Replica) appendMembership(membership durability.Membership, ownership *split.Ownership) {
	membership.Ownership = ownership
	header := frame.Header{Kind: frame.KindConfiguration, Epoch: r.state.PromisedEpoch, Count: 1, Time: r.clock.lastTick.WallTime}
	if clock := r.options.ShardClock; clock != nil {
		header.Time = clock.ReadHybrid()
	}
	r.appendFrame(frame.Build(r.log.Last(), header, membership.Encode(r.options.Identity)))
}

// startLeading follows the commit of the epoch's first frame.
func (r *Replica) startLeading() {
	l := r.leadership
	l.isEpochCommitted = true
	// The notification of the commit may be delayed, but the sample precedes the commit itself.
	r.confirmRoundSample(0)
	r.markVerified(true)
	r.upstream.ClearAncestors()
	l.round++
	l.roundSample = r.takeRoundSample()
	r.announceToAll()
}

func (r *Replica) reportPromotion(previous string, isSwitchover bool) {
	event := shard.Event{Time: r.clock.lastTick.WallTime, Kind: shard.EventFailover, Epoch: r.leadership.epoch, PreviousPrimary: previous}
	if isSwitchover {
		event.Kind = shard.EventSwitchover
	}
	if r.clock.primaryHeardAt != 0 {
		event.Duration = r.readClock().Subtract(r.clock.primaryHeardAt)
	}
	event.Detail = fmt.Sprintf("primary=%s previous=%s ack_set=%v", r.options.ID, previous, durability.ListIDs(r.membership.Current.AckSet))
	r.effects.Report(event)
}

// stepDown ends any leadership. From here on nothing commits or is confirmed (C5).
func (r *Replica) stepDown(reason string) {
	if r.leadership == nil {
		return
	}
	r.recordProgress()
	r.publish() // Frames that committed in this step still get their replies.
	r.verification.RecordStepDown(r.commit)
	r.report(shard.EventDeposed, r.leadership.epoch, "%s", reason)
	r.clock.primaryHeardAt = r.readClock()
	r.leadership = nil
	r.downstreams.CloseUncommitted()
}

// getSynced returns how much of the log member holds durably. The leader too
// counts only after its own fsync (C1).
func (r *Replica) getSynced(member durability.Member) gtid.Sequence {
	if r.getVoter().AnswersFor(member) {
		return r.log.Synced()
	}
	if f := r.leadership.followers.find(member); f != nil {
		return f.synced
	}
	return 0
}

func (r *Replica) getRound(member durability.Member) uint64 {
	if r.getVoter().AnswersFor(member) {
		return r.leadership.round
	}
	if f := r.leadership.followers.find(member); f != nil {
		return f.round
	}
	return 0
}

// expectFollowers makes the members that have yet to subscribe count as silent, not as absent (A1).
func (r *Replica) expectFollowers(configuration durability.Configuration) {
	for _, member := range configuration.AckSet {
		if l := r.leadership; member.ID != r.options.ID && l.followers.findNode(member.ID) == nil {
			l.followers.reset(member, r.takeRoundSample())
		}
	}
}

func (r *Replica) takeRoundSample() roundSample {
	return roundSample{round: r.leadership.round, last: r.log.Last().Sequence, startedAt: r.clock.now, clock: r.readClock()}
}

// confirmRoundSample records that the committed log holds the whole history as of the sample's start (T7).
func (r *Replica) confirmRoundSample(stampIndex uint64) {
	l := r.leadership
	stamp := tree.Stamp{Epoch: l.epoch, Index: stampIndex, UnixNano: r.clock.lastTick.ConvertToTime(l.roundSample.clock).UnixNano()}
	r.upstream.Freshness.Confirm(r.commit, l.roundSample.clock, stamp)
	r.markCurrent()
}

func (r *Replica) tickLeadership() {
	l := r.leadership
	if l.heartbeat.tryAcquire(r.clock.now, roundInterval) {
		l.round++
		if l.isEpochCommitted && l.confirmedRound >= l.roundSample.round && r.commit >= l.roundSample.last {
			r.confirmRoundSample(r.upstream.Freshness.GetStamp().Index + 1)
			l.roundSample = r.takeRoundSample()
		}
	}
	l.followers.updateLags(r.takeRoundSample(), r.options.FailureTimeout)
	if l.announce.tryAcquire(r.clock.now, resendInterval) {
		r.announce(func(id string) bool {
			f := l.followers.findNode(id)
			return f == nil || r.clock.now-f.heardAt > 2*resendInterval
		})
	}
}

func (r *Replica) isReachable(f *follower) bool {
	return f.isReachable(r.clock.now, r.options.FailureTimeout)
}

func (r *Replica) isCaughtUp(f *follower) bool { return r.isReachable(f) && f.isWithinLag(r.clock.now) }

// getBlockedDuration returns how long the oldest heartbeat or frame has waited.
func (r *Replica) getBlockedDuration() time.Duration {
	return r.clock.now - r.leadership.roundSample.startedAt
}

func (r *Replica) announceToAll() { r.announce(func(string) bool { return true }) }

// announce tells the selected voters who leads the promised epoch.
func (r *Replica) announce(isSelected func(id string) bool) {
	l := r.leadership
	heartbeat := r.elector.GetHeartbeat()
	announcement := Announcement{
		Epoch: l.epoch, Record: r.store.record, History: r.log.History(), NeedsVoters: true,
		RequestsFailover: heartbeat.RequestsFailover, Timeout: heartbeat.Timeout,
	}
	for _, id := range r.listVoters() {
		if id != r.options.ID && isSelected(id) {
			r.send(id, Message{Announcement: &announcement})
		}
	}
}
