package storage

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/time/rate"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/gtid"
)

// flipBits inverts one bit in each of size bytes, from percent of the file's length.
func flipBits(t *testing.T, fs vfs.FS, path string, percent, size int) {
	t.Helper()
	contents, err := fsutil.ReadFile(fs, path)
	requireNoError(t, err)
	offset := len(contents) * percent / 100
	for index := range size {
		contents[offset+index] ^= 0x10
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.WriteAt(contents[offset:offset+size], int64(offset))
	requireNoError(t, errors.Join(err, file.Close()))
}

func readFile(t *testing.T, fs vfs.FS, path string) string {
	t.Helper()
	contents, err := fsutil.ReadFile(fs, path)
	requireNoError(t, err)
	return string(contents)
}

func readDirectory(t *testing.T, fs vfs.FS, directory string) map[string]string {
	t.Helper()
	names, err := fs.List(directory)
	requireNoError(t, err)
	files := map[string]string{}
	for _, name := range names {
		files[name] = readFile(t, fs, fs.PathJoin(directory, name))
	}
	return files
}

func TestVerifyExportFindsDamageInEveryDataFile(t *testing.T) {
	t.Parallel()
	fs, load := vfs.NewMem(), newWorkload(4, 300)
	load.hasExpiry = true
	engine := openEngine(t, newTestOptions(fs, 0))
	load.applyFrames(t, engine, newModel(), 150)
	waitUntilCompacted(t, engine)
	expected, err := engine.Export("export")
	requireNoError(t, err)
	files := readDirectory(t, fs, "export")
	actual, err := engine.VerifyExport(t.Context(), "export", nil)
	if err != nil || actual.Position() != expected.Position() || !maps.Equal(files, readDirectory(t, fs, "export")) {
		t.Fatalf("VerifyExport() = %s, %v; expected %s and no change to the directory", actual.Position(), err, expected.Position())
	}
	for name := range files {
		if !slices.Contains([]string{runSuffix, recordSuffix, packedSuffix, tableSuffix}, path.Ext(name)) {
			continue
		}
		for _, percent := range []int{0, 10, 50, 90} {
			flipBits(t, fs, "export/"+name, percent, 1)
			if _, err := engine.VerifyExport(t.Context(), "export", nil); !errors.Is(err, ErrCorrupt) {
				t.Errorf("VerifyExport() = %v with damage at percent=%d of file=%s, expected ErrCorrupt", err, percent, name)
			}
			flipBits(t, fs, "export/"+name, percent, 1)
		}
	}
	if engine.Damage() == nil {
		t.Error("Damage() = nil, expected the engine to learn of the damage in its export")
	}
	// Pebble may have compacted a table while it was damaged, which stops the engine.
	if err := engine.Close(); !errors.Is(err, ErrCorrupt) {
		requireNoError(t, err)
	}
}

func TestReplicasRepairEachOthersRecords(t *testing.T) {
	for name, damageSize := range map[string]int{"bit": 1, "sector": 4096} {
		t.Run(name, func(t *testing.T) {
			load, engines := newWorkload(0, 2000), make([]*Engine, 2)
			for index := range engines {
				fs := vfs.NewMem()
				if engines[index] = openEngine(t, newPaymentOptions(fs)); index == 0 {
					load.applyPayments(t, engines[0], 0, load.keyCount, time.Now())
				} else {
					requireNoError(t, engines[1].Apply(load.log))
				}
				waitUntilCompacted(t, engines[index])
				flipBits(t, fs, "storage/"+engines[index].current.Load().disk.recordFiles[0].file.name, 20+50*index, damageSize)
			}
			for index, engine := range engines {
				if err := engine.Scrub(t.Context(), nil); !errors.Is(err, ErrCorrupt) || engine.Damage() == nil {
					t.Fatalf("Scrub() = %v and Damage() = %v, expected ErrCorrupt", err, engine.Damage())
				}
				if engine.Repair(t.Context(), func(context.Context, uint64, gtid.Sequence) []byte { return nil }) == nil {
					t.Fatal("Repair() succeeded without a source")
				}
				_, err := engine.Export("export")
				requireNoError(t, err)
				requireNoError(t, engine.Repair(t.Context(), func(_ context.Context, hash uint64, sequence gtid.Sequence) []byte {
					record, _ := engines[1-index].FindRecord(hash, sequence)
					return record
				}))
				if _, err := engine.VerifyExport(t.Context(), "export", nil); !errors.Is(err, ErrCorrupt) {
					t.Errorf("VerifyExport() = %v for an export that was damaged until the repair, expected ErrCorrupt", err)
				}
				requireNoError(t, errors.Join(engine.Scrub(t.Context(), nil), engine.Damage()))
				requireNoError(t, load.compareEngine(t, engine, replayModel(load.log, load.position.Sequence)))
			}
			requireNoError(t, errors.Join(engines[0].Close(), engines[1].Close()))
		})
	}
}

func TestFindRecordRefusesAnotherVersionOfTheKey(t *testing.T) {
	engine, load := openEngine(t, newPaymentOptions(vfs.NewMem())), newWorkload(0, 0)
	load.applyPayments(t, engine, 1, 11, time.Now())
	hash := engine.options.tuning.keyHasher.hashKey(formatKey(5))
	for sequence, isExpected := range map[gtid.Sequence]bool{4: false, 5: true, 10: true, 11: false} {
		if record, err := engine.FindRecord(hash, sequence); err != nil || (record != nil) != isExpected {
			t.Errorf("FindRecord(sequence=%d) = %.10q, %v; expected found=%t", sequence, record, err, isExpected)
		}
	}
	requireNoError(t, engine.Close())
}

func TestApplyContinuesBesideADamagedRun(t *testing.T) {
	fs, load := vfs.NewMem(), newWorkload(0, 0)
	engine := openEngine(t, newPaymentOptions(fs))
	const flushCount, flushSize = 2 * stallBacklog, 1000
	for index := range flushCount {
		load.applyPayments(t, engine, index*flushSize, (index+1)*flushSize, time.Now())
		if requireNoError(t, engine.Flush()); index == 0 {
			flipBits(t, fs, "storage/"+engine.current.Load().disk.runs[0].file.name, 50, 1)
		}
	}
	failureCount := 0
	for index := range flushCount * flushSize {
		if _, found, err := engine.Get(formatKey(index), nil); errors.Is(err, ErrCorrupt) {
			failureCount++
		} else if !found || err != nil {
			t.Fatalf("Get(key %d) = %t, %v; expected its record or ErrCorrupt", index, found, err)
		}
	}
	if failureCount == 0 || failureCount > 2*bucketEntryCount || engine.Damage() == nil {
		t.Errorf("failure_count=%d and Damage() = %v, expected the keys of one bucket", failureCount, engine.Damage())
	}
	requireNoError(t, engine.Close())
	requireNoOrphans(t, engine)
}

func TestScrubKeepsToItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := openEngine(t, newPaymentOptions(vfs.NewMem()))
		newWorkload(0, 0).applyPayments(t, engine, 0, 20_000, time.Now())
		waitUntilCompacted(t, engine)
		const bytesPerSecond = 100_000
		start, expected := time.Now(), float64(engine.Metrics().DiskBytes)/bytesPerSecond
		requireNoError(t, engine.Scrub(t.Context(), rate.NewLimiter(bytesPerSecond, 1000)))
		if actual := time.Since(start).Seconds(); actual < 0.85*expected || actual > 1.1*expected {
			t.Errorf("the scrub took %g simulated seconds, expected %g", actual, expected)
		}
		requireNoError(t, engine.Close())
	})
}

