package protocol

import (
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

// source is what a stream subscribes to.
type source struct {
	parent    string
	mode      Mode
	epoch     gtid.Epoch
	isStandby bool
	// testedSequence, unless 0, marks a stream that only asks whether the parent has the log up to it (F6).
	testedSequence gtid.Sequence
}

// stream is the child's end of a subscription. One that is not in
// ModeCommitted exists only while its epoch is the promised one.
type stream struct {
	id StreamID
	source
	// start and startStamp are the log's end and stamp at the subscription.
	start      gtid.Position
	startStamp Stamp
	// received is the end of the stream so far. Once isAccepted, the log
	// equals the parent's up to it.
	received    gtid.Position
	isAccepted  bool
	isBehind    bool      // received is short of the parent's commit sequence
	stamp       Stamp     // the newest received
	heartbeat   FeedState // the latest of a ModeTail stream
	lastAck     Ack
	clockSample pacer

	// lag is how far a ModeChained stream trails the leader. It has delivered
	// timelyFrameCount frames since that last exceeded maxChainLag.
	lag              election.LagMeter
	timelyFrameCount int

	openedAt, heardAt, progressAt time.Duration
	// isSuperseded is true once a second stream from the same source has been requested.
	isSuperseded bool
	// isTrial marks a candidate stream that competes with a slow current one.
	isTrial bool
}

func (s *stream) isSilent(now time.Duration) bool { return now-s.heardAt >= parentTimeout }

// HandleShipment appends a shipment's frames (C2) and takes its commit sequence.
func (r *Replica) HandleShipment(id StreamID, shipment Shipment) {
	s := r.upstream.findStream(id)
	if s == nil {
		return
	}
	if s.testedSequence > 0 {
		r.handleForkMatch(s)
		return
	}
	// Heartbeats delay a stamp at each level of an idle tree.
	isRecent := shipment.CurrentAt.add(2*FeedHeartbeatInterval) >= r.freshness.currentAt
	isMove := s == r.upstream.secondary && !s.isStandby && !s.isAccepted
	if err := r.acceptShipment(s, shipment); err != nil {
		r.upstream.failStream(s, err.Error())
	} else if isMove || r.upstream.considerCandidateStream(r.now, s, isRecent) {
		r.report(shard.EventReparented, r.state.PromisedEpoch, "parent=%s after %s", s.parent, s.start.GTID)
	}
	r.upstream.setAncestors(s, shipment.Ancestors)
	r.advance()
}

func (r *Replica) acceptShipment(s *stream, shipment Shipment) error {
	if s.mode == ModeTail && shipment.LeaderEpoch != s.epoch {
		return fmt.Errorf("parent no longer leads epoch=%d", s.epoch)
	}
	if s.mode == ModeCommitted && slices.Contains(shipment.Ancestors, r.options.ID) {
		return fmt.Errorf("parent descends from this node through %v", shipment.Ancestors)
	}
	// A parent that has never been current has no stamp. It may be on either side of a forced failover.
	precedesOrigin := shipment.Stamp.Epoch.Generation() < r.getOrigin().Epoch.Generation()
	if epoch := shipment.Stamp.Epoch; s.mode == ModeCommitted && epoch != 0 && precedesOrigin {
		return fmt.Errorf("parent follows epoch=%d, which a forced failover has replaced", epoch)
	}
	for _, f := range shipment.Frames {
		if s.mode == ModeCopy && !r.copy.chosen.History.MayContain(f.Position().GTID) {
			break // The source's log has changed since it was chosen (F3).
		}
		if err := r.acceptFrame(s, f); err != nil {
			return err
		}
	}
	s.isAccepted, s.heardAt = true, r.now
	r.state.UnsealedFrom = 0 // The parent has these frames too (D6).
	// A frame of the leader's epoch proves that all before it are the leader's too (C2).
	if tail := r.upstream.current; s.mode == ModeChained && s.received.Epoch == s.epoch && r.upstream.isFollowingLeader() && s.received.Sequence > tail.received.Sequence {
		tail.received = s.received
	}
	if s.mode == ModeCopy || s.mode == ModeChained {
		return nil
	}
	// Nothing has verified a candidate's log or commit sequence before publication.
	if r.isLogSealed() && (s.mode == ModeCommitted || shipment.Stamp.Epoch == s.epoch) {
		r.advanceCommit(min(shipment.Commit, s.received.Sequence))
		r.markVerified()
		r.hasFollowedPrimary = r.hasFollowedPrimary || s.mode == ModeTail
		// The frames that another stream has delivered meanwhile may be those of another branch (T7).
		if s.received.Sequence >= min(shipment.Commit, r.commit) {
			r.observeHistoryEnd(shipment)
		}
		if s.isBehind = s.received.Sequence < shipment.Commit; !s.isBehind && !precedesOrigin {
			r.markCurrent(shipment.Stamp)
		}
	}
	if shipment.Stamp.isAfter(s.stamp) {
		s.progressAt, s.stamp = r.now, shipment.Stamp
	}
	if s.mode == ModeTail {
		s.heartbeat, s.progressAt = shipment.FeedState, r.now
		r.followLeader(s.parent, s.epoch)
		r.observeHeartbeat(s.heartbeat)
	}
	if shipment.Marks != nil {
		r.observeMarks(*shipment.Marks)
	}
	return nil
}

// acceptFrame appends f, unless the log already has it from another stream.
func (r *Replica) acceptFrame(s *stream, f frame.Frame) error {
	end, last := f.Position(), r.log.Last()
	switch {
	case s.mode == ModeTail && end.Sequence <= s.received.Sequence:
		return nil // A ModeChained stream has delivered it.
	case f.Previous() != s.received || s.mode != ModeCommitted && end.Epoch > s.epoch:
		return fmt.Errorf("frame=%s does not continue the stream at %s", end, s.received)
	case f.Previous() == last:
		r.raisePromise(end.Epoch)
		r.appendFrame(f)
	case !r.log.History().MayContain(end.GTID) || end.Sequence == last.Sequence && end != last:
		r.upstream.recordConflict()
		return fmt.Errorf("frame=%s conflicts with the log at %s", end, last)
	}
	s.received, s.progressAt = end, r.now
	s.timelyFrameCount++
	return nil
}

// markCurrent records that the committed log was complete at stamp (D4).
func (r *Replica) markCurrent(stamp Stamp) {
	if stamp.isAfter(r.stamp) {
		r.stamp = stamp
	}
	if !r.isReadable {
		r.markVerified()
		r.isReadable, r.readableFrom = true, r.commit
	}
}

func (r *Replica) markVerified() {
	if !r.isVerified {
		r.isVerified = true
		r.log.SetVerified(true)
	}
}

// HandleStreamActivity reports that a large shipment is still arriving.
func (r *Replica) HandleStreamActivity(id StreamID) {
	s := r.upstream.findStream(id)
	if s == nil || !s.isAccepted {
		return
	}
	s.heardAt, s.progressAt = r.now, r.now
	if s.mode == ModeTail {
		r.observeHeartbeat(s.heartbeat)
		r.effects.SendAck(s.id, s.lastAck)
	}
}

// HandleRefusal takes a parent's reason for not shipping frames.
func (r *Replica) HandleRefusal(id StreamID, refusal Refusal) {
	s := r.upstream.findStream(id)
	if s == nil {
		return
	}
	if s.testedSequence > 0 && refusal.Reason == RefusalPurged {
		r.handleForkMatch(s) // If the fork point is purged too, the discard is merely too short, and a snapshot follows.
		return
	}
	isSecondary := s == r.upstream.secondary
	r.upstream.handleRefusal(r.now, s, refusal.Reason)
	switch {
	case isSecondary || refusal.Reason == RefusalBehind || refusal.Reason == RefusalFarBehind:
	case s.mode == ModeCopy && s.testedSequence == 0:
		r.abandonCandidacy(fmt.Sprintf("copy the log from source=%s: %s", s.parent, refusal.Reason))
	case refusal.Reason == RefusalConflict:
		r.handleConflict(s, refusal)
	case refusal.Reason == RefusalDuplicate:
		r.hasAddress = false
	case s.mode == ModeTail && refusal.Reason != RefusalPurged:
		r.observeLeaderLost()
	}
	r.advance()
}

// HandleStreamClosed reports that a stream's connection failed or ended. For
// the leader's stream this is evidence at once (E9), unless this node has asked
// for a new one: a live leader then closes the old one.
func (r *Replica) HandleStreamClosed(id StreamID) {
	s := r.upstream.findStream(id)
	if s == nil {
		return
	}
	r.upstream.failStream(s, "connection closed")
	if s.mode == ModeTail && !s.isSuperseded {
		r.observeLeaderLost()
	}
	r.advance()
}

// acknowledge reports what is both durable and known to be the leader's (C2).
// On any stream it renews the parent's sample of this node's clock (T7).
func (r *Replica) acknowledge(s *stream) {
	if s == nil || !s.isAccepted || !r.isLogSealed() {
		return
	}
	ack := Ack{Clock: s.lastAck.Clock}
	if s.clockSample.tryAcquire(r.now, clockSampleInterval) {
		ack.Clock = r.readClock()
	}
	if s.mode == ModeTail && r.isPromiseSaved() {
		ack.Synced = min(r.log.Synced(), s.received.Sequence)
		ack.Round, ack.InheritedCount = s.heartbeat.Round, len(r.inherited)
		ack.Penalty, ack.Condition = r.getPenalty(), r.elector.health.GetCondition()
		r.saveHostMark()
		if r.upstream.measureChain(r.getExactTime()) {
			ack.Chained = s.received
		}
	}
	if ack != s.lastAck {
		s.lastAck = ack
		r.effects.SendAck(s.id, ack)
	}
}
