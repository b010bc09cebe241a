package server

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type taskFunc func()

func (f taskFunc) run() { f() }

func TestBlockedTasksDelayOthersOncePerBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount = 10 * maxBatchLength
		d := dispatcher{spareWorkerCount: 2}
		var startedCount atomic.Int64
		for range taskCount {
			d.dispatch(taskFunc(func() {
				startedCount.Add(1)
				<-t.Context().Done()
			}))
		}
		time.Sleep(6 * batchRescueDelay) // The first two batches may be short.
		if synctest.Wait(); startedCount.Load() != taskCount {
			t.Errorf("started_count=%d, expected %d", startedCount.Load(), taskCount)
		}
	})
}
