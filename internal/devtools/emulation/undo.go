package emulation

import (
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Like a kernel, the journal eventually treats unsynced data as written back.
// That bounds its memory and its open files.
const (
	writebackDelay = 30 * time.Second
	maxUndoSize    = 64 << 20
	// undoRecordOverhead is the memory of a record without its data.
	undoRecordOverhead = 64
)

// fileID identifies a file across renames and hard links.
type fileID struct{ device, inode uint64 }

func readFileID(descriptor uintptr) (fileID, error) {
	var status unix.Stat_t
	err := unix.Fstat(int(descriptor), &status)
	return fileID{uint64(status.Dev), status.Ino}, err //nolint:unconvert // Dev's type depends on the platform.
}

// undoRecord reverses one write.
type undoRecord struct {
	number       uint64
	offset       int64
	previousData []byte
	previousSize int64
}

// undoFile holds the records of one file, oldest first.
type undoFile struct {
	// handle is the journal's own, so that it outlives the writer's.
	handle *os.File
	// writerCount and closeTime are guarded by undoJournal.filesMutex.
	writerCount int
	closeTime   time.Time

	mutex      sync.Mutex
	records    []undoRecord
	size       int
	writeCount uint64
}

// forgetWrites drops the records of the first writeCount writes. It requires the mutex.
func (f *undoFile) forgetWrites(writeCount uint64) {
	f.records = slices.DeleteFunc(f.records, func(record undoRecord) bool {
		if record.number < writeCount {
			f.size -= len(record.previousData) + undoRecordOverhead
		}
		return record.number < writeCount
	})
}

// isUnlinked reports whether the handle alone keeps the file's space in use.
func (f *undoFile) isUnlinked() bool {
	var status unix.Stat_t
	return unix.Fstat(int(f.handle.Fd()), &status) == nil && status.Nlink == 0
}

// undoJournal tracks the unsynced writes of one process. Writes go straight to
// the real files, so kill -9 loses nothing and fsync costs what it really does.
type undoJournal struct {
	// power is read-locked by every write and at the end of every fsync.
	// rollBack locks it and never unlocks it.
	power sync.RWMutex

	filesMutex sync.Mutex
	files      map[fileID]*undoFile
}

func (j *undoJournal) openFile(name string) (*undoFile, error) {
	handle, err := os.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	id, err := readFileID(handle.Fd())
	if err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	j.filesMutex.Lock()
	defer j.filesMutex.Unlock()
	if j.files[id] == nil {
		j.files[id] = &undoFile{handle: handle}
	} else {
		_ = handle.Close()
	}
	j.files[id].writerCount++
	return j.files[id], nil
}

// closeFile also releases every file that has no writer and nothing left to undo.
func (j *undoJournal) closeFile(closedFile *undoFile) {
	j.filesMutex.Lock()
	defer j.filesMutex.Unlock()
	closedFile.writerCount--
	closedFile.closeTime = time.Now()
	for id, file := range j.files {
		if file.writerCount > 0 {
			continue
		}
		file.mutex.Lock()
		if len(file.records) == 0 || time.Since(file.closeTime) > writebackDelay || file.isUnlinked() {
			_ = file.handle.Close()
			delete(j.files, id)
		}
		file.mutex.Unlock()
	}
}

// recordWrite saves the size bytes at offset, then calls write.
func (j *undoJournal) recordWrite(file *undoFile, offset int64, size int, write func() (int, error)) (int, error) {
	j.power.RLock()
	defer j.power.RUnlock()
	file.mutex.Lock()
	defer file.mutex.Unlock()
	info, err := file.handle.Stat()
	if err != nil {
		return 0, err
	}
	previousData := make([]byte, max(0, min(int64(size), info.Size()-offset)))
	if _, err := file.handle.ReadAt(previousData, offset); err != nil {
		return 0, err
	}
	if file.size > maxUndoSize {
		file.forgetWrites(file.writeCount)
	}
	file.records = append(file.records, undoRecord{file.writeCount, offset, previousData, info.Size()})
	file.size += len(previousData) + undoRecordOverhead
	file.writeCount++
	return write()
}

// recordSync calls sync, then forgets the writes that preceded the call.
func (j *undoJournal) recordSync(descriptor uintptr, sync func() error) error {
	id, err := readFileID(descriptor)
	if err != nil {
		return err
	}
	j.filesMutex.Lock()
	file := j.files[id]
	j.filesMutex.Unlock()
	if file == nil {
		return sync()
	}
	file.mutex.Lock()
	writeCount := file.writeCount
	file.mutex.Unlock()
	if err := sync(); err != nil {
		return err
	}
	j.power.RLock()
	defer j.power.RUnlock()
	file.mutex.Lock()
	defer file.mutex.Unlock()
	file.forgetWrites(writeCount)
	return nil
}

func (j *undoJournal) rollBack() (err error) {
	j.power.Lock()
	j.filesMutex.Lock()
	for _, file := range j.files {
		for _, record := range slices.Backward(file.records) {
			_, writeErr := file.handle.WriteAt(record.previousData, record.offset)
			err = errors.Join(err, writeErr, file.handle.Truncate(record.previousSize))
		}
	}
	return err
}
