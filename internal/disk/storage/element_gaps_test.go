package storage

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/writeset"
)

func TestSecondScanSkipsDeletedElements(t *testing.T) {
	t.Parallel()
	const elementCount, keptIndex = 5000, 2000
	// The first flush follows the puts, and the second the deletions.
	for flushCount := range 3 {
		for _, isReverse := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				engine, load := openEngine(t, Options{FS: vfs.NewMem(), Directory: "storage"}), newWorkload(0, elementCount)
				if load.applyToKeys(t, engine, writeset.PutElement, 0, elementCount, []byte("value")); flushCount > 0 {
					requireNoError(t, engine.Flush())
				}
				load.applyToKeys(t, engine, writeset.DeleteElement, 0, keptIndex, nil)
				if load.applyToKeys(t, engine, writeset.DeleteElement, keptIndex+1, elementCount, nil); flushCount > 1 {
					requireNoError(t, engine.Flush())
				}
				visitAll := func(_, _ []byte) bool { return true }
				requireNoError(t, engine.IterateElements(nil, nil, isReverse, visitAll))
				synctest.Wait()
				load.applyToKeys(t, engine, writeset.PutElement, keptIndex, keptIndex+1, []byte("changed"))

				scan := elementScan{isReverse: isReverse}
				_, err := engine.current.Load().getElementReader().iterateElements(allElements, &scan, visitAll)
				if err != nil || scan.stepCount > 10 {
					t.Errorf("flush_count=%d is_reverse=%t: step_count=%d err=%v, expected at most 10 steps", flushCount, isReverse, scan.stepCount, err)
				}
				requireNoError(t, engine.Flush())
				requireNoError(t, load.compareEngine(t, engine, replayModel(load.log, load.position.Sequence)))
				requireNoError(t, engine.Close())
			})
		}
	}
}

// Each scan reads a view from before the last puts, so it reports gaps that are no longer empty.
func TestCoveringGapsLosesNoElement(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			engine, load := openEngine(t, Options{FS: vfs.NewMem(), Directory: "storage", MemoryBudget: 16 << 20}), newWorkload(seed, 4000)
			for range 15 {
				first := load.random.IntN(load.keyCount)
				load.applyToKeys(t, engine, writeset.DeleteElement, first, first+1+load.random.IntN(load.keyCount-first), nil)
				requireNoError(t, engine.View(func(reader Reader) error {
					first := load.random.IntN(load.keyCount)
					load.applyToKeys(t, engine, writeset.PutElement, first, first+1<<load.random.IntN(10), []byte("value"))
					if load.random.IntN(3) == 0 {
						requireNoError(t, engine.Flush())
					}
					return reader.IterateElements(nil, nil, seed%2 == 0, func(_, _ []byte) bool { return true })
				}))
				requireNoError(t, compareRange(engine, nil, nil, seed < 2, 2*load.keyCount, replayModel(load.log, load.position.Sequence).elements))
			}
			requireNoError(t, engine.Close())
		})
	}
}
