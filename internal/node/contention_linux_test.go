package node

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/cascade/internal/testing/skiptest"
)

func TestContentionNeedsWaitInProportionToWork(t *testing.T) {
	for times, expected := range map[schedulingTimes]bool{
		{running: 250 * time.Millisecond, waiting: 400 * time.Millisecond}: true,
		{running: 4 * time.Second, waiting: 400 * time.Millisecond}:        false,
		{running: time.Millisecond, waiting: 5 * time.Millisecond}:         false,
	} {
		if actual := times.isContendedSince(schedulingTimes{}); actual != expected {
			t.Errorf("times=%+v give is_contended=%t, expected %t", times, actual, expected)
		}
	}
}

func TestThreadsOnOneCoreAreSeenToWait(t *testing.T) {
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
			for readSchedulingTimes().waiting < before.waiting+minContendedWait {
				if err != nil || time.Now().After(deadline) {
					t.Errorf("times=%+v after %+v, with error=%v; expected a wait of %v", readSchedulingTimes(), before, err, minContendedWait)
					return
				}
			}
		})
	}
	threads.Wait()
}
