package replayguard

import (
	"context"
	"time"

	"example.com/cascade/internal/base/wakeup"
)

// The network can delay or drop the end of a watching connection. Its watch is silent for another
// connection of the same account and library if it has sent nothing since before that one was opened.

// maxWatchSilence is how long a transaction waits for a silent connection, from the last input of that one.
const maxWatchSilence = time.Second

func (h *History) addOpenSlotLocked(hashSlot Digest, watch any) {
	if h.guard.openWatches[hashSlot] == nil {
		h.guard.openWatches[hashSlot] = map[*History][]any{}
	}
	watches, isOpen := h.guard.openWatches[hashSlot][h]
	if !isOpen {
		h.openSlots = append(h.openSlots, hashSlot)
	}
	if watch != nil {
		watches = append(watches, watch)
	}
	h.guard.openWatches[hashSlot][h] = watches
}

func (h *History) removeOpenSlotsLocked() {
	for _, hashSlot := range h.openSlots {
		if delete(h.guard.openWatches[hashSlot], h); len(h.guard.openWatches[hashSlot]) == 0 {
			delete(h.guard.openWatches, hashSlot)
		}
	}
	h.openSlots = nil
}

// findSilentWatches also returns the time of the last input of their connections, which is zero without one.
func (h *History) findSilentWatches(digest Digest, keys [][]byte, openedAt time.Time) (watches []any, inputAt time.Time) {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	isFirst := h.detachesWatch && !h.isWatchRenewed || h.poolsWatch && !h.caller.hasReportedSilence
	if !isFirst || len(keys) == 0 || len(h.guard.openWatches) == 0 || time.Since(openedAt) >= orphanLifetime {
		return nil, time.Time{}
	}
	for other, added := range h.guard.openWatches[h.digestSlot(digest, keys[0])] {
		if other.inputAt.Before(openedAt) && time.Since(other.inputAt) < orphanLifetime {
			if watches = append(watches, added...); other.inputAt.After(inputAt) {
				inputAt = other.inputAt
			}
		}
	}
	return watches, inputAt
}

// HasSilentWatches reports whether a transaction without a WATCH, whose connection was opened
// at openedAt, must call WaitForSilentWatches. Both calls precede MayLackWatch.
func (h *History) HasSilentWatches(digest Digest, keys [][]byte, openedAt time.Time) bool {
	_, inputAt := h.findSilentWatches(digest, keys, openedAt)
	return !inputAt.IsZero()
}

// WaitForSilentWatches blocks for at most maxWatchSilence, and returns the watches in the hash slot of keys that are still silent.
func (h *History) WaitForSilentWatches(digest Digest, keys [][]byte, openedAt time.Time) (watches []any, isSilent bool) {
	var inputAt time.Time
	wakeup.PollUntil(context.Background(), func() bool {
		watches, inputAt = h.findSilentWatches(digest, keys, openedAt)
		return time.Since(inputAt) >= maxWatchSilence
	})
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	h.caller.hasReportedSilence = !inputAt.IsZero()
	return watches, h.caller.hasReportedSilence
}
