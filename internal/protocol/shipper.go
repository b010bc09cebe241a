package protocol

import (
	"example.com/cascade/internal/frame"
	"example.com/cascade/internal/gtid"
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
	limit := state.Last
	if s.Mode == ModeCommitted {
		limit = state.Commit // C4
	}
	if s.hasSent {
		var err error
		if shipment.Frames, err = s.Cursor.Next(limit, maxSize); err != nil {
			return Shipment{}, false, err
		}
	}
	isNeeded := !s.hasSent || isHeartbeatDue || len(shipment.Frames) > 0
	if s.Mode == ModeTail {
		// While frames await their commit, it travels with the next shipment.
		isNeeded = isNeeded || state.Round != s.sent.Round || state.IsAbdicating != s.sent.IsAbdicating ||
			state.Commit != s.sent.Commit && state.Commit == state.Last
	}
	if isNeeded {
		s.sent, s.hasSent = state, true
	}
	return shipment, isNeeded, nil
}
