package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/base/tracepoint"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

// Sync makes all appended frames durable. After an error every write fails,
// because a retried fsync can report success for lost data (D5).
func (l *Log) Sync() error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	return l.syncTail()
}

// SyncThrough is Sync, unless the log is already durable up to sequence. It also seals the verified
// commit, so that a flush of storage up to sequence never outlasts the proof that its frames are committed.
func (l *Log) SyncThrough(sequence gtid.Sequence) error {
	if l.isSyncedThrough(sequence) {
		return nil
	}
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	return l.syncThrough(sequence)
}

// Truncate durably removes the frames that end after sequence, and first saves
// them to a discard file (F6). Afterwards Synced equals Last, which is before
// sequence if that was inside an errant frame. The caller must not append meanwhile.
func (l *Log) Truncate(sequence gtid.Sequence) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if err := l.syncTail(); err != nil || sequence >= l.Last().Sequence {
		return err
	}
	cursor := &Cursor{log: l}
	defer cursor.Close()
	if err := cursor.seek(sequence); err != nil && !errors.Is(err, ErrNotFrameBoundary) {
		return fmt.Errorf("truncate log to sequence=%d: %w", sequence, err)
	}
	end := cursor.Position()
	base := gtid.Checkpoint{History: l.History().Truncate(end.GTID), Hash: end.Hash, Configuration: l.revertConfiguration(end.Sequence)}
	if err := l.saveDiscard(base, cursor, provisionalSuffix); err != nil {
		return fmt.Errorf("truncate log to sequence=%d: %w", sequence, err)
	}
	return l.fail(l.restart(base, true))
}

// SaveDiscard saves the frames that end after sequence as Truncate does, but leaves the log unchanged.
// It is for a log, possibly read-only, that a snapshot is about to replace.
func (l *Log) SaveDiscard(sequence gtid.Sequence) error {
	return l.saveFramesAfter(sequence, provisionalSuffix)
}

// SaveFinalDiscard is SaveDiscard for frames that the caller has proven to be replaced by a later epoch, without a recovery.
func (l *Log) SaveFinalDiscard(sequence gtid.Sequence) error {
	return l.saveFramesAfter(sequence, unacknowledgedSuffix)
}

func (l *Log) saveFramesAfter(sequence gtid.Sequence, nameSuffix string) error {
	cursor, err := l.NewCursorNear(sequence)
	if err != nil {
		return fmt.Errorf("save the frames after sequence=%d: %w", sequence, err)
	}
	defer cursor.Close()
	end := cursor.Position()
	return l.saveDiscard(gtid.Checkpoint{History: l.History().Truncate(end.GTID), Hash: end.Hash}, cursor, nameSuffix)
}

// Reset durably drops all frames and continues the log after checkpoint. The
// caller must not append meanwhile.
func (l *Log) Reset(checkpoint gtid.Checkpoint) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if err := l.getError(); err != nil {
		return err
	}
	return l.fail(l.restart(checkpoint, false))
}

// Align makes the log continue from applied, the storage engine's checkpoint.
// A log that is a prefix of that history is reset to it. The error wraps
// ErrPurged if the log lacks frames after applied, and ErrCorrupt if the two
// have different histories.
func (l *Log) Align(applied gtid.Checkpoint) error {
	position, last := applied.Position(), l.Last()
	if last.Sequence < position.Sequence && applied.History.MayContain(last.GTID) {
		return l.Reset(applied)
	}
	if base := l.Base(); position.Sequence < base {
		return fmt.Errorf("align log with storage at position=%s: %w: base_sequence=%d", position, ErrPurged, base)
	}
	isContained, err := l.Contains(position)
	if err == nil && !isContained {
		return fmt.Errorf("%w: log with last=%s lacks the storage's position=%s", ErrCorrupt, last, position)
	}
	return err
}

// Close syncs the log and releases its files, except those of open cursors.
func (l *Log) Close() error {
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	var err error
	if l.getError() == nil {
		if err = l.syncThrough(l.Last().Sequence); err == nil && l.writer.segment.hasIntent() {
			err = l.resealLog()
		}
		if err == nil {
			err = errors.Join(l.writer.file.SyncData(), l.removeSpares())
		}
	}
	err = errors.Join(err, l.closeFiles())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.err = ErrClosed
	return err
}

func (l *Log) closeFiles() (err error) {
	if l.writer != nil {
		err = l.writer.file.Close()
	}
	if l.syncPointFile != nil {
		err = errors.Join(err, l.syncPointFile.Close())
	}
	l.writer, l.syncPointFile = nil, nil
	return err
}

func (l *Log) getError() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.err
}

// fail makes a non-nil err sticky.
func (l *Log) fail(err error) error {
	if err == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.err = fmt.Errorf("write log in directory=%s: %w", l.options.Directory, err)
	return l.err
}

func (l *Log) syncTail() error {
	l.mutex.Lock()
	// Only the holder of writeMutex modifies existing elements of the tail.
	frames, hasSpare, err := l.tail[l.searchTail(l.synced.Position().Sequence):], len(l.spares) > 0, l.err
	l.mutex.Unlock()
	if err != nil || len(frames) == 0 {
		return err
	}
	return l.fail(l.syncBatch(frames, hasSpare))
}