// openWithPackedFile returns an idle engine with large runs and a packed file.
func openWithPackedFile(t *testing.T, fs vfs.FS) (*Engine, *workload) {
	options, load := newPaymentOptions(fs), newWorkload(0, 10_000)
	options.tuning.splitSize, options.tuning.memtableSize, options.MemoryBudget = 1<<20, 4<<20, 32<<20
	engine := openEngine(t, options)
	load.applyPayments(t, engine, 0, load.keyCount, time.Now())
	requireNoError(t, engine.Flush())
	load.applyHorizon(t, engine, load.position.Sequence)
	waitUntilCompacted(t, engine)
	return engine, load
}

func requireRepairWithoutReplicas(t *testing.T, engine *Engine) {
	t.Helper()
	if err := engine.Scrub(t.Context(), nil); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("Scrub() = %v, expected ErrCorrupt", err)
	}
	requireNoError(t, engine.Repair(t.Context(), nil))
	requireNoError(t, errors.Join(engine.Damage(), engine.Scrub(t.Context(), nil)))
}

func TestRunsAndPackedFilesAreRepairedFromTheirParity(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	engine, load := openWithPackedFile(t, fs)
	disk := engine.current.Load().disk
	for _, file := range []*dataFile{disk.runs[0].file, disk.recordFiles[0].file} {
		expected := readFile(t, fs, "storage/"+file.name)
		// The header, buckets, summary and parity, and the bounds between them.
		for _, percent := range []int{0, 40, 84, 85, 86, 87, 90, 93, 94, 95, 96} {
			for _, size := range []int{1, 2048} {
				flipBits(t, fs, "storage/"+file.name, percent, size)
				if requireRepairWithoutReplicas(t, engine); readFile(t, fs, "storage/"+file.name) != expected {
					t.Fatalf("file=%s differs after the repair of size=%d bytes at percent=%d", file.name, size, percent)
				}
			}
		}
	}
	requireNoError(t, load.compareEngine(t, engine, replayModel(load.log, load.position.Sequence)))

	flipBits(t, fs, "storage/"+disk.runs[0].file.name, 10, 3*disk.runs[0].ParitySize/2)
	if scrubErr, err := engine.Scrub(t.Context(), nil), engine.Repair(t.Context(), nil); scrubErr == nil || err == nil || engine.Damage() == nil {
		t.Errorf("Scrub() = %v and Repair() = %v for damage beyond the parity, expected it to remain", scrubErr, err)
	}
	requireNoError(t, engine.Close())
}

