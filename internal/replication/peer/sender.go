package peer

import (
	"context"
	"time"

	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/protocol"
)

// feedSender writes a started feed's shipments, within the catch-up budget (T5).
type feedSender struct {
	transport  *Transport
	id         protocol.FeedID
	feed       *feed
	connection *connection
	cursor     *wal.Cursor
	isUrgent   bool
	// resumeAt is when the budget next allows frames from the disk.
	resumeAt time.Time
}

// run returns nil when the protocol closes the feed or has an order for it.
func (s *feedSender) run(ctx context.Context) error {
	shipper := protocol.Shipper{Feed: s.id, Mode: s.feed.mode, Cursor: s}
	timer := time.NewTimer(0)
	defer timer.Stop()
	var sentAt time.Time
	for len(s.feed.orders) == 0 {
		state, isOpen := s.transport.getFeedState(s.id)
		if !isOpen {
			return nil
		}
		shipment, isNeeded, err := shipper.Next(state, maxShipmentSize, time.Since(sentAt) >= protocol.FeedHeartbeatInterval)
		if err != nil {
			return err
		}
		if isNeeded {
			if err := s.connection.writePacket(delivery{State: shipment.FeedState, FrameCount: len(shipment.Frames)}, shipment.Frames); err != nil {
				return err
			}
			sentAt = time.Now()
		}
		timeout, changed := protocol.FeedHeartbeatInterval-time.Since(sentAt), s.feed.changed
		switch {
		case s.cursor.Position().Sequence < state.GetLimit(s.feed.mode):
			timeout = min(timeout, time.Until(s.resumeAt))
		case s.feed.mode == protocol.ModeCommitted && isNeeded:
			timeout, changed = batchInterval, nil
		}
		if timeout <= 0 {
			continue
		}
		timer.Reset(timeout)
		select {
		case <-changed:
		case <-timer.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Next implements protocol.Cursor. Frames from memory are live and free. Those
// from the disk are charged to the budget, and delay the next ones.
func (s *feedSender) Next(limit gtid.Sequence, maxSize int) ([]frame.Frame, error) {
	if s.isUrgent || s.cursor.IsLive() {
		return s.cursor.Next(limit, maxSize)
	}
	now, t := time.Now(), s.transport
	if now.Before(s.resumeAt) {
		return nil, nil
	}
	if !t.catchUpReads.TryAcquire(1) {
		s.resumeAt = now.Add(diskPollInterval)
		return nil, nil
	}
	defer t.catchUpReads.Release(1)
	frames, err := s.cursor.Next(limit, maxSize)
	size, limiter := 0, t.options.CatchUpLimiter
	for _, f := range frames {
		size += len(f)
	}
	for ; size > 0; size -= limiter.Burst() {
		s.resumeAt = now.Add(limiter.ReserveN(now, min(size, limiter.Burst())).DelayFrom(now))
	}
	return frames, err
}
