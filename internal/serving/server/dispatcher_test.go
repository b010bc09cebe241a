package server

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type taskFunc func()

func (f taskFunc) run() { f() }

func TestBlockedTasksDelayOthersOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount = 10 * maxBatchLength
		var d dispatcher
		var startedCount atomic.Int64
		for range taskCount {
			d.dispatch(taskFunc(func() {
				startedCount.Add(1)
				<-t.Context().Done()
			}))
		}
		time.Sleep(batchRescueDelay)
		if synctest.Wait(); startedCount.Load() != taskCount {
			t.Errorf("started_count=%d, expected %d", startedCount.Load(), taskCount)
		}
	})
}
