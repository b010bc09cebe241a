package storage

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
)

func formatTimedKey(keyTime writeset.KeyTime) []byte {
	return fmt.Appendf(nil, "%08x-%04x-7000-8000-000000000000", int64(keyTime>>16), int64(keyTime&0xffff))
}

// timedWorkload generates every series of writes to a key that commands can commit
// from format version 2 on. Any kind of write may go to a key that has a time.
type timedWorkload struct {
	*workload
	now, horizon writeset.KeyTime
	lastKinds    map[string]writeset.Kind
}

func (w *workload) startTimedWrites() {
	if w.timed != nil {
		return
	}
	w.hasExpiry, w.timed = true, &timedWorkload{workload: w, lastKinds: map[string]writeset.Kind{}}
	state := replayModel(w.log, w.position.Sequence)
	for key := range state.keys {
		if w.timed.lastKinds[key] = writeset.Put; state.isRecord[key] {
			w.timed.lastKinds[key] = writeset.PutRecord
		}
	}
	for key := range state.expired {
		w.timed.lastKinds[key] = writeset.ExpireRecord
	}
}

func (w *timedWorkload) addWrite(builder *writeset.Builder, sequence gtid.Sequence) {
	if w.now += writeset.KeyTime(w.random.IntN(3) / 2); w.random.IntN(60) == 0 {
		horizon := max(w.now-writeset.KeyTime(w.random.IntN(400)), 0)
		builder.AdvanceTimeHorizon(horizon)
		w.horizon = max(w.horizon, horizon)
	}
	keyTime := max(w.now-writeset.KeyTime(w.random.IntN(1<<w.random.IntN(10))), 0)
	key, creations := formatTimedKey(keyTime), []writeset.Kind{writeset.Put, writeset.PutRecord}
	if index := w.random.IntN(2 * w.keyCount); index < w.keyCount {
		key, creations = formatKey(index), creations[:1+index%2]
	} else if keyTime >= w.horizon {
		creations = append(creations, writeset.PutTimedRecord, writeset.PutTimedRecord, writeset.PutTimedRecord)
	}
	// A second write meets the first in the memtable.
	for range 1 + w.random.IntN(4)/3 {
		kinds := creations
		switch last := w.lastKinds[string(key)]; {
		case last == writeset.Put:
			kinds = []writeset.Kind{writeset.Put, writeset.Delete}
		case last == writeset.PutRecord || last == writeset.ExpireRecord:
			kinds = []writeset.Kind{writeset.ExpireRecord}
		case last >= writeset.PutTimedRecord && keyTime >= w.horizon:
			kinds = []writeset.Kind{writeset.ExpireTimedRecord}
		}
		w.lastKinds[string(key)] = kinds[w.random.IntN(len(kinds))]
		builder.Add(writeset.Write{Kind: w.lastKinds[string(key)], Key: key, Value: formatRecord(sequence, w.generateValue())})
	}
}

// applyTimedPayments writes a timed record and one of 100 balances for each time in [first, end).
func (w *workload) applyTimedPayments(t *testing.T, engine *Engine, first, end, horizon writeset.KeyTime) {
	t.Helper()
	var builder writeset.Builder
	for keyTime := first; keyTime < end; keyTime++ {
		builder.PutTimedRecord(formatTimedKey(keyTime), formatRecord(w.position.Sequence+gtid.Sequence(builder.Count())+1, make([]byte, 140)))
		builder.Put(formatKey(int(keyTime%100)), []byte("balance"))
		builder.EndTransaction()
	}
	builder.AdvanceTimeHorizon(max(horizon, 0))
	builder.EndTransaction()
	requireNoError(t, engine.Apply([]frame.Frame{w.appendTransactions(&builder)}))
}

