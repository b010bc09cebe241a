package manyshards

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"example.com/cascade/internal/devtools/bench/load"
)

const maxLatency = 10 * time.Minute

// Histogram is a distribution of durations, to within 1%. The zero value is empty.
type Histogram struct {
	microseconds *hdrhistogram.Histogram
}

func (h *Histogram) allocate() *hdrhistogram.Histogram {
	const significantDigitCount = 2
	if h.microseconds == nil {
		h.microseconds = hdrhistogram.New(1, maxLatency.Microseconds(), significantDigitCount)
	}
	return h.microseconds
}

func (h *Histogram) record(duration time.Duration) {
	_ = h.allocate().RecordValue(min(max(duration, 0), maxLatency).Microseconds()) // It fails only out of range.
}

func (h *Histogram) add(other Histogram) {
	if other.microseconds != nil {
		h.allocate().Merge(other.microseconds)
	}
}

// GetPercentileMs returns 0 if the histogram is empty.
func (h Histogram) GetPercentileMs(percentile float64) float64 {
	return float64(h.allocate().ValueAtPercentile(percentile)) / 1000
}

// MarshalText returns HdrHistogram's compressed encoding.
func (h Histogram) MarshalText() ([]byte, error) {
	return h.allocate().Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText reverses MarshalText.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	h.microseconds, err = hdrhistogram.Decode(text)
	return err
}

// Tally describes a set of payments. Those that have failed are late, and are not in Latency.
type Tally struct {
	OfferedCount int64     `json:"offered"`
	FailedCount  int64     `json:"failed"`
	LateCount    int64     `json:"late"`
	Latency      Histogram `json:"latency,omitzero"`
}

func (t *Tally) record(latency time.Duration, hasFailed bool) {
	if t.OfferedCount++; hasFailed || latency > load.LateThreshold {
		t.LateCount++
	}
	if hasFailed {
		t.FailedCount++
	} else {
		t.Latency.record(latency)
	}
}

// add takes nil for no payments.
func (t *Tally) add(other *Tally) {
	if other == nil {
		return
	}
	t.OfferedCount += other.OfferedCount
	t.FailedCount += other.FailedCount
	t.LateCount += other.LateCount
	t.Latency.add(other.Latency)
}

// Tallies holds the tally of each key that has payments.
type Tallies[K comparable] map[K]*Tally

func (t Tallies[K]) get(key K) *Tally {
	tally := t[key]
	if tally == nil {
		tally = new(Tally)
		t[key] = tally
	}
	return tally
}

func (t Tallies[K]) add(other Tallies[K]) {
	for key, tally := range other {
		t.get(key).add(tally)
	}
}

func (t Tallies[K]) computeTotal() *Tally {
	total := new(Tally)
	for _, tally := range t {
		total.add(tally)
	}
	return total
}