func TestUnreadableSectorOfARunIsRewritten(t *testing.T) {
	t.Parallel()
	var isUnreadable atomic.Bool
	engine, _ := openWithPackedFile(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if path.Ext(operation.Path) == runSuffix && operation.Offset < sectorSize {
			if operation.Kind == errorfs.OpFileWriteAt {
				isUnreadable.Store(false)
			} else if operation.Kind == errorfs.OpFileReadAt && isUnreadable.Load() {
				return syscall.EIO
			}
		}
		return nil
	})))
	isUnreadable.Store(true)
	requireRepairWithoutReplicas(t, engine)
	requireNoError(t, engine.Close())
}

func TestDamagedHeadersAreRepairedAfterARestart(t *testing.T) {
	options := newPaymentOptions(vfs.NewMem())
	engine := openEngine(t, options)
	newWorkload(0, 0).applyPayments(t, engine, 0, 100, time.Now())
	requireNoError(t, engine.Close())
	for _, file := range engine.current.Load().disk.listFiles() {
		flipBits(t, options.FS, "storage/"+file.name, 0, 1)
	}
	engine = openEngine(t, options)
	requireRepairWithoutReplicas(t, engine)
	requireNoError(t, engine.Close())
}

func TestValidateTableCoversTheOlderVersionsOfKeys(t *testing.T) {
	fs := vfs.NewMem()
	engine := openEngine(t, newPaymentOptions(fs))
	db, key := engine.catalog.db, []byte(encodeElementKey(nil))
	requireNoError(t, db.Set(key, []byte("older"), pebble.NoSync))
	snapshot := db.NewSnapshot()
	requireNoError(t, errors.Join(db.Set(key, []byte("newer"), pebble.NoSync), db.Flush()))
	requireNoError(t, db.Checkpoint("export"))
	files := readDirectory(t, fs, "export")
	requireNoError(t, errors.Join(snapshot.Close(), engine.Close()))
	maps.DeleteFunc(files, func(_, contents string) bool { return !strings.Contains(contents, "older") })
	if len(files) == 0 {
		t.Fatal("no table has the older version")
	}
	for name, contents := range files {
		for replacement, isValid := range map[string]bool{"older": true, "wrong": false} {
			if err := validateTable(t.Context(), vfs.NewMemFile([]byte(strings.Replace(contents, "older", replacement, 1)))); (err == nil) != isValid {
				t.Errorf("validateTable(%s) = %v with value=%s, expected valid=%t", name, err, replacement, isValid)
			}
		}
	}
}
