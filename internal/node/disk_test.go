package node

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
	"example.com/cascade/internal/replication/tree"
)

const testDiskSize = 64 << 20

// sizedFS is a file system in memory that reports the usage of a disk of testDiskSize.
type sizedFS struct{ *vfs.MemFS }

func (f sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usedSize := min(f.measureTree("/"), testDiskSize)
	return vfs.DiskUsage{TotalBytes: testDiskSize, UsedBytes: usedSize, AvailBytes: testDiskSize - usedSize}, nil
}

func (f sizedFS) measureTree(path string) (size uint64) {
	if info, err := f.Stat(path); err == nil && !info.IsDir() {
		return uint64(info.Size())
	}
	names, _ := f.List(path) // A removed directory takes no space.
	for _, name := range names {
		size += f.measureTree(f.PathJoin(path, name))
	}
	return size
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startDiskTasks returns an instance that runs only tasks, on what the test publishes.
func startDiskTasks(t *testing.T, fileSystem *vfs.MemFS, id string, tasks ...func(*instance, context.Context) error) *instance {
	t.Helper()
	i := openInstance(t, sizedFS{fileSystem}, "/", id, nil)
	for _, task := range tasks {
		i.spawn(func(ctx context.Context) error { return task(i, ctx) })
	}
	t.Cleanup(func() { requireNoError(t, i.close()) })
	return i
}

// appendFrame publishes a new frame as a replica would, and waits until the instance is idle.
func appendFrame(t *testing.T, i *instance, payloadSize int, progress shard.Progress) {
	t.Helper()
	header := frame.Header{Kind: frame.KindEpochStart, Epoch: i.log.Last().Epoch + 1, Count: 1, Time: time.Now()}
	i.step(func(*protocol.Replica) {
		requireNoError(t, i.log.Append(frame.Build(i.log.Last(), header, make([]byte, payloadSize))))
		progress.Last, progress.Synced, progress.Verified = i.log.Last().Sequence, i.log.Synced(), true
		effects{i.transport, i}.Publish(progress, tree.ParentState{})
	})
	synctest.Wait()
}

func TestFrameThatReplacesATruncatedOneIsSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		i := startDiskTasks(t, vfs.NewMem(), "node", (*instance).runSyncer)
		appendFrame(t, i, 10, shard.Progress{})
		appendFrame(t, i, 10, shard.Progress{})
		time.Sleep(time.Second)
		requireNoError(t, i.log.Truncate(1))
		appendFrame(t, i, 20, shard.Progress{})
		time.Sleep(time.Second)
		if synced := i.log.Synced(); synced != 2 {
			t.Errorf("synced=%d, expected 2", synced)
		}
	})
}

func TestCrashAfterStorageFlushKeepsTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewCrashableMem()
		i := startDiskTasks(t, fileSystem, "relay", (*instance).runSyncer, (*instance).runApplier)
		appendFrame(t, i, 10, shard.Progress{Commit: 1})
		time.Sleep(2 * lazySyncInterval)
		appendFrame(t, i, 10, shard.Progress{Commit: 2})
		requireNoError(t, i.engine.Flush())

		restarted := startDiskTasks(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), "relay")
		if base, last, applied := restarted.log.Base(), restarted.log.Last().Sequence, restarted.engine.AppliedSequence(); base != 0 || last != 2 || applied != 2 {
			t.Errorf("the log has base=%d last=%d with applied=%d, expected 0, 2 and 2", base, last, applied)
		}
	})
}

func TestLogsOfFourNodesLeaveSpaceOnTheirFileSystem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameSize = 256 << 10
		fileSystem := vfs.NewMem()
		var instances []*instance
		for index := range 4 {
			instances = append(instances, startDiskTasks(t, fileSystem, fmt.Sprint("voter", index), (*instance).runApplier, (*instance).runMaintenance))
		}
		for range testDiskSize / 3 / frameSize {
			for _, i := range instances {
				appendFrame(t, i, frameSize, shard.Progress{IsVoter: true, Commit: i.log.Last().Sequence})
				requireNoError(t, errors.Join(i.log.Sync(), i.engine.Flush()))
			}
			time.Sleep(maintainInterval)
		}
		for _, i := range instances {
			if report := i.diskReport.get(); report.Space != nodeapi.SpaceOK || i.log.Size() < testDiskSize/10 {
				t.Errorf("node=%s has log_size=%d and disk=%+v, expected space=ok and a log of at least a tenth of it", i.NodeID, i.log.Size(), report)
			}
		}
	})
}
