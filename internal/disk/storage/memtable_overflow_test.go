package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/writeset"
)

func TestPipelinedCollidingKeysHaveBoundedProbesAndSurviveFlush(t *testing.T) {
	const keyCount = 1000
	engine, load := openEngine(t, Options{FS: vfs.NewMem(), Directory: "storage", MemoryBudget: MinMemoryBudget}), newWorkload(0, 0)
	putKeys := func(step int, value byte) {
		var builder writeset.Builder
		for index := 0; index < keyCount; index += step {
			builder.Put(formatCollidingKey(index), append(make([]byte, cacheSetSize), value)) // No cache holds such a value.
		}
		builder.EndTransaction()
		requireNoError(t, engine.Apply([]frame.Frame{load.appendTransactions(&builder)}))
	}
	checkKeys := func(reader Reader, expected [2]byte) error {
		for index := range keyCount {
			if value, found, err := reader.Get(formatCollidingKey(index), nil); !found || value[cacheSetSize] != expected[index%2] {
				t.Fatalf("key %d has found=%t, expected value=%d: %v", index, found, expected[index%2], err)
			}
		}
		return nil
	}
	putKeys(1, 1)
	if slotCount := engine.current.Load().active.table.keyCount; slotCount != maxCollisionCount {
		t.Errorf("a probe compares slot_count=%d keys, expected %d", slotCount, maxCollisionCount)
	}
	requireNoError(t, engine.View(func(earlier Reader) error {
		putKeys(2, 2)
		return checkKeys(earlier, [2]byte{1, 1})
	}))
	requireNoError(t, checkKeys(engine, [2]byte{2, 1}))
	for value := byte(3); value < 8; value++ { // These runs are merged.
		putKeys(2, value)
		waitUntilCompacted(t, engine)
	}
	requireNoError(t, checkKeys(engine, [2]byte{7, 1}))
	scannedCount := 0
	next, err := engine.ScanKeys(0, 10*keyCount, func(_, _ []byte) { scannedCount++ })
	if next != 0 || scannedCount != keyCount {
		t.Errorf("scanned_count=%d next=%d, expected %d keys: %v", scannedCount, next, keyCount, err)
	}
	requireNoError(t, engine.Close())
}
