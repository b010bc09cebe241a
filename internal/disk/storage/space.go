package storage

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const spaceRetryInterval = 250 * time.Millisecond

// Supervise returns the engine's first failure as soon as it happens, or nil once
// ctx has ended. Until then a full disk is no failure: background writes wait for space.
func (e *Engine) Supervise(ctx context.Context) error {
	e.spaceWaiter.isEnabled.Store(true)
	defer e.spaceWaiter.isEnabled.Store(false)
	select {
	case <-ctx.Done():
		return nil
	case <-e.ctx.Done():
		return context.Cause(e.ctx)
	}
}

// spaceWaiter is a file system that repeats a creation or a write that the disk
// had no space for. It never repeats a sync, whose failure may have lost data (D5).
type spaceWaiter struct {
	vfs.FS
	logger    *slog.Logger
	isEnabled atomic.Bool
}

func (w *spaceWaiter) repeatWhileFull(operation func() error) error {
	for attempt := 0; ; attempt++ {
		err := operation()
		if !errors.Is(err, syscall.ENOSPC) || !w.isEnabled.Load() {
			return err
		}
		if attempt == 0 {
			w.logger.Warn("storage waits for disk space", "error", err)
		}
		time.Sleep(spaceRetryInterval)
	}
}

func (w *spaceWaiter) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file := spaceWaitingFile{waiter: w}
	err := w.repeatWhileFull(func() (err error) {
		file.File, err = w.FS.Create(path, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

type spaceWaitingFile struct {
	vfs.File
	waiter *spaceWaiter
}

func (f spaceWaitingFile) Write(data []byte) (writtenSize int, err error) {
	err = f.waiter.repeatWhileFull(func() error {
		size, err := f.File.Write(data[writtenSize:])
		writtenSize += size
		return err
	})
	return writtenSize, err
}