func TestTimedPaymentsReachASteadyStateAndLeaveNothing(t *testing.T) {
	t.Parallel()
	const flushSize, retention = 200, 2000
	engine, load := openEngine(t, newPaymentOptions(vfs.NewMem())), newWorkload(0, 100)
	type usage struct{ fileCount, diskSize, summarySize int64 }
	measureUsage := func() (total usage) {
		waitUntilCompacted(t, engine)
		disk := engine.current.Load().disk
		for _, live := range disk.runs {
			if live.Family != valueFamily {
				total = usage{total.fileCount + 1, total.diskSize + live.getFileSize(), total.summarySize + int64(live.getSummarySize())}
			}
		}
		return usage{total.fileCount + int64(len(disk.recordFiles)), total.diskSize + disk.recordFiles.getSize(timedFamily), total.summarySize}
	}
	var first usage
	for now := writeset.KeyTime(flushSize); now <= 10*retention; now += flushSize {
		load.applyTimedPayments(t, engine, now-flushSize, now, now-retention)
		if actual := measureUsage(); now <= retention {
			first = actual
		} else if actual.fileCount > first.fileCount || actual.summarySize > first.summarySize || actual.diskSize > first.diskSize*101/100 {
			t.Fatalf("usage=%+v at time=%d, expected no more than %+v after the first period", actual, now, first)
		}
	}
	load.applyTimedPayments(t, engine, 0, 0, engine.NewestKeyTime()+1)
	if actual := measureUsage(); actual != (usage{}) || engine.TimeHorizon() != 10*retention {
		t.Errorf("usage=%+v at time_horizon=%d, expected nothing at %d", actual, engine.TimeHorizon(), 10*retention)
	}
	requireNoError(t, errors.Join(load.compareEngine(t, engine, replayModel(load.log, load.position.Sequence)), engine.Close()))
	requireNoOrphans(t, engine)
}

// The budget holds a small share of the filters, and the tree has several levels.
func TestNewTimedKeysAndBalancesNeedNoOldFilter(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const flushSize, paymentCount = 80, 12_000
		fs, load := &recordingFS{FS: vfs.NewMem()}, newWorkload(0, 100)
		options := newTestOptions(fs, 0).withSummaryBudget(false)
		options.tuning.elementCacheSize -= 2 << 10
		engine := openEngine(t, options)
		for now := writeset.KeyTime(0); now < paymentCount; now += flushSize {
			load.applyTimedPayments(t, engine, now, now+flushSize, 1000)
		}
		waitUntilCompacted(t, engine)
		requireNoError(t, errors.Join(load.compareEngine(t, engine, replayModel(load.log, load.position.Sequence)), engine.Close()))
		engine = openEngine(t, options)
		time.Sleep(time.Minute) // Background work ends.
		fs.isRecording.Store(true)
		for index := range 100 {
			for _, testCase := range []struct {
				key          []byte
				isExpected   bool
				maxReadCount int
			}{
				{formatTimedKey(writeset.KeyTime(paymentCount + index)), false, 0},
				{formatKey(index), true, 1},
				{formatTimedKey(writeset.KeyTime(1000 + 100*index)), true, 3},
				{formatTimedKey(writeset.KeyTime(999 - index)), false, 2},
			} {
				fs.reads = nil
				if _, found, err := engine.Get(testCase.key, nil); err != nil || found != testCase.isExpected || len(fs.reads) > testCase.maxReadCount {
					t.Errorf("Get(%q) = %t, %v after reads=%v; expected %t after at most %d", testCase.key, found, err, fs.reads, testCase.isExpected, testCase.maxReadCount)
				}
			}
		}
		fs.isRecording.Store(false)
		requireNoError(t, engine.Close())
	})
}

func TestValuesAreSeparatedOnlyAtFormatVersion3(t *testing.T) {
	options, load, expected := newTestOptions(vfs.NewMem(), 0), newWorkload(0, 300), newModel()
	for _, step := range []struct {
		active           shard.FormatVersion
		hasConfiguration bool
		expected         directoryFormat
	}{
		{shard.FormatVersion3, false, directoryFormat{shard.FormatVersion1, 0}},
		{shard.FormatVersion2, true, directoryFormat{shard.FormatVersion1, 0}},
		{shard.FormatVersion3, true, directoryFormat{shard.FormatVersion3, separationPartCount}},
	} {
		options.GetFormatVersion = func() shard.FormatVersion { return step.active }
		engine := openEngine(t, options)
		if step.hasConfiguration {
			configuration := load.appendFrame(frame.Header{Kind: frame.KindConfiguration, Epoch: load.position.Epoch + 1, Count: 1}, []byte("{}"))
			expected.applyFrame(configuration)
			requireNoError(t, engine.Apply([]frame.Frame{configuration}))
		} else {
			load.applyFrames(t, engine, expected, 200)
		}
		if waitUntilCompacted(t, engine); engine.current.Load().disk.directoryFormat != step.expected {
			t.Errorf("format=%+v after step=%+v", engine.current.Load().disk.directoryFormat, step)
		}
		requireNoError(t, errors.Join(load.compareEngine(t, engine, expected), engine.Close()))
	}
}

