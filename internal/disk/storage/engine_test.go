package storage

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
)

var seedCount = flag.Uint64("seeds", 14, "seeds in TestEngineMatchesModelAcrossCrashes")

// newTestOptions returns sizes at which a little data builds a deep tree. The
// variant selects hash collisions, and whether summaries fit in memory.
func newTestOptions(fs vfs.FS, variant uint64) Options {
	options := Options{FS: fs, Directory: "node/storage", MemoryBudget: MinMemoryBudget}
	options.tuning = tuning{memtableSize: 24 << 10, splitSize: 8 << 10, recordFileSize: 4 << 10, cacheSize: 4 << 10}
	options.tuning.keyHasher = []keyHasher{math.MaxUint64, 0xff << 56, math.MaxUint64, 0xf0<<56 | 0x3f}[variant%4]
	return options.withSummaryBudget(variant%3 != 2)
}

// withSummaryBudget gives all spare memory to Pebble's cache unless hasBudget.
func (o Options) withSummaryBudget(hasBudget bool) Options {
	if !hasBudget {
		o.tuning.elementCacheSize = o.MemoryBudget - int64(2*o.tuning.memtableSize+o.tuning.cacheSize)
	}
	return o
}

func TestEngineMatchesModelAcrossCrashes(t *testing.T) {
	t.Parallel()
	runSeed := func(seed uint64, version shard.FormatVersion) {
		newOptions := func(fs vfs.FS) Options {
			options := newTestOptions(fs, seed)
			options.GetFormatVersion = func() shard.FormatVersion { return version }
			return options
		}
		t.Run(fmt.Sprintf("seed=%d,version=%d", seed, version), func(t *testing.T) {
			t.Parallel()
			fs, load, expected := vfs.NewCrashableMem(), newWorkload(seed, 600), newModel()
			load.hasExpiry = seed%5 != 0
			engine := openEngine(t, newOptions(fs))
			for round := range 15 {
				if round == int(seed%7)*3 {
					load.startTimedWrites()
				}
				load.applyFrames(t, engine, expected, 1+load.random.IntN(60))
				switch load.random.IntN(6) {
				case 0:
					requireNoError(t, engine.Close())
					engine = openEngine(t, newOptions(fs))
				case 1:
					requireNoError(t, engine.Flush())
					if engine.Durable() != load.position.Sequence {
						t.Fatalf("Durable() = %d after Flush, expected %d", engine.Durable(), load.position.Sequence)
					}
				case 2, 3:
					durable := engine.Durable()
					fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * load.random.IntN(3), RNG: load.random})
					requireNoError(t, engine.Close())
					engine = openEngine(t, newOptions(fs))
					if engine.AppliedSequence() < durable {
						t.Fatalf("AppliedSequence() = %d after a crash, expected at least durable=%d", engine.AppliedSequence(), durable)
					}
					load.compareAndReplay(t, engine)
				}
				requireNoError(t, load.compareEngine(t, engine, expected))
			}
			requireNoError(t, engine.Close())
		})
	}
	for seed := range *seedCount {
		runSeed(seed, shard.FormatVersion1)
		if seed%8 >= 4 {
			runSeed(seed, shard.MaxFormatVersion)
		}
	}
}

// compareAndReplay checks that engine holds exactly a prefix of the log, then applies the rest.
func (w *workload) compareAndReplay(t *testing.T, engine *Engine) {
	t.Helper()
	applied := engine.AppliedSequence()
	requireNoError(t, w.compareEngine(t, engine, replayModel(w.log, applied)))
	requireNoError(t, engine.Apply(slices.DeleteFunc(slices.Clone(w.log), func(f frame.Frame) bool { return f.FirstSequence() <= applied })))
}

func TestViewAndSnapshotIgnoreLaterWrites(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		load, expected := newWorkload(seed, 400), newModel()
		load.hasExpiry = true
		engine := openEngine(t, newTestOptions(vfs.NewMem(), seed))
		for range 2 {
			load.applyFrames(t, engine, expected, 100)
			if seed >= 2 {
				load.startTimedWrites()
			}
			captured := replayModel(load.log, engine.AppliedSequence())
			snapshot, err := engine.NewSnapshot()
			requireNoError(t, err)
			requireNoError(t, engine.View(func(reader Reader) error {
				load.applyFrames(t, engine, expected, 3)
				requireNoError(t, load.compareReader(reader, captured))
				load.applyFrames(t, engine, expected, 150)
				return load.compareReader(reader, captured)
			}))
			requireNoError(t, compareAndCloseSnapshot(t, snapshot, captured))
			requireNoError(t, load.compareEngine(t, engine, expected))
		}
		requireNoError(t, engine.Close())
	}
}

