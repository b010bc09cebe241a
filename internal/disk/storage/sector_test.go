package storage

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/gtid"
)

// badSectorFS has one sector that can be neither read nor partly written, until it is overwritten whole.
type badSectorFS struct {
	vfs.FS
	// badPath is nil while there is none.
	badPath atomic.Pointer[string]
	offset  int64
}

type badSectorFile struct {
	vfs.File
	disk *badSectorFS
	path string
}

func (d *badSectorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return badSectorFile{file, d, path}, nil
}

func (d *badSectorFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(path, category, options...)
	return badSectorFile{file, d, path}, err
}

func (f badSectorFile) overlaps(data []byte, offset int64) bool {
	badPath := f.disk.badPath.Load()
	return badPath != nil && *badPath == f.path && offset < f.disk.offset+sectorSize && offset+int64(len(data)) > f.disk.offset
}

func (f badSectorFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.overlaps(data, offset) {
		return 0, &fs.PathError{Op: "read", Path: f.path, Err: syscall.EIO}
	}
	return f.File.ReadAt(data, offset)
}

func (f badSectorFile) WriteAt(data []byte, offset int64) (int, error) {
	if info, _ := f.Stat(); f.overlaps(data, offset) {
		if offset > f.disk.offset || offset+int64(len(data)) < min(f.disk.offset+sectorSize, info.Size()) {
			return 0, &fs.PathError{Op: "write", Path: f.path, Err: syscall.EIO}
		}
		f.disk.badPath.Store(nil)
	}
	return f.File.WriteAt(data, offset)
}

func TestUnreadableSectorOfARecordFileIsRepaired(t *testing.T) {
	disk, load := &badSectorFS{FS: vfs.NewMem()}, newWorkload(0, 2000)
	engine, replica := openEngine(t, newPaymentOptions(disk)), openEngine(t, newPaymentOptions(vfs.NewMem()))
	load.applyPayments(t, engine, 0, load.keyCount, time.Now())
	requireNoError(t, replica.Apply(load.log))
	waitUntilCompacted(t, engine)
	file := engine.current.Load().disk.recordFiles[0]
	for _, disk.offset = range []int64{20 * sectorSize, 0, (file.getFileSize() - 1) / sectorSize * sectorSize} {
		disk.badPath.Store(new("storage/" + file.file.name))
		if err := engine.Scrub(t.Context(), nil); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("Scrub() = %v with an unreadable sector at offset=%d, expected ErrCorrupt", err, disk.offset)
		}
		requireNoError(t, engine.Repair(t.Context(), func(_ context.Context, hash uint64, sequence gtid.Sequence) []byte {
			record, _ := replica.FindRecord(hash, sequence)
			return record
		}))
		requireNoError(t, engine.Scrub(t.Context(), nil))
	}
	requireNoError(t, errors.Join(load.compareEngine(t, engine, replayModel(load.log, load.position.Sequence)), engine.Close(), replica.Close()))
}

func TestUnreadableTableIsDamageAtOpen(t *testing.T) {
	disk := &badSectorFS{FS: vfs.NewMem()}
	engine := openEngine(t, newPaymentOptions(disk))
	newWorkload(0, 100).applyPayments(t, engine, 0, 100, time.Now())
	requireNoError(t, engine.Flush())
	names, err := listTables(engine.catalog.db)
	requireNoError(t, errors.Join(err, engine.Close()))
	disk.badPath.Store(new("storage/" + names[0]))
	if _, err := Open(newPaymentOptions(disk)); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("Open() = %v, expected ErrCorrupt", err)
	}
}

func TestScrubFindsDamageThatOnlyARestartWouldMeet(t *testing.T) {
	for _, target := range []string{"MANIFEST", "OPTIONS", runSuffix, recordSuffix, tableSuffix} {
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			disk := vfs.NewMem()
			engine := openEngine(t, newPaymentOptions(disk))
			newWorkload(0, 100).applyPayments(t, engine, 0, 100, time.Now())
			requireNoError(t, errors.Join(engine.Flush(), engine.Scrub(t.Context(), nil)))
			names, err := disk.List("storage")
			requireNoError(t, err)
			for _, name := range names {
				if path.Ext(name) == target {
					requireNoError(t, disk.Remove("storage/"+name))
				} else if strings.HasPrefix(name, target) {
					flipBits(t, disk, "storage/"+name, 70, 1)
				}
			}
			if err := engine.Scrub(t.Context(), nil); !errors.Is(err, ErrCorrupt) || engine.Damage() == nil {
				t.Errorf("Scrub() = %v and Damage() = %v, expected ErrCorrupt", err, engine.Damage())
			}
			requireNoError(t, engine.Close())
		})
	}
}
