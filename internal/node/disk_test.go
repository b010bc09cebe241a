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

// startDiskTasks returns a runtime that runs only tasks, on what the test publishes.
func startDiskTasks(t *testing.T, fileSystem *vfs.MemFS, id string, tasks ...func(*ReplicaRuntime, context.Context) error) *ReplicaRuntime {
	t.Helper()
	r := openRuntime(t, sizedFS{fileSystem}, "/", id, nil)
	for _, task := range tasks {
		r.spawn(func(ctx context.Context) error { return task(r, ctx) })
	}
	t.Cleanup(func() { requireNoError(t, r.close()) })
	return r
}

// appendFrame publishes a new frame as a replica would, and waits until the runtime is idle.
func appendFrame(t *testing.T, r *ReplicaRuntime, payloadSize int, progress shard.Progress) {
	t.Helper()
	header := frame.Header{Kind: frame.KindEpochStart, Epoch: r.log.Last().Epoch + 1, Count: 1, Time: time.Now()}
	r.step(func(*protocol.Replica) {
		requireNoError(t, r.log.Append(frame.Build(r.log.Last(), header, make([]byte, payloadSize))))
		progress.Last, progress.Synced, progress.Verified = r.log.Last().Sequence, r.log.Synced(), true
		effects{r.transport, r}.Publish(progress, tree.ParentState{})
	})
	synctest.Wait()
}

func TestFrameThatReplacesATruncatedOneIsSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startDiskTasks(t, vfs.NewMem(), "node", (*ReplicaRuntime).runSyncer)
		appendFrame(t, r, 10, shard.Progress{})
		appendFrame(t, r, 10, shard.Progress{})
		time.Sleep(time.Second)
		requireNoError(t, r.log.Truncate(1))
		appendFrame(t, r, 20, shard.Progress{})
		time.Sleep(time.Second)
		if synced := r.log.Synced(); synced != 2 {
			t.Errorf("synced=%d, expected 2", synced)
		}
	})
}

func TestCrashAfterStorageFlushKeepsTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewCrashableMem()
		r := startDiskTasks(t, fileSystem, "relay", (*ReplicaRuntime).runSyncer, (*ReplicaRuntime).runApplier)
		appendFrame(t, r, 10, shard.Progress{Commit: 1})
		time.Sleep(2 * lazySyncInterval)
		appendFrame(t, r, 10, shard.Progress{Commit: 2})
		requireNoError(t, r.engine.Flush())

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
		var runtimes []*ReplicaRuntime
		for index := range 4 {
			runtimes = append(runtimes, startDiskTasks(t, fileSystem, fmt.Sprint("voter", index), (*ReplicaRuntime).runApplier, (*ReplicaRuntime).runMaintenance))
		}
		for range testDiskSize / 3 / frameSize {
			for _, r := range runtimes {
				appendFrame(t, r, frameSize, shard.Progress{IsVoter: true, Commit: r.log.Last().Sequence})
				requireNoError(t, errors.Join(r.log.Sync(), r.engine.Flush()))
			}
			time.Sleep(maintainInterval)
			synctest.Wait() // The nodes' timers have fired at this same instant.
		}
		for _, r := range runtimes {
			// The retention is an upper bound, to which the last purge has cut the log.
			if report := r.host.diskReport.get(); report.Space != nodeapi.SpaceOK || r.log.Size()+frameSize < testDiskSize/10 {
				t.Errorf("node=%s has log_size=%d and disk=%+v, expected space=ok and a log within one frame of a tenth of it", r.host.NodeID, r.log.Size(), report)
			}
		}
	})
}
