package storage

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
)

// applyToKeys writes value to the keys with indexes in [first, end).
func (w *workload) applyToKeys(t *testing.T, engine *Engine, kind writeset.Kind, first, end int, value []byte) {
	t.Helper()
	var builder writeset.Builder
	for index := first; index < end; index++ {
		builder.Add(writeset.Write{Kind: kind, Key: formatKey(index), Value: value})
		if builder.EndTransaction(); builder.Count() == 50 || index == end-1 {
			requireNoError(t, engine.Apply([]frame.Frame{w.appendTransactions(&builder)}))
			builder.Reset()
		}
	}
}

// waitUntilCompacted flushes, and waits until no background work is due.
func waitUntilCompacted(t testing.TB, engine *Engine) {
	t.Helper()
	requireNoError(t, engine.Flush())
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	requireNoError(t, engine.waitUntil(func(current *view) bool {
		file, err := engine.chooseFileToPack(current.disk)
		requireNoError(t, err)
		isSeparating := current.disk.version >= shard.FormatVersion3 && !current.disk.areValuesSeparate()
		return current.disk.schedule.nextNode == nil && file == nil && !isSeparating
	}))
}

func TestDeletedRecordsAndOverwrittenValuesAreReclaimed(t *testing.T) {
	options, load := newTestOptions(vfs.NewMem(), 0), newWorkload(0, 400)
	options.tuning.splitSize = 1 << 20
	engine := openEngine(t, options)
	load.applyToKeys(t, engine, writeset.PutRecord, 0, 400, make([]byte, 500))
	waitUntilCompacted(t, engine)
	fileCount := len(engine.current.Load().disk.recordFiles)
	load.applyToKeys(t, engine, writeset.Delete, 0, 399, nil)
	for round := range 4 * fanOut {
		load.applyToKeys(t, engine, writeset.Put, 0, 10, []byte{byte(round)})
		waitUntilCompacted(t, engine)
	}
	disk, entryCount := engine.current.Load().disk, 0
	for _, live := range disk.runs {
		entryCount += live.EntryCount
	}
	if fileCount < 5 || len(disk.recordFiles) != 1 || entryCount > 11*(fanOut-1) {
		t.Errorf("%d of %d record files and %d entries remain, expected 1 file and at most %d entries",
			len(disk.recordFiles), fileCount, entryCount, 11*(fanOut-1))
	}
	requireNoError(t, load.compareEngine(t, engine, replayModel(load.log, load.position.Sequence)))
	requireNoError(t, engine.Close())
	requireNoOrphans(t, engine)
}

func TestFiltersBeyondTheBudgetStayOnDisk(t *testing.T) {
	options, load := newTestOptions(vfs.NewMem(), 0).withSummaryBudget(false), newWorkload(0, 20_000)
	const summaryBudget = 10 << 10
	options.tuning.elementCacheSize -= summaryBudget
	engine := openEngine(t, options)
	load.applyToKeys(t, engine, writeset.PutRecord, 0, load.keyCount, []byte("record"))
	waitUntilCompacted(t, engine)
	requireNoError(t, engine.Close())

	engine = openEngine(t, options)
	metrics := engine.Metrics()
	if loaded := metrics.FilterBytes - metrics.UnloadedFilterBytes; loaded == 0 || loaded > summaryBudget || metrics.UnloadedFilterBytes == 0 {
		t.Errorf("Metrics() = %+v, expected some filters in memory, within %d bytes", metrics, summaryBudget)
	}
	requireNoError(t, load.compareEngine(t, engine, replayModel(load.log, load.position.Sequence)))
	requireNoError(t, engine.Close())
}

func TestFiltersRejectAbsentKeys(t *testing.T) {
	options, load := newTestOptions(vfs.NewMem(), 0), newWorkload(0, 20_000)
	engine := openEngine(t, options)
	load.applyToKeys(t, engine, writeset.PutRecord, 0, load.keyCount, []byte("record"))
	waitUntilCompacted(t, engine)
	current := engine.current.Load()
	var probeCount, falsePositiveCount int
	for index := range load.keyCount {
		hash := current.hasher.hashKey(formatKey(load.keyCount + index))
		path, _ := current.disk.trees[recordFamily].findPath(hash)
		probeCount += len(path)
		falsePositiveCount += len(current.disk.trees[recordFamily].appendCandidates(nil, hash, allKeys))
	}
	if probeCount == 0 || falsePositiveCount > probeCount/100 {
		t.Errorf("%d of %d probes were false positives, expected under 1%%", falsePositiveCount, probeCount)
	}
	requireNoError(t, engine.Close())
}

// requireCached checks that the cache holds value for nearly all keys of the workload.
func (w *workload) requireCached(t *testing.T, engine *Engine, value []byte) {
	t.Helper()
	current, err := engine.acquireView()
	requireNoError(t, err)
	defer current.release()
	hitCount := 0
	for index := range w.keyCount {
		key := formatKey(index)
		hash := current.hasher.hashKey(key)
		if actual, _ := current.cache.getSegment(hash).get(hash, key, current.sequence, nil); bytes.Equal(actual, value) {
			hitCount++
		}
	}
	if hitCount < w.keyCount*95/100 {
		t.Errorf("the cache holds %d of %d written keys, expected 95%%", hitCount, w.keyCount)
	}
}

