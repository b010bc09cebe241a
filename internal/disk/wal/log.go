// Package wal implements the replication log, a node's only write-ahead log.
//
// The log is a chain of segment files, and its newest frames are also kept in
// memory. Each segment's header names its predecessor and the checkpoint at
// which that predecessor ends. A segment is written by one process, front to
// back, and never reopened for writing. Rotation, Truncate, Reset and recovery
// are therefore the same atomic step: sync the header of a new segment.
//
// Each fdatasync is followed by a sync marker in the segment and a sync point in
// a file of its own. An invalid record is a torn tail only if neither shows that
// it was durable and one of its sectors is unwritten. Otherwise the log is
// damaged (D2). With Options.UsesSingleSync, an intent record in the segment
// replaces the sync point, and a torn batch can be in doubt (D13).
//
// The package starts no goroutine and, except in Scrub, uses no clock or
// randomness, so that the simulator can run it. A Log is safe for concurrent use.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

var (
	// ErrPurged means that the log no longer holds the requested frames.
	ErrPurged = errors.New("frames were purged from the log")
	// ErrNotFrameBoundary means that no frame of the log ends at a sequence.
	ErrNotFrameBoundary = errors.New("no frame ends at that sequence")
	// ErrTruncated means that a cursor's position was removed from the log.
	ErrTruncated = errors.New("cursor position was truncated")
	// ErrNotSuccessor means that a frame does not follow the log's last frame.
	ErrNotSuccessor = errors.New("frame does not follow the end of the log")
	// ErrCorrupt marks file contents that fail validation, or that the disk cannot read.
	ErrCorrupt = errors.New("corrupt log")
	// ErrClosed means that the log is closed.
	ErrClosed = errors.New("log is closed")
	// ErrReadOnly means that the log was opened by OpenReadOnly.
	ErrReadOnly = errors.New("log is read-only")
	// ErrUnverified means that the log may be errant. See SetVerified.
	ErrUnverified = errors.New("log has not matched a primary's history yet")
)

const (
	defaultRetentionSize = 8 << 30
	defaultCacheSize     = 16 << 20
	defaultSectorSize    = 512
	// maxDefaultSegmentSize bounds what Open and a seek must read.
	maxDefaultSegmentSize = 32 << 20
)

// Options configures a Log. A zero size selects the default.
type Options struct {
	FS        vfs.FS
	Directory string
	// DiscardDirectory receives the frames that Truncate removes, and the gap files.
	DiscardDirectory string
	// SegmentSize is the size in bytes at which a segment is full. Its first batch may exceed it.
	SegmentSize int64
	// CacheSize bounds the bytes of synced frames kept in memory.
	CacheSize int64
	// RetentionSize is the size in bytes above which Maintain purges segments.
	RetentionSize int64
	// SectorSize is the size in bytes of the disk's atomic writes.
	SectorSize int64
	// MustExist makes a log without any segment damaged instead of new. A node
	// sets it if it has had a log.
	MustExist bool
	// VerifyAfter lets Open skip the segments that end at or before it, which
	// cursors verify as they read. A node passes the sequence that its storage
	// has applied. Zero verifies the whole log.
	VerifyAfter gtid.Sequence
	// Applied, unless zero, is what storage durably holds. If only frames up to it
	// are invalid, Open purges them, and the log does not count as damaged.
	Applied gtid.Checkpoint
	// OnCorruptPrefix, unless nil, is called before that purge erases the evidence.
	OnCorruptPrefix func() error
	// OnDamage, unless nil, is called with the results of GetSealedEnd before Open repairs
	// a damaged log, which erases the evidence. A voter durably limits its vote there (D2, D7).
	OnDamage func(sealedEnd gtid.GTID, isKnown bool) error
	// DropsVerifiedCommit makes Open erase the sealed commit, which may be that of another history.
	DropsVerifiedCommit bool
	// OnUnsealed is set only by the log's own node, whose syncs then seal the log. Open calls it before it seals
	// frames after the sequence sealed. isForeign is true if another writer has synced the log; otherwise a crash may have left them.
	OnUnsealed func(sealed gtid.Sequence, isForeign bool) error
	// UsesSingleSync, unless nil, reports whether a batch and its seal may share one fdatasync.
	UsesSingleSync func() bool
	// OnTornBatch, unless nil, is called with a result of GetTornEnd that is not zero, before Open erases the evidence (D13).
	OnTornBatch func(end gtid.GTID) error
}

