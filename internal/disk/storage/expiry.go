package storage

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

// An expired key is known only by a digest of 128 bits: its hash, and a
// fingerprint that is cryptographic, so that nobody can make another's key look
// expired. A digest decodes to a write of digestKind whose Key is the fingerprint.
const digestKind writeset.Kind = 0xfe

const fingerprintSize = 8

type fingerprint [fingerprintSize]byte

func getFingerprint(write *writeset.Write) fingerprint {
	if write.Kind == digestKind {
		return fingerprint(write.Key)
	}
	sum := sha256.Sum256(write.Key)
	return fingerprint(sum[:])
}

// haveSameKey compares two writes whose keys have the same hash.
func haveSameKey(a, b *writeset.Write) bool {
	if a.Kind == digestKind || b.Kind == digestKind {
		return getFingerprint(a) == getFingerprint(b)
	}
	return string(a.Key) == string(b.Key)
}

// isExpired does not depend on whether a record has been packed yet, so every
// replica gives the same answer at the same frame.
func isExpired(write *writeset.Write, horizon gtid.Sequence) bool {
	if write.Kind == writeset.PutRecord {
		return horizon > 0 && writeset.DecodeRecordSequence(write.Value) <= horizon
	}
	return write.Kind == digestKind || write.Kind == writeset.ExpireRecord
}

// flushMark describes the records of one memtable. The catalog keeps one for
// each flush, which makes a sparse index of the records by age.
type flushMark struct {
	// Sequence ends the last frame that has a record. It is 0 if none has.
	Sequence gtid.Sequence `json:"sequence"`
	// Time is the latest of those frames' times, in Unix nanoseconds.
	Time int64 `json:"time,string"`
	// EndAddress follows the last record, once it has been flushed.
	EndAddress int64 `json:"end_address"`
}

func formatMarkKey(sequence gtid.Sequence) string {
	return fmt.Sprintf("%s%016x", markPrefix, uint64(sequence))
}

func addMark(batch *pebble.Batch, mark flushMark) error {
	if mark.Sequence == 0 {
		return nil
	}
	return setRecord(batch, formatMarkKey(mark.Sequence), mark)
}

// findExpiredAddress returns an address before which every record has expired.
func (d *diskState) findExpiredAddress() (address int64, err error) {
	marks := elementRange{markPrefix, formatMarkKey(d.horizon + 1)}
	err = visitRecords(d.elements, marks, true, func(mark flushMark) bool {
		address = mark.EndAddress
		return false
	})
	return address, err
}

// Horizon returns the sequence up to which records have expired.
func (e *Engine) Horizon() gtid.Sequence { return e.current.Load().horizon }

// FindHorizon returns a sequence above Horizon up to which every record is
// older than cutoff, or 0. It trails the exact answer by at most one flush.
func (e *Engine) FindHorizon(cutoff time.Time) (horizon gtid.Sequence, err error) {
	// maxMarkCount bounds the work of one call. The next call continues.
	const maxMarkCount = 10_000
	current, err := e.acquireView()
	if err != nil {
		return 0, err
	}
	defer current.release()
	now, markCount, isDone := time.Now(), 0, false
	visit := func(mark flushMark) bool {
		// A time in the future is a wrong clock's. A later mark bounds its age.
		if markTime := time.Unix(0, mark.Time); !isDone && mark.Sequence > current.horizon && !markTime.After(now) {
			if isDone = markTime.After(cutoff) || markCount == maxMarkCount; !isDone {
				horizon = mark.Sequence
				markCount++
			}
		}
		return !isDone
	}
	marks := elementRange{formatMarkKey(current.horizon + 1), getPrefixRange(markPrefix).end}
	if err := visitRecords(current.disk.elements, marks, false, visit); err != nil {
		return 0, fmt.Errorf("find the records before cutoff=%s: %w", cutoff, err)
	}
	visit(current.frozen.mark)
	visit(current.active.mark)
	return horizon, nil
}
