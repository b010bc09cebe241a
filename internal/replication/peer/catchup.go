package peer

import (
	"time"

	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

const (
	// maxCatchUpReads bounds the downstreams that read the disk at once.
	maxCatchUpReads = 4
	// Until busyDuration after the shard's last write, a downstream that is behind gets
	// 1/busyBudgetShare of the budget, or minReplaySpeed times the rate at which its frames
	// were written. A machine's nodes return together, and would delay every shard's commits.
	busyDuration    = 100 * time.Millisecond
	busyBudgetShare = 6
	minReplaySpeed  = 2
)

// pacedCursor keeps a downstream that is behind within the catch-up budget (T5).
type pacedCursor struct {
	*wal.Cursor
	transport *Transport
	isUrgent  bool
	// limit is the last one passed to Next, and limitRaisedAt when it last changed.
	limit         gtid.Sequence
	limitRaisedAt time.Time
	// resumeAt is when Next returns frames again.
	resumeAt time.Time
	// minRate is minReplaySpeed times the bytes per second at which the last frames were written.
	minRate float64
}

// Next implements tree.Cursor. The frames that it returns may delay the next ones.
func (c *pacedCursor) Next(limit gtid.Sequence, maxSize int) ([]frame.Frame, error) {
	if c.isUrgent {
		return c.Cursor.Next(limit, maxSize)
	}
	now, isLive, limiter := time.Now(), c.IsLive(), c.transport.options.CatchUpLimiter
	if limit > c.limit {
		c.limit, c.limitRaisedAt = limit, now
	}
	if now.Before(c.resumeAt) {
		return nil, nil
	}
	if !isLive {
		if !c.transport.catchUpReads.TryAcquire(1) {
			c.resumeAt = now.Add(diskPollInterval)
			return nil, nil
		}
		defer c.transport.catchUpReads.Release(1)
	}
	frames, err := c.Cursor.Next(limit, maxSize)
	size, delay := 0, time.Duration(0)
	for _, f := range frames {
		size += len(f)
	}
	if size > 0 {
		c.minRate = float64(minReplaySpeed*size) / max(frames[len(frames)-1].Time().Sub(frames[0].Time()), 0).Seconds()
	}
	if size > 0 && c.Position().Sequence < limit && now.Sub(c.limitRaisedAt) < busyDuration {
		delay = time.Duration(float64(size) / max(float64(limiter.Limit())/busyBudgetShare, c.minRate) * float64(time.Second))
	}
	for ; !isLive && size > 0; size -= limiter.Burst() {
		delay = max(delay, limiter.ReserveN(now, min(size, limiter.Burst())).DelayFrom(now))
	}
	c.resumeAt = now.Add(delay)
	return frames, err
}
