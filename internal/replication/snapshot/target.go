package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
)

// writebackSize is how much of a part is written before its writeback starts.
const writebackSize = 2 << 20

// Target is a directory that receives the parts of a snapshot in any order.
type Target struct {
	fileSystem vfs.FS
	directory  string
	// oldSizes holds each of the snapshot's files, with the size that it had at first.
	oldSizes map[string]int64
	// missingSize is the snapshot's size, less oldSizes and what has been written since.
	missingSize atomic.Int64
	// pacer is nil if the parts are written at full speed.
	pacer diskPacer
}

// NewTarget durably gives directory exactly the names in files. It keeps the
// contents of a file that exists, unless that is longer than expected.
func NewTarget(fileSystem vfs.FS, directory string, files []File) (*Target, error) {
	if err := validateFiles(files); err != nil {
		return nil, err
	}
	existing, err := listFiles(fileSystem, directory, "")
	if err != nil {
		return nil, err
	}
	t := &Target{fileSystem: fileSystem, directory: directory, oldSizes: map[string]int64{}}
	t.missingSize.Store(SumSizes(files))
	expectedSizes, subdirectories := mapSizes(files), map[string]bool{}
	for _, file := range existing {
		if size, isListed := expectedSizes[file.Name]; isListed && file.Size <= size {
			t.oldSizes[file.Name] = file.Size
			t.missingSize.Add(-file.Size)
		} else if err := fsutil.RemoveAll(fileSystem, t.getPath(file.Name)); err != nil {
			return nil, err
		}
	}
	for _, file := range files {
		subdirectory := t.getPath(path.Dir(file.Name))
		if !subdirectories[subdirectory] {
			subdirectories[subdirectory] = true
			err = fsutil.CreateDirectory(fileSystem, subdirectory)
		}
		if _, exists := t.oldSizes[file.Name]; err == nil && !exists {
			t.oldSizes[file.Name] = 0
			err = t.useFile(file.Name, func(vfs.File) error { return nil })
		}
		if err != nil {
			return nil, err
		}
	}
	for subdirectory := range subdirectories {
		err = errors.Join(err, fsutil.SyncDirectory(fileSystem, subdirectory))
	}
	return t, err
}

// ReadOldPrefix returns the start of part that an earlier transfer may have
// written, and its digest. It reads the disk, because after a failed fsync the
// page cache holds data that the disk lacks.
func (t *Target) ReadOldPrefix(part Part) (prefix Part, digest string, err error) {
	prefix = Part{part.Name, part.Offset, min(part.Size, max(t.oldSizes[part.Name]-part.Offset, 0))}
	if prefix.Size == 0 {
		return prefix, "", nil
	}
	err = t.useFile(part.Name, func(file vfs.File) (err error) {
		fsutil.DropPageCache(file)
		digest, err = prefix.computeDigest(file)
		return err
	})
	return prefix, digest, err
}

// WritePart passes fill a writer for the bytes of part, and then syncs the file.
// After a disk error it removes the file: any of its pages may be lost, and a
// second fsync would report success (D5).
func (t *Target) WritePart(part Part, fill func(io.Writer) error) error {
	if _, isListed := t.oldSizes[part.Name]; !isListed {
		return fmt.Errorf("file name=%.200q is not in the snapshot", part.Name)
	}
	var fillErr error
	diskErr := t.useFile(part.Name, func(file vfs.File) error {
		writer := &partWriter{target: t, file: file, offset: part.Offset}
		if fillErr = fill(writer); writer.err != nil {
			return writer.err
		}
		return t.pacer.runSync(file.Sync)
	})
	if diskErr != nil {
		return errors.Join(diskErr, fsutil.RemoveAll(t.fileSystem, t.getPath(part.Name)))
	}
	return fillErr
}

// getMissingSize returns the bytes that the rest of the snapshot will add to the disk.
func (t *Target) getMissingSize() int64 { return max(t.missingSize.Load(), 0) }

func (t *Target) useFile(name string, use func(vfs.File) error) error {
	file, err := t.fileSystem.OpenReadWrite(t.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

func (t *Target) getPath(name string) string { return t.fileSystem.PathJoin(t.directory, name) }

// partWriter overlaps a file's writeback with the transfer.
type partWriter struct {
	target *Target
	file   vfs.File
	offset int64
	// err is the first disk error.
	err error
}

func (w *partWriter) Write(data []byte) (int, error) {
	oldOffset := w.offset
	writtenSize, err := w.file.WriteAt(data, w.offset)
	w.target.missingSize.Add(-int64(writtenSize))
	if w.offset += int64(writtenSize); err == nil && w.offset/writebackSize > oldOffset/writebackSize {
		err = w.startWriteback()
	}
	w.err = cmp.Or(w.err, err)
	return writtenSize, err
}

func (w *partWriter) startWriteback() error {
	if pacer := w.target.pacer; pacer != nil {
		return pacer.runSync(w.file.SyncData)
	}
	_, err := w.file.SyncTo(w.offset)
	return err
}
