//go:build !race

// With the race detector, Pebble checks all of its tables after each compaction, and this test takes minutes.

package storage

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/writeset"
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

const memberBatchSize = 50

func (w *workload) applyToMembers(t *testing.T, engine *Engine, members [][]byte, addWrite func(*writeset.Builder, []byte)) {
	var builder writeset.Builder
	for _, member := range members {
		addWrite(&builder, member)
	}
	builder.EndTransaction()
	requireNoError(t, engine.Apply([]frame.Frame{w.appendTransactions(&builder)}))
	time.Sleep(10 * time.Millisecond)
}

// fillWithMembers writes elements until a node would refuse more. Like a sorted set's members, they are as large as their tombstones.
func (w *workload) fillWithMembers(t *testing.T, engine *Engine, disk *limitedFS) (members [][]byte) {
	const memberSize = 300
	for random := rand.NewChaCha8([32]byte{}); disk.availableSize.Load() > smallDiskSize/20+int64(engine.PendingSize()); {
		contents := make([]byte, memberBatchSize*memberSize)
		_, _ = random.Read(contents) // Never fails.
		members = slices.AppendSeq(members, slices.Chunk(contents, memberSize))
		w.applyToMembers(t, engine, members[len(members)-memberBatchSize:], func(builder *writeset.Builder, member []byte) { builder.PutElement(member, []byte{1}) })
	}
	return members
}

func TestDeletedMembersFreeAFullDisk(t *testing.T) {
	const exhaustedSize = smallDiskSize / 50
	synctest.Test(t, func(t *testing.T) {
		engine, disk := openOnSmallDisk(t, smallDiskSize)
		defer func() { requireNoError(t, engine.Close()) }()
		load := newWorkload(0, 1)
		members := load.fillWithMembers(t, engine, disk)
		for first := 0; first < len(members)/8; first += memberBatchSize {
			for deadline := time.Now().Add(2 * time.Minute); disk.availableSize.Load() <= exhaustedSize; time.Sleep(time.Second) {
				if time.Now().After(deadline) {
					t.Fatalf("available_size=%d after deleting %d of %d members, so a node refuses deletions", disk.availableSize.Load(), first, len(members))
				}
			}
			load.applyToMembers(t, engine, members[first:first+memberBatchSize], (*writeset.Builder).DeleteElement)
		}
	})
}

// Deletions may take 2.4 GiB, which is 1/250 of a disk of 600 GiB.
func TestTombstonesFitIntoASmallReserve(t *testing.T) {
	const reserveSize = smallDiskSize / 100
	synctest.Test(t, func(t *testing.T) {
		engine, disk := openOnSmallDisk(t, smallDiskSize)
		load := newWorkload(0, 1)
		members := load.fillWithMembers(t, engine, disk)
		requireNoError(t, engine.Close())
		engine = openEngine(t, Options{FS: disk.FS, Directory: "storage", MemoryBudget: 4 << 20, DiskSize: smallDiskSize, GetAvailableSize: func() int64 { return reserveSize }})
		defer func() { requireNoError(t, engine.Close()) }()
		measureTables := func() int64 {
			time.Sleep(time.Minute)
			return engine.catalog.db.Metrics().Total().TablesSize
		}
		fullSize, growth := measureTables(), int64(0)
		for batch := range slices.Chunk(members[:len(members)/30], memberBatchSize) {
			load.applyToMembers(t, engine, batch, (*writeset.Builder).DeleteElement)
			growth = max(growth, measureTables()-fullSize)
		}
		if growth > smallDiskSize/250 {
			t.Errorf("deletions took size=%d of disk_size=%d, expected at most 1/250", growth, smallDiskSize)
		}
	})
}

func TestDeletedStringsFreeAFullDisk(t *testing.T) {
	const keyCount, batchSize, reserveSize = 20_000, 100, smallDiskSize / 20
	synctest.Test(t, func(t *testing.T) {
		engine, disk := openOnSmallDisk(t, smallDiskSize)
		load := newWorkload(0, keyCount)
		applyToAll := func(kind writeset.Kind, value []byte) {
			for first := 0; first < keyCount; first += batchSize {
				load.applyToKeys(t, engine, kind, first, first+batchSize, value)
				time.Sleep(time.Second)
			}
			time.Sleep(time.Minute)
		}
		applyToAll(writeset.Put, make([]byte, 1000))
		disk.availableSize.Store(reserveSize)
		applyToAll(writeset.Delete, nil)
		if available := disk.availableSize.Load(); available < smallDiskSize/2 {
			t.Errorf("available_size=%d after deleting every key, expected half of the disk", available)
		}
		requireNoError(t, engine.Close())
	})
}
