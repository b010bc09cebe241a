package tree

import (
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

// Cursor reads consecutive frames from a log.
type Cursor interface {
	// Next returns the next frames that end at or before limit, about maxSize
	// bytes at most, without waiting for new ones.
	Next(limit gtid.Sequence, maxSize int) ([]frame.Frame, error)
}

// Shipper decides what a started downstream sends. It runs apart from the Replica,
// on published ParentStates, so that no child can delay its parent (T5).
type Shipper struct {
	Downstream DownstreamID
	Mode       Mode
	Cursor     Cursor

	sent    ParentState
	hasSent bool
}

// Next returns the next append message, or false if there is nothing to send. With
// isHeartbeatDue there always is. The first append message has no frames, so that
// the child learns at once that it was accepted. state must have been
// published before the call.
func (s *Shipper) Next(state ParentState, maxSize int, isHeartbeatDue bool) (AppendMessage, bool, error) {
	message := AppendMessage{ParentState: state}
	if state.Marks == s.sent.Marks {
		message.Marks = nil
	}
	message.CurrentAt, message.SentAt = 0, 0
	for _, sample := range state.ClockSamples {
		if sample.Downstream == s.Downstream {
			message.CurrentAt, message.SentAt = sample.translate(state.CurrentAt), sample.translate(state.SentAt)
		}
	}
	if s.Mode != ModeHeartbeat {
		message.Last = 0
	}
	if s.hasSent && s.Mode != ModeHeartbeat {
		var err error
		if message.Frames, err = s.Cursor.Next(state.GetLimit(s.Mode), maxSize); err != nil {
			return AppendMessage{}, false, err
		}
	}
	isNeeded := !s.hasSent || isHeartbeatDue || len(message.Frames) > 0 || hasVoterUpdate(s.Mode, s.sent, state)
	if isNeeded {
		s.sent, s.hasSent = state, true
	}
	return message, isNeeded, nil
}

// GetLimit returns the last sequence that a downstream in mode may ship (C4).
func (s ParentState) GetLimit(mode Mode) gtid.Sequence {
	switch mode {
	case ModeCommitted:
		return s.Commit
	case ModeHeartbeat:
		return 0
	default:
		return s.Last
	}
}

// HasPendingUpdate reports whether a downstream in mode has something to send because the
// state went from before to after.
func HasPendingUpdate(mode Mode, before, after ParentState) bool {
	return after.GetLimit(mode) != before.GetLimit(mode) || hasVoterUpdate(mode, before, after)
}

// hasVoterUpdate leaves out a commit sequence that later frames will soon supersede.
func hasVoterUpdate(mode Mode, before, after ParentState) bool {
	if mode != ModeTail && mode != ModeHeartbeat {
		return false
	}
	return after.Round != before.Round || after.RequestsFailover != before.RequestsFailover || after.Timeout != before.Timeout ||
		after.Commit != before.Commit && after.Commit == after.Last || mode == ModeHeartbeat && after.Last != before.Last
}
