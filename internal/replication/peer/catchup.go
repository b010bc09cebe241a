package peer

import (
	"time"

	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

// maxCatchUpReads bounds the feeds that read the disk at once (T5).
const maxCatchUpReads = 4

// pacedCursor keeps a feed within the catch-up budget (T5).
type pacedCursor struct {
	*wal.Cursor
	transport *Transport
	isUrgent  bool
	// resumeAt is when the budget next allows frames from the disk.
	resumeAt time.Time
}

// Next implements protocol.Cursor. Frames from memory are live and free. Those
// from the disk are charged to the budget, and delay the next ones.
func (c *pacedCursor) Next(limit gtid.Sequence, maxSize int) ([]frame.Frame, error) {
	if c.isUrgent || c.IsLive() {
		return c.Cursor.Next(limit, maxSize)
	}
	now, t := time.Now(), c.transport
	if now.Before(c.resumeAt) {
		return nil, nil
	}
	if !t.catchUpReads.TryAcquire(1) {
		c.resumeAt = now.Add(diskPollInterval)
		return nil, nil
	}
	defer t.catchUpReads.Release(1)
	frames, err := c.Cursor.Next(limit, maxSize)
	size, limiter := 0, t.options.CatchUpLimiter
	for _, f := range frames {
		size += len(f)
	}
	for ; size > 0; size -= limiter.Burst() {
		c.resumeAt = now.Add(limiter.ReserveN(now, min(size, limiter.Burst())).DelayFrom(now))
	}
	return frames, err
}
