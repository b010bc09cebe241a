package replayguard

import (
	"time"

	"example.com/cascade/internal/base/eventloop"
)

// redis.asyncio can time out and still empty its socket, so that no reset shows the discarded reply. Over TLS it drains
// the socket at every close. After a stall of its event loop, it receives the reply and then runs the expired timer.
// That timer starts again for each reply of a pipeline, so only a time without progress counts.

// progressInterval is the time before and between the calls of GetReadProgress for one input.
const progressInterval = 250 * time.Millisecond

// replyTimer holds the evidence that the library has timed out on a reply to the connection's last input.
type replyTimer struct {
	// progressAt is a lower bound on the time at which the library last began to wait.
	progressAt time.Time
	// readSize is the highest ReadProgress.Size until probedAt. It is valid once isProbed.
	readSize int64
	probedAt time.Time
	isProbed bool
	// isRead is set once all replies have left the client's socket, as far as that is visible.
	isRead bool
	// isLate is set if some reply was unsent after libraryTimeout without progress, and isSlow if after that time in all.
	isLate, isSlow bool
	// hasClosedEarly is set if the client has closed before all replies reached it.
	hasClosedEarly bool
	// stalledUntil is not zero if the client has left a reply unread for libraryTimeout. Only a close before that time can be the library's.
	stalledUntil time.Time
}

func (h *History) isLastInputAnsweredLocked() bool {
	return h.current.isAnswered || h.current.startedAt.IsZero()
}

func (h *History) checkLatenessLocked(now time.Time) {
	if t := &h.timer; !h.isLastInputAnsweredLocked() {
		t.isLate = t.isLate || now.Sub(t.progressAt) >= h.libraryTimeout
		t.isSlow = t.isSlow || now.Sub(h.inputAt) >= h.libraryTimeout
	}
}

// CheckReadProgress must be called periodically, also while the kernel has yet to take some reply.
func (h *History) CheckReadProgress(now time.Time, getReadProgress func() eventloop.ReadProgress) {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	t := &h.timer
	if !h.poolsWatch || h.isSuspended || len(h.records) == 0 {
		return
	}
	h.checkLatenessLocked(now) // Progress after a pause of this process may be the library's draining.
	isNewlyExpired := now.Sub(t.progressAt) >= h.libraryTimeout && t.probedAt.Sub(t.progressAt) < h.libraryTimeout
	if !t.isRead && (isNewlyExpired || now.Sub(t.probedAt) >= progressInterval) {
		h.recordProgressLocked(getReadProgress(), now)
	}
	if now.After(t.stalledUntil) {
		t.stalledUntil = time.Time{}
	}
}

func (h *History) recordProgressLocked(progress eventloop.ReadProgress, now time.Time) {
	t := &h.timer
	// Another host reopens its window only after many reads. If it times out instead, it hasClosedEarly.
	if t.isProbed && progress.Size > t.readSize || progress.IsWindowClosed && !progress.HasUnreadOutput {
		t.progressAt = t.probedAt
	}
	t.readSize, t.probedAt, t.isProbed = max(t.readSize, progress.Size), now, true
	t.isRead = h.isLastInputAnsweredLocked() && !progress.HasUnreadOutput && !progress.IsWindowClosed
	if stallDuration := now.Sub(t.progressAt); progress.HasUnreadOutput && stallDuration >= h.libraryTimeout {
		// The close follows the read by two iterations of the event loop, each of which may block again.
		t.stalledUntil = now.Add(readDelay + 2*(stallDuration+progressInterval))
	}
}

// IsLastReplyLate reports whether the library may have timed out before a reply to its last input.
// A close_notify then does not show that it has read the reply, because redis.asyncio drains the socket.
func (h *History) IsLastReplyLate() bool {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	return h.timer.isLate || h.timer.isSlow && h.timer.hasClosedEarly
}

// HasClientStalled reports whether the client has recently left a reply to its last input unread for so long
// that the library may have timed out. No close of redis.asyncio then shows that it has read the reply.
func (h *History) HasClientStalled() bool {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	return h.timer.hasStalled()
}

func (t *replyTimer) hasStalled() bool { return !t.stalledUntil.IsZero() }