func (o Options) applyDefaults() Options {
	o.RetentionSize = cmp.Or(o.RetentionSize, defaultRetentionSize)
	o.CacheSize = cmp.Or(o.CacheSize, defaultCacheSize)
	o.SectorSize = cmp.Or(o.SectorSize, defaultSectorSize)
	o.SegmentSize = cmp.Or(o.SegmentSize, min(max(o.RetentionSize/8, minSpareSize), maxDefaultSegmentSize))
	return o
}

// segment is a file of the log. It ends at the base of its successor.
type segment struct {
	header
	// seekPoints holds the first record and then, as far as this process has
	// written or scanned the segment, a record about every seekInterval bytes.
	seekPoints []location
	fileSize   int64
	// isCached is set while the page cache may hold the written file.
	isCached bool
	// isCorrupt is set once a cursor has failed to read the segment.
	isCorrupt bool
	// hasCorruptPrefix is set if base is not that of the file's header, but follows damage.
	hasCorruptPrefix bool
}

func (s *segment) getBaseSequence() gtid.Sequence { return s.base.History.Last().Sequence }

// Log is an open replication log.
type Log struct {
	options Options
	damaged bool
	// hasDamagedSuffix is set if the damage may have removed frames at the end.
	hasDamagedSuffix bool
	// hasCorruptPrefix is set if Open has skipped damaged frames that storage holds.
	hasCorruptPrefix bool
	// recovered is the record of the sync point file that Open has used.
	recovered syncRecord
	// recoveredIntent is nil unless the seal in recovered has come from an intent record.
	recoveredIntent *intent
	tornEnd         gtid.GTID
	// syncPointFile is nil in a read-only or closed log.
	syncPointFile vfs.File

	// maintenanceMutex serializes Maintain, FinalizeDiscards and Close.
	maintenanceMutex sync.Mutex

	// writeMutex serializes writes, and guards the next two fields.
	writeMutex sync.Mutex
	// writer is nil in a read-only or closed log.
	writer *segmentWriter
	// obsolete lists the files to remove once a newer segment is durable.
	obsolete []segmentNumber

	// mutex guards the remaining fields. It is never held during I/O.
	mutex    sync.Mutex
	segments []*segment
	last     gtid.Checkpoint
	synced   gtid.Checkpoint
	// replaced lists the configurations that frames after VerifyAfter have replaced, oldest first.
	replaced []replacedConfiguration
	// tail holds the newest frames, including every unsynced one.
	tail         []frame.Frame
	tailSize     int64
	unsyncedSize int
	// spares are files without a header, in ascending order of number.
	spares     []spare
	nextNumber segmentNumber
	activity   activity
	// hasProvisionalDiscards is false if DiscardDirectory is known to have none.
	hasProvisionalDiscards bool
	isVerified             bool
	// verifiedCommit is the argument of SetVerifiedCommit, and syncedCommit the result of GetVerifiedCommit.
	verifiedCommit, syncedCommit gtid.GTID
	// err is the first write error, or why the log accepts no writes.
	err error
}

// Damaged reports whether Open found that a frame which may have been synced is
// invalid or missing. The log then ends before that frame.
func (l *Log) Damaged() bool { return l.damaged }

// IsCorruptAfter reports whether a cursor has failed to read a segment that
// holds frames after sequence. Opening the log again finds the damage (D2).
func (l *Log) IsCorruptAfter(sequence gtid.Sequence) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	first := max(l.countSegmentsBefore(sequence+1)-1, 0)
	return l.synced.Position().Sequence > sequence && slices.ContainsFunc(l.segments[first:], func(s *segment) bool { return s.isCorrupt })
}

// HasLostFramesAfter is IsCorruptAfter, unless all frames after sequence are still in memory.
func (l *Log) HasLostFramesAfter(sequence gtid.Sequence) bool {
	l.mutex.Lock()
	isInMemory := l.isInMemory(sequence)
	l.mutex.Unlock()
	return !isInMemory && l.IsCorruptAfter(sequence)
}

