package tree

import (
	"time"

	"example.com/cascade/internal/base/pacing"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/election"
)

// Source is what a stream subscribes to.
type Source struct {
	Parent    string
	Mode      Mode
	Epoch     gtid.Epoch
	IsStandby bool
	// TestedSequence, unless 0, marks a stream that only asks whether the parent has the log up to it (F6).
	TestedSequence gtid.Sequence
}

// Request is what a stream has asked for: the frames of Source after Start.
type Request struct {
	Source
	Start gtid.Position
}

// stream is the child's end of a subscription. One that is not in
// ModeCommitted exists only while its epoch is the promised one.
type stream struct {
	id StreamID
	Request
	// startStamp is the log's stamp at the subscription.
	startStamp Stamp
	// received is the end of the stream so far. Once isAccepted, the log
	// equals the parent's up to it.
	received    gtid.Position
	isAccepted  bool
	isBehind    bool        // received is short of the parent's commit sequence
	stamp       Stamp       // the newest received
	heartbeat   ParentState // the latest of a ModeTail stream
	lastAck     Ack
	clockSample pacing.Pacer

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

func (s *stream) isSilent(now time.Duration) bool { return now-s.heardAt >= ParentTimeout }

// FindRequest returns what stream id has asked for, or false if it is closed. The
// methods that take a StreamID need an open stream.
func (u *Upstream) FindRequest(id StreamID) (Request, bool) {
	if s := u.findStream(id); s != nil {
		return s.Request, true
	}
	return Request{}, false
}

// Close ends stream id, which has not failed.
func (u *Upstream) Close(id StreamID) { u.closeStream(u.findStream(id)) }

// HandleRefusal ends stream id, unless its parent only asks it to wait. It reports whether the node depends on that stream.
func (u *Upstream) HandleRefusal(now time.Duration, id StreamID, reason RefusalReason) (isNeeded bool) {
	s := u.findStream(id)
	isNeeded = s != u.secondary
	u.handleRefusal(now, s, reason)
	return isNeeded
}

// HandleClosed reports that the connection of stream id failed or ended. For the leader's stream that
// is evidence of its loss (F7), unless this node has asked for a new one: a live leader then closes the old one.
func (u *Upstream) HandleClosed(id StreamID) (isLeaderLost bool) {
	s := u.findStream(id)
	u.failStream(s, "connection closed")
	return s.Mode == ModeTail && !s.isSuperseded
}

// HandleActivity reports that a large message is still arriving on stream id, which may be closed.
// It returns true if that message stands for a heartbeat of the leader.
func (u *Upstream) HandleActivity(now time.Duration, id StreamID) (isHeartbeat bool) {
	s := u.findStream(id)
	if s == nil || !s.isAccepted {
		return false
	}
	s.heardAt, s.progressAt = now, now
	if s.Mode == ModeTail {
		u.options.Transport.SendAck(s.id, s.lastAck)
	}
	return s.Mode == ModeTail
}

// GetLeaderState returns the last state that the leader of the promised epoch has sent, or false unless IsFollowingLeader.
func (u *Upstream) GetLeaderState() (ParentState, bool) {
	if !u.IsFollowingLeader() {
		return ParentState{}, false
	}
	return u.current.heartbeat, true
}

// GetHealth reports whether a parent answers, and whether the stream is short of that parent's
// commit sequence. plannedError is the last failure of a stream from the planned parent.
func (u *Upstream) GetHealth(now time.Duration) (isConnected, isBehind bool, plannedError string) {
	return u.current != nil && !u.current.isSilent(now), u.current != nil && u.current.isBehind, u.plannedError
}

// Acknowledge renews each parent's sample of this node's clock (T7). progress, unless nil, is what the
// voter holds durably, and exactTime the time with a finer resolution than now. The leader gets the
// part of it that is known to be the leader's (C3).
func (u *Upstream) Acknowledge(now, exactTime time.Duration, progress *Ack) {
	for _, s := range [...]*stream{u.current, u.secondary} {
		if s == nil || !s.isAccepted {
			continue
		}
		var ack Ack
		if s.Mode == ModeTail && progress != nil {
			ack = *progress
			ack.Synced, ack.Round = min(progress.Synced, s.received.Sequence), s.heartbeat.Round
			if u.measureChain(exactTime) {
				ack.Chained = s.received
			}
		}
		if ack.Clock = s.lastAck.Clock; s.clockSample.TryAcquire(now, clockSampleInterval) {
			ack.Clock = u.options.ReadClock()
		}
		if ack != s.lastAck {
			s.lastAck = ack
			u.options.Transport.SendAck(s.id, ack)
		}
	}
}
