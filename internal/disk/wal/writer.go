package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/frame"
)

const (
	// pageSize is the unit to which writes are padded.
	pageSize = 4096
	// maxWriteSize bounds the write buffer, except for one large frame.
	maxWriteSize = 1 << 20
	// seekInterval is the distance in bytes between a segment's seek points.
	seekInterval = 256 << 10
)

// padding follows a batch. It starts with the magic of the batch's marker, so
// that the last sector of a frame that ends in zeros does not look unwritten.
var padding = append([]byte(markerMagic), make([]byte, tagSize+pageSize)...)

// segmentWriter appends records to the newest segment.
type segmentWriter struct {
	segment *segment
	file    vfs.File
	// capacity is the file size at which the segment is full.
	capacity int64
	// isPrepared is set if the file's blocks are already written up to
	// capacity, so that fdatasync has no metadata to commit.
	isPrepared bool
	// end is the location after the last record, buffered ones included.
	end location
	// buffer holds the bytes before end that are not yet written.
	buffer   []byte
	fileSize int64
	// intentOffset is that of the segment's intent record, if it has one.
	intentOffset int64
	intentBuffer []byte
}

func (w *segmentWriter) hasFrames() bool { return w.end.position != w.segment.base.Position() }

// hasCapacityFor reports whether frames fit in the remaining capacity.
func (w *segmentWriter) hasCapacityFor(frames []frame.Frame) bool {
	remaining := w.capacity - w.end.offset - int64(markerSize)
	for _, f := range frames {
		remaining -= int64(tagSize + len(f))
	}
	return remaining >= 0
}

// commit writes frames and any intent record, syncs them, and then writes a sync marker,
// which the next sync makes durable. It returns the new seek points.
func (w *segmentWriter) commit(frames []frame.Frame, record *intent) (seekPoints []location, err error) {
	for _, f := range frames {
		if len(w.buffer) >= maxWriteSize {
			if err := w.flush(0); err != nil {
				return nil, err
			}
		}
		interval := w.end.offset / seekInterval
		if w.buffer = w.end.appendFrame(w.buffer, f); w.end.offset/seekInterval != interval {
			seekPoints = append(seekPoints, w.end)
		}
	}
	// Padding to a page boundary spares the kernel a read of a page that is not
	// cached, and a size change for the next write to that page.
	paddedEnd := min((w.end.offset+int64(markerSize)+pageSize-1)/pageSize*pageSize, w.capacity)
	if err := w.flush(max(int(paddedEnd-w.end.offset), markerSize)); err != nil {
		return nil, err
	}
	// In this order, the end of the process alone never leaves a batch in doubt.
	if record != nil {
		if err := w.writeIntent(*record); err != nil {
			return nil, err
		}
	}
	if err := w.file.SyncData(); err != nil {
		return nil, err
	}
	w.buffer = w.end.appendMarker(w.buffer)
	return seekPoints, w.flush(0)
}

// flush writes the buffer and paddingSize bytes, which later records overwrite.
func (w *segmentWriter) flush(paddingSize int) error {
	offset := w.end.offset - int64(len(w.buffer))
	w.buffer = append(w.buffer, padding[:paddingSize]...)
	_, err := w.file.WriteAt(w.buffer, offset)
	w.fileSize = max(w.fileSize, offset+int64(len(w.buffer)))
	if w.buffer = w.buffer[:0]; cap(w.buffer) > 4*maxWriteSize {
		w.buffer = nil
	}
	return err
}
