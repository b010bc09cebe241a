package replayguard

import (
	"encoding/binary"
	"time"

	"example.com/cascade/internal/serving/command"
)

// usageCellMask leaves 65,536 digests for each kind of command.WatchUsage. They stay in the table until the process ends.
const usageCellMask = 0xffff << 2

// digestUsage lets accounts share cells, which can only add aborts.
func digestUsage(account Digest, usage command.WatchUsage) Digest {
	return account.addNumber(uint64(usage))&usageCellMask | Digest(usage&1)<<1 | activeBit
}

func (d Digest) addNumber(number uint64) Digest {
	return d.Add(binary.BigEndian.AppendUint64(nil, number))
}

func (g *Guard) addUsagesLocked(account Digest, watch *command.Call) (isRecorded bool) {
	for _, usage := range watch.ListWatchUsages() {
		if digest := digestUsage(account, usage); !g.usages[digest] {
			if g.table.allocateSlot(digest) == noSlot {
				return false
			}
			g.usages[digest] = true
		}
	}
	return true
}

// orphanEvidence is the command.WatchEvidence for the watches of ended connections. Its user holds the Guard's mutex.
type orphanEvidence struct {
	history *History
	account Digest
	// slotExpiry is 0 unless a watch of the slot is lost.
	slotExpiry     time.Duration
	areAllKeysLost bool
}

func (h *History) findEvidenceLocked(account Digest, exec *command.Call) *orphanEvidence {
	evidence := &orphanEvidence{history: h, account: account}
	if g, keys := h.guard, exec.Keys(); len(keys) > 0 {
		evidence.slotExpiry = g.getLastExpiryLocked(h.digestSlot(account, keys[0]))
		evidence.areAllKeysLost = g.getLastExpiryLocked(h.digestAllKeys(account, keys[0])) > 0
	}
	return evidence
}

func (e *orphanEvidence) GetSlotState() (isLost, isRecent bool) {
	return e.slotExpiry > 0, e.slotExpiry > e.history.guard.clock+orphanLifetime-command.PooledRetryDuration
}

func (e *orphanEvidence) IsKeyLost(key []byte) bool {
	return e.areAllKeysLost || e.history.guard.getLastExpiryLocked(e.history.digestKey(e.account, key)) > 0
}

func (e *orphanEvidence) HasUsage(usage command.WatchUsage) bool {
	g, digest := e.history.guard, digestUsage(e.account, usage)
	return g.usages[digest] || len(g.orphans[digest]) > 0
}

func (e *orphanEvidence) RecordAbort(signature uint64) (isFirst bool) {
	g, digest := e.history.guard, e.account.addNumber(signature).addNumber(uint64(e.slotExpiry))
	isFirst = !g.isExemptLocked(digest)
	g.addExemptionLocked(digest)
	return isFirst
}

// MayLackWatch is MayHaveLostWatch for a transaction that has no WATCH. Another caller's use of a pooled connection says
// nothing about it, so the result is true for the first one after a watch of its slot was abandoned, for all that name an
// abandoned key, and during the library's retries for all on that slot that no caller without a WATCH is known to have sent.
// A watch beyond maxWatchedKeyCount extends the last case to its whole lifetime.
// The call must be repeated after WaitAndRecordWrite, because the watch of that identical write may have become an orphan.
func (h *History) MayLackWatch(digest Digest, exec *command.Call) bool {
	g := h.guard
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !h.poolsWatch {
		return h.mayHaveLostWatchLocked(digest, exec.Keys())
	}
	if len(g.orphans) == 0 {
		return false
	}
	evidence := h.findEvidenceLocked(digest, exec)
	if expiry := max(g.getLastExpiryLocked(digest), evidence.slotExpiry); expiry > h.caller.reportedExpiry {
		h.caller.reportedExpiry = expiry
		return true
	}
	namesLostKey, isSlotRecent := exec.MayLackPooledWatch(evidence)
	return namesLostKey && !evidence.areAllKeysLost || (namesLostKey || isSlotRecent) && !g.isExemptLocked(h.caller.transaction)
}

// MayContinueLostWatch reports whether a transaction that has a WATCH must abort, because its caller may have lost an earlier one.
func (h *History) MayContinueLostWatch(digest Digest, exec *command.Call) bool {
	g := h.guard
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return h.poolsWatch && len(g.orphans) > 0 && exec.MayContinueLostWatch(h.findEvidenceLocked(digest, exec))
}
