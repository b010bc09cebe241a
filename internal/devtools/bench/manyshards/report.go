package manyshards

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"example.com/cascade/internal/devtools/bench"
)

// Report is what one or more generators have measured. Seconds count from Start.
type Report struct {
	Plan       Plan               `json:"plan"`
	Start      time.Time          `json:"start"`
	Generators []GeneratorSummary `json:"generators"`
	ByKind     Tallies[string]    `json:"by_kind"`
	// ByShard counts a payment under the shards of its payer, its payee and its fee account.
	ByShard Tallies[int] `json:"by_shard"`
	// Watched has the payments that involve one of Plan.WatchedShards, and Unwatched the others, by their scheduled second.
	Watched   Tallies[int] `json:"watched"`
	Unwatched Tallies[int] `json:"unwatched"`
	// CompletedCounts counts the final results by the second of their arrival.
	CompletedCounts map[int]int64 `json:"completed"`
	// FailedCounts and FailureExamples are by cause.
	FailedCounts    map[string]int64  `json:"failed"`
	FailureExamples map[string]string `json:"failure_examples"`
	// Epochs holds, by shard and epoch, when the first token of that epoch arrived.
	Epochs map[int]map[uint64]time.Duration `json:"epochs_ns"`
	// LongestGaps is by payer shard.
	LongestGaps map[int]Gap        `json:"longest_gaps"`
	Disruptions []bench.Disruption `json:"disruptions,omitempty"`
	Reparents   Reparents          `json:"reparents"`
}

// Gap is a period in which a generator got no final result from a shard.
type Gap struct {
	Offset   time.Duration `json:"offset_ns"`
	Duration time.Duration `json:"duration_ns"`
}

// Reparents describes the re-parents, and the payments of the generators that have requested them.
type Reparents struct {
	SucceededCount int `json:"succeeded"`
	// Refusals and Failures are those of bench.Reparents.
	Refusals []string `json:"refusals,omitempty"`
	Failures []string `json:"failures,omitempty"`
	// During and Without have the payments that did and did not overlap one, by their scheduled second.
	During  Tallies[int] `json:"during"`
	Without Tallies[int] `json:"without"`
	// LongestGaps has the longest that overlapped one, by the second of its start.
	LongestGaps map[int]time.Duration `json:"longest_gaps_ns"`
}

func (r *Reparents) add(other *Reparents) {
	r.SucceededCount += other.SucceededCount
	r.Refusals, r.Failures = append(r.Refusals, other.Refusals...), append(r.Failures, other.Failures...)
	r.During.add(other.During)
	r.Without.add(other.Without)
	for second, duration := range other.LongestGaps {
		r.LongestGaps[second] = max(r.LongestGaps[second], duration)
	}
}

// GeneratorSummary describes one generator.
type GeneratorSummary struct {
	Index int `json:"index"`
	// SendDelay is the part of the latency before the call of the client.
	SendDelay        Histogram `json:"send_delay,omitzero"`
	MaxInFlightCount int       `json:"max_in_flight"`
	// IsInterrupted says that it has not sent its whole schedule.
	IsInterrupted bool `json:"interrupted,omitempty"`
	// CheckedAccountCount accounts have the expected balance, and CheckedRecordCount legs the expected record.
	CheckedAccountCount int     `json:"checked_accounts"`
	CheckedRecordCount  int     `json:"checked_records"`
	CheckSeconds        float64 `json:"check_seconds"`
	CheckError          string  `json:"check_error,omitempty"`
}

func newReport(plan Plan, start time.Time) *Report {
	return &Report{
		Plan: plan, Start: start, ByKind: Tallies[string]{}, ByShard: Tallies[int]{}, Watched: Tallies[int]{}, Unwatched: Tallies[int]{},
		CompletedCounts: map[int]int64{}, FailedCounts: map[string]int64{}, FailureExamples: map[string]string{}, Epochs: map[int]map[uint64]time.Duration{},
		LongestGaps: map[int]Gap{}, Reparents: Reparents{During: Tallies[int]{}, Without: Tallies[int]{}, LongestGaps: map[int]time.Duration{}},
	}
}

func (r *Report) observeGap(shard int, gap Gap) {
	if gap.Duration > r.LongestGaps[shard].Duration {
		r.LongestGaps[shard] = gap
	}
}

func (r *Report) observeEpoch(shard int, epoch uint64, offset time.Duration) {
	if first, isKnown := r.Epochs[shard][epoch]; !isKnown || offset < first {
		if r.Epochs[shard] == nil {
			r.Epochs[shard] = map[uint64]time.Duration{}
		}
		r.Epochs[shard][epoch] = offset
	}
}

// Merge adds up the reports of different generators of one run.
func Merge(reports []*Report) (*Report, error) {
	if len(reports) == 0 {
		return nil, errors.New("no report to merge")
	}
	merged := newReport(reports[0].Plan, reports[0].Start)
	for _, report := range reports {
		if len(report.Generators) == 0 {
			return nil, errors.New("a report is not of a many-shard run")
		}
		if !reflect.DeepEqual(report.Plan, merged.Plan) {
			return nil, fmt.Errorf("the reports are of different runs: plan=%+v and plan=%+v", merged.Plan, report.Plan)
		}
		for _, generator := range report.Generators {
			if merged.hasGenerator(generator.Index) {
				return nil, fmt.Errorf("generator_index=%d is in two reports", generator.Index)
			}
			merged.Generators = append(merged.Generators, generator)
		}
		merged.add(report)
	}
	slices.SortFunc(merged.Generators, func(a, b GeneratorSummary) int { return cmp.Compare(a.Index, b.Index) })
	return merged, nil
}

func (r *Report) hasGenerator(index int) bool {
	return slices.ContainsFunc(r.Generators, func(generator GeneratorSummary) bool { return generator.Index == index })
}

func (r *Report) add(other *Report) {
	r.ByKind.add(other.ByKind)
	r.ByShard.add(other.ByShard)
	r.Watched.add(other.Watched)
	r.Unwatched.add(other.Unwatched)
	for second, count := range other.CompletedCounts {
		r.CompletedCounts[second] += count
	}
	for cause, count := range other.FailedCounts {
		r.FailedCounts[cause] += count
	}
	for shard, gap := range other.LongestGaps {
		r.observeGap(shard, gap)
	}
	r.Disruptions = append(r.Disruptions, other.Disruptions...)
	r.Reparents.add(&other.Reparents)
	maps.Copy(r.FailureExamples, other.FailureExamples)
	for shard, epochs := range other.Epochs {
		for epoch, offset := range epochs {
			r.observeEpoch(shard, epoch, offset)
		}
	}
}

// VerifyCheck returns nil only if the report has every generator, and they have found every balance correct.
func (r *Report) VerifyCheck() (err error) {
	checkedCount := 0
	for _, generator := range r.Generators {
		if checkedCount += generator.CheckedAccountCount; generator.CheckError != "" {
			err = errors.Join(err, fmt.Errorf("generator_index=%d: %s", generator.Index, generator.CheckError))
		}
	}
	for index := range r.Plan.GeneratorCount {
		if !r.hasGenerator(index) {
			err = errors.Join(err, fmt.Errorf("generator_index=%d has no report", index))
		}
	}
	if err == nil && checkedCount != r.Plan.AccountCount {
		return fmt.Errorf("only %d of %d accounts were checked", checkedCount, r.Plan.AccountCount)
	}
	return err
}

// getSecond returns the payments that were scheduled in a second.
func (r *Report) getSecond(second int) *Tally {
	return Tallies[int]{0: r.Watched[second], 1: r.Unwatched[second]}.computeTotal()
}
