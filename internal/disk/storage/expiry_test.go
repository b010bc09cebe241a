package storage

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

func newPaymentOptions(fs vfs.FS) Options {
	return Options{FS: fs, Directory: "storage", MemoryBudget: 4 << 20, tuning: tuning{splitSize: 64 << 10, recordFileSize: 512 << 10}}
}

// applyPayments writes one record of a payment's size for each index in [first, end).
func (w *workload) applyPayments(t *testing.T, engine *Engine, first, end int, frameTime time.Time) {
	t.Helper()
	var builder writeset.Builder
	for index := first; index < end; index++ {
		builder.PutRecord(formatKey(index), formatRecord(w.position.Sequence+gtid.Sequence(builder.Count())+1, make([]byte, 155)))
		if builder.EndTransaction(); builder.Count() == 100 || index == end-1 {
			header := frame.Header{Kind: frame.KindTransactions, Epoch: 1, Count: builder.Count(), Time: frameTime}
			requireNoError(t, engine.Apply([]frame.Frame{w.appendFrame(header, builder.Bytes())}))
			builder.Reset()
		}
	}
}

func (w *workload) applyHorizon(t *testing.T, engine *Engine, horizon gtid.Sequence) {
	t.Helper()
	var builder writeset.Builder
	builder.AdvanceHorizon(horizon)
	builder.EndTransaction()
	requireNoError(t, engine.Apply([]frame.Frame{w.appendTransactions(&builder)}))
}

func TestRemovedPaymentsFreeTheirSpaceWithoutFurtherWrites(t *testing.T) {
	t.Parallel()
	const paymentCount = 20_000
	deleteEvery := func(step int) func(*testing.T, *workload, *Engine) {
		return func(t *testing.T, load *workload, engine *Engine) {
			for index := 0; index < paymentCount; index += step {
				load.applyToKeys(t, engine, writeset.ExpireRecord, index, index+1, nil)
			}
		}
	}
	expireUpTo := func(horizon gtid.Sequence) func(*testing.T, *workload, *Engine) {
		return func(t *testing.T, load *workload, engine *Engine) { load.applyHorizon(t, engine, horizon) }
	}
	for _, testCase := range []struct {
		name       string
		remove     func(*testing.T, *workload, *Engine)
		maxPercent uint64
	}{
		{"delete all", deleteEvery(1), 13},
		// A file that is packed before all deletions are known may keep 1/garbageShare of garbage.
		{"delete every second", deleteEvery(2), 58 * garbageShare / (garbageShare - 1)},
		{"expire all", expireUpTo(paymentCount), 17},
		{"expire the older half", expireUpTo(paymentCount / 2), 72},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			engine, load := openEngine(t, newPaymentOptions(vfs.NewMem())), newWorkload(0, paymentCount)
			load.applyPayments(t, engine, 0, paymentCount, time.Now())
			waitUntilCompacted(t, engine)
			before := engine.Metrics().DiskBytes
			testCase.remove(t, load, engine)
			waitUntilCompacted(t, engine)
			after := engine.Metrics().DiskBytes
			if t.Logf("disk_bytes fell from %d to %d", before, after); after*100 > before*testCase.maxPercent {
				t.Errorf("expected at most %d%% to remain", testCase.maxPercent)
			}
			requireNoError(t, load.compareEngine(t, engine, replayModel(load.log, load.position.Sequence)))
			requireNoError(t, engine.Close())
			requireNoOrphans(t, engine)
		})
	}
}

func TestFewDeletionsInALargeTreeFreeTheirSpace(t *testing.T) {
	t.Parallel()
	const paymentCount, deletionCount = 60_000, 60_000 / deletionShare / 2
	options := newPaymentOptions(vfs.NewMem())
	options.tuning.recordFileSize = 256 << 10
	engine, load := openEngine(t, options), newWorkload(0, 2*deletionCount)
	load.applyPayments(t, engine, 0, paymentCount, time.Now())
	waitUntilCompacted(t, engine)
	getDataSize := func() (size int64) { // DiskBytes includes the catalog, which compacts at its own times.
		disk := engine.current.Load().disk
		for _, run := range disk.runs {
			size += run.getFileSize()
		}
		for _, file := range disk.recordFiles {
			size += file.getFileSize()
		}
		return size
	}
	before := getDataSize()
	load.applyToKeys(t, engine, writeset.ExpireRecord, 0, deletionCount, nil)
	waitUntilCompacted(t, engine)
	if freedSize := (before - getDataSize()) / deletionCount; freedSize < 130 {
		t.Errorf("each deletion has freed %d bytes, expected at least 130", freedSize)
	}
	requireNoError(t, load.compareEngine(t, engine, replayModel(load.log, load.position.Sequence)))
	requireNoError(t, engine.Close())
}

