package storage

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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
