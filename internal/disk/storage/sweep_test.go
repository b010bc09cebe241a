package storage

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/writeset"
)

func TestScansOfValuesAndRecordsVisitEachKeyOnce(t *testing.T) {
	t.Parallel()
	const paymentCount, deletedCount, valueCount = 6000, 2000, 1000
	engine, load := openEngine(t, newPaymentOptions(vfs.NewMem())), newWorkload(0, paymentCount+valueCount)
	load.applyPayments(t, engine, 0, paymentCount/2, time.Now())
	requireNoError(t, engine.Flush())
	load.applyToKeys(t, engine, writeset.ExpireRecord, 0, deletedCount, nil)
	waitUntilCompacted(t, engine)
	load.applyPayments(t, engine, paymentCount/2, paymentCount, time.Now())
	load.applyToKeys(t, engine, writeset.Put, paymentCount, paymentCount+valueCount/2, []byte("flushed"))
	requireNoError(t, engine.Flush())
	load.applyToKeys(t, engine, writeset.Put, paymentCount+valueCount/2, paymentCount+valueCount, []byte("in memory"))
	if files := engine.current.Load().disk.recordFiles; !files[0].isPacked() || files[len(files)-1].isPacked() {
		t.Fatal("expected a packed and an appended record file")
	}

	visitCounts := map[string]int{}
	var err error
	for cursor, isFirst := uint64(0), true; isFirst || cursor != 0; isFirst = false {
		cursor, err = engine.ScanValues(cursor, 7, func(key, _ []byte) { visitCounts[string(key)]++ })
		requireNoError(t, err)
	}
	if len(visitCounts) != valueCount {
		t.Errorf("ScanValues visited key_count=%d, expected %d", len(visitCounts), valueCount)
	}
	for address, isFirst := int64(0), true; isFirst || address != 0; isFirst = false {
		address, err = engine.ScanRecords(address, 5000, func(write writeset.Write) { visitCounts[string(write.Key)]++ })
		requireNoError(t, err)
	}
	for index := deletedCount; index < paymentCount+valueCount; index++ {
		if count := visitCounts[string(formatKey(index))]; count != 1 {
			t.Fatalf("key index=%d was visited count=%d times, expected once", index, count)
		}
	}
	requireNoError(t, engine.Close())
}
