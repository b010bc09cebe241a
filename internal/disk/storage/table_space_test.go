package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/writeset"
)

// limitedFS fails a write that exceeds its available size.
type limitedFS struct {
	vfs.FS
	availableSize atomic.Int64
}

type limitedFile struct {
	vfs.File
	disk *limitedFS
}

func (d *limitedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(path, category)
	return limitedFile{file, d}, err
}

func (d *limitedFS) Remove(path string) error {
	if info, err := d.Stat(path); err == nil {
		d.availableSize.Add(info.Size())
	}
	return d.FS.Remove(path)
}

func (f limitedFile) Write(data []byte) (int, error) {
	if f.disk.availableSize.Add(-int64(len(data))) < 0 {
		f.disk.availableSize.Add(int64(len(data)))
		return 0, syscall.ENOSPC
	}
	return f.File.Write(data)
}

const smallDiskSize = 32 << 20

// fillWithCollections writes collections of 1 KB until a node would refuse more, and returns their number.
func (w *workload) fillWithCollections(t *testing.T, engine *Engine, disk *limitedFS) (count int) {
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 1000)
	for disk.availableSize.Load() > smallDiskSize/20+int64(engine.PendingSize()) {
		var builder writeset.Builder
		for end := count + 20; count < end; count++ {
			_, _ = random.Read(value) // Never fails.
			builder.PutElement(fmt.Appendf(formatCollectionKey(count), "field"), value)
			builder.EndTransaction()
		}
		requireNoError(t, engine.Apply([]frame.Frame{w.appendTransactions(&builder)}))
		time.Sleep(10 * time.Millisecond)
	}
	return count
}

func formatCollectionKey(index int) []byte { return fmt.Appendf(nil, "%08d", index) }

// deleteCollections deletes each collection from first on, in steps of step, up to end.
func (w *workload) deleteCollections(t *testing.T, engine *Engine, first, end, step int) {
	var builder writeset.Builder
	for index := first; index < end; index += step {
		builder.DeleteElementRange(formatCollectionKey(index), append(formatCollectionKey(index), 0xff))
		builder.EndTransaction()
	}
	requireNoError(t, engine.Apply([]frame.Frame{w.appendTransactions(&builder)}))
	requireNoError(t, engine.Flush())
	time.Sleep(time.Second)
}

func openOnSmallDisk(t *testing.T, declaredSize int64) (*Engine, *limitedFS) {
	disk := &limitedFS{FS: vfs.NewMem()}
	disk.availableSize.Store(smallDiskSize)
	return openEngine(t, Options{FS: disk, Directory: "storage", MemoryBudget: 4 << 20, DiskSize: declaredSize, GetAvailableSize: disk.availableSize.Load}), disk
}

// The tables are sized for a larger disk, as are those of earlier releases.
func TestTableCompactionThatDoesNotFitIsCanceled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, disk := openOnSmallDisk(t, 10*smallDiskSize)
		load := newWorkload(0, 1)
		count := load.fillWithCollections(t, engine, disk)
		disk.availableSize.Store(1 << 20)
		for first := range 30 {
			load.deleteCollections(t, engine, first, count, 500)
		}
		requireNoError(t, errors.Join(engine.Damage(), engine.Close()))
	})
}
