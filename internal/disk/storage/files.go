package storage

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"path"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/base/wakeup"
)

const (
	// fileHeader starts every run and record file. The catalog has the format version.
	fileHeader     = "cascade\x01"
	fileHeaderSize = 8
	checksumSize   = 4
	// scanLeadSize is how far the kernel reads ahead of a sequential scan.
	scanLeadSize = 2 << 20

	runSuffix    = ".run"
	recordSuffix = ".records"
	packedSuffix = ".packed"
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// computeCRC checksums data together with its position, so that valid bytes
// from another position fail the check.
func computeCRC(position uint64, data []byte) uint32 {
	return crc32.Update(^uint32(position), crcTable, data)
}

// fileStore creates and opens the runs and record files of one directory.
type fileStore struct {
	fs          vfs.FS
	directory   string
	logger      *slog.Logger
	damageFound wakeup.Signal
	lastNumber  atomic.Uint64
	writtenSize atomic.Uint64
	// catalogDamage is damage to Pebble's files, or a contradiction between intact files.
	catalogDamage atomic.Pointer[error]
	// damageCount counts files, and repairCount overwritten ranges.
	damageCount, repairCount atomic.Uint64
	// timedReadStart is when the one read that is being timed began, after processStart, or 0.
	// timedReadDuration is that of the one before.
	timedReadStart, timedReadDuration atomic.Int64
}

func formatFileName(number uint64, suffix string) string {
	return fmt.Sprintf("%08d%s", number, suffix)
}

// listDataFiles returns the names of the runs and record files on disk.
func (s *fileStore) listDataFiles() ([]string, error) {
	names, err := s.fs.List(s.directory)
	return slices.DeleteFunc(names, func(name string) bool { return !isDataFile(name) }), err
}

func isDataFile(name string) bool {
	return slices.Contains([]string{runSuffix, recordSuffix, packedSuffix}, path.Ext(name))
}

// removeOrphans removes the files that a crash left out of the catalog.
func (s *fileStore) removeOrphans(liveFiles []*dataFile) error {
	isLive := make(map[string]bool, len(liveFiles))
	for _, file := range liveFiles {
		isLive[file.name] = true
	}
	names, err := s.listDataFiles()
	for _, name := range names {
		if !isLive[name] {
			err = errors.Join(err, s.fs.Remove(s.getPath(name)))
		}
	}
	return err
}

func (s *fileStore) getPath(name string) string { return s.fs.PathJoin(s.directory, name) }

// dataFile is a run or a record file that is open for reading.
type dataFile struct {
	resource
	store  *fileStore
	name   string
	handle vfs.File
	// isObsolete makes the last release remove the file.
	isObsolete atomic.Bool
	damage     atomic.Pointer[error]
}

// openFile opens a file of which the catalog says that it has at least size bytes.
func (s *fileStore) openFile(number uint64, suffix string, size int64) (*dataFile, error) {
	file := &dataFile{store: s, name: formatFileName(number, suffix)}
	var err error
	if file.handle, err = s.fs.Open(s.getPath(file.name), vfs.RandomReadsOption); errors.Is(err, fs.ErrNotExist) {
		return nil, file.reportCorruption("the file is missing")
	} else if err != nil {
		return nil, err
	}
	file.initialize(file.close)
	if err := file.verifySize(size); err != nil {
		file.release()
		return nil, err
	}
	return file, nil
}

func (f *dataFile) verifySize(expectedSize int64) error {
	info, err := f.handle.Stat()
	if err == nil && info.Size() < expectedSize {
		return f.reportCorruption("size=%d, expected at least %d", info.Size(), expectedSize)
	}
	return err
}

func (f *dataFile) verifyHeader() error {
	header := make([]byte, fileHeaderSize)
	err := f.readAt(header, 0)
	if err == nil && string(header) != fileHeader {
		return f.reportCorruption("header=%q, expected %q", header, fileHeader)
	}
	return err
}

func (f *dataFile) close() {
	err := f.handle.Close()
	if f.isObsolete.Load() {
		err = errors.Join(err, f.store.fs.Remove(f.store.getPath(f.name)))
	}
	if err != nil {
		f.store.logger.Warn("releasing a storage file failed", "file", f.name, "error", err)
	}
}

// readAt fills buffer.
func (f *dataFile) readAt(buffer []byte, offset int64) error {
	size, err := f.handle.ReadAt(buffer, offset)
	switch {
	case size == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return f.reportCorruption("the file ends within size=%d bytes at offset=%d", len(buffer), offset)
	case errors.Is(err, syscall.EIO):
		return f.reportCorruption("read size=%d bytes at offset=%d: %v", len(buffer), offset, err)
	default:
		return fmt.Errorf("read size=%d bytes at offset=%d of file=%s: %w", len(buffer), offset, f.store.getPath(f.name), err)
	}
}

// readAhead asks the kernel to start reading size bytes at offset.
func (f *dataFile) readAhead(offset, size int64) {
	// The kernel may ignore all but the first maxReadSize of a request.
	for ; size > 0; offset, size = offset+maxReadSize, size-maxReadSize {
		_ = f.handle.Prefetch(offset, min(size, maxReadSize)) // Only advice.
	}
}

// ReadAt implements io.ReaderAt for sequential scans. It leaves nothing in the
// page cache, where a whole file would displace the runs that payments read.
func (f *dataFile) ReadAt(buffer []byte, offset int64) (int, error) {
	// The range starts earlier, because only whole pages are evicted.
	start := max(offset-int64(len(buffer)), 0)
	defer fsutil.DropPageRange(f.handle, start, offset+int64(len(buffer))-start)
	f.readAhead(offset+int64(len(buffer)), scanLeadSize)
	if err := f.readAt(buffer, offset); err != nil {
		return f.readIntactPrefix(buffer, offset), err
	}
	return len(buffer), nil
}

// readIntactPrefix reads up to the first unreadable sector, and returns the size read.
func (f *dataFile) readIntactPrefix(buffer []byte, offset int64) (size int) {
	for size < len(buffer) {
		start := offset + int64(size)
		end := min(size+int(sectorSize-start%sectorSize), len(buffer))
		if readSize, _ := f.handle.ReadAt(buffer[size:end], start); size+readSize < end {
			break
		}
		size = end
	}
	return size
}

func (f *dataFile) isReadableAt(offset int64) bool {
	return f.readIntactPrefix(make([]byte, 1), offset) == 1
}

// reportCorruption marks the file as damaged and returns an error that wraps ErrCorrupt.
func (f *dataFile) reportCorruption(format string, args ...any) error {
	err := fmt.Errorf("%w: file=%s: %s", ErrCorrupt, f.store.getPath(f.name), fmt.Sprintf(format, args...))
	f.markDamaged(err)
	return err
}

// resizeBuffer returns buffer, or a larger one, with length size.
func resizeBuffer(buffer []byte, size int) []byte { return slices.Grow(buffer[:0], size)[:size] }
