package protocol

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

// Shipper decides what a started feed sends. It runs apart from the Replica,
// on published FeedStates, so that no child can delay its parent (T5).
type Shipper struct {
	Feed   FeedID
	Mode   Mode
	Cursor Cursor

	sent    FeedState
	hasSent bool
}

// Next returns the next shipment, or false if there is nothing to send. With
// isHeartbeatDue there always is. The first shipment has no frames, so that
// the child learns at once that it was accepted. state must have been
// published before the call.
func (s *Shipper) Next(state FeedState, maxSize int, isHeartbeatDue bool) (Shipment, bool, error) {
	shipment := Shipment{FeedState: state}
	if state.Marks == s.sent.Marks {
		shipment.Marks = nil
	}
	shipment.CurrentAt, shipment.SentAt = 0, 0
	for _, sample := range state.ClockSamples {
		if sample.Feed == s.Feed {
			shipment.CurrentAt, shipment.SentAt = sample.translate(state.CurrentAt), sample.translate(state.SentAt)
		}
	}
	if s.Mode != ModeHeartbeat {
		shipment.Last = 0
	}
	if s.hasSent && s.Mode != ModeHeartbeat {
		var err error
		if shipment.Frames, err = s.Cursor.Next(state.GetLimit(s.Mode), maxSize); err != nil {
			return Shipment{}, false, err
		}
	}
	isNeeded := !s.hasSent || isHeartbeatDue || len(shipment.Frames) > 0 || hasVoterUpdate(s.Mode, s.sent, state)
	if isNeeded {
		s.sent, s.hasSent = state, true
	}
	return shipment, isNeeded, nil
}

// GetLimit returns the last sequence that a feed in mode may ship (C4).
func (s FeedState) GetLimit(mode Mode) gtid.Sequence {
	switch mode {
	case ModeCommitted:
		return s.Commit
	case ModeHeartbeat:
		return 0
	default:
		return s.Last
	}
}

// HasPendingUpdate reports whether a feed in mode has something to send because the
// state went from before to after.
func HasPendingUpdate(mode Mode, before, after FeedState) bool {
	return after.GetLimit(mode) != before.GetLimit(mode) || hasVoterUpdate(mode, before, after)
}

// hasVoterUpdate leaves out a commit sequence that later frames will soon supersede.
func hasVoterUpdate(mode Mode, before, after FeedState) bool {
	if mode != ModeTail && mode != ModeHeartbeat {
		return false
	}
	return after.Round != before.Round || after.RequestsFailover != before.RequestsFailover || after.Timeout != before.Timeout ||
		after.Commit != before.Commit && after.Commit == after.Last || mode == ModeHeartbeat && after.Last != before.Last
}
