package command

import (
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"
)

// A new primary does not know the watches of the former one. The shard therefore stores a marker for each key, slot and WatchUsage of an
// account's WATCH calls with redis-py. Markers whose hashes have the same low 18 bits share a cell, so the table is bounded without eviction.
//
//	key:   the key of the account's marker, bucket index (2 bytes)
//	value: for each cell: its index (1 byte), the low half of the epoch of its last WATCH (4 bytes), and the
//	       Unix times in seconds of that WATCH and of the last one in an earlier epoch (4 bytes each)

const (
	keyMarkerBucketCount = 1 << 12
	keyMarkerCellCount   = 1 << 6
	// maxMarkedKeyCount bounds the keys of one request that are stored or looked up. Further ones count as watched.
	maxMarkedKeyCount = 64
	// A WATCH updates a marker from keyMarkerRenewalAge on, so each is covered for DetachedWatchLifetime.
	keyMarkerRenewalAge = 30 * time.Second
	keyMarkerLifetime   = DetachedWatchLifetime + keyMarkerRenewalAge
	keyMarkerSize       = 13
)

// fullDiskMarker stands for all markers of an account. It is the only one that a full disk takes.
var fullDiskMarker = xxh3.HashString("full disk")

type keyMarker struct {
	cellIndex                          uint8
	epoch, watchedAt, earlierWatchedAt uint32
}

func decodeKeyMarker(encoded []byte) keyMarker {
	return keyMarker{encoded[0], binary.BigEndian.Uint32(encoded[1:]), binary.BigEndian.Uint32(encoded[5:]), binary.BigEndian.Uint32(encoded[9:])}
}

func (m keyMarker) appendTo(buffer []byte) []byte {
	buffer = append(buffer, m.cellIndex)
	for _, field := range []uint32{m.epoch, m.watchedAt, m.earlierWatchedAt} {
		buffer = binary.BigEndian.AppendUint32(buffer, field)
	}
	return buffer
}

func mixHash(value uint64) uint64 { return xxh3.HashSeed([]byte("mix"), value) }

func hashSlot(slot int) uint64 { return xxh3.HashSeed([]byte("slot"), uint64(slot)+1) }

// hashAllKeys returns the marker that stands for every key of slot.
func hashAllKeys(slot int) uint64 { return mixHash(hashSlot(slot)) }

// listMarkedHashes returns those for which the call stores markers.
func (c *Call) listMarkedHashes() []uint64 {
	if c.Name() != "watch" || !c.detachable.marksKeys {
		return nil
	}
	hashes := []uint64{hashSlot(c.slot)}
	for _, usage := range c.ListWatchUsages() {
		hashes = append(hashes, uint64(usage))
	}
	if len(c.keys) > maxMarkedKeyCount {
		return append(hashes, hashAllKeys(c.slot))
	}
	for _, key := range c.keys {
		hashes = append(hashes, hashWatchedKey(key))
	}
	return hashes
}

func (w *detachableWatch) appendBucketKey(buffer []byte, hash uint64) []byte {
	return binary.BigEndian.AppendUint16(w.appendMarkerKey(buffer), uint16(hash%keyMarkerBucketCount))
}

func (e *execution) computeMarkerAge(watchedAt uint32) time.Duration {
	return e.transaction.Clock().Latest.Sub(time.Unix(int64(watchedAt), 0))
}

// readKeyMarker returns the marker of hash as the current epoch sees it, and the other live markers of its bucket.
func (e *execution) readKeyMarker(w *detachableWatch, hash uint64) (found keyMarker, others []byte, err error) {
	bucket, _, err := e.reader.GetElement(w.appendBucketKey(e.elementKeyBuffer[:0], hash), e.readBuffer[:0])
	found, others = keyMarker{cellIndex: uint8(hash / keyMarkerBucketCount % keyMarkerCellCount)}, e.writeBuffer[:0]
	for ; len(bucket) >= keyMarkerSize; bucket = bucket[keyMarkerSize:] {
		if marker := decodeKeyMarker(bucket); marker.cellIndex == found.cellIndex {
			found = marker
		} else if e.computeMarkerAge(max(marker.watchedAt, marker.earlierWatchedAt)) < keyMarkerLifetime {
			others = marker.appendTo(others)
		}
	}
	if epoch := uint32(e.gtid.Epoch); found.epoch != epoch {
		found = keyMarker{found.cellIndex, epoch, 0, max(found.watchedAt, found.earlierWatchedAt)}
	}
	return found, others, err
}