func TestExportBesideApplyIsAnIndependentPrefix(t *testing.T) {
	t.Parallel()
	fs, load, expected := vfs.NewCrashableMem(), newWorkload(1, 500), newModel()
	load.hasExpiry = true
	engine := openEngine(t, newTestOptions(fs, 0))
	for round := range 5 {
		if round == 2 {
			load.startTimedWrites()
		}
		load.applyFrames(t, engine, expected, 100)
		options, before := newTestOptions(fs, 0), engine.Applied()
		options.Directory = fmt.Sprint("node/export", round)
		var applier sync.WaitGroup
		applier.Go(func() { load.applyFrames(t, engine, expected, 100) })
		checkpoint, err := engine.Export(options.Directory)
		applier.Wait()
		requireNoError(t, err)

		options.FS = fs.CrashClone(vfs.CrashCloneCfg{})
		exported := openEngine(t, options)
		if actual := exported.Applied().Position(); actual != checkpoint.Position() || actual.Sequence < before.Position().Sequence {
			t.Fatalf("export opens at %s, expected checkpoint=%s, at or after %s", actual, checkpoint.Position(), before.Position())
		}
		requireNoError(t, exported.Close())

		// Writing to the copy must not disturb the files that it shares with the source.
		options.FS = fs
		exported = openEngine(t, options)
		load.compareAndReplay(t, exported)
		requireNoError(t, load.compareEngine(t, exported, expected))
		requireNoError(t, exported.Close())
		requireNoError(t, load.compareEngine(t, engine, expected))
	}
	requireNoError(t, engine.Close())
}

func TestApplyRejectsInvalidFrames(t *testing.T) {
	load := newWorkload(1, 10)
	first, second := load.generateFrame(), load.generateFrame()
	malformed := frame.Build(first.Position(), frame.Header{Kind: frame.KindTransactions, Epoch: 1, Count: 1},
		[]byte{byte(writeset.Put), 1, 'k', 1, 'v', 0xff})
	for name, frames := range map[string][]frame.Frame{"gap": {second}, "repeat": {first, first}, "malformed": {first, malformed}} {
		engine := openEngine(t, newTestOptions(vfs.NewMem(), 0))
		err := engine.Apply(frames)
		_, found, _ := engine.Get([]byte("k"), nil)
		if err == nil || found || engine.AppliedSequence() > first.Position().Sequence {
			t.Errorf("%s: err=%v found=%t applied=%d; expected an error and no effect", name, err, found, engine.AppliedSequence())
		}
		_ = engine.Close() // May repeat the error.
	}
}

// Transaction n writes n to counter n%counterCount, to a new record and to an
// element, so a reader can tell exactly which prefix it sees.
func TestConcurrentReadersSeeOnePrefix(t *testing.T) {
	const counterCount, transactionCount = 700, 10_000
	engine := openEngine(t, newTestOptions(vfs.NewMem(), 0))
	readInteger := func(get func(key, buffer []byte) ([]byte, bool, error), key []byte) int {
		value, _, err := get(key, nil)
		if err != nil {
			t.Error(err)
		}
		integer, _ := strconv.Atoi(string(value))
		return integer
	}
	formatRecordKey := func(sequence int) []byte { return fmt.Append(nil, "record:", sequence) }
	checkPrefix := func(reader Reader) error {
		last := readInteger(reader.GetElement, []byte("last"))
		sequence := max(last-rand.IntN(counterCount), 0)
		counter, record := readInteger(reader.Get, formatKey(sequence%counterCount)), readInteger(reader.Get, formatRecordKey(sequence))
		if later := readInteger(reader.Get, formatRecordKey(last+1)); counter != sequence || record != sequence || later != 0 {
			return fmt.Errorf("view at last=%d has counter=%d record=%d later=%d; expected %d, %d, 0", last, counter, record, later, sequence, sequence)
		}
		return nil
	}
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for !isDone.Load() && !t.Failed() {
				sequence := max(int(engine.AppliedSequence())-rand.IntN(counterCount), 0)
				if counter := readInteger(engine.Get, formatKey(sequence%counterCount)); counter < sequence {
					t.Errorf("Get returned counter=%d after sequence=%d was applied", counter, sequence)
				}
				if err := engine.View(checkPrefix); err != nil {
					t.Error(err)
				}
			}
		})
	}
	load := newWorkload(0, 0)
	var builder writeset.Builder
	var err error
	for sequence := 1; sequence <= transactionCount && err == nil; sequence++ {
		value := strconv.AppendInt(nil, int64(sequence), 10)
		builder.Put(formatKey(sequence%counterCount), value)
		builder.PutRecord(formatRecordKey(sequence), value)
		builder.PutElement([]byte("last"), value)
		builder.EndTransaction()
		if sequence%5 == 0 {
			err = engine.Apply([]frame.Frame{load.appendTransactions(&builder)})
			builder.Reset()
		}
	}
	isDone.Store(true)
	readers.Wait()
	requireNoError(t, errors.Join(err, engine.Close()))
}
