package replayguard

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/serving/command"
)

// maxWatchedKeyCount bounds the keys or slots that a history records. Beyond it, all count as watched.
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
	h.watchCommand, h.hasUnrecordedKeys = 0, false
	h.removeOpenSlotsLocked()
	if h.watch, h.watchedKeys = noSlot, nil; digest != 0 {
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
	h.abandonKeysLocked()
}

func (h *History) abandonKeysLocked() {
	if h.guard.addOrphansLocked(h.watchedKeys...); h.detachesWatch {
		for _, key := range h.watchedKeys {
			h.guard.abandonedSlots = append(h.guard.abandonedSlots, h.guard.table.getDigest(key))
		}
	}
	h.watchedKeys = nil
	h.removeOpenSlotsLocked()
}

// ExpectPooledWatch says that the library may repeat the transactions of several lost connections on any one of its pool.
func (h *History) ExpectPooledWatch() {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	h.poolsWatch = true
}

// AddWatchedKeys records the keys of a detachable or pooled WATCH of digest, until the next SetWatch. WaitForSilentWatches
// returns watch, unless that is nil. If the result is false the table is full, and the client must get an error.
func (h *History) AddWatchedKeys(digest Digest, call *command.Call, watch any) (isRecorded bool) {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	if !h.poolsWatch && !h.detachesWatch {
		return true
	}
	keys := call.Keys()
	h.addOpenSlotLocked(h.digestSlot(digest, keys[0]), watch)
	if h.hasUnrecordedKeys {
		return !h.poolsWatch || h.guard.addUsagesLocked(digest, call)
	}
	digests := []Digest{h.digestSlot(digest, keys[0])}
	if !h.poolsWatch {
		h.hasUnrecordedKeys = len(h.watchedKeys) >= maxWatchedKeyCount
		return h.addWatchedKeysLocked(digests)
	}
	if h.hasUnrecordedKeys = len(h.watchedKeys)+len(keys) > maxWatchedKeyCount; h.hasUnrecordedKeys {
		digests, keys = append(digests, h.digestAllKeys(digest, keys[0])), nil
	}
	for _, key := range keys {
		digests = append(digests, h.digestKey(digest, key))
	}
	return h.addWatchedKeysLocked(digests) && h.guard.addUsagesLocked(digest, call)
}

func (h *History) addWatchedKeysLocked(digests []Digest) (isRecorded bool) {
	for _, digest := range digests {
		if slices.ContainsFunc(h.watchedKeys, func(key slot) bool { return h.guard.table.getDigest(key) == digest }) {
			continue
		}
		recorded := h.guard.table.allocateSlot(digest)
		if recorded == noSlot {
			h.hasUnrecordedKeys = false
			return false
		}
		h.watchedKeys = append(h.watchedKeys, recorded)
	}
	return true
}

// RetainWatchedKeys records the watched keys like writes of the transaction that ends the watch. If its reply
// is lost, the library sends it again without the watch, and another caller's identical one may have taken its record.
func (h *History) RetainWatchedKeys() {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	h.retainedRecords = nil
	for _, key := range h.watchedKeys {
		h.retainedRecords = append(h.retainedRecords, h.appendRecordLocked(key))
	}
	h.watchedKeys = nil
}

// WithdrawRetainedWatch undoes the last RetainWatchedKeys and RecordWatchCommand, unless the history is suspended.
func (h *History) WithdrawRetainedWatch() {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	if !h.isSuspended {
		for _, number := range h.retainedRecords {
			h.withdrawLocked(number)
		}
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

// digestAllKeys stands for every key in the hash slot of key.
func (h *History) digestAllKeys(digest Digest, key []byte) Digest {
	return h.digestSlot(digest, key).Add([]byte("all keys"))
}

// getLastExpiryLocked returns when the newest orphan of digest expires, or 0 if it has none.
func (g *Guard) getLastExpiryLocked(digest Digest) time.Duration {
	if orphans := g.orphans[digest]; len(orphans) > 0 {
		return orphans[len(orphans)-1].expiresAt
	}
	return 0
}

func (h *History) isSlotAbandonedLocked(digest Digest, keys [][]byte) bool {
	if len(keys) == 0 || len(h.guard.orphans)+len(h.guard.unsettledCounts)+len(h.lostSlots) == 0 {
		return false
	}
	watched := h.digestSlot(digest, keys[0])
	return len(h.guard.orphans[watched]) > 0 || h.detachesWatch && h.guard.unsettledCounts[watched] > 0 || slices.Contains(h.lostSlots, watched)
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
		h.retainedRecords = append(h.retainedRecords, h.appendRecordLocked(h.guard.table.allocateSlot(h.watchCommand)))
	}
}
