package fsutil

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SpaceRetryInterval separates two attempts to get space.
const SpaceRetryInterval = 250 * time.Millisecond

// SpaceWaiter is a file system that repeats a creation or a write that the disk
// had no space for. It never repeats a sync, whose failure may have lost data (D5).
type SpaceWaiter struct {
	vfs.FS
	Logger    *slog.Logger
	IsEnabled atomic.Bool
	// MustYield, unless nil, makes operations wait while it reports that another writer needs the space more.
	MustYield func() bool
	// ObserveFailure, unless nil, gets the error of each attempt that waits.
	ObserveFailure func(error)
	waitingCount   atomic.Int32
}

// IsWaiting reports whether an operation waits for space, and so may have left a partial write.
func (w *SpaceWaiter) IsWaiting() bool { return w.waitingCount.Load() > 0 }

func (w *SpaceWaiter) waitWhileYielding() {
	mustYield := func() bool { return w.MustYield != nil && w.IsEnabled.Load() && w.MustYield() }
	if !mustYield() {
		return
	}
	w.waitingCount.Add(1)
	defer w.waitingCount.Add(-1)
	for mustYield() {
		time.Sleep(SpaceRetryInterval)
	}
}

func (w *SpaceWaiter) repeatWhileFull(operation func() error) error {
	w.waitWhileYielding()
	mustWait := func(err error) bool { return IsOutOfSpace(err) && w.IsEnabled.Load() }
	err := operation()
	if !mustWait(err) {
		return err
	}
	w.Logger.Warn("a write waits for disk space", "error", err)
	w.waitingCount.Add(1)
	defer w.waitingCount.Add(-1)
	for ; mustWait(err); err = operation() {
		if w.ObserveFailure != nil {
			w.ObserveFailure(err)
		}
		time.Sleep(SpaceRetryInterval)
	}
	return err
}

func (w *SpaceWaiter) openFile(open func() (vfs.File, error)) (file vfs.File, err error) {
	err = w.repeatWhileFull(func() (err error) {
		file, err = open()
		return err
	})
	return file, err
}

// Create returns a file whose Write waits. Its WriteAt, with which a log preallocates, does not.
func (w *SpaceWaiter) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := w.openFile(func() (vfs.File, error) { return w.FS.Create(path, category) })
	if err != nil {
		return nil, err
	}
	return spaceWaitingFile{file, w}, nil
}

// OpenReadWrite returns a file whose WriteAt waits.
func (w *SpaceWaiter) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := w.openFile(func() (vfs.File, error) { return w.FS.OpenReadWrite(path, category, options...) })
	if err != nil {
		return nil, err
	}
	return spaceWaitingSegment{file, w}, nil
}

type spaceWaitingSegment spaceWaitingFile

func (f spaceWaitingSegment) WriteAt(data []byte, offset int64) (writtenSize int, err error) {
	err = f.waiter.repeatWhileFull(func() (err error) {
		writtenSize, err = f.File.WriteAt(data, offset)
		return err
	})
	return writtenSize, err
}

type spaceWaitingFile struct {
	vfs.File
	waiter *SpaceWaiter
}

func (f spaceWaitingFile) Write(data []byte) (writtenSize int, err error) {
	err = f.waiter.repeatWhileFull(func() error {
		size, err := f.File.Write(data[writtenSize:])
		writtenSize += size
		return err
	})
	return writtenSize, err
}
