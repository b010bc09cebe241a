package storage

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/wakeup"
)

const (
	// writeChunkSize bounds the background data that a log fsync can queue behind.
	writeChunkSize = 256 << 10
	// minWriteRate, in bytes per second, applies when little is being applied.
	minWriteRate = 8 << 20
	// yieldCheckInterval short steps of a background loop share one read of the clock.
	yieldCheckInterval = 1024
)

// pacer spreads a background job's writes over time. A burst at the disk's
// full speed would delay the log's fsync, and so every commit.
type pacer struct {
	ctx            context.Context
	bytesPerSecond float64
	// isUrgent suspends pacing when the job is falling behind.
	isUrgent func() bool
	deadline time.Time
	// pendingSize counts the bytes since the last wait.
	pendingSize int
}

// waitAfterTransfer counts size bytes, and sleeps after each writeChunkSize to keep
// the pacer's rate. It returns an error once the engine has stopped.
func (p *pacer) waitAfterTransfer(size int) error {
	if p.pendingSize += size; p.pendingSize < writeChunkSize {
		return nil
	}
	p.deadline = p.deadline.Add(time.Duration(float64(p.pendingSize) / p.bytesPerSecond * float64(time.Second)))
	p.pendingSize = 0
	if delay := time.Until(p.deadline); delay > 0 && !p.isUrgent() {
		wakeup.Sleep(p.ctx, delay)
	} else {
		p.deadline = time.Now()
	}
	return context.Cause(p.ctx)
}

// fileWriter appends to a new run or record file in paced chunks.
type fileWriter struct {
	store  *fileStore
	number uint64
	handle vfs.File
	pacer  *pacer
	buffer []byte
	// size includes the buffered bytes.
	size int64
}

func (s *fileStore) createFile(suffix string, pacer *pacer) (*fileWriter, error) {
	number := s.lastNumber.Add(1)
	handle, err := s.fs.Create(s.getPath(formatFileName(number, suffix)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &fileWriter{store: s, number: number, handle: handle, pacer: pacer, buffer: []byte(fileHeader), size: fileHeaderSize}, nil
}

func (w *fileWriter) write(data []byte) error {
	for len(w.buffer)+len(data) >= writeChunkSize {
		size := writeChunkSize - len(w.buffer)
		w.buffer, data = append(w.buffer, data[:size]...), data[size:]
		w.size += int64(size)
		if err := w.writeBuffer(); err != nil {
			return err
		}
		// Starting write-back now leaves little for the final fsync.
		if _, err := w.handle.SyncTo(w.size); err != nil {
			return err
		}
		if err := w.pacer.waitAfterTransfer(writeChunkSize); err != nil {
			return err
		}
	}
	w.buffer = append(w.buffer, data...)
	w.size += int64(len(data))
	return nil
}

func (w *fileWriter) writeBuffer() error {
	size, err := w.handle.Write(w.buffer)
	w.store.writtenSize.Add(uint64(size))
	w.buffer = w.buffer[:0]
	return err
}

// sync makes everything written durable, apart from the directory entry.
func (w *fileWriter) sync() error { return errors.Join(w.writeBuffer(), w.handle.SyncData()) }
