package wal

import (
	"cmp"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/gtid"
)

// The sync point file says how far the log was durable, so that damage which erases the end of a segment,
// or the whole file, does not erase the evidence with it. Its record fits in one sector, so a crash cannot tear it.
//
//	number(8) offset(8) checksum(8) seal
//
// It is overwritten and synced after each sync of a segment, before the frames count as
// synced. In the other order, or both at once, a torn write would pass for damage.
// The same sync writes a copy on another page, which releases before 0.5.0 neither read nor update.
const (
	syncPointName           = "synced"
	syncPointChecksumOffset = 16
	syncPointSize           = 24
	syncRecordSize          = syncPointSize + sealSize + sealExtensionSize
	syncRecordCopyOffset    = pageSize
)

var syncRecordOffsets = [2]int64{0, syncRecordCopyOffset}

// syncPoint is the end of the durable records. It is zero for a log of the
// first release, which kept none.
type syncPoint struct {
	number segmentNumber
	offset int64
	// durableSequence is that of the segment's intent record, or 0. The file does not hold it.
	durableSequence gtid.Sequence
}

func (p syncPoint) encode() []byte {
	encoded := order.AppendUint64(make([]byte, 0, syncRecordSize), uint64(p.number))
	return appendChecksum(order.AppendUint64(encoded, uint64(p.offset)), 0)
}

// appendChecksum appends the checksum of encoded from offset on.
func appendChecksum(encoded []byte, offset int) []byte {
	return order.AppendUint64(encoded, xxh3.Hash(encoded[offset:]))
}

// hasChecksum reports whether encoded[start:end] is a result of appendChecksum.
func hasChecksum(encoded []byte, start, end int) bool {
	return len(encoded) >= end && xxh3.Hash(encoded[start:end-8]) == order.Uint64(encoded[end-8:])
}

// syncRecord is a valid record of the sync point file, or zero.
type syncRecord struct {
	syncPoint
	seal    seal
	encoded []byte
}

func parseSyncRecord(encoded []byte) syncRecord {
	if !hasChecksum(encoded, 0, syncPointSize) {
		return syncRecord{}
	}
	return syncRecord{syncPoint{number: segmentNumber(order.Uint64(encoded)), offset: int64(order.Uint64(encoded[8:]))}, parseSeal(encoded), encoded}
}

func (r syncRecord) isValid() bool { return r.encoded != nil }

// syncFile is what Open has found in the sync point file.
type syncFile struct {
	exists      bool
	first, copy syncRecord
}

// chooseRecord returns the first record, or the copy if that is invalid or has lost its seal. No frame counts
// as synced before both are, so either suffices. The copy is outdated if an earlier release has added segments up to newest.
func (f syncFile) chooseRecord(newest segmentNumber) syncRecord {
	if !f.first.isValid() && f.copy.number >= newest || f.first.syncPoint == f.copy.syncPoint && !f.first.seal.hasEnd && f.copy.seal.hasEnd {
		return f.copy
	}
	return f.first
}

func (l *Log) getSyncPointPath() string {
	return l.options.FS.PathJoin(l.options.Directory, syncPointName)
}

func (l *Log) readSyncFile() (syncFile, error) {
	file, err := l.options.FS.Open(l.getSyncPointPath(), vfs.RandomReadsOption)
	if errors.Is(err, fs.ErrNotExist) {
		return syncFile{}, nil
	}
	if err != nil {
		return syncFile{}, err
	}
	defer file.Close()
	var records [len(syncRecordOffsets)]syncRecord
	for index, offset := range syncRecordOffsets {
		encoded, err := markUnreadable(fsutil.ReadRange(file, offset, syncRecordSize))
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return syncFile{}, err
		}
		records[index] = parseSyncRecord(encoded)
	}
	return syncFile{true, records[0], records[1]}, nil
}

// openSyncFile opens the file for writing. It replaces one that lacks a valid record, since a part of a bad sector cannot be written.
func (l *Log) openSyncFile(found syncFile) (err error) {
	// Another program leaves the seal unchanged, so it must first be in this file (D6).
	mustMoveSeal := l.recoveredIntent != nil && l.options.OnUnsealed == nil
	if mustMoveSeal {
		l.recovered.encoded = appendSeal(l.recovered.encode(), l.recovered.seal.end, l.recovered.seal.verifiedCommit)
	}
	if mustMoveSeal || !found.first.isValid() || !found.copy.isValid() {
		contents, encoded := make([]byte, syncRecordCopyOffset+syncRecordSize), l.recovered.encoded
		if encoded == nil {
			encoded = syncPoint{}.encode()
		}
		for _, offset := range syncRecordOffsets {
			copy(contents[offset:], encoded)
		}
		err = fsutil.WriteFile(l.options.FS, l.getSyncPointPath(), contents)
	}
	if err == nil {
		l.syncPointFile, err = l.options.FS.OpenReadWrite(l.getSyncPointPath(), vfs.WriteCategoryUnspecified)
	}
	return err
}

// writeSyncPoint durably records the writer's last commit, whose marker is not yet durable.
func (l *Log) writeSyncPoint() error {
	end := l.writer.end
	encoded, commit := syncPoint{number: end.number, offset: end.offset - int64(markerSize)}.encode(), l.limitVerifiedCommit(end.position.GTID)
	switch {
	case l.writer.segment.hasIntent():
		// A seal here would be outdated by the next batch, and would count if the segment were lost.
		encoded, commit = append(encoded, make([]byte, syncRecordSize-syncPointSize)...), l.GetVerifiedCommit()
	case l.options.OnUnsealed != nil:
		encoded = appendSeal(encoded, end.position.GTID, commit)
	}
	var err error
	for _, offset := range syncRecordOffsets {
		_, writeErr := l.syncPointFile.WriteAt(encoded, offset)
		err = cmp.Or(err, writeErr)
	}
	if err == nil {
		err = l.syncPointFile.SyncData()
	}
	if err == nil {
		l.setSyncedCommit(commit)
	}
	return err
}
