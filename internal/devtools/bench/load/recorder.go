package load

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// LateThreshold is the latency above which an operation is late.
	LateThreshold = 50 * time.Millisecond

	maxLatency = 2 * time.Minute
)

// Latency summarizes a latency distribution, to within 1%.
type Latency struct {
	Count  int64   `json:"count"`
	MinMs  float64 `json:"min_ms"`
	P50Ms  float64 `json:"p50_ms"`
	P99Ms  float64 `json:"p99_ms"`
	P999Ms float64 `json:"p999_ms"`
	MaxMs  float64 `json:"max_ms"`
}

// Second describes one second of a run. AcknowledgedCount counts operations by
// when they completed, and the other fields by when they were scheduled.
type Second struct {
	AcknowledgedCount int64   `json:"acknowledged"`
	LateCount         int64   `json:"late"`
	MinMs             float64 `json:"min_ms"`
	P50Ms             float64 `json:"p50_ms"`
	P99Ms             float64 `json:"p99_ms"`
	MaxMs             float64 `json:"max_ms"`
}

// Result describes the operations scheduled after the warm-up.
type Result struct {
	Start   time.Time `json:"start"`
	Seconds float64   `json:"seconds"`
	// OfferedRate is 0 for a closed loop.
	OfferedRate  float64 `json:"offered_rate"`
	AchievedRate float64 `json:"achieved_rate"`
	Latency      Latency `json:"latency"`
	// Failed operations, and those that an overloaded run never sent, are late.
	FailedCount  int64   `json:"failed"`
	UnsentCount  int64   `json:"unsent"`
	LateCount    int64   `json:"late"`
	LateFraction float64 `json:"late_fraction"`
	LastError    string  `json:"last_error,omitempty"`
	Gaps         []Gap   `json:"gaps"`
	// LatePeriods holds every late operation that was sent.
	LatePeriods []LatePeriod `json:"late_periods,omitempty"`
	Series      []Second     `json:"series,omitempty"`
}

// bucket holds one second. Its histograms are allocated on first use.
type bucket struct {
	acknowledgedCount, lateCount int64
	marked, unmarked             *hdrhistogram.Histogram
}

// Recorder measures one run of one or more generators. Its memory grows by
// about 20 KB per second of the run.
type Recorder struct {
	warmupStart, start, end time.Time

	mutex                    sync.Mutex
	buckets                  []bucket
	failedCount, unsentCount int64
	lastError                error
	gaps                     []Gap
	latePeriods              map[int]latePeriods // By stream.
	openMarkCount            int
	lastMarkEnd              time.Time
}

// NewRecorder starts a schedule now: warmup, whose operations are not
// measured, followed by duration.
func NewRecorder(warmup, duration time.Duration) *Recorder {
	now := time.Now()
	return &Recorder{
		warmupStart: now,
		latePeriods: map[int]latePeriods{},
		start:       now.Add(warmup),
		end:         now.Add(warmup + duration),
		buckets:     make([]bucket, countSeconds(duration)),
	}
}

// Start returns the end of the warm-up.
func (r *Recorder) Start() time.Time {
	return r.start
}

// End returns the end of the schedule.
func (r *Recorder) End() time.Time {
	return r.end
}

// Truncate ends the measured period at end, for a run that was stopped early.
// It must not be called during a run.
func (r *Recorder) Truncate(end time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if end.Before(r.end) {
		duration := max(end.Sub(r.start), time.Millisecond)
		r.end, r.buckets = r.start.Add(duration), r.buckets[:countSeconds(duration)]
	}
}

func countSeconds(duration time.Duration) int {
	return int((duration + time.Second - 1) / time.Second)
}

// Mark runs action and marks the operations that overlap it, for CompareMarked.
func (r *Recorder) Mark(action func()) {
	r.mutex.Lock()
	r.openMarkCount++
	r.mutex.Unlock()
	action()
	r.mutex.Lock()
	r.openMarkCount--
	r.lastMarkEnd = time.Now()
	r.mutex.Unlock()
}

// findBucket returns the bucket of instant, or nil outside the measured period.
func (r *Recorder) findBucket(instant time.Time) *bucket {
	if instant.Before(r.start) || !instant.Before(r.end) {
		return nil
	}
	return &r.buckets[instant.Sub(r.start)/time.Second]
}

