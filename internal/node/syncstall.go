package node

import (
	"sync/atomic"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// syncStallTimeout is how long a log may sync none of its frames before status counts the node as failed.
const syncStallTimeout = 3 * time.Second

// syncStall detects a log whose syncs do not return. Only its flags are safe for concurrent use.
type syncStall struct {
	synced     gtid.Sequence
	advancedAt time.Time
	isStalled  atomic.Bool
	// isSlow is true if the last sync took longer than maxInlineSyncDuration.
	isSlow atomic.Bool
}

func (s *syncStall) observeProgress(progress shard.Progress, now time.Time) {
	if progress.Synced != s.synced || progress.Synced >= progress.Last || s.advancedAt.IsZero() {
		s.synced, s.advancedAt = progress.Synced, now
	}
	s.isStalled.Store(now.Sub(s.advancedAt) > syncStallTimeout)
}