// syncBatch syncs frames in one segment. A new segment grows to take them
// all, so that a batch needs at most one rotation.
func (l *Log) syncBatch(frames []frame.Frame, hasSpare bool) error {
	l.mutex.Lock()
	isCorrupt := l.writer.segment.isCorrupt // Maintain can purge it only once it has a successor.
	l.mutex.Unlock()
	after, last := frames[0].Previous().Sequence, frames[len(frames)-1].Position().Sequence
	tracepoint.RecordNow(tracepoint.SyncStarted, after, last)
	isOutdated := isCorrupt || l.usesSingleSync() != l.writer.segment.hasIntent()
	isRotated := l.writer.hasFrames() && (isOutdated || !l.writer.hasCapacityFor(frames) || hasSpare && !l.writer.isPrepared)
	if isRotated {
		if err := l.startSegment(l.synced, true); err != nil {
			return err
		}
	}
	seekPoints, err := l.commitFrames(frames, frames[len(frames)-1].Position().GTID)
	tracepoint.RecordNow(tracepoint.FramesSynced, after, last)
	if err == nil && !l.writer.segment.hasIntent() {
		err = l.writeSyncPoint()
	}
	if err != nil {
		return err
	}
	tracepoint.RecordNow(tracepoint.SealSynced, after, last)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isRotated {
		l.segments = append(l.segments, l.writer.segment)
	}
	l.writer.segment.seekPoints = append(l.writer.segment.seekPoints, seekPoints...)
	for _, f := range frames {
		l.synced = f.Extend(l.synced)
		l.unsyncedSize -= len(f)
		l.activity.writtenSize += int64(len(f))
	}
	l.activity.syncCount++
	l.publishWriterSize()
	l.evictTail()
	return nil
}

// commitFrames syncs frames, after which the log ends at end, together with the segment's intent record if it has one.
func (l *Log) commitFrames(frames []frame.Frame, end gtid.GTID) (seekPoints []location, err error) {
	if !l.writer.segment.hasIntent() {
		return l.writer.commit(frames, nil)
	}
	record := l.buildIntent(end)
	if seekPoints, err = l.writer.commit(frames, &record); err == nil {
		l.setSyncedCommit(record.commit)
	}
	return seekPoints, err
}

// restart durably makes base the end of the log, and keeps the frames before
// it if keepPrefix is set.
func (l *Log) restart(base gtid.Checkpoint, keepPrefix bool) error {
	if err := l.startSegment(base, keepPrefix); err != nil {
		return err
	}

	l.mutex.Lock()
	segmentCount, frameCount := 0, 0
	if sequence := base.Position().Sequence; keepPrefix {
		segmentCount, frameCount = l.countSegmentsBefore(sequence), l.searchTail(sequence)
	}
	for _, removed := range l.segments[segmentCount:] {
		l.obsolete = append(l.obsolete, removed.number)
	}
	for _, removed := range l.tail[frameCount:] {
		l.tailSize -= int64(len(removed))
	}
	l.segments = append(l.segments[:segmentCount], l.writer.segment)
	l.tail = slices.Delete(l.tail, frameCount, len(l.tail))
	l.last, l.synced, l.unsyncedSize = base, base, 0
	l.publishWriterSize()
	l.mutex.Unlock()
	return l.removeObsolete()
}

// startSegment durably adds an empty segment after base. Without a durable sync
// point, the loss of its header or its file would pass as never written: its
// frames would vanish, and those that it truncates would return.
func (l *Log) startSegment(base gtid.Checkpoint, keepPrefix bool) error {
	if err := l.replaceWriter(base, keepPrefix); err != nil {
		return err
	}
	if _, err := l.commitFrames(nil, base.Position().GTID); err != nil {
		return err
	}
	return l.writeSyncPoint()
}

// replaceWriter replaces the writer with one for a new segment after base.
func (l *Log) replaceWriter(base gtid.Checkpoint, keepPrefix bool) error {
	l.mutex.Lock()
	next := l.takeSpare()
	newHeader := header{number: next.number, base: base}
	if count := l.countSegmentsBefore(base.Position().Sequence); keepPrefix && count > 0 {
		newHeader.previous = l.segments[count-1].number
	}
	l.mutex.Unlock()
	if l.usesSingleSync() {
		newHeader.blockSize = sectorsPerBlock * l.options.SectorSize
	}

	file, err := l.options.FS.OpenReadWrite(l.getPath(next.number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	encoded := newHeader.encode()
	start := location{number: next.number, offset: int64(len(encoded)), position: base.Position()}
	oldWriter := l.writer
	l.writer = &segmentWriter{
		segment: &segment{header: newHeader, seekPoints: []location{start}, isCached: true},
		file:    file, capacity: next.size, isPrepared: next.size > 0, end: start, buffer: encoded, fileSize: next.size,
		intentOffset: start.offset - intentCopyCount*newHeader.blockSize,
	}
	if oldWriter != nil {
		err = oldWriter.file.Close()
	}
	if err != nil || l.writer.isPrepared {
		return err
	}
	l.writer.capacity = l.options.SegmentSize + int64(len(base.Configuration)) + (intentCopyCount+1)*newHeader.blockSize
	return fsutil.SyncDirectory(l.options.FS, l.options.Directory)
}

// publishWriterSize copies the writer's progress to the fields that mutex guards.
func (l *Log) publishWriterSize() {
	l.writer.segment.fileSize = l.writer.fileSize
	l.activity.preparedSize = l.writer.fileSize - l.writer.end.offset
}

func (l *Log) removeObsolete() error {
	if len(l.obsolete) == 0 {
		return nil
	}
	for _, number := range l.obsolete {
		if err := l.options.FS.Remove(l.getPath(number)); err != nil {
			return err
		}
	}
	l.obsolete = nil
	return fsutil.SyncDirectory(l.options.FS, l.options.Directory)
}
