package protocol

import (
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

// source is what a stream subscribes to.
type source struct {
	parent    string
	mode      Mode
	epoch     gtid.Epoch
	isStandby bool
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
	received   gtid.Position
	isAccepted bool
	isBehind   bool  // received is short of the parent's commit sequence
	stamp      Stamp // the newest received
	round      uint64
	lastAck    Ack

	openedAt, heardAt, progressAt time.Duration
}

func (r *Replica) openStream(from source) *stream {
	u := &r.upstream
	u.lastStreamID++
	log := r.getCheckpoint()
	r.effects.OpenStream(u.lastStreamID, from.parent, Subscription{
		Child: r.getMember(), Mode: from.mode, Epoch: from.epoch, Log: log, IsStandby: from.isStandby,
	})
	return &stream{
		id: u.lastStreamID, source: from, start: log.Position(), startStamp: r.stamp, received: log.Position(),
		openedAt: r.now, heardAt: r.now, progressAt: r.now,
	}
}

// HandleShipment appends a shipment's frames (C2) and takes its commit sequence.
func (r *Replica) HandleShipment(id StreamID, shipment Shipment) {
	s := r.upstream.findStream(id)
	if s == nil {
		return
	}
	if err := r.acceptShipment(s, shipment); err != nil {
		r.failStream(s, err.Error())
	} else if s == r.upstream.probe {
		r.considerProbe(shipment.Stamp)
	}
	if s == r.upstream.current {
		r.upstream.setAncestors(shipment.Ancestors, s.parent)
	}
	r.advance()
}

func (r *Replica) acceptShipment(s *stream, shipment Shipment) error {
	if s.mode == ModeTail && shipment.LeaderEpoch != s.epoch {
		return fmt.Errorf("parent no longer leads epoch=%d", s.epoch)
	}
	if s.mode == ModeCommitted && slices.Contains(shipment.Ancestors, r.options.ID) {
		return fmt.Errorf("parent descends from this node through %v", shipment.Ancestors)
	}
	for _, f := range shipment.Frames {
		if s.mode == ModeCopy && !r.candidacy.nomination.Log.History.Contains(f.Position().GTID) {
			break // The source's log has changed since it was chosen (F3).
		}
		if err := r.acceptFrame(s, f); err != nil {
			return err
		}
	}
	s.isAccepted, s.heardAt = true, r.now
	if s.mode == ModeCopy {
		return nil
	}
	// Nothing has verified a candidate's log or commit sequence before publication.
	if s.mode == ModeCommitted || shipment.Stamp.Epoch == s.epoch {
		r.commit = max(r.commit, min(shipment.Commit, s.received.Sequence))
		r.isVerified, r.hasFollowedPrimary = true, r.hasFollowedPrimary || s.mode == ModeTail
		if s.isBehind = s.received.Sequence < shipment.Commit; !s.isBehind {
			r.markCurrent(shipment.Stamp)
		}
	}
	if shipment.Stamp.isAfter(s.stamp) {
		s.progressAt, s.stamp = r.now, shipment.Stamp
	}
	if s.mode == ModeTail {
		s.round, s.progressAt = shipment.Round, r.now
		r.observeLeaderAlive(shipment.RequestsFailover)
	}
	return nil
}

// acceptFrame appends f, unless the log already has it from another stream.
func (r *Replica) acceptFrame(s *stream, f frame.Frame) error {
	end, last := f.Position(), r.log.Last()
	switch {
	case f.Previous() != s.received || s.mode != ModeCommitted && end.Epoch > s.epoch:
		return fmt.Errorf("frame=%s does not continue the stream at %s", end, s.received)
	case f.Previous() == last:
		r.raisePromise(end.Epoch)
		r.appendFrame(f)
	case !r.log.History().Contains(end.GTID) || end.Sequence == last.Sequence && end != last:
		r.upstream.needsPrimary = true
		return fmt.Errorf("frame=%s conflicts with the log at %s", end, last)
	}
	s.received, s.progressAt = end, r.now
	return nil
}

// markCurrent records that the committed log was complete at stamp (D4).
func (r *Replica) markCurrent(stamp Stamp) {
	if stamp.isAfter(r.stamp) {
		r.stamp = stamp
	}
	if !r.isReadable {
		r.isVerified, r.isReadable, r.readableFrom = true, true, r.commit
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
		r.observeLeaderAlive(false)
		r.effects.SendAck(s.id, s.lastAck)
	}
}

// HandleRefusal takes a parent's reason for not shipping frames.
func (r *Replica) HandleRefusal(id StreamID, refusal Refusal) {
	s := r.upstream.findStream(id)
	if s == nil {
		return
	}
	if refusal.Reason == RefusalBehind {
		s.heardAt = r.now
		r.upstream.recordFailure(s, string(refusal.Reason))
		return
	}
	r.failStream(s, string(refusal.Reason))
	if refusal.Reason == RefusalPurged {
		r.upstream.recordPurge(s.parent)
	}
	switch {
	case s.isStandby:
	case refusal.Reason == RefusalFarBehind:
		r.upstream.isRedirected = true
	case s.mode == ModeCopy:
		r.abandonCandidacy(fmt.Sprintf("copy the log from source=%s: %s", s.parent, refusal.Reason))
	case refusal.Reason == RefusalConflict:
		r.handleConflict(s, refusal)
	case s.mode == ModeTail && refusal.Reason != RefusalPurged:
		r.observeLeaderLost()
	}
	r.advance()
}

// HandleStreamClosed reports that a stream's connection failed or ended. For
// the leader's stream this is evidence at once (F0).
func (r *Replica) HandleStreamClosed(id StreamID) {
	s := r.upstream.findStream(id)
	if s == nil {
		return
	}
	r.failStream(s, "connection closed")
	if s.mode == ModeTail {
		r.observeLeaderLost()
	}
	r.advance()
}

// acknowledge reports what is both durable and known to be the leader's (C2).
func (r *Replica) acknowledge(s *stream) {
	if s == nil || s.mode != ModeTail || !s.isAccepted {
		return
	}
	ack := Ack{Synced: min(r.log.Synced(), s.received.Sequence), Round: s.round, Penalty: r.getPenalty()}
	if ack != s.lastAck {
		s.lastAck = ack
		r.effects.SendAck(s.id, ack)
	}
}

func (r *Replica) failStream(s *stream, reason string) {
	r.upstream.recordFailure(s, reason)
	r.closeStreams(func(other *stream) bool { return other == s })
}

func (r *Replica) closeStreams(isSelected func(*stream) bool) {
	for _, slot := range []**stream{&r.upstream.current, &r.upstream.probe, &r.upstream.standby} {
		if s := *slot; s != nil && isSelected(s) {
			*slot = nil
			r.effects.CloseStream(s.id)
		}
	}
}
