package manyshards

import (
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/bench"
)

// timing holds a payment's times, from the end of the warm-up.
type timing struct{ scheduled, sent, completed time.Duration }

// recorder builds one generator's report.
type recorder struct {
	workload     *workload
	hasReparents bool

	mutex  sync.Mutex
	report *Report
	// failedIndexes includes those of the warm-up. mismatch is the first wrong result.
	failedIndexes []uint64
	mismatch      error
	// completedAt is the last final result of each payer shard.
	completedAt map[int]time.Duration
	// openMarkCount re-parents are in progress, and the last one has ended at lastMarkEnd.
	openMarkCount int
	lastMarkEnd   time.Duration
}

func newRecorder(w *workload, generatorIndex int, start time.Time, hasReparents bool) *recorder {
	report := newReport(*w.plan, start)
	report.Generators = []GeneratorSummary{{Index: generatorIndex}}
	return &recorder{workload: w, hasReparents: hasReparents, report: report, completedAt: map[int]time.Duration{}}
}

// Start implements bench.Marker.
func (r *recorder) Start() time.Time { return r.report.Start }

// End implements bench.Marker.
func (r *recorder) End() time.Time { return r.report.Start.Add(r.report.Plan.Duration) }

// Mark implements bench.Marker.
func (r *recorder) Mark(action func()) {
	r.mutex.Lock()
	r.openMarkCount++
	r.mutex.Unlock()
	action()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.openMarkCount, r.lastMarkEnd = r.openMarkCount-1, time.Since(r.Start())
}

func (r *recorder) isMarkedSince(offset time.Duration) bool {
	return r.openMarkCount > 0 || r.lastMarkEnd > offset
}

// recordCompletion counts a final result from shard. A gap that begins after the schedule's end is none, because nothing is sent then.
func (r *recorder) recordCompletion(shard int, completedAt time.Duration) {
	report, previous := r.report, r.completedAt[shard]
	report.CompletedCounts[int(completedAt/time.Second)]++
	if r.completedAt[shard] = max(previous, completedAt); previous >= report.Plan.Duration {
		return
	}
	gap := Gap{previous, min(completedAt, report.Plan.Duration) - previous}
	if report.observeGap(shard, gap); r.isMarkedSince(previous) {
		second := int(previous / time.Second)
		report.Reparents.LongestGaps[second] = max(report.Reparents.LongestGaps[second], gap.Duration)
	}
}

// finish ends the gaps of the shards that have not answered since before the schedule's end.
func (r *recorder) finish() {
	for shard, completedAt := range r.completedAt {
		r.report.observeGap(shard, Gap{completedAt, r.report.Plan.Duration - completedAt})
	}
}

func (r *recorder) record(index uint64, p *payment, times timing, receipt client.Receipt, err error) {
	shards := r.workload.appendShards(make([]int, 0, 3), p)
	var cause string
	if err != nil {
		cause = classifyFailure(err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := r.report
	if _, isKnown := r.completedAt[shards[0]]; !isKnown {
		r.completedAt[shards[0]] = 0
	}
	if err != nil {
		if r.failedIndexes = append(r.failedIndexes, index); r.mismatch == nil && errors.Is(err, bench.ErrMismatch) {
			r.mismatch = err
		}
	} else if times.completed >= 0 {
		r.recordCompletion(shards[0], times.completed)
	}
	for _, token := range []client.Token{receipt.Token, receipt.CreditToken} {
		if token != (client.Token{}) {
			report.observeEpoch(token.Shard, uint64(token.Epoch), times.completed)
		}
	}
	if times.scheduled < 0 {
		return
	}
	if err != nil {
		if report.FailedCounts[cause]++; report.FailedCounts[cause] == 1 {
			report.FailureExamples[cause] = err.Error()
		}
	}
	latency, second, series := times.completed-times.scheduled, int(times.scheduled/time.Second), report.Unwatched
	for _, shard := range shards {
		if report.ByShard.get(shard).record(latency, err != nil); slices.Contains(report.Plan.WatchedShards, shard) {
			series = report.Watched
		}
	}
	series.get(second).record(latency, err != nil)
	if r.isMarkedSince(times.scheduled) {
		report.Reparents.During.get(second).record(latency, err != nil)
	} else if r.hasReparents {
		report.Reparents.Without.get(second).record(latency, err != nil)
	}
	report.ByKind.get(p.getKind()).record(latency, err != nil)
	report.Generators[0].SendDelay.record(times.sent - times.scheduled)
}
