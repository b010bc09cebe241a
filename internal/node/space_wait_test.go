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
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/executor"
)

func TestLogWaitsForSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		i := openInstance(t, errorfs.Wrap(sizedFS{vfs.NewMem()}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == errorfs.OpFileWriteAt && strings.Contains(operation.Path, "/log/") {
				return syscall.ENOSPC
			}
			return nil
		})), "/", "node", nil)
		i.spawn(i.runSyncer)
		i.spawn(i.waitForLogSpace)
		synctest.Wait()
		isFull.Store(true)
		appendFrame(t, i, 10, shard.Progress{})
		time.Sleep(time.Minute)
		isFull.Store(false)
		time.Sleep(time.Second)
		if synced, cause := i.log.Synced(), context.Cause(i.ctx); synced != 1 || cause != nil {
			t.Errorf("synced=%d with cause=%v once there is space, expected 1 and nil", synced, cause)
		}
		i.stop(nil)
		requireNoError(t, i.close())
	})
}

func TestRemovalsAreRefusedBeforeTheDiskRunsOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		i := startDiskTasks(t, fileSystem, "node", (*instance).runSpaceMonitor)
		for percent, isExhausted := range map[int]bool{96: false, 99: true} {
			requireNoError(t, fsutil.WriteFile(fileSystem, "/filler", make([]byte, testDiskSize/100*percent)))
			time.Sleep(time.Second)
			if err := i.checkSpace(); err == nil || errors.Is(err, executor.ErrNoSpaceForRemovals) != isExhausted {
				t.Errorf("checkSpace() = %v at percent=%d, expected an error with is_exhausted=%t", err, percent, isExhausted)
			}
		}
	})
}
