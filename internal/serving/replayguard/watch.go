package replayguard

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"example.com/cascade/internal/model/hashslot"
)

// pooledRetryDuration exceeds the sum of redis-py's default delays before its retries.
const pooledRetryDuration = 15 * time.Second

// maxWatchedKeyCount bounds the keys that a history records.
const maxWatchedKeyCount = 64

// SetWatch records what the connection watches, or nothing if digest is zero.
func (h *History) SetWatch(digest Digest) {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	if h.watch != noSlot {
		h.guard.table.freeSlot(h.watch)
	}
	h.setWatchLocked(digest)
}

func (h *History) setWatchLocked(digest Digest) {
	for _, key := range h.watchedKeys {
		h.guard.table.freeSlot(key)
	}
	h.watchCommand = 0
	h.freeBrokenWatchLocked()
	h.removeOpenKeysLocked()
	if h.watch, h.watchedKeys = noSlot, nil; digest != 0 {
		h.watch, h.isWatchRenewed = h.guard.table.allocateSlot(digest), true
	}
}

func (h *History) freeBrokenWatchLocked() {
	if h.brokenWatch != noSlot {
		h.guard.table.freeSlot(h.brokenWatch)
		h.brokenWatch = noSlot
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
	h.abandonKeysLocked()
}

func (h *History) abandonKeysLocked() {
	if h.guard.addOrphansLocked(h.watchedKeys...); h.detachesWatch {
		for _, key := range h.watchedKeys {
			h.guard.abandonedSlots = append(h.guard.abandonedSlots, h.guard.table.getDigest(key))
		}
	}
	h.guard.addOrphansLocked(h.brokenWatch)
	h.watchedKeys, h.brokenWatch = nil, noSlot
	h.removeOpenKeysLocked()
}

// ExpectPooledWatch says that the library may repeat the transactions of several lost connections on any one of its pool.
func (h *History) ExpectPooledWatch() {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	h.poolsWatch = true
}

// AddWatchedKeys records the keys of a detachable or pooled WATCH of digest, until the next SetWatch. WaitForSilentWatches returns watch.
func (h *History) AddWatchedKeys(digest Digest, keys [][]byte, watch any) {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	if !h.poolsWatch && !h.detachesWatch {
		return
	}
	h.addWatchedKeyLocked(h.digestSlot(digest, keys[0]))
	if h.poolsWatch && h.brokenWatch == noSlot {
		h.brokenWatch = h.guard.table.allocateSlot(h.digestBrokenWatch(digest, keys[0]))
	}
	for _, key := range keys[:min(len(keys), maxWatchedKeyCount)] {
		if h.addOpenKeyLocked(h.digestKey(digest, key), watch); h.poolsWatch {
			h.addWatchedKeyLocked(h.digestKey(digest, key))
		}
	}
}

func (h *History) addWatchedKeyLocked(digest Digest) {
	if len(h.watchedKeys) > maxWatchedKeyCount || slices.ContainsFunc(h.watchedKeys, func(key slot) bool { return h.guard.table.getDigest(key) == digest }) {
		return
	}
	if recorded := h.guard.table.allocateSlot(digest); recorded != noSlot {
		h.watchedKeys = append(h.watchedKeys, recorded)
	}
}

// digestKey separates the two kinds of library.
func (h *History) digestKey(digest Digest, key []byte) Digest {
	if h.detachesWatch {
		digest = digest.Add(nil)
	}
	return digest.Add(key)
}

// digestSlot stands for the hash slot of key. All keys of a request have the same.
func (h *History) digestSlot(digest Digest, key []byte) Digest {
	return h.digestKey(digest.Add([]byte("slot")), binary.BigEndian.AppendUint16(nil, uint16(hashslot.Compute(key))))
}

func (h *History) digestBrokenWatch(digest Digest, key []byte) Digest {
	return h.digestSlot(digest, key).Add([]byte("broken"))
}

// getLastExpiryLocked returns when the newest orphan of digest expires, or 0 if it has none.
func (g *Guard) getLastExpiryLocked(digest Digest) time.Duration {
	if orphans := g.orphans[digest]; len(orphans) > 0 {
		return orphans[len(orphans)-1].expiresAt
	}
	return 0
}

func (h *History) isSlotAbandonedLocked(digest Digest, keys [][]byte) bool {
	if len(keys) == 0 || len(h.guard.orphans)+len(h.lostSlots) == 0 {
		return false
	}
	watched := h.digestSlot(digest, keys[0])
	return len(h.guard.orphans[watched]) > 0 || slices.Contains(h.lostSlots, watched)
}

// MayLackWatch is MayHaveLostWatch for a transaction on keys that has no WATCH. Another caller's use of a pooled connection
// says nothing about it, so the result is true for the first one after a watch of its slot was abandoned, and for all that name
// an abandoned key. If isPayment, the latter ends after pooledRetryDuration. For that long after a watching connection has ended
// other than by its client's close, it is true for all on its slot that no caller without a WATCH is known to have sent.
func (h *History) MayLackWatch(digest Digest, keys [][]byte, isPayment bool) bool {
	g := h.guard
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !h.poolsWatch {
		return h.mayHaveLostWatchLocked(digest, keys)
	}
	if len(g.orphans) == 0 {
		return false
	}
	expiry, minKeyExpiry := g.getLastExpiryLocked(digest), g.clock
	if len(keys) > 0 {
		expiry = max(expiry, g.getLastExpiryLocked(h.digestSlot(digest, keys[0])))
	}
	if expiry > h.caller.reportedExpiry {
		h.caller.reportedExpiry = expiry
		return true
	}
	if len(keys) > 0 && !g.isUnwatchedLocked(h.caller.transaction) &&
		g.getLastExpiryLocked(h.digestBrokenWatch(digest, keys[0])) > g.clock+orphanLifetime-pooledRetryDuration {
		return true
	}
	if isPayment {
		minKeyExpiry += orphanLifetime - pooledRetryDuration
	}
	return slices.ContainsFunc(keys, func(key []byte) bool { return g.getLastExpiryLocked(h.digestKey(digest, key)) > minKeyExpiry })
}

// ExpectDetachedWatch says that the library has one connection, and sends its transaction on the next however that one ends.
// Those of digests that are abandoned now count as abandoned until the connection's first transaction.
func (h *History) ExpectDetachedWatch(digests ...Digest) {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	h.detachesWatch, h.lostWatches, h.lostSlots = true, nil, h.guard.abandonedSlots
	for _, digest := range digests {
		if len(h.guard.orphans[digest]) > 0 {
			h.lostWatches = append(h.lostWatches, digest)
		}
	}
}

// MayHaveLostWatch reports, once for each connection, that a transaction may rely on an abandoned
// watch of digest. Nothing shows which connection belongs to that client, so none uses the watch up.
func (h *History) MayHaveLostWatch(digest Digest, keys [][]byte) bool {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	return h.mayHaveLostWatchLocked(digest, keys)
}

func (h *History) mayHaveLostWatchLocked(digest Digest, keys [][]byte) bool {
	mayHaveLost := !h.isWatchRenewed && (len(h.guard.orphans[digest]) > 0 || slices.Contains(h.lostWatches, digest) || h.isSlotAbandonedLocked(digest, keys))
	h.isWatchRenewed = h.isWatchRenewed || mayHaveLost || h.detachesWatch
	return mayHaveLost
}

// SetWatchCommand takes the digest of a pooled WATCH. Only a transaction's first counts, because later ones may depend on data.
func (h *History) SetWatchCommand(digest Digest) {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	h.watchCommand = cmp.Or(h.watchCommand, digest)
}

// RecordWatchCommand records that WATCH as a write of its transaction's pipeline. If the reply
// is lost, the library starts again with the same WATCH, but its transaction then has other values.
func (h *History) RecordWatchCommand() {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	if h.watchCommand != 0 {
		h.appendRecordLocked(h.guard.table.allocateSlot(h.watchCommand))
	}
}
