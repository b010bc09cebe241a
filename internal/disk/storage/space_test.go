package storage

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
)

func TestFewDeletionsFreeTheirSpaceOnAFullDisk(t *testing.T) {
	t.Parallel()
	const paymentCount, step = 40_000, 10
	options := newPaymentOptions(vfs.NewMem())
	options.DiskSize, options.tuning.recordFileSize = 32<<20, 0
	options.GetAvailableSize = func() int64 { return 400 << 10 }
	engine, load := openEngine(t, options), newWorkload(0, paymentCount)
	load.applyPayments(t, engine, 0, paymentCount, time.Now())
	requireNoError(t, engine.Flush())
	getRecordSize := func() int64 { return engine.current.Load().disk.recordFiles.getSize(recordFamily) }
	before := getRecordSize()
	for index := 0; index < paymentCount; index += step {
		load.applyToKeys(t, engine, writeset.ExpireRecord, index, index+1, nil)
	}
	requireNoError(t, engine.Flush())
	for deadline := time.Now().Add(time.Minute); getRecordSize() > before-before/step/4; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("record_size=%d of %d after deleting every tenth payment, expected less", getRecordSize(), before)
		}
	}
	requireNoError(t, errors.Join(load.compareEngine(t, engine, replayModel(load.log, load.position.Sequence)), engine.Close()))
}

func TestCompactionStartsOnlyIfItsOutputFits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var availableSize atomic.Int64
		options := newPaymentOptions(vfs.NewMem())
		options.GetAvailableSize = availableSize.Load
		engine, load := openEngine(t, options), newWorkload(0, 100*fanOut)
		for index := range fanOut {
			load.applyPayments(t, engine, 100*index, 100*index+100, time.Now())
			requireNoError(t, engine.Flush())
		}
		for _, expectedCount := range []uint64{fanOut, 1} {
			if time.Sleep(time.Minute); engine.Metrics().RunCount != expectedCount {
				t.Errorf("run_count=%d with available_size=%d, expected %d", engine.Metrics().RunCount, availableSize.Load(), expectedCount)
			}
			availableSize.Store(1 << 20)
		}
		requireNoError(t, engine.Close())
	})
}

func TestPostponedCompactionStopsNoFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := newPaymentOptions(vfs.NewMem())
		options.GetAvailableSize = func() int64 { return 0 }
		engine, load := openEngine(t, options), newWorkload(0, 20*stallBacklog)
		for index := range 2 * stallBacklog {
			load.applyPayments(t, engine, 10*index, 10*index+10, time.Now())
			requireNoError(t, engine.Flush())
		}
		requireNoError(t, errors.Join(load.compareEngine(t, engine, replayModel(load.log, load.position.Sequence)), engine.Close()))
	})
}

// applyToLongKeys writes kind to a key of 136 bytes for every step-th time in [first, end).
func (w *workload) applyToLongKeys(t *testing.T, engine *Engine, kind writeset.Kind, first, end, step writeset.KeyTime) {
	t.Helper()
	var builder writeset.Builder
	for keyTime := first; keyTime < end; keyTime += step {
		key := fmt.Appendf(nil, "%099d:%s", 0, formatTimedKey(keyTime))
		builder.Add(writeset.Write{Kind: kind, Key: key, Value: formatRecord(w.position.Sequence+1, make([]byte, 20))})
	}
	builder.EndTransaction()
	requireNoError(t, errors.Join(engine.Apply([]frame.Frame{w.appendTransactions(&builder)}), engine.Flush()))
}

func TestDeletedTimedPaymentsFreeTheirSpace(t *testing.T) {
	const paymentCount, batchSize, minFreedSize = 10_000, 1000, 100
	synctest.Test(t, func(t *testing.T) {
		options := newPaymentOptions(vfs.NewMem())
		options.GetFormatVersion = func() shard.FormatVersion { return shard.FormatVersion4 }
		engine, load := openEngine(t, options), newWorkload(0, 1)
		for first := writeset.KeyTime(0); first < paymentCount; first += batchSize {
			load.applyToLongKeys(t, engine, writeset.PutTimedRecord, first, first+batchSize, 1)
		}
		measureSize := func() int64 {
			time.Sleep(time.Minute)
			disk := engine.current.Load().disk
			size := disk.recordFiles.getSize(timedFamily)
			for _, live := range disk.runs {
				size += live.getFileSize()
			}
			return size
		}
		before := measureSize()
		load.applyToLongKeys(t, engine, writeset.ExpireTimedRecord, 0, paymentCount, 2)
		if freedSize := (before - measureSize()) / (paymentCount / 2); freedSize < minFreedSize {
			t.Errorf("each deletion freed size=%d, expected at least %d", freedSize, minFreedSize)
		}
		requireNoError(t, errors.Join(load.compareEngine(t, engine, replayModel(load.log, load.position.Sequence)), engine.Close()))
	})
}

