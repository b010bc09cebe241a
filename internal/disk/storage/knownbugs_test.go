package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/writeset"
)

// The tests in this file show the README's known issues, and are expected to fail.

// The first run is as large as those of a donor with a larger disk. The free space suffices to merge all later ones.
func TestOverwritesFreeTheirSpaceBesideLargeRun(t *testing.T) {
	const keyCount, overwrittenCount, roundCount, valueSize = 4000, 100, 20, 100
	const liveSize, garbageSize = keyCount * valueSize, overwrittenCount * roundCount * valueSize
	measureSize := func(availableSize int64) (size uint64) {
		synctest.Test(t, func(t *testing.T) {
			engine := openEngine(t, Options{FS: vfs.NewMem(), Directory: "storage", MemoryBudget: 32 << 20, GetAvailableSize: func() int64 { return availableSize }})
			load := newWorkload(0, keyCount)
			load.applyToKeys(t, engine, writeset.Put, 0, keyCount, make([]byte, valueSize))
			for range roundCount {
				requireNoError(t, engine.Flush())
				load.applyToKeys(t, engine, writeset.Put, 0, overwrittenCount, make([]byte, valueSize))
				time.Sleep(time.Minute)
			}
			size = engine.Metrics().DiskBytes
			requireNoError(t, engine.Close())
		})
		return size
	}
	size, compactedSize := measureSize(liveSize), measureSize(100*liveSize)
	knownissuetest.ExpectFailure(t, size > compactedSize+garbageSize/2, "the storage has size=%d, expected about %d", size, compactedSize)
}
