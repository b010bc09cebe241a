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
	// isServerLate is like isLate, but is not set while isClientBehind says that the last probe has found output to read.
	isServerLate, isClientBehind bool
	// unansweredAt is the last time, on the Guard's clock, at which some reply was unsent.
	unansweredAt time.Duration
	// hasClosedEarly is set if the client has closed before all replies reached it, and hasClosedPromptly if at most readDelay after they were sent.
	hasClosedEarly, hasClosedPromptly bool
	// stalledUntil is not zero if the client may have left a reply unread for libraryTimeout. Only a close before that time can be the library's.
	stalledUntil time.Time
}

func (h *History) isLastInputAnsweredLocked() bool {
	return h.current.isAnswered || h.current.startedAt.IsZero()
}

func (h *History) checkLatenessLocked(now time.Time) {
	if t := &h.timer; !h.isLastInputAnsweredLocked() {
		if t.unansweredAt = h.guard.clock; now.Sub(t.progressAt) >= h.libraryTimeout {
			t.isLate, t.isServerLate = true, t.isServerLate || !t.isClientBehind
		}
		t.isSlow = t.isSlow || now.Sub(h.inputAt) >= h.libraryTimeout
	} else if h.isProbingLocked() && !t.isRead && !t.isServerLate && now.Sub(t.progressAt) >= h.libraryTimeout+progressInterval {
		t.recordStall(now) // No probe has seen the reply read in time, as after a pause of the whole machine.
	}
}

func (h *History) isProbingLocked() bool { return h.poolsWatch && !h.isSuspended && len(h.records) > 0 }

// recordStall allows for two more iterations of the event loop between the read and the close, each of which may block again.
func (t *replyTimer) recordStall(now time.Time) {
	t.stalledUntil = now.Add(readDelay + 2*(now.Sub(t.progressAt)+progressInterval))
}

// CheckReadProgress must be called periodically, also while the kernel has yet to take some reply.
func (h *History) CheckReadProgress(now time.Time, getReadProgress func() eventloop.ReadProgress) {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	t := &h.timer
	if !h.isProbingLocked() {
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
	t.isClientBehind = progress.HasUnreadOutput || progress.IsWindowClosed
	t.isRead = h.isLastInputAnsweredLocked() && !t.isClientBehind
	if progress.HasUnreadOutput && now.Sub(t.progressAt) >= h.libraryTimeout {
		t.recordStall(now)
	}
}

func (h *History) recordCloseLocked(ending Ending) {
	t, isAnswered := &h.timer, h.isLastInputAnsweredLocked()
	t.hasClosedEarly = ending == EndingAbort || !isAnswered
	t.hasClosedPromptly = !isAnswered || h.guard.clock-t.unansweredAt < readDelay
}

// MayHaveDiscardedReply reports whether the close of a suspended history may follow a timeout of redis-py,
// although the client has acknowledged all replies. Only its asyncio client sends close_notify.
func (h *History) MayHaveDiscardedReply(usesTLS, hasSentCloseNotify bool) bool {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	switch t := &h.timer; {
	case !h.poolsWatch:
		return false
	case t.isServerLate && t.hasClosedPromptly: // The reply may have arrived between the timeout and the close.
		return true
	case hasSentCloseNotify:
		return t.hasStalled() || t.isLate || t.isSlow && t.hasClosedEarly
	default:
		return t.hasStalled() && !usesTLS
	}
}

// HasClientStalled reports whether the client has recently left a reply to its last input unread for so long
// that the library may have timed out. No close of redis.asyncio then shows that it has read the reply.
func (h *History) HasClientStalled() bool {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	return h.timer.hasStalled()
}

func (t *replyTimer) hasStalled() bool { return !t.stalledUntil.IsZero() }
