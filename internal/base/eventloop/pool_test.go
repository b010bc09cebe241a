package eventloop

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type jobFunc func()

func (run jobFunc) Run() { run() }

func TestWorkerLimitFollowsIdleProcessors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobCount, maxWorkerCount = 200, 128
		var idleCount atomic.Int64
		pool := NewPool(PoolOptions{MinWorkerCount: 1, MaxWorkerCount: maxWorkerCount})
		pool.countIdleProcessors = func() int { return int(idleCount.Load()) }
		started, finish := make(chan int, jobCount), make(chan struct{})
		for index := range jobCount {
			pool.Submit(jobFunc(func() { started <- index; <-finish }))
		}
		expectStarted := func(idle int64, expected int) {
			t.Helper()
			idleCount.Store(idle)
			if time.Sleep(time.Second); len(started) != expected {
				t.Fatalf("started_count=%d with idle_count=%d, expected %d", len(started), idle, expected)
			}
		}
		expectStarted(1, 1)
		expectStarted(4, maxWorkerCount)
		expectStarted(0, maxWorkerCount)
		for range maxWorkerCount {
			<-started
			finish <- struct{}{}
		}
		expectStarted(0, 1)
		for expected := maxWorkerCount; expected < jobCount; expected++ {
			if index := <-started; index != expected {
				t.Fatalf("job=%d started before job=%d", index, expected)
			}
			finish <- struct{}{}
		}
	})
}

func TestPausedPoolStartsNoJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isPaused, hasRun atomic.Bool
		isPaused.Store(true)
		pool := NewPool(PoolOptions{MinWorkerCount: 1, MaxWorkerCount: 8, IsPaused: isPaused.Load})
		pool.Submit(jobFunc(func() { hasRun.Store(true) }))
		if time.Sleep(time.Second); hasRun.Load() {
			t.Fatal("a job ran in a paused pool")
		}
		isPaused.Store(false)
		pool.Resume()
		if synctest.Wait(); !hasRun.Load() {
			t.Error("the job did not run after Resume")
		}
	})
}

func TestHelperStartsWorkerOnlyForBacklogOrSlowJobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			jobCount                 int
			jobDuration              time.Duration
			isHeldBack, isLeftBehind bool
		}{{maxHelperBacklog - 1, 0, true, false}, {maxHelperBacklog, 0, false, false}, {maxHelperBacklog - 1, maxHelpDuration, true, true}} {
			var runCount atomic.Int64
			loop := &Loop{workers: NewPool(PoolOptions{MinWorkerCount: 1, MaxWorkerCount: 1})}
			loop.BeginHelp()
			for range c.jobCount {
				loop.Submit(jobFunc(func() { runCount.Add(1); time.Sleep(c.jobDuration) }))
			}
			synctest.Wait()
			isHeldBack, isLeftBehind := runCount.Load() == 0, loop.workers.runAsHelper(nil)
			if time.Sleep(time.Second); isHeldBack != c.isHeldBack || isLeftBehind != c.isLeftBehind || runCount.Load() != int64(c.jobCount) {
				t.Errorf("is_held_back=%t, is_left_behind=%t and run_count=%d, expected %+v", isHeldBack, isLeftBehind, runCount.Load(), c)
			}
		}
	})
}
