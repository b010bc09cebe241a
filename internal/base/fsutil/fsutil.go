// Package fsutil provides durable file operations on a vfs.FS.
package fsutil

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TemporarySuffix ends the name of a file that WriteAtomically has not finished.
const TemporarySuffix = ".tmp"

// SyncDirectory makes the entries of directory durable.
func SyncDirectory(fileSystem vfs.FS, directory string) error {
	file, err := fileSystem.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// CreateDirectory durably creates directory and its missing parents.
func CreateDirectory(fileSystem vfs.FS, directory string) error {
	parent := fileSystem.PathDir(directory)
	if parent == directory {
		return nil
	}
	exists, err := Exists(fileSystem, parent)
	if err == nil && !exists {
		err = CreateDirectory(fileSystem, parent)
	}
	if err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parent)
}

// Exists reports whether path names a file or a directory.
func Exists(fileSystem vfs.FS, path string) (bool, error) {
	_, err := fileSystem.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// ListSorted returns the names in directory in ascending order. A missing
// directory has none.
func ListSorted(fileSystem vfs.FS, directory string) ([]string, error) {
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	return names, err
}

// ReadFile returns the contents of the file at path.
func ReadFile(fileSystem vfs.FS, path string) ([]byte, error) {
	return ReadFileFrom(fileSystem, path, 0)
}

// ReadFileFrom is ReadFile without the bytes before offset.
func ReadFileFrom(fileSystem vfs.FS, path string, offset int64) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return ReadRange(file, offset, int(max(info.Size()-offset, 0)))
}

// ReadRange returns size bytes from offset, or fewer at the end of the file or with an error.
func ReadRange(file io.ReaderAt, offset int64, size int) ([]byte, error) {
	buffer := make([]byte, size)
	readSize, err := file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return buffer[:readSize], err
}

// WriteAtomically durably replaces the file at path with what write produces.
// After a crash, path holds either the old or the new contents.
func WriteAtomically(fileSystem vfs.FS, path string, write func(vfs.File) error) error {
	temporaryPath := path + TemporarySuffix
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(fmt.Errorf("write path=%s: %w", path, err), fileSystem.Remove(temporaryPath))
	}
	return Rename(fileSystem, temporaryPath, path)
}

// WriteFile is WriteAtomically for contents that are in memory.
func WriteFile(fileSystem vfs.FS, path string, contents []byte) error {
	return WriteAtomically(fileSystem, path, func(file vfs.File) error {
		_, err := file.WriteAt(contents, 0)
		return err
	})
}

// Rename durably renames a file or a directory.
func Rename(fileSystem vfs.FS, oldPath, newPath string) error {
	if err := fileSystem.Rename(oldPath, newPath); err != nil {
		return err
	}
	oldParent, newParent := fileSystem.PathDir(oldPath), fileSystem.PathDir(newPath)
	if err := SyncDirectory(fileSystem, newParent); err != nil || oldParent == newParent {
		return err
	}
	return SyncDirectory(fileSystem, oldParent)
}

// RemoveAll durably removes path and everything below it, if it exists.
func RemoveAll(fileSystem vfs.FS, path string) error {
	if err := fileSystem.RemoveAll(path); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(path))
}

// DropPageCache advises the kernel to evict the clean pages of file.
func DropPageCache(file vfs.File) { DropPageRange(file, 0, 0) }
