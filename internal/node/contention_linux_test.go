package node

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/cascade/internal/testing/skiptest"
)

func TestWaitPercentIsInProportionToWorkAndDecays(t *testing.T) {
	for _, testCase := range []struct {
		times                        schedulingTimes
		lastPercent, expectedPercent int
	}{
		{schedulingTimes{running: 250 * time.Millisecond, waiting: 400 * time.Millisecond}, 0, 160},
		{schedulingTimes{running: 4 * time.Second, waiting: 400 * time.Millisecond}, 0, 10},
		{schedulingTimes{running: time.Millisecond, waiting: 5 * time.Millisecond}, 0, 50},
		{schedulingTimes{running: time.Millisecond, waiting: time.Hour}, 0, 1300},
		{schedulingTimes{running: time.Second}, 200, 160},
		{schedulingTimes{running: time.Second, waiting: -time.Second}, 0, 0}, // A thread has exited.
	} {
		if actual := testCase.times.computeWaitPercent(schedulingTimes{}, testCase.lastPercent); actual != testCase.expectedPercent {
			t.Errorf("case=%+v gives wait_percent=%d", testCase, actual)
		}
	}
}

func TestThreadsOnOneCoreAreSeenToWait(t *testing.T) {
	const expectedWait = 25 * time.Millisecond
	var allowed, single unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	for core := 0; single.Count() == 0; core++ {
		if allowed.IsSet(core) {
			single.Set(core)
		}
	}
	before, deadline := readSchedulingTimes(), time.Now().Add(time.Minute)
	if before == (schedulingTimes{}) {
		skiptest.SkipUnsupported(t, "the kernel has no scheduler statistics")
	}
	var threads sync.WaitGroup
	for range 2 {
		threads.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			defer func() { _ = unix.SchedSetaffinity(0, &allowed) }()
			err := unix.SchedSetaffinity(0, &single)
			for readSchedulingTimes().waiting < before.waiting+expectedWait {
				if err != nil || time.Now().After(deadline) {
					t.Errorf("times=%+v after %+v, with error=%v; expected a wait of %v", readSchedulingTimes(), before, err, expectedWait)
					return
				}
			}
		})
	}
	threads.Wait()
}
