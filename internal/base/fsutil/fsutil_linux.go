package fsutil

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// DropPageRange advises the kernel to evict the clean pages within size bytes
// from offset. A size of 0 extends to the end of file.
func DropPageRange(file vfs.File, offset, size int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), offset, size, unix.FADV_DONTNEED) // Only advice.
	}
}

// GetFingerprint returns a value that renaming file preserves and copying it
// does not: its inode number and birth time. It is empty for a file that the
// operating system does not back.
func GetFingerprint(file vfs.File) (string, error) {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd {
		return "", nil
	}
	var status unix.Statx_t
	if err := unix.Statx(int(descriptor), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return "", fmt.Errorf("statx: %w", err)
	}
	return fmt.Sprintf("%d@%d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec), nil
}
