package storage

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

// The crashes fall inside flushes, compactions and removals of files.
func TestCrashBeforeAnyWriteRecoversAPrefix(t *testing.T) {
	t.Parallel()
	type crash struct {
		fs      *vfs.MemFS
		durable gtid.Sequence
	}
	var (
		mutex   sync.Mutex
		crashes []crash
		running atomic.Pointer[Engine]
	)
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && random.IntN(4) == 0 {
			var durable gtid.Sequence
			if engine := running.Load(); engine != nil {
				durable = engine.Durable()
			}
			crashes = append(crashes, crash{memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}), durable})
		}
		return nil
	}))
	load, expected := newWorkload(1, 150), newModel()
	load.hasExpiry = true
	running.Store(openEngine(t, newTestOptions(fs, 0)))
	load.applyFrames(t, running.Load(), expected, 100)
	load.startTimedWrites()
	load.applyFrames(t, running.Load(), expected, 40)
	waitUntilCompacted(t, running.Load())
	requireNoError(t, running.Load().Close())

	for index, crashed := range crashes {
		engine := openEngine(t, newTestOptions(crashed.fs, 0))
		if engine.AppliedSequence() < crashed.durable {
			t.Errorf("crash %d: AppliedSequence() = %d, expected at least durable=%d", index, engine.AppliedSequence(), crashed.durable)
		}
		if index%8 == 0 {
			load.compareAndReplay(t, engine)
		}
		requireNoError(t, load.compareEngine(t, engine, replayModel(load.log, engine.AppliedSequence())))
		requireNoError(t, engine.Close())
	}
}

func TestDamagedFileNeverGivesAWrongAnswer(t *testing.T) {
	t.Parallel()
	pristine, load, expected := vfs.NewCrashableMem(), newWorkload(2, 150), newModel()
	load.hasExpiry = true
	options := newTestOptions(pristine, 0)
	engine := openEngine(t, options)
	load.applyFrames(t, engine, expected, 100)
	waitUntilCompacted(t, engine)
	requireNoError(t, engine.Close())
	names, err := fsutil.ListSorted(pristine, options.Directory)
	requireNoError(t, err)

	damages := map[string]func([]byte) []byte{
		"bit flip": func(contents []byte) []byte {
			contents[load.random.IntN(len(contents))] ^= 1 << load.random.IntN(8)
			return contents
		},
		"truncation": func(contents []byte) []byte { return contents[:load.random.IntN(len(contents))] },
		"removal":    nil,
	}
	for _, name := range names {
		for index, kind := range []string{"removal", "truncation", "bit flip", "bit flip", "bit flip", "bit flip"} {
			fs := pristine.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: load.random})
			path := fs.PathJoin(options.Directory, name)
			contents, err := fsutil.ReadFile(fs, path)
			requireNoError(t, err)
			requireNoError(t, fs.Remove(path))
			if damage := damages[kind]; damage != nil && len(contents) > 0 {
				requireNoError(t, fsutil.WriteFile(fs, path, damage(contents)))
			}
			// Every other trial keeps the summaries on disk.
			err = load.openAndCompare(t, newTestOptions(fs, 0).withSummaryBudget(index%2 == 0))
			isAlwaysRead := strings.HasSuffix(name, recordSuffix) || strings.HasSuffix(name, packedSuffix) || strings.HasSuffix(name, runSuffix)
			if !errors.Is(err, ErrCorrupt) && (err != nil || isAlwaysRead) {
				t.Errorf("%s of file=%s: err=%v, expected ErrCorrupt", kind, name, err)
			}
		}
	}
}

// openAndCompare checks that an engine holds a prefix of the log. A damaged
// tail of Pebble's manifest looks like a crash, and so shortens the prefix.
func (w *workload) openAndCompare(t *testing.T, options Options) error {
	t.Helper()
	engine, err := Open(options)
	if err != nil {
		return err
	}
	err = w.compareEngine(t, engine, replayModel(w.log, engine.AppliedSequence()))
	if errors.Is(err, ErrCorrupt) && engine.Damage() == nil {
		t.Errorf("Damage() = nil after %v, expected that damage", err)
	}
	return errors.Join(cmp.Or(err, engine.Damage(), engine.Scrub(t.Context(), nil)), engine.Close())
}

