package snapshot

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"path"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/base/fsutil"
)

const (
	// MaxPartSize bounds the work of one request, however large a file is.
	MaxPartSize = 64 << 20
	// writebackSize is how much of a part is written before its writeback starts.
	writebackSize = 2 << 20
)

// Part is a range of a file, and the unit of transfer.
type Part struct {
	Name   string `json:"name"`
	Offset int64  `json:"offset"`
	Size   int64  `json:"size"`
}

// Split divides files into parts of at most partSize bytes.
func Split(files []File, partSize int64) (parts []Part) {
	for _, file := range files {
		for offset := int64(0); offset < file.Size; offset += partSize {
			parts = append(parts, Part{file.Name, offset, min(partSize, file.Size-offset)})
		}
	}
	return parts
}

// RunStreams calls transfer with each index below partCount, streamCount at
// once, and stops at the first error.
func RunStreams(ctx context.Context, streamCount, partCount int, transfer func(ctx context.Context, index int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(streamCount)
	for index := 0; index < partCount && groupCtx.Err() == nil; index++ {
		group.Go(func() error { return transfer(groupCtx, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// skip returns p without its first size bytes.
func (p Part) skip(size int64) Part { return Part{p.Name, p.Offset + size, p.Size - size} }

// computeDigest returns the hexadecimal SHA-256 of p's bytes in file.
func (p Part) computeDigest(file io.ReaderAt) (string, error) {
	hash := sha256.New()
	_, err := io.Copy(hash, io.NewSectionReader(file, p.Offset, p.Size))
	return hex.EncodeToString(hash.Sum(nil)), err
}

// Target is a directory that receives the parts of a snapshot in any order.
type Target struct {
	fileSystem vfs.FS
	directory  string
	// oldSizes holds each of the snapshot's files, with the size that it had at first.
	oldSizes map[string]int64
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
	t := &Target{fileSystem, directory, map[string]int64{}}
	expectedSizes, subdirectories := mapSizes(files), map[string]bool{}
	for _, file := range existing {
		if size, isListed := expectedSizes[file.Name]; isListed && file.Size <= size {
			t.oldSizes[file.Name] = file.Size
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

// WritePart passes fill a writer for the bytes of part, and then syncs the file.
func (t *Target) WritePart(part Part, fill func(io.Writer) error) error {
	return t.useFile(part.Name, func(file vfs.File) error {
		if err := fill(&partWriter{file, part.Offset}); err != nil {
			return err
		}
		return file.Sync()
	})
}

func (t *Target) useFile(name string, use func(vfs.File) error) error {
	if _, isListed := t.oldSizes[name]; !isListed {
		return fmt.Errorf("file name=%.200q is not in the snapshot", name)
	}
	file, err := t.fileSystem.OpenReadWrite(t.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

func (t *Target) getPath(name string) string { return t.fileSystem.PathJoin(t.directory, name) }

// partWriter overlaps a file's writeback with the transfer.
type partWriter struct {
	file   vfs.File
	offset int64
}

func (w *partWriter) Write(data []byte) (int, error) {
	oldOffset := w.offset
	writtenSize, err := w.file.WriteAt(data, w.offset)
	if w.offset += int64(writtenSize); err == nil && w.offset/writebackSize > oldOffset/writebackSize {
		_, err = w.file.SyncTo(w.offset)
	}
	return writtenSize, err
}