func (r *Recorder) record(due dueTimes, outcome Outcome, gaps *gapDetector) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	if acknowledgedCount := due.count - outcome.FailedCount; acknowledgedCount > 0 {
		gaps.observeAcknowledgement(now, outcome.Epoch)
		if bucket := r.findBucket(now); bucket != nil {
			bucket.acknowledgedCount += int64(acknowledgedCount)
		}
	}
	if outcome.Err != nil {
		r.lastError = outcome.Err
	}
	for index := range due.count {
		scheduled := due.getTime(index)
		bucket := r.findBucket(scheduled)
		if bucket == nil {
			continue
		}
		latency, hasFailed := now.Sub(scheduled), index < outcome.FailedCount
		if hasFailed || latency > LateThreshold {
			bucket.lateCount++
			r.latePeriods[gaps.stream] = r.latePeriods[gaps.stream].addOperation(gaps.stream, scheduled, now)
		}
		if hasFailed {
			r.failedCount++
			continue
		}
		histogram := &bucket.unmarked
		if r.openMarkCount > 0 || r.lastMarkEnd.After(scheduled) {
			histogram = &bucket.marked
		}
		if *histogram == nil {
			*histogram = newHistogram()
		}
		recordLatency(*histogram, latency)
	}
}

func (r *Recorder) recordUnsent(due dueTimes) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range due.count {
		if bucket := r.findBucket(due.getTime(index)); bucket != nil {
			r.unsentCount++
			bucket.lateCount++
		}
	}
}

func (r *Recorder) addGaps(detector *gapDetector) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	detector.flush()
	for _, gap := range detector.gaps {
		if gap.End().After(r.start) {
			r.gaps = append(r.gaps, gap)
		}
	}
	slices.SortFunc(r.gaps, func(a, b Gap) int { return a.Start.Compare(b.Start) })
}

// GetSecond returns what is known so far about second index of the run.
func (r *Recorder) GetSecond(index int) Second {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.buckets[index].summarize()
}

func (b *bucket) summarize() Second {
	latency := summarize(mergeHistograms(newHistogram(), b.marked, b.unmarked))
	return Second{b.acknowledgedCount, b.lateCount, latency.MinMs, latency.P50Ms, latency.P99Ms, latency.MaxMs}
}

// Summarize returns the result of a finished run at offeredRate.
func (r *Recorder) Summarize(offeredRate float64) Result {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result := Result{
		Start:       r.start,
		Seconds:     r.end.Sub(r.start).Seconds(),
		OfferedRate: offeredRate,
		FailedCount: r.failedCount,
		UnsentCount: r.unsentCount,
		Gaps:        r.gaps,
	}
	for _, stream := range slices.Sorted(maps.Keys(r.latePeriods)) {
		result.LatePeriods = append(result.LatePeriods, r.latePeriods[stream]...)
	}
	total, acknowledgedCount := newHistogram(), int64(0)
	for _, bucket := range r.buckets {
		mergeHistograms(total, bucket.marked, bucket.unmarked)
		acknowledgedCount += bucket.acknowledgedCount
		result.LateCount += bucket.lateCount
		result.Series = append(result.Series, bucket.summarize())
	}
	result.AchievedRate = float64(acknowledgedCount) / result.Seconds
	result.Latency = summarize(total)
	result.LateFraction = float64(result.LateCount) / float64(max(1, total.TotalCount()+r.failedCount+r.unsentCount))
	if r.lastError != nil {
		result.LastError = r.lastError.Error()
	}
	return result
}

// CompareMarked returns the latency of the operations that overlapped a Mark
// and of those that did not. It skips the seconds for which isExcluded is true.
func (r *Recorder) CompareMarked(isExcluded func(start, end time.Time) bool) (marked, unmarked Latency) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	markedTotal, unmarkedTotal := newHistogram(), newHistogram()
	for index, bucket := range r.buckets {
		if start := r.start.Add(time.Duration(index) * time.Second); !isExcluded(start, start.Add(time.Second)) {
			mergeHistograms(markedTotal, bucket.marked)
			mergeHistograms(unmarkedTotal, bucket.unmarked)
		}
	}
	return summarize(markedTotal), summarize(unmarkedTotal)
}

func newHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, maxLatency.Microseconds(), 2)
}

func recordLatency(histogram *hdrhistogram.Histogram, latency time.Duration) {
	_ = histogram.RecordValue(min(latency, maxLatency).Microseconds()) // Fails only above maxLatency.
}

func mergeHistograms(total *hdrhistogram.Histogram, parts ...*hdrhistogram.Histogram) *hdrhistogram.Histogram {
	for _, part := range parts {
		if part != nil {
			total.Merge(part)
		}
	}
	return total
}

func summarize(histogram *hdrhistogram.Histogram) Latency {
	getPercentile := func(percentile float64) float64 { return float64(histogram.ValueAtPercentile(percentile)) / 1000 }
	return Latency{
		Count:  histogram.TotalCount(),
		MinMs:  float64(histogram.Min()) / 1000,
		P50Ms:  getPercentile(50),
		P99Ms:  getPercentile(99),
		P999Ms: getPercentile(99.9),
		MaxMs:  float64(histogram.Max()) / 1000,
	}
}

// ToMilliseconds converts duration to milliseconds with microsecond precision.
func ToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}
