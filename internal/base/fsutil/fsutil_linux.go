package fsutil

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// DropPageCache advises the kernel to evict the clean pages of file.
func DropPageCache(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED) // Only advice.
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
