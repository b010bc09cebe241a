package storage

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/writeset"
)

type fileRange struct {
	path         string
	offset, size int64
}

// recordingFS lists the reads of runs while isRecording, during which only one goroutine may read.
type recordingFS struct {
	vfs.FS
	isRecording       atomic.Bool
	reads, readAheads []fileRange
}

type recordingFile struct {
	vfs.File
	fs   *recordingFS
	path string
}

func (fs *recordingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, runSuffix) {
		return file, err
	}
	return recordingFile{file, fs, path}, nil
}

func (f recordingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.fs.isRecording.Load() {
		f.fs.reads = append(f.fs.reads, fileRange{f.path, offset, int64(len(buffer))})
	}
	return f.File.ReadAt(buffer, offset)
}

func (f recordingFile) Prefetch(offset, size int64) error {
	f.fs.readAheads = append(f.fs.readAheads, fileRange{f.path, offset, size})
	return nil
}

func TestReadAheadStartsTheFirstReadOfGet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount = 100
		fs := &recordingFS{FS: vfs.NewMem()}
		engine := openEngine(t, newTestOptions(fs, 0))
		newWorkload(0, keyCount).applyToKeys(t, engine, writeset.Put, 0, keyCount, []byte("balance"))
		requireNoError(t, engine.Close())
		engine = openEngine(t, newTestOptions(fs, 0))
		time.Sleep(time.Minute) // Background work ends.
		fs.isRecording.Store(true)
		for index := range keyCount {
			for _, expectedCount := range []int{1, 0} { // The first Get caches the key.
				fs.reads, fs.readAheads = nil, nil
				skippedCount := 1
				engine.GetResident([][]byte{formatKey(index)}, func(int, []byte, bool) { skippedCount-- })
				if skippedCount != expectedCount || len(fs.reads) > 0 {
					t.Errorf("key_index=%d: GetResident has skipped_count=%d reads=%v, expected %d and none", index, skippedCount, fs.reads, expectedCount)
				}
				engine.ReadAhead(formatKey(index))
				_, _, err := engine.Get(formatKey(index), nil)
				requireNoError(t, err)
				if len(fs.reads) != expectedCount || !slices.Equal(fs.readAheads, fs.reads) {
					t.Errorf("key_index=%d: read_aheads=%v reads=%v, expected the same %d ranges", index, fs.readAheads, fs.reads, expectedCount)
				}
			}
		}
		fs.isRecording.Store(false)
		requireNoError(t, engine.Close())
	})
}