// A disk of 2 TiB refuses deletions below 1.6 GiB, long before 1/32 of its records can be deleted.
func TestScatteredDeletionsArePackedOnALargeDisk(t *testing.T) {
	const fileCount, fileSize = 8192, maxFileSizeLimit
	options := newPaymentOptions(vfs.NewMem())
	options.GetAvailableSize = func() int64 { return 2 << 30 }
	engine := openEngine(t, options)
	disk := &diskState{elements: pebbleReader{engine.catalog.db}}
	disk.version = shard.MaxFormatVersion
	for index := range int64(fileCount) {
		info := recordFileInfo{Address: index * fileSize, Size: fileSize, DeletedSize: fileSize / 500}
		disk.recordFiles = append(disk.recordFiles, recordFile{info, new(dataFile)})
	}
	if file, err := engine.chooseFileToPack(disk); file == nil || err != nil {
		t.Errorf("chooseFileToPack() = %v, %v with 4 GiB deleted, expected a file", file, err)
	}
	for index := range disk.recordFiles {
		disk.recordFiles[index].DeletedSize = maxParitySize + 1000
	}
	if file, err := engine.chooseFileToPack(disk); file != nil || err != nil {
		t.Errorf("chooseFileToPack() = %v, %v, expected no file whose parity takes what packing frees", file, err)
	}
	requireNoError(t, engine.Close())
}

func TestFlushLeavesTheLastSpaceToTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var availableSize atomic.Int64
		availableSize.Store(-1)
		options := newPaymentOptions(vfs.NewMem())
		options.GetAvailableSize = availableSize.Load
		engine, load := openEngine(t, options), newWorkload(0, 10)
		go func() { _ = engine.Supervise(t.Context()) }() // Close returns the same error.
		synctest.Wait()
		load.applyPayments(t, engine, 0, 10, time.Now())
		for _, isFlushed := range []bool{false, true} {
			if time.Sleep(2 * engine.options.tuning.flushInterval); (engine.Durable() > 0) != isFlushed {
				t.Errorf("durable=%d with available_size=%d", engine.Durable(), availableSize.Load())
			}
			availableSize.Store(1 << 20)
		}
		requireNoError(t, engine.Close())
	})
}

func TestSeparationWaitsForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options, load, expected := newTestOptions(vfs.NewMem(), 0), newWorkload(0, 300), newModel()
		for _, step := range []struct {
			availableSize int64
			expected      directoryFormat
		}{
			{1 << 30, directoryFormat{shard.FormatVersion1, 0}},
			{1 << 10, directoryFormat{shard.FormatVersion4, separationPostponed}},
			{1 << 10, directoryFormat{shard.FormatVersion4, separationPostponed}},
			{1 << 30, directoryFormat{shard.FormatVersion4, separationPartCount}},
		} {
			options.GetFormatVersion = func() shard.FormatVersion { return step.expected.version }
			options.GetAvailableSize = func() int64 { return step.availableSize }
			engine := openEngine(t, options)
			load.applyFrames(t, engine, expected, 60)
			requireNoError(t, engine.Flush())
			time.Sleep(time.Minute)
			disk := engine.current.Load().disk
			if hasCopies := !disk.trees[valueFamily].keys.isEmpty(); disk.directoryFormat != step.expected || hasCopies != disk.areValuesSeparate() {
				t.Errorf("format=%+v with has_copies=%t after step=%+v", disk.directoryFormat, hasCopies, step)
			}
			requireNoError(t, errors.Join(load.compareEngine(t, engine, expected), engine.Close()))
			load.startTimedWrites()
		}
	})
}
