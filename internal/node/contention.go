package node

import (
	"context"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"example.com/cascade/internal/base/wakeup"
)

const (
	contentionInterval = 500 * time.Millisecond
	// contentionDuration is how long one contended interval counts.
	contentionDuration = 10 * time.Second
	// In a contended interval, the threads wait for at least minContendedWait, and for 1/contendedRunRatio of the time that they run.
	minContendedWait  = contentionInterval / 20
	contendedRunRatio = 4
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

func (t schedulingTimes) isContendedSince(previous schedulingTimes) bool {
	return t.waiting-previous.waiting >= max(minContendedWait, (t.running-previous.running)/contendedRunRatio)
}

// watchContention keeps isContended current on a voter (E9).
func (i *instance) watchContention(ctx context.Context) error {
	// The start counts as contended, since nothing is measured yet.
	i.isContended.Store(true)
	previous, contendedUntil := readSchedulingTimes(), time.Now().Add(contentionDuration)
	for wakeup.Sleep(ctx, contentionInterval) {
		if !i.getProgress().IsVoter {
			continue
		}
		current := readSchedulingTimes()
		if current.isContendedSince(previous) {
			contendedUntil = time.Now().Add(contentionDuration)
		}
		previous = current
		i.isContended.Store(time.Now().Before(contendedUntil))
	}
	return nil
}
