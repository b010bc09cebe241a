// Package fairshare decides how much of a node each client account gets, and which of its requests are refused.
// It has no I/O, clock or goroutine: every time is an argument, measured from any fixed instant (journal/fair-shares.md).
package fairshare

import (
	"sync"
	"sync/atomic"
	"time"
)

// The limits of a Window.
const (
	// MinWindowSize and MaxWindowSize bound Window.GetSize, in bytes.
	MinWindowSize = 256 << 10
	MaxWindowSize = 16 << 20
	// The window shrinks while even the fastest request of an adjustmentInterval has queued for maxQueueingDelay.
	adjustmentInterval = 20 * time.Millisecond
	maxQueueingDelay   = 8 * time.Millisecond
	// A reduced window drops to MinWindowSize after each probeInterval, which shows whether the latency without a queue has fallen.
	probeInterval = 5 * time.Second
	// A node that has answered nothing for minStallDuration is stalled or idle.
	minStallDuration = 250 * time.Millisecond
)

// Window is the size of the requests that one account may have in the executor and the log, for each unit of its priority.
// Both serve in the order of arrival, so saturating accounts get rates in proportion to their windows, and any other
// waits for the sum of them. The window therefore follows the commit latency: it is as large as keeps that queue short.
// It is safe for concurrent use.
type Window struct {
	size atomic.Int64
	// answeredAt is the time of the last answer, and resumedAt that of the first one after a stall.
	answeredAt, resumedAt atomic.Int64

	mutex sync.Mutex
	// baseLatency is the latency without a queue, or 0 until it is known.
	baseLatency time.Duration
	// minLatency is the least since intervalStart, or 0.
	minLatency, intervalStart time.Duration
	// probeEnd is that of the last probe. sizeBeforeProbe is 0 unless it is in progress.
	probeEnd        time.Duration
	sizeBeforeProbe int64
}

// NewWindow returns a Window of MaxWindowSize.
func NewWindow() *Window {
	w := new(Window)
	w.size.Store(MaxWindowSize)
	return w
}

// GetSize returns the window in bytes.
func (w *Window) GetSize() int64 { return w.size.Load() }

// RecordAnswer takes a group of requests that was answered at now, after latency.
func (w *Window) RecordAnswer(now, latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now-time.Duration(w.answeredAt.Swap(int64(now))) >= minStallDuration {
		w.resumedAt.Store(int64(now))
	}
	if w.minLatency == 0 || latency < w.minLatency {
		w.minLatency = max(latency, 1)
	}
	if now-w.intervalStart < adjustmentInterval {
		return
	}
	size, minLatency := w.size.Load(), w.minLatency
	w.minLatency, w.intervalStart = 0, now
	// The smallest window causes no queue, so its latency is that of the disks and links, which may have become slower.
	if w.baseLatency == 0 || minLatency < w.baseLatency {
		w.baseLatency = minLatency
	} else if size == MinWindowSize && w.sizeBeforeProbe == 0 {
		w.baseLatency += (minLatency - w.baseLatency) / 4
	}
	switch {
	case w.sizeBeforeProbe != 0:
		if now >= w.probeEnd {
			size, w.sizeBeforeProbe = w.sizeBeforeProbe, 0
		}
	case size < MaxWindowSize && now-w.probeEnd >= probeInterval:
		size, w.sizeBeforeProbe, w.probeEnd = MinWindowSize, size, now+2*minLatency
	// Over a long link, requests complete in rounds, whose phase adds up to half of baseLatency.
	case minLatency > w.baseLatency+max(maxQueueingDelay, w.baseLatency/2):
		size = max(MinWindowSize, size-size/4)
	default:
		size = min(MaxWindowSize, size+size/8)
	}
	w.size.Store(size)
}

// MeasureProgress returns for how long the node has been answering without a stall, or 0 during one.
func (w *Window) MeasureProgress(now time.Duration) time.Duration {
	if now-time.Duration(w.answeredAt.Load()) >= minStallDuration {
		return 0
	}
	return now - time.Duration(w.resumedAt.Load())
}
