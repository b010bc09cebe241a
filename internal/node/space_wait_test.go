package node

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/executor"
)

func TestLogWaitsForSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		r := openRuntime(t, errorfs.Wrap(sizedFS{vfs.NewMem()}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == errorfs.OpFileWriteAt && strings.Contains(operation.Path, "/log/") {
				return syscall.ENOSPC
			}
			return nil
		})), "/", "node", nil)
		r.spawn(r.runSyncer)
		r.spawn(r.waitForLogSpace)
		synctest.Wait()
		isFull.Store(true)
		appendFrame(t, r, 10, shard.Progress{})
		time.Sleep(time.Minute)
		isFull.Store(false)
		time.Sleep(time.Second)
		if synced, cause := r.log.Synced(), context.Cause(r.ctx); synced != 1 || cause != nil {
			t.Errorf("synced=%d with cause=%v once there is space, expected 1 and nil", synced, cause)
		}
		r.stop(nil)
		requireNoError(t, r.close())
	})
}

func TestRemovalsAreRefusedBeforeTheDiskRunsOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		r := startDiskTasks(t, fileSystem, "node", (*ReplicaRuntime).runSpaceMonitor)
		for percent, isExhausted := range map[int]bool{96: false, 99: true} {
			requireNoError(t, fsutil.WriteFile(fileSystem, "/filler", make([]byte, testDiskSize/100*percent)))
			time.Sleep(time.Second)
			if err := r.checkSpace(); err == nil || errors.Is(err, executor.ErrNoSpaceForRemovals) != isExhausted {
				t.Errorf("checkSpace() = %v at percent=%d, expected an error with is_exhausted=%t", err, percent, isExhausted)
			}
		}
	})
}

func TestUnreportedLimitActsAsFullDisk(t *testing.T) {
	for _, cause := range []syscall.Errno{syscall.EDQUOT, syscall.EFBIG, syscall.ENOSPC} {
		synctest.Test(t, func(t *testing.T) {
			var isLimited atomic.Bool
			r := openRuntime(t, errorfs.Wrap(sizedFS{vfs.NewMem()}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isLimited.Load() && (operation.Kind == errorfs.OpFileWriteAt || operation.Kind == errorfs.OpFileWrite) {
					return cause
				}
				return nil
			})), "/", "node", nil)
			for _, task := range []func(context.Context) error{r.runSyncer, r.waitForLogSpace, r.runSpaceMonitor} {
				r.spawn(task)
			}
			synctest.Wait()
			isLimited.Store(true)
			appendFrame(t, r, 10, shard.Progress{})
			r.spawn(func(context.Context) error { return r.host.directory.SaveState(shard.DurableState{PromisedEpoch: 7}) })
			for range 100 {
				time.Sleep(time.Second)
				if err := r.checkSpace(); err == nil || !strings.Contains(err.Error(), cause.Error()) || r.host.diskReport.get().Space != nodeapi.SpaceFull {
					t.Fatalf("checkSpace() = %v with disk=%+v, expected a full disk with cause=%v", err, r.host.diskReport.get(), cause)
				}
			}
			isLimited.Store(false)
			time.Sleep(3 * time.Second)
			if err := errors.Join(r.checkSpace(), context.Cause(r.ctx)); err != nil || r.log.Synced() != 1 || r.host.directory.State().PromisedEpoch != 7 {
				t.Errorf("error=%v synced=%d state=%+v after the limit was raised, expected both writes", err, r.log.Synced(), r.host.directory.State())
			}
			r.stop(nil)
			requireNoError(t, r.close())
		})
	}
}

func TestStartFreesBallastsAtUnreportedLimit(t *testing.T) {
	fileSystem := sizedFS{vfs.NewMem()}
	r := openRuntime(t, errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if hasBallast, _ := fsutil.Exists(fileSystem, "/node/"+string(datadir.StartBallast)); hasBallast && operation.Kind == errorfs.OpCreate {
			return syscall.EDQUOT
		}
		return nil
	})), "/", "node", nil)
	r.stop(nil)
	requireNoError(t, errors.Join(r.close(), r.host.spaceMeter.layout.CreateBallast(datadir.StartBallast, 1)))
	reopened, err := r.host.openDisk()
	requireNoError(t, err)
	requireNoError(t, reopened.close())
}
