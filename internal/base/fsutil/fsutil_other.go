//go:build !linux

package fsutil

import (
	"strconv"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DropPageRange does nothing on this operating system.
func DropPageRange(vfs.File, int64, int64) {}

// GetFingerprint returns a value that renaming file preserves and copying it
// does not: its inode number. It is empty for a file that the operating system
// does not back.
func GetFingerprint(file vfs.File) (string, error) {
	info, err := file.Stat()
	if err != nil {
		return "", err
	}
	if status, ok := info.Sys().(*syscall.Stat_t); ok {
		return strconv.FormatUint(status.Ino, 10), nil
	}
	return "", nil
}

// applySystemLimits knows no further limit on this operating system.
func (*Space) applySystemLimits(int) {}