func TestWriteErrorStopsTheEngineAndLosesNothingDurable(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{runSuffix, recordSuffix, ".sst"} {
		for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSyncData} {
			t.Run(fmt.Sprint(suffix, "/", kind), func(t *testing.T) {
				var isFull atomic.Bool
				memory, load, expected := vfs.NewMem(), newWorkload(3, 150), newModel()
				engine := openEngine(t, newTestOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if isFull.Load() && operation.Kind == kind && strings.HasSuffix(operation.Path, suffix) {
						return syscall.ENOSPC
					}
					return nil
				})), 0))
				load.applyFrames(t, engine, expected, 40)
				isFull.Store(true)
				var err error
				for range 200 {
					load.generateFrame()
					if err = engine.Apply(load.log[len(load.log)-1:]); err != nil {
						break
					}
				}
				if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrCorrupt) {
					t.Errorf("Apply() = %v, expected ENOSPC", err)
				}
				requireNoError(t, load.compareReader(engine, replayModel(load.log, engine.AppliedSequence())))
				durable := engine.Durable()
				if err := engine.Close(); !errors.Is(err, syscall.ENOSPC) {
					t.Errorf("Close() = %v, expected ENOSPC", err)
				}

				engine = openEngine(t, newTestOptions(memory, 0))
				if engine.AppliedSequence() < durable {
					t.Errorf("AppliedSequence() = %d after reopening, expected at least durable=%d", engine.AppliedSequence(), durable)
				}
				load.compareAndReplay(t, engine)
				requireNoError(t, engine.Close())
			})
		}
	}
}

// Pebble retries a failed flush or compaction forever, and its write stalls
// cannot be cancelled. A stalled engine would block Close, and with it D5.
func TestWriteErrorInterruptsABatchLargerThanPebblesMemtable(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	engine := openEngine(t, newTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	})), 0))
	isFull.Store(true)
	var builder writeset.Builder
	builder.PutElement([]byte("large"), make([]byte, 1<<20))
	builder.EndTransaction()
	requireNoError(t, engine.Apply([]frame.Frame{newWorkload(1, 1).appendTransactions(&builder)}))
	if err := engine.Close(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("Close() = %v, expected ENOSPC", err)
	}
}

func TestOpenRefusesAnotherFormatVersion(t *testing.T) {
	options := newTestOptions(vfs.NewMem(), 0)
	engine := openEngine(t, options)
	requireNoError(t, errors.Join(engine.catalog.db.Set([]byte(versionKey), []byte("5"), pebble.NoSync), engine.catalog.db.Flush(), engine.Close()))
	if _, err := Open(options); err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), `format_version="5"`) {
		t.Errorf("Open() = %v, expected an error that names the version and is not ErrCorrupt", err)
	}
}

// requireNoOrphans checks that a closed engine has left only the files that its catalog lists.
func requireNoOrphans(t *testing.T, closed *Engine) {
	t.Helper()
	var expected []string
	for _, file := range closed.current.Load().disk.listFiles() {
		expected = append(expected, file.name)
	}
	actual, err := closed.files.listDataFiles()
	requireNoError(t, err)
	if !slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(expected))) {
		t.Errorf("directory holds files=%v, expected %v", actual, expected)
	}
}

// superviseWithFault returns an engine whose operations of kind on files with suffix fail with
// fault while isFailing is set, and the channel that receives the result of Supervise.
func superviseWithFault(t *testing.T, kind errorfs.OpKind, suffix string, fault error, isFailing *atomic.Bool) (*Engine, <-chan error) {
	engine := openEngine(t, newTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == kind && strings.HasSuffix(operation.Path, suffix) {
			return fault
		}
		return nil
	})), 0))
	failure := make(chan error, 1)
	go func() { failure <- engine.Supervise(t.Context()) }()
	synctest.Wait()
	return engine, failure
}

func TestFlushWaitsForSpaceOnAFullDisk(t *testing.T) {
	for _, suffix := range []string{runSuffix, recordSuffix, tableSuffix} {
		for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite} {
			synctest.Test(t, func(t *testing.T) {
				var isFull atomic.Bool
				engine, failure := superviseWithFault(t, kind, suffix, syscall.ENOSPC, &isFull)
				load, expected := newWorkload(3, 150), newModel()
				isFull.Store(true)
				load.applyFrames(t, engine, expected, 3)
				time.Sleep(time.Minute)
				if engine.Durable() != 0 || len(failure) > 0 {
					t.Errorf("suffix=%s kind=%v: durable=%d failure_count=%d on a full disk, expected 0 and 0", suffix, kind, engine.Durable(), len(failure))
				}
				isFull.Store(false)
				load.applyFrames(t, engine, expected, 50)
				requireNoError(t, errors.Join(load.compareEngine(t, engine, expected), engine.Close()))
			})
		}
	}
}

func TestFailedSyncIsReportedWithoutAFurtherApply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		engine, failure := superviseWithFault(t, errorfs.OpFileSyncData, runSuffix, syscall.ENOSPC, &isFailing)
		isFailing.Store(true)
		newWorkload(3, 150).applyFrames(t, engine, newModel(), 3)
		for name, err := range map[string]error{"Supervise": <-failure, "Close": engine.Close()} {
			if !errors.Is(err, syscall.ENOSPC) {
				t.Errorf("%s() = %v, expected ENOSPC", name, err)
			}
		}
	})
}