func TestTimedRecordIsRepairedFromAReplica(t *testing.T) {
	fs, load := vfs.NewMem(), newWorkload(0, 100)
	engine, replica := openEngine(t, newPaymentOptions(fs)), openEngine(t, newPaymentOptions(vfs.NewMem()))
	load.applyTimedPayments(t, engine, 0, 500, 0)
	requireNoError(t, errors.Join(engine.Flush(), replica.Apply(load.log)))
	flipBits(t, fs, "storage/"+engine.current.Load().disk.recordFiles[0].file.name, 50, 1000)
	if err := engine.Scrub(t.Context(), nil); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("Scrub() = %v, expected ErrCorrupt", err)
	}
	requireNoError(t, engine.Repair(t.Context(), func(_ context.Context, hash uint64, sequence gtid.Sequence) []byte {
		record, _ := replica.FindRecord(hash, sequence)
		return record
	}))
	requireNoError(t, errors.Join(load.compareEngine(t, engine, replayModel(load.log, load.position.Sequence)), engine.Close(), replica.Close()))
}

func (w *workload) applyWrites(t *testing.T, engine *Engine, writes ...writeset.Write) {
	t.Helper()
	var builder writeset.Builder
	for _, write := range writes {
		builder.Add(write)
	}
	builder.EndTransaction()
	requireNoError(t, engine.Apply([]frame.Frame{w.appendTransactions(&builder)}))
}

func TestExpiredTimedRecordDoesNotUncoverADeletedValue(t *testing.T) {
	engine, load, key := openEngine(t, newPaymentOptions(vfs.NewMem())), newWorkload(0, 100), formatTimedKey(0)
	load.startTimedWrites()
	load.applyWrites(t, engine, writeset.Write{Kind: writeset.Put, Key: key, Value: []byte("deleted")})
	requireNoError(t, engine.Flush())
	load.applyWrites(t, engine, writeset.Write{Kind: writeset.Delete, Key: key})
	load.applyTimedPayments(t, engine, 0, 1, 1)
	for range 2 {
		requireNoError(t, load.compareEngine(t, engine, replayModel(load.log, load.position.Sequence)))
		waitUntilCompacted(t, engine)
	}
	requireNoError(t, engine.Close())
}

func TestOpenRecordFileMayExpire(t *testing.T) {
	engine, load := openEngine(t, newPaymentOptions(vfs.NewMem())), newWorkload(0, 100)
	// The second file is too small to be sealed.
	for _, step := range [][3]writeset.KeyTime{{10, 1000, 0}, {0, 1, 0}, {0, 0, 5}, {1000, 1001, 5}} {
		load.applyTimedPayments(t, engine, step[0], step[1], step[2])
		requireNoError(t, engine.Flush())
	}
	requireNoError(t, errors.Join(load.compareEngine(t, engine, replayModel(load.log, load.position.Sequence)), engine.Close()))
	requireNoOrphans(t, engine)
}

func TestValueDeletedDuringSeparationStaysDeleted(t *testing.T) {
	// One flush for each key fills the nodes at separationDepth.
	options, load := newPaymentOptions(vfs.NewMem()), newWorkload(0, 2*fanOut*separationPartCount)
	options.tuning.splitSize = 1
	engine := openEngine(t, options)
	load.applyToKeys(t, engine, writeset.Put, 0, load.keyCount, []byte("deleted"))
	requireNoError(t, engine.Flush())
	damage := errors.New("damage that suspends runSeparation")
	engine.files.catalogDamage.Store(&damage)
	load.applyTimedPayments(t, engine, 0, 0, 0)
	requireNoError(t, engine.Flush())
	requireNoError(t, engine.useDisk(func(beforeDeletions *diskState) error {
		for index := range load.keyCount {
			load.applyToKeys(t, engine, writeset.Delete, index, index+1, nil)
			requireNoError(t, engine.Flush())
			engine.mutex.Lock()
			err := engine.waitUntil(func(current *view) bool { return current.disk.schedule.nextNode == nil })
			engine.mutex.Unlock()
			requireNoError(t, err)
		}
		return engine.separateNextPart(beforeDeletions)
	}))
	engine.files.catalogDamage.Store(nil)
	requireNoError(t, engine.Repair(t.Context(), nil))
	waitUntilCompacted(t, engine)
	requireNoError(t, errors.Join(load.compareEngine(t, engine, replayModel(load.log, load.position.Sequence)), engine.Close()))
}
