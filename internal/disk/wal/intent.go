package wal

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/gtid"
)

// A segment of version 2 holds its own seal, as an intent record. Each batch overwrites that record, so one
// fdatasync covers both. The sync point file then only names the segment.
//
// The record has a copy in each of the two blocks before the first frame. It consists of three parts, each of
// which is valid by itself, so that a crash cannot tear it even on a disk with sectors of intentPartSize.
//
//	end:             epoch(8) sequence(8) durable_sequence(8) checksum(8)
//	commit:          epoch(8) sequence(8) zero(8) checksum(8)
//	previous commit: the same
//
// A frame that is missing up to durable_sequence is damage. One after end was never acknowledged.
// One in between is in doubt: a crash has torn it, or damage has zeroed it after its sync (D13).
const (
	intentPartSize  = 32
	intentSize      = 3 * intentPartSize
	intentCopyCount = 2
	// sectorsPerBlock makes a block a page on a real disk.
	sectorsPerBlock = pageSize / defaultSectorSize
)

// intent describes the batch that is being synced.
type intent struct {
	end gtid.GTID
	// durableSequence is the end of the frames that were durable before that sync began.
	durableSequence gtid.Sequence
	// commit is the verified commit, and previousCommit that of the sync before, which a torn batch leaves within the log.
	commit, previousCommit gtid.GTID
}

// putIntentPart binds the part to its segment by the checksum's seed.
func putIntentPart(part []byte, number segmentNumber, id gtid.GTID, durableSequence gtid.Sequence) {
	order.PutUint64(part, uint64(id.Epoch))
	order.PutUint64(part[8:], uint64(id.Sequence))
	order.PutUint64(part[16:], uint64(durableSequence))
	order.PutUint64(part[24:], xxh3.HashSeed(part[:24], uint64(number)))
}

// findIntentPart parses the part at index of the first copy in which it is valid. No frame counts as synced before both copies are.
func findIntentPart(copies [][]byte, number segmentNumber, index int) (id gtid.GTID, durableSequence gtid.Sequence, isValid bool) {
	for _, encoded := range copies {
		part := encoded[min(index*intentPartSize, len(encoded)):]
		if len(part) >= intentPartSize && xxh3.HashSeed(part[:24], uint64(number)) == order.Uint64(part[24:]) {
			return gtid.GTID{Epoch: gtid.Epoch(order.Uint64(part)), Sequence: gtid.Sequence(order.Uint64(part[8:]))}, gtid.Sequence(order.Uint64(part[16:])), true
		}
	}
	return gtid.GTID{}, 0, false
}

func (s *segment) hasIntent() bool { return s.blockSize > 0 }

// writeIntent writes both copies with one call, and does not sync.
func (w *segmentWriter) writeIntent(record intent) error {
	s := w.segment
	if w.intentBuffer == nil {
		w.intentBuffer = make([]byte, s.blockSize+intentSize)
	}
	putIntentPart(w.intentBuffer, s.number, record.end, record.durableSequence)
	putIntentPart(w.intentBuffer[intentPartSize:], s.number, record.commit, 0)
	putIntentPart(w.intentBuffer[2*intentPartSize:], s.number, record.previousCommit, 0)
	copy(w.intentBuffer[s.blockSize:], w.intentBuffer[:intentSize])
	_, err := w.file.WriteAt(w.intentBuffer, w.intentOffset)
	return err
}

// readIntent returns the record of s. isValid is false if no copy says where the log ends.
func (l *Log) readIntent(s *segment) (record intent, isValid bool, err error) {
	file, err := l.options.FS.Open(l.getPath(s.number), vfs.RandomReadsOption)
	if err != nil {
		return intent{}, false, err
	}
	defer file.Close()
	copies := make([][]byte, intentCopyCount)
	for index := range copies {
		offset := s.seekPoints[0].offset - int64(intentCopyCount-index)*s.blockSize
		if copies[index], err = markUnreadable(fsutil.ReadRange(file, offset, intentSize)); err != nil && !errors.Is(err, ErrCorrupt) {
			return intent{}, false, err
		}
	}
	record.end, record.durableSequence, isValid = findIntentPart(copies, s.number, 0)
	record.commit, _, _ = findIntentPart(copies, s.number, 1)
	record.previousCommit, _, _ = findIntentPart(copies, s.number, 2)
	return record, isValid, nil
}

// recoverIntent takes the seal from s, the segment that the sync point names, if that holds it.
func (l *Log) recoverIntent(s *segment) (isLost bool, err error) {
	if s == nil || !s.hasIntent() {
		return false, nil
	}
	record, isValid, err := l.readIntent(s)
	if err != nil || !isValid {
		return true, err
	}
	l.recoveredIntent = &record
	l.recovered.durableSequence = record.durableSequence
	l.recovered.seal = seal{isValid: true, hasEnd: true, end: record.end, verifiedCommit: record.commit}
	return false, nil
}

// findTornBatch compares the recovered intent record with the frames. isNewest is true if its segment is the log's newest.
func (l *Log) findTornBatch(isNewest bool) {
	record := l.recoveredIntent
	if record == nil || l.damaged {
		return
	}
	if isNewest && l.last.Position().Sequence < record.end.Sequence {
		l.tornEnd = record.end
	}
	if !l.last.History.MayContain(record.commit) {
		l.recovered.seal.verifiedCommit = record.previousCommit
	}
}

// GetTornEnd returns the end of the last batch if Open has found that incomplete, and cannot tell whether it had been synced. Otherwise it returns zero.
func (l *Log) GetTornEnd() gtid.GTID { return l.tornEnd }

// usesSingleSync reports whether the next segment gets an intent record. Only the log's own node writes a seal.
func (l *Log) usesSingleSync() bool {
	return l.options.OnUnsealed != nil && l.options.UsesSingleSync != nil && l.options.UsesSingleSync()
}
