package datadir

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/cascade/internal/base/fsutil/crashtest"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

func newPromise(epoch gtid.Epoch, version shard.FormatVersion) shard.DurableState {
	return shard.DurableState{Incarnation: "first", PromisedEpoch: epoch, FormatVersion: version}
}

// recoverPromise opens a copy of disk in which damage has changed the slots.
func recoverPromise(t *testing.T, disk *vfs.MemFS, unsyncedPercent int, damage func(slots []byte)) gtid.Epoch {
	t.Helper()
	crashed := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(0, 0))})
	slots, err := crashed.UnsafeGetFileDataBuffer("/data/" + slotsName)
	requireNoError(t, err)
	damage(slots)
	return openDirectory(t, newOptions(crashed)).State().PromisedEpoch
}

func TestSaveSyncsOnceAndNeverRestoresAnOldPromise(t *testing.T) {
	var (
		disk      = vfs.NewCrashableMem()
		epoch     gtid.Epoch
		syncCount int
		// changedOffsets are those written by the current save, before its sync.
		changedOffsets []int64
	)
	directory := openDirectory(t, newOptions(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt {
			changedOffsets = append(changedOffsets, operation.Offset)
		} else if syncCount++; epoch > 1 {
			actual := recoverPromise(t, disk, 0, func(slots []byte) {
				for _, offset := range changedOffsets {
					slots[offset+50] ^= 1
				}
			})
			if actual != epoch-1 {
				t.Errorf("tearing every write of epoch=%d left promised_epoch=%d", epoch, actual)
			}
		}
		return nil
	}))))
	for epoch = 1; epoch <= 5; epoch++ {
		syncCount, changedOffsets = 0, nil
		if requireNoError(t, directory.SaveState(newPromise(epoch, shard.FormatVersion2))); epoch > 1 && syncCount != 1 {
			t.Errorf("the save made %d calls besides its writes, expected one sync", syncCount)
		}
		for index := range slotCount {
			afterOneLoss := recoverPromise(t, disk, 0, func(slots []byte) { clear(slots[index*slotSize:][:slotSize]) })
			afterWriteBack := recoverPromise(t, disk, 100, func(slots []byte) {
				clear(slots[:index*slotSize])
				clear(slots[(index+1)*slotSize:])
			})
			if afterOneLoss != epoch || afterWriteBack != epoch {
				t.Errorf("promised_epoch=%d without slot=%d and %d with only it, expected %d", afterOneLoss, index, afterWriteBack, epoch)
			}
		}
	}
	if actual := recoverPromise(t, disk, 0, func(slots []byte) { clear(slots) }); actual != 0 {
		t.Errorf("promised_epoch=%d without any slot, expected an empty state", actual)
	}
}

func TestCrashWhileTheStateMovesToSlots(t *testing.T) {
	for seed := range uint64(10) {
		disk, epoch := vfs.NewCrashableMem(), gtid.Epoch(0)
		directory := openDirectory(t, newOptions(crashtest.Wrap(disk, rand.New(rand.NewPCG(seed, 0)), func(crashed *vfs.MemFS) {
			if actual := openDirectory(t, newOptions(crashed)).State().PromisedEpoch; actual != epoch && actual != epoch-1 {
				t.Fatalf("a crash while saving epoch=%d left promised_epoch=%d", epoch, actual)
			}
		})))
		for _, version := range []shard.FormatVersion{1, 1, 2, 2, 2} {
			epoch++
			requireNoError(t, directory.SaveState(newPromise(epoch, version)))
		}
	}
}

func BenchmarkSaveState(b *testing.B) {
	for _, version := range []shard.FormatVersion{shard.FormatVersion1, shard.FormatVersion2} {
		b.Run(fmt.Sprint("format_version=", version), func(b *testing.B) {
			directory, err := Open(Options{FS: vfs.Default, Path: b.TempDir(), ClusterID: "cluster"})
			for epoch := gtid.Epoch(1); err == nil && b.Loop(); epoch++ {
				err = directory.SaveState(newPromise(epoch, version))
			}
			if err != nil {
				b.Fatal(err)
			}
			_ = directory.Close()
		})
	}
}

func TestLargestStateFitsInSlot(t *testing.T) {
	const voterCount, restartCount = 9, 100
	name, last := strings.Repeat("n", 128), gtid.GTID{Epoch: 9 << 40, Sequence: 1 << 40}
	var election shard.ElectionState
	for index := range restartCount {
		incarnation := shard.NewIncarnation(election.Predecessors, uint64(index))
		election.Predecessors = append(election.Predecessors, shard.Predecessor{Incarnation: incarnation, EndEpoch: last.Epoch, PromisedEpoch: last.Epoch, Last: last})
		election.Origin.Configuration.AckSet = slices.Repeat([]durability.Member{{ID: name, Incarnation: incarnation, Zone: name, Region: name}}, voterCount)
		for nodeIndex := range 20 {
			election.Marks = election.Marks.Merge(shard.Marks{{Node: fmt.Sprintf("%0128d", nodeIndex), Incarnation: incarnation, Reached: last, Committed: last}})
		}
	}
	state := newPromise(last.Epoch, shard.FormatVersion2)
	state.Election = &election
	requireNoError(t, openDirectory(t, newOptions(vfs.NewMem())).SaveState(state))
}
