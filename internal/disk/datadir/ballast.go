package datadir

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
)

// Ballast names a file without contents that holds disk space until the node needs it.
type Ballast string

const (
	// StartBallast holds space for the files that a start writes.
	StartBallast Ballast = "ballast.start"
	// LogBallast holds space for the frames of elections.
	LogBallast Ballast = "ballast.log"
)

// MeasureBallast returns the size of ballast, or 0 if it is missing or unreadable.
func (l Layout) MeasureBallast(ballast Ballast) int64 {
	info, err := l.FS.Stat(l.join(string(ballast)))
	if err != nil {
		return 0
	}
	return info.Size()
}

// CreateBallast extends ballast to at least size bytes. It syncs nothing: if a crash loses the file, its space is free.
func (l Layout) CreateBallast(ballast Ballast, size int64) error {
	path := l.join(string(ballast))
	if l.MeasureBallast(ballast) >= size {
		return nil
	}
	file, err := l.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = file.Preallocate(0, size); err == nil {
		_, err = file.WriteAt([]byte{0}, size-1) // Preallocate leaves the file's size unchanged.
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("allocate size=%d for path=%s: %w", size, path, err)
	}
	return nil
}

// RemoveBallast frees the space of ballast, if it exists. It needs no lock.
func (l Layout) RemoveBallast(ballast Ballast) error {
	path := l.join(string(ballast))
	if exists, err := fsutil.Exists(l.FS, path); !exists {
		return err
	}
	return fsutil.RemoveAll(l.FS, path) // A journaling file system reuses the blocks only after this sync.
}