func (e *execution) putKeyMarkers(watch *Call) error {
	hashes := watch.listMarkedHashes()
	// WATCH works on a full disk, and must not use up the reserve for deletions.
	if len(hashes) > 0 && e.primary.CheckSpace != nil && e.primary.CheckSpace() != nil {
		hashes = []uint64{fullDiskMarker}
	}
	for _, hash := range hashes {
		marker, others, err := e.readKeyMarker(watch.detachable, hash)
		if err != nil {
			return err
		}
		if e.computeMarkerAge(marker.watchedAt) >= keyMarkerRenewalAge {
			marker.watchedAt, e.hasWritten = uint32(e.transaction.Clock().Latest.Unix()), true
			e.transaction.PutElement(watch.detachable.appendBucketKey(e.elementKeyBuffer[:0], hash), marker.appendTo(others))
		}
	}
	return nil
}

// markerEvidence is the WatchEvidence for the watches of former primaries.
type markerEvidence struct {
	execution *execution
	exec      *Call
	// areAllKeysLost is set by GetSlotState.
	areAllKeysLost bool
	lookupCount    int
	// err is that of the first failed read.
	err error
}

func (m *markerEvidence) readMarker(hash uint64) (marker keyMarker) {
	if m.err == nil {
		marker, _, m.err = m.execution.readKeyMarker(m.exec.detachable, hash)
	}
	return marker
}

func (m *markerEvidence) isLost(hash uint64) bool {
	return m.execution.computeMarkerAge(m.readMarker(hash).earlierWatchedAt) < keyMarkerLifetime
}

func (m *markerEvidence) GetSlotState() (isLost, isRecent bool) {
	w, e := m.exec.detachable, m.execution
	m.areAllKeysLost = m.isLost(fullDiskMarker)
	if !m.areAllKeysLost && w.marksKeys && !m.isLost(hashSlot(m.exec.slot)) {
		return false, false
	}
	m.areAllKeysLost = m.areAllKeysLost || m.isLost(hashAllKeys(m.exec.slot))
	return true, w.retryPeriod.IsOpen(e.gtid.Epoch, e.primary.PromotedAt)
}

func (m *markerEvidence) IsKeyLost(key []byte) bool {
	m.lookupCount++
	return m.areAllKeysLost || m.lookupCount > maxMarkedKeyCount || m.isLost(hashWatchedKey(key))
}

func (m *markerEvidence) HasUsage(usage WatchUsage) bool {
	marker := m.readMarker(uint64(usage))
	return m.execution.computeMarkerAge(max(marker.watchedAt, marker.earlierWatchedAt)) < keyMarkerLifetime
}

func (m *markerEvidence) RecordAbort(signature uint64) bool {
	return m.err == nil && m.execution.primary.watches.recordAbort(signature+m.exec.detachable.account)
}

// mayHaveLostPooledWatch reports whether the markers forbid exec.
func (e *execution) mayHaveLostPooledWatch(exec *Call) (mayHaveLost bool, _ error) {
	evidence := &markerEvidence{execution: e, exec: exec}
	if !exec.UsesWatch() && !exec.wasSentWithoutWatch {
		namesLostKey, isSlotRecent := exec.MayLackPooledWatch(evidence)
		mayHaveLost = namesLostKey || isSlotRecent
	} else if mayHaveLost = exec.UsesWatch() && exec.MayContinueLostWatch(evidence); mayHaveLost {
		exec.InvalidateTransaction() // Executed again, it would count as its own repeat.
	}
	return mayHaveLost, evidence.err
}
