package load

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/devtools/emulation"
)

const (
	// defaultTick is the shortest time between two batches of an open loop.
	defaultTick = 200 * time.Microsecond
	// scheduleGrace is how long an overloaded open loop keeps sending after
	// its schedule has ended.
	scheduleGrace = 2 * time.Second
)

// Batch is a range of consecutive operations.
type Batch struct {
	// Worker is below Generator.WorkerCount and runs one batch at a time.
	Worker int
	First  uint64
	Count  int
	due    dueTimes
}

// GetScheduledTime returns when the operation at offset was due, or the zero time outside an open loop.
func (b Batch) GetScheduledTime(offset int) time.Time { return b.due.getTime(offset) }

// Outcome is the final result of a batch, retries included.
type Outcome struct {
	// FailedCount is the number of operations without an acknowledgement, and
	// Err the error of one of them.
	FailedCount int
	Err         error
	// Epoch is the highest epoch that acknowledged an operation, or 0 if the
	// system has no epochs.
	Epoch uint64
}

// AddFailure counts one operation that failed with err.
func (o *Outcome) AddFailure(err error) {
	o.FailedCount++
	o.Err = err
}

// Generator sends a numbered sequence of operations. Successive runs continue
// the sequence.
type Generator struct {
	// Send executes a batch. Every operation's latency ends when it returns.
	Send func(ctx context.Context, batch Batch) Outcome
	// WorkerCount limits the batches in flight, and MaxBatchSize their size.
	WorkerCount, MaxBatchSize int
	// Tick overrides the shortest time between two batches of an open loop.
	Tick time.Duration
	// Stream labels this generator's gaps, for example with a shard's index.
	Stream int

	sentCount  atomic.Uint64
	sleepUntil func(deadline time.Time) // Overrides sleepPrecisely under a fake clock.
}

// SentCount returns the number of operations sent so far. It must not be
// called during Run.
func (g *Generator) SentCount() uint64 {
	return g.sentCount.Load()
}

// Run sends operations from the start to the end of recorder's schedule, and
// waits for their results.
//
// With a positive rate, in operations per second, the loop is open: operation
// i is due i/rate after the start, and its latency counts from then, however
// late it is sent. With rate 0 every worker sends full batches back to back.
// Canceling ctx stops the schedule.
func (g *Generator) Run(ctx context.Context, rate float64, recorder *Recorder) {
	gaps := newGapDetector(g.Stream, rate)
	if rate > 0 {
		g.runOpenLoop(ctx, rate, recorder, gaps)
	} else {
		g.runClosedLoop(ctx, recorder, gaps)
	}
	recorder.addGaps(gaps)
}

// runClosedLoop has no dispatching goroutine, which thousands of workers would have to wait for.
func (g *Generator) runClosedLoop(ctx context.Context, recorder *Recorder, gaps *gapDetector) {
	var group sync.WaitGroup
	for worker := range g.WorkerCount {
		group.Go(func() {
			for now := time.Now(); ctx.Err() == nil && now.Before(recorder.end); now = time.Now() {
				recorder.record(dueTimes{first: now, count: g.MaxBatchSize}, g.Send(ctx, g.takeBatch(worker, g.MaxBatchSize)), gaps)
			}
		})
	}
	group.Wait()
}

func (g *Generator) takeBatch(worker, count int) Batch {
	return Batch{Worker: worker, First: g.sentCount.Add(uint64(count)) - uint64(count), Count: count}
}

func (g *Generator) runOpenLoop(ctx context.Context, rate float64, recorder *Recorder, gaps *gapDetector) {
	idleWorkers := make(chan int, g.WorkerCount)
	for worker := range g.WorkerCount {
		idleWorkers <- worker
	}
	schedule := g.newOpenSchedule(recorder.warmupStart, recorder.end, rate)
	var group sync.WaitGroup
	for ctx.Err() == nil {
		worker := <-idleWorkers
		due := schedule.waitForBatch(g.MaxBatchSize)
		if due.count == 0 {
			recorder.recordUnsent(schedule.getRemainder())
			break
		}
		batch := g.takeBatch(worker, due.count)
		batch.due = due
		group.Go(func() {
			recorder.record(due, g.Send(ctx, batch), gaps)
			idleWorkers <- worker
		})
	}
	group.Wait()
}

// dueTimes are the scheduled send times of count consecutive operations.
type dueTimes struct {
	first    time.Time
	interval float64 // Nanoseconds.
	count    int
}

func (d dueTimes) getTime(index int) time.Time {
	return d.first.Add(time.Duration(float64(index) * d.interval))
}

type openSchedule struct {
	all        dueTimes
	nextIndex  int
	tick       time.Duration
	deadline   time.Time
	sleepUntil func(time.Time)
	// earliestBatch is when the next batch may leave, unless there is a backlog.
	earliestBatch time.Time
}

func (g *Generator) newOpenSchedule(start, end time.Time, rate float64) *openSchedule {
	schedule := &openSchedule{
		all:        dueTimes{first: start, interval: float64(time.Second) / rate, count: int(end.Sub(start).Seconds() * rate)},
		tick:       max(g.Tick, defaultTick),
		deadline:   end.Add(scheduleGrace),
		sleepUntil: sleepPrecisely,
	}
	if g.sleepUntil != nil {
		schedule.sleepUntil = g.sleepUntil
	}
	return schedule
}

// waitForBatch returns the next operations once they are due, or none at the end.
func (s *openSchedule) waitForBatch(maxCount int) dueTimes {
	batch := s.getRemainder()
	if batch.count == 0 || time.Now().After(s.deadline) {
		return dueTimes{}
	}
	s.sleepUntil(batch.first)
	s.sleepUntil(s.earliestBatch)
	now := time.Now()
	dueCount := 1 + int(float64(now.Sub(batch.first))/batch.interval)
	if dueCount <= maxCount {
		s.earliestBatch = now.Add(s.tick)
	}
	batch.count = min(batch.count, dueCount, maxCount)
	s.nextIndex += batch.count
	return batch
}

// getRemainder returns the operations that waitForBatch never returned.
func (s *openSchedule) getRemainder() dueTimes {
	return dueTimes{first: s.all.getTime(s.nextIndex), interval: s.all.interval, count: s.all.count - s.nextIndex}
}

// sleepPrecisely avoids time.Sleep, which overshoots by up to 1 ms that would
// be counted as latency.
func sleepPrecisely(deadline time.Time) {
	emulation.SleepPrecisely(time.Until(deadline))
}
