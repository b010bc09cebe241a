package fsutil

import (
	"errors"
	"math"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsOutOfSpace reports whether err means that a write has met a limit of the disk, a quota or the process.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}

// Space is what a process may write to a directory. Its size is UsedBytes plus AvailBytes.
type Space struct {
	vfs.DiskUsage
	// Limit names what bounds AvailBytes. It is empty for the free blocks of the file system.
	Limit string
	// FreeFileCount is the number of files that can still be created, and FileLimit names what bounds it.
	FreeFileCount uint64
	FileLimit     string
}

// GetSize returns the size of the disk or quota. Like df, it ignores the blocks that the file system keeps for others.
func (s *Space) GetSize() uint64 { return s.UsedBytes + s.AvailBytes }

// LimitAvailableSize lowers AvailBytes to availableSize, and keeps the size.
func (s *Space) LimitAvailableSize(name string, availableSize uint64) {
	if availableSize < s.AvailBytes {
		s.UsedBytes, s.AvailBytes, s.Limit = s.GetSize()-availableSize, availableSize, name
	}
}

// applyQuota takes a quota of maxSize bytes, unless that is 0. The tighter of two limits counts, and the smaller size.
func (s *Space) applyQuota(name string, maxSize, usedSize uint64) {
	if maxSize == 0 {
		return
	}
	s.LimitAvailableSize(name, maxSize-min(usedSize, maxSize))
	s.UsedBytes, s.TotalBytes = min(s.GetSize(), maxSize)-s.AvailBytes, min(s.TotalBytes, maxSize)
}

// applyFileQuota takes a limit of maxCount files, unless that is 0.
func (s *Space) applyFileQuota(name string, maxCount, usedCount uint64) {
	if freeCount := maxCount - min(usedCount, maxCount); maxCount > 0 && freeCount < s.FreeFileCount {
		s.FreeFileCount, s.FileLimit = freeCount, name
	}
}

// MeasureSpace returns the space of directory under every limit that the operating system reports.
func MeasureSpace(fileSystem vfs.FS, directory string) (Space, error) {
	usage, err := fileSystem.GetDiskUsage(directory)
	if err != nil {
		return Space{}, err
	}
	space := Space{DiskUsage: usage, FreeFileCount: math.MaxUint64}
	if file, err := fileSystem.OpenDir(directory); err == nil { // A process may be out of descriptors for a moment.
		defer file.Close()
		if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
			space.applySystemLimits(int(descriptor))
		}
	}
	return space, nil
}

// GetMaxFileSize returns the size in bytes beyond which this process cannot write to a file.
func GetMaxFileSize() int64 {
	limit := syscall.Rlimit{Cur: math.MaxInt64}
	_ = syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit) // It fails only for an unknown resource.
	return int64(min(limit.Cur, math.MaxInt64))
}
