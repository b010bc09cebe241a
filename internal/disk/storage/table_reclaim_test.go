//go:build !race

// With the race detector, Pebble checks all of its tables after each compaction, and this test takes minutes.

package storage

import (
	"testing"
	"testing/synctest"
)

func TestDeletedCollectionsFreeAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, disk := openOnSmallDisk(t, smallDiskSize)
		load := newWorkload(0, 1)
		count := load.fillWithCollections(t, engine, disk)
		for first := range 8 { // Each of these flushes overlaps every table.
			load.deleteCollections(t, engine, first, count, 200)
		}
		for first := 0; first < count/3; first += 500 {
			load.deleteCollections(t, engine, first, first+500, 1)
		}
		if available := disk.availableSize.Load(); count < smallDiskSize/1000/2 || available < smallDiskSize/8 {
			t.Errorf("available_size=%d after deleting a third of count=%d, expected half of the disk to be filled and an eighth to be free", available, count)
		}
		requireNoError(t, engine.Close())
	})
}
