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
	workload *workload

	mutex  sync.Mutex
	report *Report
	// failedIndexes includes those of the warm-up. mismatch is the first wrong result.
	failedIndexes []uint64
	mismatch      error
}

func newRecorder(w *workload, generatorIndex int, start time.Time) *recorder {
	report := newReport(*w.plan, start)
	report.Generators = []GeneratorSummary{{Index: generatorIndex}}
	return &recorder{workload: w, report: report}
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
	if err != nil {
		if r.failedIndexes = append(r.failedIndexes, index); r.mismatch == nil && errors.Is(err, bench.ErrMismatch) {
			r.mismatch = err
		}
	} else if times.completed >= 0 {
		report.CompletedCounts[int(times.completed/time.Second)]++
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
	latency, series := times.completed-times.scheduled, report.Unwatched
	for _, shard := range shards {
		if report.ByShard.get(shard).record(latency, err != nil); slices.Contains(report.Plan.WatchedShards, shard) {
			series = report.Watched
		}
	}
	series.get(int(times.scheduled/time.Second)).record(latency, err != nil)
	report.ByKind.get(p.getKind()).record(latency, err != nil)
	report.Generators[0].SendDelay.record(times.sent - times.scheduled)
}
