package tree

import (
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

// Receipt is what an AppendMessage requires of the child.
type Receipt struct {
	// Frames continue the log, even if the rest of the message was rejected.
	Frames []frame.Frame
	// IsAccepted is true if the parent's log contains the child's, with Frames.
	IsAccepted bool
	// HasParentState is true if the message's heartbeat and marks count.
	HasParentState bool
	// IsVerified is true if the log is known to be a primary's, and committed up to Commit.
	IsVerified bool
	Commit     gtid.Sequence
	// IsCurrent is true if the log has reached the parent's commit sequence (D4).
	IsCurrent bool

	stream *stream
	err    error
	// isMove is true for the first message from a moved voter's parent. isRecent is as in considerCandidateStream.
	isMove, isRecent bool
}

// Receive checks a message of stream id against the log (C2). The caller must act on the result, and then call FinishReceive.
func (u *Upstream) Receive(now time.Duration, id StreamID, message *AppendMessage, view LogView) Receipt {
	s := u.findStream(id)
	receipt := Receipt{
		stream: s, isMove: s == u.secondary && !s.IsStandby && !s.isAccepted,
		// Heartbeats delay a stamp at each level of an idle tree.
		isRecent: message.CurrentAt.Add(2*HeartbeatInterval) >= u.Freshness.currentAt,
	}
	if receipt.err = u.checkParent(s, message, view); receipt.err == nil {
		receipt.Frames, receipt.err = u.selectNewFrames(now, s, message.Frames, view)
	}
	if receipt.err != nil {
		return receipt
	}
	receipt.IsAccepted, s.isAccepted, s.heardAt = true, true, now
	// A frame of the leader's epoch proves that all before it are the leader's too (C2).
	if tail := u.current; s.Mode == ModeChained && s.received.Epoch == s.Epoch && u.IsFollowingLeader() && s.received.Sequence > tail.received.Sequence {
		tail.received = s.received
	}
	if receipt.HasParentState = s.Mode != ModeCopy && s.Mode != ModeChained; !receipt.HasParentState {
		return receipt
	}
	// Nothing has verified a candidate's log or commit sequence before publication.
	if view.IsSealed && (s.Mode == ModeCommitted || message.Stamp.Epoch == s.Epoch) {
		receipt.IsVerified, receipt.Commit = true, min(message.Commit, s.received.Sequence)
		// The frames that another stream has delivered meanwhile may be those of another branch (T7).
		if commit := max(view.Commit, receipt.Commit); s.received.Sequence >= min(message.Commit, commit) {
			u.observeHistoryEnd(message, commit, view.LastTick)
		}
		s.isBehind = s.received.Sequence < message.Commit
		if receipt.IsCurrent = !s.isBehind && !view.precedesOrigin(message.Stamp); receipt.IsCurrent {
			u.Freshness.raiseStamp(message.Stamp)
		}
	}
	if message.Stamp.isAfter(s.stamp) {
		s.progressAt, s.stamp = now, message.Stamp
	}
	if s.Mode == ModeTail {
		s.heartbeat, s.progressAt = message.ParentState, now
	}
	return receipt
}

// FinishReceive ends a stream whose message was rejected, or switches to one that is
// better than the current one (T3). It reports whether the node has a new parent.
func (u *Upstream) FinishReceive(now time.Duration, receipt *Receipt, message *AppendMessage) (isReparented bool) {
	s := receipt.stream
	if receipt.err != nil {
		u.failStream(s, receipt.err.Error())
		return false
	}
	isReparented = receipt.isMove || u.considerCandidateStream(now, s, receipt.isRecent)
	u.setAncestors(s, message.Ancestors)
	return isReparented
}

// precedesOrigin also holds for a parent that has never been current, which has no stamp. It may be on either side of a forced failover.
func (v LogView) precedesOrigin(stamp Stamp) bool {
	return stamp.Epoch.Generation() < v.OriginEpoch.Generation()
}

func (u *Upstream) checkParent(s *stream, message *AppendMessage, view LogView) error {
	switch {
	case s.Mode == ModeTail && message.LeaderEpoch != s.Epoch:
		return fmt.Errorf("parent no longer leads epoch=%d", s.Epoch)
	case s.Mode == ModeCommitted && slices.Contains(message.Ancestors, u.options.ID):
		return fmt.Errorf("parent descends from this node through %v", message.Ancestors)
	case s.Mode == ModeCommitted && message.Stamp.Epoch != 0 && view.precedesOrigin(message.Stamp):
		return fmt.Errorf("parent follows epoch=%d, which a forced failover has replaced", message.Stamp.Epoch)
	}
	return nil
}

// selectNewFrames returns the frames that continue the log. It has those before them from another stream.
func (u *Upstream) selectNewFrames(now time.Duration, s *stream, frames []frame.Frame, view LogView) (selected []frame.Frame, err error) {
	last := u.options.Log.Last()
	for index, f := range frames {
		switch end := f.Position(); {
		case s.Mode == ModeCopy && !view.Chosen.MayContain(end.GTID):
			return selected, nil // The source's log has changed since it was chosen (F3).
		case s.Mode == ModeTail && end.Sequence <= s.received.Sequence && selected == nil:
			continue // A ModeChained stream has delivered it.
		case f.Previous() != s.received || s.Mode != ModeCommitted && end.Epoch > s.Epoch:
			return selected, fmt.Errorf("frame=%s does not continue the stream at %s", end, s.received)
		case f.Previous() == last:
			selected, last = frames[index-len(selected):index+1], end
		case !u.options.Log.History().MayContain(end.GTID) || end.Sequence == last.Sequence && end != last:
			u.RecordConflict()
			return selected, fmt.Errorf("frame=%s conflicts with the log at %s", end, last)
		}
		s.received, s.progressAt = f.Position(), now
		s.timelyFrameCount++
	}
	return selected, nil
}

// observeHistoryEnd takes the time at which the sender of message was last current.
func (u *Upstream) observeHistoryEnd(message *AppendMessage, commit gtid.Sequence, lastTick ClockReading) {
	at := message.CurrentAt
	u.Freshness.observe(historyEnd{commit: message.Commit, at: min(at, u.options.ReadClock())}, commit)
	if at != 0 {
		u.Freshness.clockOffset = time.Unix(0, message.Stamp.UnixNano).Sub(lastTick.ConvertToTime(at))
	}
}