func TestCacheGrowsWithoutReadsAndIsRefilledAtOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options, load := Options{FS: vfs.NewMem(), Directory: "storage", MemoryBudget: 8 << 20}, newWorkload(0, 10_000)
		engine := openEngine(t, options)
		load.applyTimedPayments(t, engine, 0, 0, 0)
		for _, value := range []string{"stale", "older", "newer"} {
			load.applyToKeys(t, engine, writeset.Put, 0, load.keyCount, []byte(value))
			synctest.Wait()
		}
		load.requireCached(t, engine, []byte("newer"))
		requireNoError(t, engine.Close())

		engine, unblock := openWithBlockedMaintenance(t, options)
		isWarmEarly := engine.IsWarm()
		if unblock(); isWarmEarly || !engine.IsWarm() {
			t.Errorf("IsWarm() = %t before the values were read and %t after, expected false and true", isWarmEarly, engine.IsWarm())
		}
		load.requireCached(t, engine, []byte("newer"))
		requireNoError(t, engine.Close())
	})
}

func TestCacheRegainsWhatItEvictedWhileItsGrowthLagged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options, load := Options{FS: vfs.NewMem(), Directory: "storage", MemoryBudget: 8 << 20}, newWorkload(0, 10_000)
		engine := openEngine(t, options)
		load.applyTimedPayments(t, engine, 0, 0, 0)
		waitUntilCompacted(t, engine)
		synctest.Wait()
		var builder writeset.Builder // The cache cannot grow within one frame.
		for index := range load.keyCount {
			builder.Add(writeset.Write{Kind: writeset.Put, Key: formatKey(index), Value: []byte("balance")})
			builder.EndTransaction()
		}
		requireNoError(t, engine.Apply([]frame.Frame{load.appendTransactions(&builder)}))
		synctest.Wait()
		load.requireCached(t, engine, []byte("balance"))
		requireNoError(t, engine.Close())
	})
}

// openWithBlockedMaintenance holds the first read of the cache's refill until unblock, which waits for the engine to be idle.
func openWithBlockedMaintenance(t *testing.T, options Options) (engine *Engine, unblock func()) {
	unblocked := make(chan struct{})
	options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && operation.Offset == fileHeaderSize && strings.HasSuffix(operation.Path, runSuffix) {
			<-unblocked
		}
		return nil
	}))
	engine = openEngine(t, options)
	synctest.Wait()
	return engine, func() {
		close(unblocked)
		synctest.Wait()
	}
}

func TestResizedCacheStillEvictsItsOldestEntry(t *testing.T) {
	hasher := keyHasher(0)
	previous, resized := newCacheSegment(cacheSetSize, nil), newCacheSegment(2*cacheSetSize, nil)
	defer previous.release()
	defer resized.release()
	value := make([]byte, cacheSetSize/3)
	previous.update(0, []byte("old"), value, true, 1)
	previous.update(0, []byte("new"), value, true, 2)
	previous.copyTo(resized, hasher)
	resized.update(0, []byte("newest"), value, true, 3)
	if hasOld, hasNew := resized.contains(0, []byte("old")), resized.contains(0, []byte("new")); hasOld || !hasNew {
		t.Errorf("has_old=%t has_new=%t, expected only the new entry", hasOld, hasNew)
	}
}

func TestCacheBorrowsOnlyMemoryThatFiltersDoNotNeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reservedSize, sharedSize = 16 << 10, 48 << 10
		options, load := newPaymentOptions(vfs.NewMem()), newWorkload(0, 2000)
		options.tuning.cacheSize, options.tuning.elementCacheSize = reservedSize, options.MemoryBudget-2*getMemtableSize(options.MemoryBudget)-sharedSize
		engine := openEngine(t, options)
		for _, step := range []struct{ recordCount, expectedSize int }{{0, 2 * reservedSize}, {16_000, reservedSize}} {
			load.applyToKeys(t, engine, writeset.PutRecord, load.keyCount, load.keyCount+step.recordCount, nil)
			for range 2 {
				load.applyToKeys(t, engine, writeset.Put, 0, load.keyCount, []byte("balance"))
				waitUntilCompacted(t, engine)
				synctest.Wait()
			}
			if actual := engine.current.Load().cache.getSize(); actual != step.expectedSize {
				t.Errorf("cache_size=%d after step=%+v", actual, step)
			}
		}
		requireNoError(t, engine.Close())
	})
}