// Last returns the end of the last appended frame.
func (l *Log) Last() gtid.Position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.last.Position()
}

// History returns the GTIDs of all appended frames, purged ones included.
func (l *Log) History() gtid.Set {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.last.History
}

// Checkpoint describes all appended frames.
func (l *Log) Checkpoint() gtid.Checkpoint {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.last
}

// ListFramesAfter returns the rest of the log after position, or nil unless
// those frames are in memory and take at most maxSize bytes.
func (l *Log) ListFramesAfter(position gtid.Position, maxSize int) []frame.Frame {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	frames := l.tail[l.searchTail(position.Sequence):]
	for _, f := range frames {
		if maxSize -= len(f); maxSize < 0 || frames[0].Previous() != position {
			return nil
		}
	}
	return slices.Clone(frames)
}

// Synced returns the sequence up to which the log is durable.
func (l *Log) Synced() gtid.Sequence {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.synced.Position().Sequence
}

// Base returns the sequence after which frames are readable.
func (l *Log) Base() gtid.Sequence {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getBase().Sequence
}

// UnsyncedSize returns the bytes of the frames that are not yet durable. The
// caller bounds the log's memory by pausing Append while it is high.
func (l *Log) UnsyncedSize() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.unsyncedSize
}

// Size returns the bytes that the log's segments take on disk.
func (l *Log) Size() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.sumFileSizes()
}

// Append adds f to the end of the log, in memory only, and keeps a reference to it.
// It may race with a failing write, which only Sync reports.
func (l *Log) Append(f frame.Frame) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if errors.Is(l.err, ErrClosed) || errors.Is(l.err, ErrReadOnly) {
		return l.err
	}
	if f.Previous() != l.last.Position() {
		return fmt.Errorf("append frame with previous=%s to log with last=%s: %w", f.Previous(), l.last.Position(), ErrNotSuccessor)
	}
	l.extend(f)
	l.tail = append(l.tail, f)
	l.tailSize += int64(len(f))
	l.unsyncedSize += len(f)
	return nil
}

// Contains reports whether a frame of the log ends at position. It returns
// ErrPurged if the history has that GTID but the hash is no longer known. It
// reads the disk for a position before the in-memory tail.
func (l *Log) Contains(position gtid.Position) (bool, error) {
	if !l.History().MayContain(position.GTID) {
		return false, nil
	}
	if position.Sequence == 0 {
		return position.Hash == 0, nil
	}
	found, err := l.FindPosition(position.Sequence)
	return found == position, err
}

// FindPosition returns the end of the last frame that ends at or before sequence.
// It reads the disk for a sequence before the in-memory tail.
func (l *Log) FindPosition(sequence gtid.Sequence) (gtid.Position, error) {
	cursor, err := l.NewCursorNear(sequence)
	if err != nil {
		return gtid.Position{}, err
	}
	defer cursor.Close()
	return cursor.Position(), nil
}

func (l *Log) getBase() gtid.Position {
	if len(l.segments) == 0 {
		return l.synced.Position()
	}
	return l.segments[0].base.Position()
}

func (l *Log) sumFileSizes() (size int64) {
	for _, s := range l.segments {
		size += s.fileSize
	}
	return size
}

// searchTail returns the index of the first frame in memory that ends after sequence.
func (l *Log) searchTail(sequence gtid.Sequence) int {
	return sort.Search(len(l.tail), func(index int) bool { return l.tail[index].Position().Sequence > sequence })
}

// countSegmentsBefore returns how many segments have a base below sequence.
func (l *Log) countSegmentsBefore(sequence gtid.Sequence) int {
	return sort.Search(len(l.segments), func(index int) bool { return l.segments[index].getBaseSequence() >= sequence })
}

// evictTail drops the oldest synced frames from memory, down to CacheSize.
func (l *Log) evictTail() {
	for l.tailSize-int64(l.unsyncedSize) > l.options.CacheSize {
		l.tailSize -= int64(len(l.tail[0]))
		l.tail[0] = nil
		l.tail = l.tail[1:]
	}
}

func (l *Log) getPath(number segmentNumber) string {
	return l.options.FS.PathJoin(l.options.Directory, number.formatName())
}
