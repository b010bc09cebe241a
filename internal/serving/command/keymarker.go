package command

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// The callers of redis-py share a pool, so one without a WATCH can send a connection's first transaction. The shard therefore
// also stores the keys and slots that an account has recently watched with that library, in a hash table of bounded size.
//
//	key:   the key of the account's marker, bucket index (2 bytes)
//	value: for each key, the oldest first: the high half of its hash (4 bytes), Unix time of a WATCH in seconds (4 bytes)

const (
	keyMarkerBucketCount   = 1 << 12
	keyMarkerSize          = 8
	maxKeyMarkerBucketSize = 64 * keyMarkerSize
	// maxMarkedKeyCount bounds the keys of one request that are stored or looked up.
	maxMarkedKeyCount = 64
	// A WATCH replaces a marker from keyMarkerRenewalAge on, so each is covered for the rest of keyMarkerLifetime.
	keyMarkerRenewalAge = 30 * time.Second
	keyMarkerLifetime   = 90 * time.Second
	// pooledRetryDuration exceeds the sum of redis-py's default delays before its retries.
	pooledRetryDuration = 15 * time.Second
)

// listMarkedHashes returns those for which the call stores markers.
func (c *Call) listMarkedHashes() []uint64 {
	if c.Name() != "watch" || !c.detachable.marksKeys {
		return nil
	}
	return c.hashKeys(true)
}

func (c *Call) hashKeys(includesSlot bool) (hashes []uint64) {
	if includesSlot {
		hashes = append(hashes, xxh3.HashSeed([]byte("slot"), uint64(c.slot)+1))
	}
	for _, key := range c.keys[:min(len(c.keys), maxMarkedKeyCount)] {
		hashes = append(hashes, hashWatchedKey(key))
	}
	return hashes
}

func (w *detachableWatch) appendBucketKey(buffer []byte, keyHash uint64) []byte {
	return binary.BigEndian.AppendUint16(w.appendMarkerKey(buffer), uint16(keyHash%keyMarkerBucketCount))
}

// readKeyMarker returns the age of the marker of keyHash, which is keyMarkerLifetime without one, and the other live markers of its bucket.
func (e *execution) readKeyMarker(w *detachableWatch, keyHash uint64) (age time.Duration, others []byte, err error) {
	bucket, _, err := e.reader.GetElement(w.appendBucketKey(e.elementKeyBuffer[:0], keyHash), e.readBuffer[:0])
	age, others = keyMarkerLifetime, e.writeBuffer[:0]
	for ; len(bucket) >= keyMarkerSize; bucket = bucket[keyMarkerSize:] {
		markerAge := e.transaction.Clock().Latest.Sub(time.Unix(int64(binary.BigEndian.Uint32(bucket[4:])), 0))
		if binary.BigEndian.Uint32(bucket) == uint32(keyHash>>32) {
			age = markerAge
		} else if markerAge < keyMarkerLifetime {
			others = append(others, bucket[:keyMarkerSize]...)
		}
	}
	return age, others, err
}

func (e *execution) putKeyMarker(w *detachableWatch, keyHash uint64) error {
	// WATCH works on a full disk, and must not use up the reserve for deletions.
	if e.primary.CheckSpace != nil && e.primary.CheckSpace() != nil {
		return nil
	}
	age, bucket, err := e.readKeyMarker(w, keyHash)
	if err != nil || age < keyMarkerRenewalAge {
		return err
	}
	if len(bucket) >= maxKeyMarkerBucketSize {
		bucket = slices.Delete(bucket, 0, keyMarkerSize)
	}
	bucket = binary.BigEndian.AppendUint32(bucket, uint32(keyHash>>32))
	bucket = binary.BigEndian.AppendUint32(bucket, uint32(e.transaction.Clock().Latest.Unix()))
	e.hasWritten = true
	e.transaction.PutElement(w.appendBucketKey(e.elementKeyBuffer[:0], keyHash), bucket)
	return nil
}

// namesMarkedKey reports whether exec names a recently watched key, or is a payment on a recently watched slot.
func (e *execution) namesMarkedKey(exec *Call) (bool, error) {
	for _, keyHash := range exec.hashKeys(exec.HasPayment()) {
		if age, _, err := e.readKeyMarker(exec.detachable, keyHash); err != nil || age < keyMarkerLifetime {
			return true, err
		}
	}
	return false, nil
}
