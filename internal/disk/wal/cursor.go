package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

const (
	minReadSize = 4 << 10
	maxReadSize = 4 << 20
)

// Cursor reads the log's frames in order. It retains nothing: the log may purge
// frames that a cursor has not read (T5). A Cursor is not safe for concurrent use.
type Cursor struct {
	log *Log
	// next.position is the cursor's position. The rest is valid while file is open.
	next location
	file vfs.File
}

// NewCursor returns a cursor whose first frame starts at after+1.
func (l *Log) NewCursor(after gtid.Sequence) (*Cursor, error) {
	cursor, err := l.NewCursorNear(after)
	if err == nil && cursor.Position().Sequence != after {
		cursor.Close()
		return nil, fmt.Errorf("open cursor after sequence=%d: %w: the nearest ends at sequence=%d",
			after, ErrNotFrameBoundary, cursor.Position().Sequence)
	}
	return cursor, err
}

// NewCursorNear returns a cursor at the last frame boundary at or before after.
func (l *Log) NewCursorNear(after gtid.Sequence) (*Cursor, error) {
	cursor := &Cursor{log: l}
	if err := cursor.seek(after); err != nil {
		cursor.Close()
		return nil, fmt.Errorf("open cursor after sequence=%d: %w", after, err)
	}
	return cursor, nil
}

// ReadFrameTime returns the time of the frame that ends at position, or zero if the log cannot show it.
func (l *Log) ReadFrameTime(position gtid.Position) time.Time {
	cursor, err := l.NewCursorNear(max(position.Sequence, 1) - 1)
	if err != nil {
		return time.Time{}
	}
	defer cursor.Close()
	if frames, err := cursor.Next(position.Sequence, 1); err == nil && len(frames) > 0 && frames[0].Position() == position {
		return frames[0].Time().UTC()
	}
	return time.Time{}
}

// Position returns the end of the last frame returned, or of the frame before
// the cursor's first.
func (c *Cursor) Position() gtid.Position { return c.next.position }

// IsLive reports whether Next reads from memory.
func (c *Cursor) IsLive() bool {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	return c.log.isInMemory(c.next.position.Sequence)
}

// IsNear reports whether the frames up to limit are in memory and take at most maxSize bytes.
func (c *Cursor) IsNear(limit gtid.Sequence, maxSize int) bool {
	l, sequence := c.log, c.next.position.Sequence
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := l.searchTail(sequence); index < len(l.tail) && l.tail[index].Position().Sequence <= limit && maxSize >= 0; index++ {
		maxSize -= len(l.tail[index])
	}
	return sequence >= limit || l.isInMemory(sequence) && maxSize >= 0
}

// Close releases the cursor's file.
func (c *Cursor) Close() {
	if c.file != nil {
		_ = c.file.Close() // The file is read-only.
		c.file = nil
	}
}

// Next returns the following frames that end at or before limit, unsynced ones
// included, and none if there are none yet. They total at most maxSize bytes,
// unless the first alone is larger. They remain valid after later calls.
//
// The error wraps ErrPurged if the log no longer has the next frame, also
// ErrCorrupt if that is because of damage, and ErrTruncated if the cursor's
// position has left the log.
func (c *Cursor) Next(limit gtid.Sequence, maxSize int) ([]frame.Frame, error) {
	position := c.next.position
	if position.Sequence >= limit {
		return nil, nil
	}
	frames, isInMemory, err := c.log.readTail(position, limit, maxSize)
	if isInMemory {
		c.Close()
		if len(frames) > 0 {
			c.next.position = frames[len(frames)-1].Position()
		}
	} else {
		frames, err = c.readDisk(limit, maxSize)
	}
	if err != nil {
		c.Close()
		c.next.position = position
		return nil, fmt.Errorf("read log after position=%s: %w", position, err)
	}
	return frames, nil
}

// isInMemory reports whether the tail has every frame after sequence.
func (l *Log) isInMemory(sequence gtid.Sequence) bool {
	return sequence >= l.last.Position().Sequence || len(l.tail) > 0 && sequence >= l.tail[0].Previous().Sequence
}

// findBoundary returns the index of the first frame in memory that ends after
// sequence, and the position before that frame.
func (l *Log) findBoundary(sequence gtid.Sequence) (int, gtid.Position) {
	index := l.searchTail(sequence)
	if index == len(l.tail) {
		return index, l.last.Position()
	}
	return index, l.tail[index].Previous()
}

func (l *Log) readTail(after gtid.Position, limit gtid.Sequence, maxSize int) (frames []frame.Frame, isInMemory bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isInMemory(after.Sequence) {
		return nil, false, nil
	}
	start, boundary := l.findBoundary(after.Sequence)
	if boundary != after {
		return nil, true, ErrTruncated
	}
	end := start
	for ; end < len(l.tail) && l.tail[end].Position().Sequence <= limit; end++ {
		if maxSize -= len(l.tail[end]); maxSize < 0 && end > start {
			break
		}
	}
	return append(frames, l.tail[start:end]...), true, nil
}