func TestFormatVersionRisesOnlyWithAnExpiry(t *testing.T) {
	engine, load := openEngine(t, newPaymentOptions(vfs.NewMem())), newWorkload(0, 6000)
	requireState := func(expectedVersion string, expectedPacked bool) {
		t.Helper()
		waitUntilCompacted(t, engine)
		disk := engine.current.Load().disk
		version, _, err := pebbleReader{engine.catalog.db}.getElement(versionKey, nil)
		if isPacked := disk.recordFiles[0].isPacked(); err != nil || string(version) != expectedVersion || isPacked != expectedPacked {
			t.Fatalf("version=%s is_packed=%t err=%v, expected %s, %t", version, isPacked, err, expectedVersion, expectedPacked)
		}
		requireNoError(t, load.compareEngine(t, engine, replayModel(load.log, load.position.Sequence)))
	}
	load.applyPayments(t, engine, 0, load.keyCount, time.Now())
	load.applyToKeys(t, engine, writeset.Delete, 100, 2000, nil)
	requireState("1", false)

	// The first release kept no lists of garbage.
	requireNoError(t, engine.changeDisk(func(_ *diskContents, batch *pebble.Batch) error {
		return batch.DeleteRange([]byte(garbagePrefix), []byte(getPrefixRange(garbagePrefix).end), nil)
	}))
	load.applyHorizon(t, engine, 500)
	requireState("2", true)
	requireNoError(t, engine.Close())
}

func TestFindHorizonNeverPassesAYoungRecord(t *testing.T) {
	options, load, now := newPaymentOptions(vfs.NewMem()), newWorkload(0, 0), time.Now()
	engine := openEngine(t, options)
	// The second primary's clock is far ahead, and the fifth's far behind.
	for index, ageHours := range []int{9, -1000, 7, 5, 1000, 3} {
		requireNoError(t, engine.Close())
		engine = openEngine(t, options)
		load.applyPayments(t, engine, 10*index, 10*index+10, now.Add(-time.Duration(ageHours)*time.Hour))
	}
	for retentionHours, expected := range map[int]gtid.Sequence{10: 0, 8: 10, 6: 30, 4: 50, 2: 60} {
		if actual, err := engine.FindHorizon(now.Add(-time.Duration(retentionHours)*time.Hour), now); actual != expected || err != nil {
			t.Errorf("FindHorizon(%d hours ago) = %d, %v; expected %d", retentionHours, actual, err, expected)
		}
	}
	load.applyHorizon(t, engine, 60)
	if actual, err := engine.FindHorizon(time.Now(), time.Now()); actual != 0 || err != nil || engine.Horizon() != 60 {
		t.Errorf("FindHorizon() = %d, %v at horizon=%d; expected nothing more to expire at 60", actual, err, engine.Horizon())
	}
	requireNoError(t, engine.Close())
}

// formatCollidingKey returns keys with one XXH3 hash: their first word cancels
// the first word of its default secret, so the second is multiplied by zero.
func formatCollidingKey(index int) []byte {
	return fmt.Appendf([]byte("\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe"), "%08d{tag}payment:key", index)
}

func TestCollidingKeysStayCorrectAndAreLimited(t *testing.T) {
	engine, load := openEngine(t, newPaymentOptions(vfs.NewMem())), newWorkload(0, 0)
	for index := range maxCollisionCount {
		if _, found, err := engine.Get(formatCollidingKey(index), nil); found || err != nil {
			t.Fatalf("Get(key %d) = %t, %v before it was written", index, found, err)
		}
		var builder writeset.Builder
		if builder.PutRecord(formatCollidingKey(index), []byte{1, byte(index)}); index%2 == 0 {
			builder.ExpireRecord(formatCollidingKey(index))
		}
		builder.EndTransaction()
		if requireNoError(t, engine.Apply([]frame.Frame{load.appendTransactions(&builder)})); index%10 == 0 {
			waitUntilCompacted(t, engine)
		}
	}
	for index := range maxCollisionCount {
		expected := []string{writeset.ExpiredValue, string([]byte{1, byte(index)})}[index%2]
		if actual, _, err := engine.Get(formatCollidingKey(index), nil); string(actual) != expected || err != nil {
			t.Errorf("Get(key %d) = %q, %v; expected %q", index, actual, err, expected)
		}
	}
	if _, _, err := engine.Get(formatCollidingKey(maxCollisionCount), nil); !errors.Is(err, ErrHashCollisions) {
		t.Errorf("Get of one more colliding key: err=%v, expected ErrHashCollisions", err)
	}
	requireNoError(t, engine.Close())
}
