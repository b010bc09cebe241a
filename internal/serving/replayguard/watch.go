package replayguard

import "slices"

// SetWatch records what the connection watches, or nothing if digest is zero.
func (h *History) SetWatch(digest Digest) {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	if h.watch != noSlot {
		h.guard.table.freeSlot(h.watch)
	}
	if h.watch = noSlot; digest != 0 {
		h.watch, h.isWatchRenewed = h.guard.table.allocateSlot(digest), true
	}
}

// AbandonWatch precedes a close that the client has not asked for. Its library may then send the transaction without the WATCH.
func (h *History) AbandonWatch() {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	h.abandonWatchLocked()
}

func (h *History) abandonWatchLocked() {
	h.guard.addOrphansLocked(h.watch)
	h.watch = noSlot
}

// ExpectDetachedWatch says that the library has one connection, and sends its transaction on the next however that one ends.
// Those of digests that are abandoned now count as abandoned until the connection's first transaction.
func (h *History) ExpectDetachedWatch(digests ...Digest) {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	h.detachesWatch, h.lostWatches = true, nil
	for _, digest := range digests {
		if len(h.guard.orphans[digest]) > 0 {
			h.lostWatches = append(h.lostWatches, digest)
		}
	}
}

// MayHaveLostWatch reports, once for each connection, that a transaction may rely on an abandoned
// watch of digest. Nothing shows which connection belongs to that client, so none uses the watch up.
func (h *History) MayHaveLostWatch(digest Digest) bool {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	mayHaveLost := (len(h.guard.orphans[digest]) > 0 || slices.Contains(h.lostWatches, digest)) && !h.isWatchRenewed
	h.isWatchRenewed = h.isWatchRenewed || mayHaveLost || h.detachesWatch
	return mayHaveLost
}