// findSegment returns the segment with the frame after sequence, its last seek
// point at or before sequence, and the end of its synced frames.
func (l *Log) findSegment(sequence gtid.Sequence) (s *segment, seekPoint location, end gtid.Sequence, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := l.countSegmentsBefore(sequence + 1)
	if count == 0 {
		return nil, location{}, 0, fmt.Errorf("%w: base_sequence=%d", ErrPurged, l.getBase().Sequence)
	}
	s, end = l.segments[count-1], l.synced.Position().Sequence
	if count < len(l.segments) {
		end = l.segments[count].getBaseSequence()
	}
	index := sort.Search(len(s.seekPoints), func(index int) bool { return s.seekPoints[index].position.Sequence > sequence })
	return s, s.seekPoints[index-1], end, nil
}

// seek moves the cursor to the last frame boundary at or before sequence.
func (c *Cursor) seek(sequence gtid.Sequence) error {
	c.log.mutex.Lock()
	isInMemory := c.log.isInMemory(sequence)
	_, c.next.position = c.log.findBoundary(sequence)
	c.log.mutex.Unlock()
	if isInMemory {
		return nil
	}
	s, seekPoint, end, err := c.log.findSegment(sequence)
	if err != nil {
		return err
	}
	return c.log.classifyReadError(s, c.openSegment(s, seekPoint, min(sequence, end)))
}

// openSegment moves the cursor to seekPoint, and from there over the frames
// that end at or before sequence.
func (c *Cursor) openSegment(s *segment, seekPoint location, sequence gtid.Sequence) error {
	c.Close()
	file, err := c.log.options.FS.Open(c.log.getPath(seekPoint.number))
	if err != nil {
		return err
	}
	c.file, c.next = file, seekPoint
	for c.next.position.Sequence < sequence {
		if frames, err := c.next.readFrames(file, sequence, int(min(2*seekInterval, c.log.options.SegmentSize))); err != nil || len(frames) == 0 {
			return err
		}
		c.log.addSeekPoint(s, c.next)
	}
	return nil
}

// addSeekPoint spares later seeks the scan of a segment that an earlier process wrote.
func (l *Log) addSeekPoint(s *segment, point location) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// The writer adds the seek points of the newest segment, in order.
	if s != l.segments[len(l.segments)-1] && point.offset >= s.seekPoints[len(s.seekPoints)-1].offset+seekInterval {
		s.seekPoints = append(s.seekPoints, point)
	}
}

func (c *Cursor) readDisk(limit gtid.Sequence, maxSize int) ([]frame.Frame, error) {
	position := c.next.position
	s, seekPoint, end, err := c.log.findSegment(position.Sequence)
	if err != nil {
		return nil, err
	}
	if c.file == nil || c.next.number != s.number {
		if err := c.openSegment(s, seekPoint, min(position.Sequence, end)); err != nil {
			return nil, c.log.classifyReadError(s, err)
		}
	}
	if c.next.position != position || position.Sequence >= end {
		return nil, ErrTruncated
	}
	frames, err := c.next.readFrames(c.file, min(limit, end), maxSize)
	return frames, c.log.classifyReadError(s, err)
}

// readFrames reads the frames at l that end at or before limit, and advances l.
// The file must hold a frame at l. The frames share one new buffer.
func (l *location) readFrames(file vfs.File, limit gtid.Sequence, maxSize int) ([]frame.Frame, error) {
	var frames []frame.Frame
	for readSize := min(max(maxSize, minReadSize), maxReadSize); ; {
		data, err := markUnreadable(fsutil.ReadRange(file, l.offset, readSize))
		if err != nil {
			return nil, err
		}
		isEndOfFile := len(data) < readSize
		for err == nil {
			next := *l
			var f frame.Frame
			if f, data, err = next.parseFrame(data); err != nil {
				*l = next
				break
			}
			if maxSize -= len(f); next.position.Sequence > limit || maxSize < 0 && len(frames) > 0 {
				return frames, nil
			}
			*l, frames = next, append(frames, f)
		}
		if len(frames) > 0 {
			return frames, nil
		}
		if !errors.Is(err, errShortRecord) || isEndOfFile {
			return nil, fmt.Errorf("segment=%s offset=%d: %w", l.number.formatName(), l.offset, err)
		}
		readSize = max(measureRecord(data), minReadSize)
	}
}

// classifyReadError tells damage in s from a concurrent purge, which removes
// or overwrites the file. Either way its frames are gone.
func (l *Log) classifyReadError(s *segment, err error) error {
	if !errors.Is(err, ErrCorrupt) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Contains(l.segments, s) {
		if len(l.segments) > 0 && s.getBaseSequence() >= l.getBase().Sequence {
			return ErrTruncated
		}
		return ErrPurged
	}
	s.isCorrupt = true
	return fmt.Errorf("%w: %w", ErrPurged, err)
}
