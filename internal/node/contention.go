package node

import (
	"context"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/replication/election"
)

const (
	contentionInterval = 500 * time.Millisecond
	// startupDuration is how long a new process counts as contended. It loads its data, and has measured little.
	startupDuration = 10 * time.Second
	// minRunningTime keeps the few wake-ups of an idle process from counting as contention.
	minRunningTime = contentionInterval / 50
	// decayPercent is how much of one interval's measure still counts in the next.
	decayPercent = 80
)

// schedulingTimes are the totals for which the process's threads have run, and have been runnable without a processor.
type schedulingTimes struct{ running, waiting time.Duration }

// readSchedulingTimes returns zero on a system without these statistics.
func readSchedulingTimes() (total schedulingTimes) {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		statistics, _ := thread.Schedstat() // The thread may have exited.
		total.running += time.Duration(statistics.RunningNanoseconds)
		total.waiting += time.Duration(statistics.WaitingNanoseconds)
	}
	return total
}

// computeWaitPercent returns election.Service.WaitPercent after the interval since previous, given the last one.
func (t schedulingTimes) computeWaitPercent(previous schedulingTimes, lastPercent int) int {
	percent := 100 * (t.waiting - previous.waiting) / max(t.running-previous.running, minRunningTime)
	return max(int(min(percent, election.SaturatedWaitPercent)), lastPercent*decayPercent/100)
}

// watchContention keeps waitPercent and stolenPercent current on a voter (F7).
func (r *ReplicaRuntime) watchContention(ctx context.Context) error {
	r.waitPercent.Store(election.MaxWaitPercent)
	previous, startedAt, percent := readSchedulingTimes(), time.Now(), 0
	stolen := stolenMeter{previous: readProcessorTimes()}
	for wakeup.Sleep(ctx, contentionInterval) {
		if !r.getProgress().IsVoter {
			continue
		}
		r.stolenPercent.Store(int64(stolen.observe(readProcessorTimes())))
		current := readSchedulingTimes()
		if percent, previous = current.computeWaitPercent(previous, percent), current; time.Since(startedAt) >= startupDuration {
			r.waitPercent.Store(int64(percent))
		}
	}
	return nil
}