func TestCacheSuccessorReceivesUpdatesAfterTheCopy(t *testing.T) {
	hasher := keyHasher(math.MaxUint64)
	previous, grown := newCacheSegment(4*cacheSetSize, nil), newCacheSegment(16*cacheSetSize, nil)
	defer previous.release()
	defer grown.release()
	update := func(key, value string, sequence gtid.Sequence) {
		previous.update(hasher.hashKey([]byte(key)), []byte(key), []byte(value), value != "", sequence)
	}
	for _, key := range []string{"unchanged", "overwritten", "deleted"} {
		update(key, "old", 1)
	}
	previous.successor = grown
	previous.copyTo(grown, hasher)
	update("overwritten", "new", 2)
	update("deleted", "", 2)
	for key, expected := range map[string]string{"unchanged": "old", "overwritten": "new", "deleted": ""} {
		if actual, _ := grown.get(hasher.hashKey([]byte(key)), []byte(key), 2, nil); string(actual) != expected {
			t.Errorf("successor has value=%q for key=%s, expected %q", actual, key, expected)
		}
	}
}

func TestApplyWaitsWhileCompactionIsBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Only compaction reads buckets here, and it does so at offsets above zero.
		unblocked := make(chan struct{})
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && operation.Offset > 0 && strings.HasSuffix(operation.Path, runSuffix) {
				<-unblocked
			}
			return nil
		}))
		engine, load, expected := openEngine(t, newTestOptions(fs, 0)), newWorkload(0, 300), newModel()
		var applier sync.WaitGroup
		applier.Go(func() { load.applyFrames(t, engine, expected, 600) })
		time.Sleep(time.Minute)
		if metrics := engine.Metrics(); metrics.RunCount != stallBacklog || metrics.CompactionDebtBytes == 0 {
			t.Errorf("Metrics() = %+v, expected run_count=%d and compaction debt", metrics, stallBacklog)
		}
		close(unblocked)
		applier.Wait()
		if stallSeconds := engine.Metrics().StallSeconds; stallSeconds < time.Minute.Seconds() {
			t.Errorf("stall_seconds=%g, expected the minute for which compaction was blocked", stallSeconds)
		}
		requireNoError(t, load.compareEngine(t, engine, expected))
		requireNoError(t, engine.Close())
	})
}

func TestExportedFilesNeverChange(t *testing.T) {
	options, load := newTestOptions(vfs.NewMem(), 0), newWorkload(0, 10)
	engine := openEngine(t, options)
	readExport := func() (contents [][]byte) {
		names, err := fsutil.ListSorted(options.FS, "export")
		requireNoError(t, err)
		for _, name := range names {
			data, err := fsutil.ReadFile(options.FS, options.FS.PathJoin("export", name))
			requireNoError(t, err)
			contents = append(contents, data)
		}
		return contents
	}
	load.applyToKeys(t, engine, writeset.PutRecord, 0, 5, []byte("record"))
	_, err := engine.Export("export")
	requireNoError(t, err)
	expected := readExport()
	load.applyToKeys(t, engine, writeset.PutRecord, 5, 10, []byte("record"))
	requireNoError(t, engine.Close())
	if !slices.EqualFunc(readExport(), expected, bytes.Equal) {
		t.Error("an exported file changed when the engine flushed more records")
	}
}

func TestFrameLargerThanTheMemtable(t *testing.T) {
	options, load := newTestOptions(vfs.NewMem(), 0), newWorkload(0, 10)
	engine := openEngine(t, options)
	value := bytes.Repeat([]byte("0123456789abcdef"), 100_000)
	for _, kind := range []writeset.Kind{writeset.Put, writeset.PutRecord, writeset.PutElement} {
		load.applyToKeys(t, engine, kind, int(kind), int(kind)+1, value)
	}
	requireNoError(t, engine.Close())
	engine = openEngine(t, options)
	requireNoError(t, load.compareEngine(t, engine, replayModel(load.log, load.position.Sequence)))
	requireNoError(t, engine.Close())
}

func TestDurableAdvancesWithoutFurtherWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, load := openEngine(t, newTestOptions(vfs.NewMem(), 0)), newWorkload(0, 10)
		for range 3 {
			time.Sleep(time.Minute)
			load.applyFrames(t, engine, newModel(), 1)
			time.Sleep(engine.options.tuning.flushInterval)
			synctest.Wait()
			if engine.Durable() != load.position.Sequence {
				t.Errorf("Durable() = %d after the flush interval, expected %d", engine.Durable(), load.position.Sequence)
			}
		}
		requireNoError(t, engine.Close())
	})
}

func TestCloseInterruptsChecksumAndRefusesLaterCalls(t *testing.T) {
	engine, load := openEngine(t, newTestOptions(vfs.NewMem(), 0)), newWorkload(0, 100)
	load.applyFrames(t, engine, newModel(), 20)
	snapshot, err := engine.NewSnapshot()
	requireNoError(t, err)
	closed := make(chan error)
	go func() { closed <- engine.Close() }()
	for err == nil {
		_, err = snapshot.Checksum(t.Context())
	}
	requireNoError(t, errors.Join(snapshot.Close(), <-closed))

	_, _, getErr := engine.Get(nil, nil)
	_, exportErr := engine.Export("export")
	for name, err := range map[string]error{
		"Checksum": err, "Get": getErr, "Export": exportErr, "Flush": engine.Flush(), "Close": engine.Close(),
		"Apply": engine.Apply([]frame.Frame{load.generateFrame()}),
	} {
		if !errors.Is(err, ErrClosed) {
			t.Errorf("%s: err=%v, expected ErrClosed", name, err)
		}
	}
}
