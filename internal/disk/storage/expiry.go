package storage

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

// An expired key is known only by a digest of 128 bits: its hash, and a
// fingerprint that is cryptographic, so that nobody can make another's key look
// expired.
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

// isExpired reports whether write reads as writeset.ExpiredValue. It does not depend on
// whether a record has been packed yet, so every replica gives the same answer at the same frame.
func isExpired(write *writeset.Write, horizon gtid.Sequence) bool {
	if write.Kind == writeset.PutRecord {
		return horizon > 0 && writeset.DecodeRecordSequence(write.Value) <= horizon
	}
	return write.Kind == digestKind || write.Kind == writeset.ExpireRecord || write.Kind == writeset.ExpireTimedRecord
}

// flushMark describes the records of one memtable. The catalog keeps one for
// each flush, which makes a sparse index of the records by age.
type flushMark struct {
	// Sequence ends the last frame that has a record. It is 0 if none has.
	Sequence gtid.Sequence `json:"sequence"`
	// Time is the latest of those frames' times, in Unix nanoseconds.
	Time int64 `json:"time,string"`
	// EndAddress follows the last record, once it has been flushed.
	EndAddress  int64 `json:"end_address"`
	RecordCount int   `json:"record_count,omitempty"`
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

// findExpiredMark returns the last mark whose records have all expired, or the zero mark.
func (d *diskState) findExpiredMark() (expired flushMark, err error) {
	err = visitRecords(d.elements, elementRange{markPrefix, formatMarkKey(d.horizons.Sequence + 1)}, true, func(mark flushMark) bool {
		expired = mark
		return false
	})
	return expired, err
}

// removeOldMarks deletes the marks before that of findExpiredMark.
func (d *diskState) removeOldMarks(batch *pebble.Batch) error {
	expired, err := d.findExpiredMark()
	if expired.Sequence == 0 {
		return err
	}
	return batch.DeleteRange([]byte(markPrefix), []byte(formatMarkKey(expired.Sequence)), nil)
}

// removeExpiredFiles drops the files of timedFamily whose keys are all before the time horizon.
func (d *diskContents) removeExpiredFiles() {
	d.runs = slices.DeleteFunc(d.runs, func(live *run) bool { return live.Family == timedFamily && live.Keys.LastTime < d.horizons.Time })
	d.recordFiles = slices.DeleteFunc(d.recordFiles, func(live recordFile) bool { return live.isRemoved(d.horizons.Time) })
}

// Horizon returns the sequence up to which records have expired.
func (e *Engine) Horizon() gtid.Sequence { return e.current.Load().horizons.Sequence }

// TimeHorizon returns the key time before which timed records have been removed.
func (e *Engine) TimeHorizon() writeset.KeyTime { return e.current.Load().horizons.Time }

// NewestKeyTime returns a time that no stored timed record is after. It is 0 once none has a file.
func (e *Engine) NewestKeyTime() writeset.KeyTime {
	current := e.current.Load()
	return max(current.active.newestKeyTime, current.frozen.newestKeyTime, current.disk.trees[timedFamily].keys.LastTime)
}

// FindLastRecordTime returns the time of the last records that expire by their frames' times, or the zero time.
func (e *Engine) FindLastRecordTime() (lastTime time.Time, err error) {
	current, err := e.acquireView()
	if err != nil {
		return time.Time{}, err
	}
	defer current.release()
	visit := func(mark flushMark) bool {
		if mark.Sequence > 0 {
			lastTime = time.Unix(0, mark.Time)
		}
		return mark.Sequence == 0
	}
	if visit(current.active.mark) && visit(current.frozen.mark) {
		err = visitRecords(current.disk.elements, getPrefixRange(markPrefix), true, visit)
	}
	return lastTime, err
}

// FindHorizon returns a sequence above Horizon up to which every record is older than
// cutoff, or 0. It trails the exact answer by at most one flush. No correct clock is ahead of latest.
func (e *Engine) FindHorizon(cutoff, latest time.Time) (horizon gtid.Sequence, err error) {
	// maxMarkCount bounds the work of one call. The next call continues.
	const maxMarkCount = 10_000
	current, err := e.acquireView()
	if err != nil {
		return 0, err
	}
	defer current.release()
	markCount, isDone := 0, false
	visit := func(mark flushMark) bool {
		// A time in the future is a wrong clock's. A later mark bounds its age.
		if markTime := time.Unix(0, mark.Time); !isDone && mark.Sequence > current.horizons.Sequence && !markTime.After(latest) {
			if isDone = markTime.After(cutoff) || markCount == maxMarkCount; !isDone {
				horizon = mark.Sequence
				markCount++
			}
		}
		return !isDone
	}
	marks := elementRange{formatMarkKey(current.horizons.Sequence + 1), getPrefixRange(markPrefix).end}
	if err := visitRecords(current.disk.elements, marks, false, visit); err != nil {
		return 0, fmt.Errorf("find the records before cutoff=%s: %w", cutoff, err)
	}
	visit(current.frozen.mark)
	visit(current.active.mark)
	return horizon, nil
}
