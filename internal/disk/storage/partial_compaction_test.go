package storage

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
)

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
	if size > compactedSize+garbageSize/2 {
		t.Errorf("the storage has size=%d, expected about %d", size, compactedSize)
	}
}

// Each run fits in the free space, but no two do. Only the older runs hold what the newer ones overwrite.
func TestLargeRunsAreCompactedOneAtATime(t *testing.T) {
	const keyCount, valueSize = 4000, 100
	const liveSize = keyCount * valueSize
	synctest.Test(t, func(t *testing.T) {
		options := Options{FS: vfs.NewMem(), Directory: "storage", MemoryBudget: 32 << 20, GetAvailableSize: func() int64 { return 2 * liveSize }}
		options.tuning.splitSize = liveSize / 2
		engine, load := openEngine(t, options), newWorkload(0, keyCount)
		for range 4 * fanOut {
			load.applyToKeys(t, engine, writeset.Put, 0, keyCount, make([]byte, valueSize))
			requireNoError(t, engine.Flush())
			time.Sleep(time.Minute)
		}
		var runSize int64
		for _, live := range engine.current.Load().disk.runs {
			runSize += live.getFileSize()
		}
		// Each of three levels may hold fanOut-1 copies.
		if limit := int64(3 * fanOut * liveSize); runSize > limit {
			t.Errorf("the runs have size=%d, expected at most %d", runSize, limit)
		}
		requireNoError(t, errors.Join(load.compareEngine(t, engine, replayModel(load.log, load.position.Sequence)), engine.Close()))
	})
}

func TestEngineMatchesModelWithLittleSpace(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount / 3 {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			var availableSize atomic.Int64
			options, load, expected := newTestOptions(vfs.NewMem(), seed), newWorkload(seed, 600), newModel()
			version := shard.FormatVersion1
			load.hasExpiry, options.GetAvailableSize = seed%5 != 0, availableSize.Load
			for round := range 4 {
				if round == int(seed%4) {
					version = shard.MaxFormatVersion
				} else if version == shard.MaxFormatVersion && load.timed == nil && seed%2 == 0 {
					load.startTimedWrites()
				}
				options.GetFormatVersion = func() shard.FormatVersion { return version }
				engine := openEngine(t, options)
				for range 8 {
					availableSize.Store(1 << (10 + load.random.IntN(7)))
					load.applyFrames(t, engine, expected, 1+load.random.IntN(4))
					requireNoError(t, engine.Flush())
				}
				requireNoError(t, errors.Join(load.compareEngine(t, engine, expected), engine.Close()))
			}
		})
	}
}
