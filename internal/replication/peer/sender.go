package peer

import (
	"context"
	"sync"
	"time"

	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/replication/protocol"
)

const (
	// maxShipmentSize bounds a shipment of several frames.
	maxShipmentSize = 512 << 10
	// maxDirectSize bounds a shipment that is sent without waking the feed's
	// goroutine. Larger ones are worth encrypting in parallel.
	maxDirectSize = 48 << 10
	// batchInterval spaces the shipments that no commit waits for, since each
	// costs both ends a wake-up.
	batchInterval = 4 * time.Millisecond
)

// feedSender writes the shipments of a started feed. While the child keeps up,
// the goroutine whose step produced a shipment sends it. The feed's own goroutine
// does whatever may block: it reads the disk, and waits for the socket and for timers.
type feedSender struct {
	transport  *Transport
	feed       *feed
	connection *connection

	mutex   sync.Mutex
	shipper protocol.Shipper
	cursor  pacedCursor
	sentAt  time.Time
}

// runSender ships from cursor until the protocol closes f or has another command for it.
func (t *Transport) runSender(ctx context.Context, f *feed, c *connection, cursor *wal.Cursor, command feedCommand) error {
	s := &feedSender{transport: t, feed: f, connection: c, cursor: pacedCursor{Cursor: cursor, transport: t, isUrgent: command.isUrgent}}
	s.shipper = protocol.Shipper{Feed: f.id, Mode: command.mode, Cursor: &s.cursor}
	t.setSender(f, s)
	defer s.mutex.Lock() // No other goroutine may use cursor again.
	defer t.setSender(f, nil)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		timeout, isBatching, err := s.ship()
		if err != nil {
			return err
		}
		if _, isCurrent := t.getFeedState(f); !isCurrent {
			return nil
		}
		if timeout <= 0 {
			continue
		}
		changed := f.changed
		if timer.Reset(timeout); isBatching {
			changed = nil
		}
		select {
		case <-changed:
		case <-timer.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// ship sends the next shipment, if any, and returns the time until another is due.
// Unless isBatching, a change of the feed's state ends that time.
func (s *feedSender) ship() (timeout time.Duration, isBatching bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state, isCurrent := s.transport.getFeedState(s.feed)
	if !isCurrent {
		return 0, false, nil
	}
	isWritten, err := s.writeShipment(state)
	if err == nil {
		s.connection.socket.SetMinRate(s.cursor.minRate)
		err = s.connection.socket.Flush()
	}
	timeout = protocol.FeedHeartbeatInterval - time.Since(s.sentAt)
	switch {
	case s.cursor.Position().Sequence < state.GetLimit(s.shipper.Mode):
		return min(timeout, time.Until(s.cursor.resumeAt)), false, err
	case s.shipper.Mode == protocol.ModeCommitted && isWritten:
		return batchInterval, true, err
	}
	return timeout, false, err
}

// tryShip is ship without blocking. It returns false if it leaves the work to the feed's goroutine.
func (s *feedSender) tryShip() bool {
	if !s.mutex.TryLock() {
		return false
	}
	defer s.mutex.Unlock()
	state, isCurrent := s.transport.getFeedState(s.feed)
	if !isCurrent || s.connection.socket.UnsentSize() > 0 || !s.cursor.IsNear(state.GetLimit(s.shipper.Mode), maxDirectSize) {
		return false
	}
	isWritten, err := s.writeShipment(state)
	if isWritten {
		s.connection.socket.StartFlush()
	}
	return err == nil
}

func (s *feedSender) writeShipment(state protocol.FeedState) (isWritten bool, err error) {
	shipment, isNeeded, err := s.shipper.Next(state, maxShipmentSize, time.Since(s.sentAt) >= protocol.FeedHeartbeatInterval)
	if err != nil || !isNeeded {
		return false, err
	}
	s.sentAt = time.Now()
	return true, s.connection.writePacket(delivery{State: shipment.FeedState, FrameCount: len(shipment.Frames)}, shipment.Frames)
}
