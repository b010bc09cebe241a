package replayguard

import (
	"context"
	"slices"
	"time"

	"example.com/cascade/internal/base/wakeup"
)

// The network can delay or drop the end of a watching connection. Its watch is silent for another
// connection of the same account and library if it has sent nothing since before that one was opened.

// maxWatchSilence is how long a transaction waits for a silent connection, from the last input of that one.
const maxWatchSilence = time.Second

func (h *History) addOpenKeyLocked(key Digest, watch any) {
	if len(h.openKeys) == maxWatchedKeyCount || slices.Contains(h.openKeys, key) {
		return
	}
	if h.guard.openWatches[key] == nil {
		h.guard.openWatches[key] = map[*History]any{}
	}
	h.guard.openWatches[key][h], h.openKeys = watch, append(h.openKeys, key)
}

func (h *History) removeOpenKeysLocked() {
	for _, key := range h.openKeys {
		if delete(h.guard.openWatches[key], h); len(h.guard.openWatches[key]) == 0 {
			delete(h.guard.openWatches, key)
		}
	}
	h.openKeys = nil
}

// findSilentWatches also returns the time of the last input of their connections.
func (h *History) findSilentWatches(digest Digest, keys [][]byte, openedAt time.Time) (watches []any, inputAt time.Time) {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	isFirst := h.detachesWatch && !h.isWatchRenewed || h.poolsWatch && !h.caller.hasReportedSilence
	if !isFirst || len(h.guard.openWatches) == 0 || time.Since(openedAt) >= orphanLifetime {
		return nil, time.Time{}
	}
	for _, key := range keys {
		for other, watch := range h.guard.openWatches[h.digestKey(digest, key)] {
			if other.inputAt.Before(openedAt) && time.Since(other.inputAt) < orphanLifetime {
				if watches = append(watches, watch); other.inputAt.After(inputAt) {
					inputAt = other.inputAt
				}
			}
		}
	}
	return watches, inputAt
}

// HasSilentWatches reports whether a transaction without a WATCH, whose connection was opened
// at openedAt, must call WaitForSilentWatches. Both calls precede MayLackWatch.
func (h *History) HasSilentWatches(digest Digest, keys [][]byte, openedAt time.Time) bool {
	watches, _ := h.findSilentWatches(digest, keys, openedAt)
	return len(watches) > 0
}

// WaitForSilentWatches blocks for at most maxWatchSilence, and returns the watches of keys that are still silent.
func (h *History) WaitForSilentWatches(digest Digest, keys [][]byte, openedAt time.Time) (watches []any) {
	wakeup.PollUntil(context.Background(), func() bool {
		var inputAt time.Time
		watches, inputAt = h.findSilentWatches(digest, keys, openedAt)
		return time.Since(inputAt) >= maxWatchSilence
	})
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	h.caller.hasReportedSilence = len(watches) > 0
	return watches
}
