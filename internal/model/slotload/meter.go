// Package slotload measures how a shard's requests are spread over its slots and hash tags.
package slotload

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"example.com/cascade/internal/model/hashslot"
)

// The lengths of a measurement, and the limits of its report.
const (
	DefaultDuration = time.Second
	MaxDuration     = 10 * time.Second
	// MaxTagCount limits Report.Tags, and MaxTagSize the text of each.
	MaxTagCount = 100
	MaxTagSize  = 100
	// sampleSize puts the estimate for a tag with 1% of the requests within 22% of its count, in 19 of 20 measurements.
	sampleSize = 8192
	// minSampleCount leaves out the tags whose estimate would be chance.
	minSampleCount = 3
)

// Report is the result of one measurement. A payment counts for its payer's slot and for its payee's.
type Report struct {
	DurationMs   int64 `json:"duration_ms"`
	RequestCount int64 `json:"request_count"`
	// Slots has each slot that had a request, and Tags the busiest hash tags. Both start with the busiest.
	Slots []SlotLoad `json:"slots"`
	Tags  []TagLoad  `json:"tags"`
}

// SlotLoad is the exact number of requests for one slot.
type SlotLoad struct {
	Slot         int   `json:"slot"`
	RequestCount int64 `json:"request_count"`
}

// TagLoad is the number of requests for one hash tag, or for a key that has none. It is an estimate above sampleSize requests in all.
type TagLoad struct {
	// Tag is the client's text, cut at MaxTagSize. Bytes that are not UTF-8 are replaced.
	Tag string `json:"tag"`
	SlotLoad
}

// Meter counts requests only during a call of Measure, so that a request otherwise costs one load of a pointer.
// It is safe for concurrent use. A nil Meter records nothing.
type Meter struct {
	window       atomic.Pointer[window]
	measurements singleflight.Group
}

// window holds the counts of one measurement.
type window struct {
	isOwned    func(slot int) bool
	count      atomic.Int64
	slotCounts [hashslot.Count]atomic.Int64

	mutex sync.Mutex
	// samples is a uniform sample of the requests, by reservoir sampling. Its unused end has zero values.
	samples [sampleSize]sample
}

type sample struct {
	tag  string
	slot int
}

// IsMeasuring reports whether RecordKeys has any effect.
func (m *Meter) IsMeasuring() bool { return m != nil && m.window.Load() != nil }

// RecordKeys counts one request for the slot of the first of keys, and one for each key in another slot.
func (m *Meter) RecordKeys(keys ...[]byte) {
	if m == nil {
		return
	}
	if current := m.window.Load(); current != nil {
		current.recordKeys(keys)
	}
}

// Measure counts, for duration, the requests whose slots match isOwned. A call during another's measurement gets that one's result.
func (m *Meter) Measure(duration time.Duration, isOwned func(slot int) bool) Report {
	result, _, _ := m.measurements.Do("", func() (any, error) {
		current, startedAt := &window{isOwned: isOwned}, time.Now()
		m.window.Store(current)
		time.Sleep(duration)
		m.window.Store(nil)
		return current.buildReport(time.Since(startedAt)), nil
	})
	report, _ := result.(Report)
	return report
}

func (w *window) recordKeys(keys [][]byte) {
	firstSlot := -1
	for index, key := range keys {
		slot := hashslot.Compute(key)
		if slot != firstSlot && w.isOwned(slot) {
			w.recordRequest(hashslot.GetTag(key), slot)
		}
		if index == 0 {
			firstSlot = slot
		}
	}
}

func (w *window) recordRequest(tag []byte, slot int) {
	w.slotCounts[slot].Add(1)
	index := w.count.Add(1) - 1
	if index >= sampleSize {
		index = rand.Int64N(index + 1)
	}
	if index < sampleSize {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.samples[index] = sample{string(tag[:min(len(tag), MaxTagSize)]), slot}
	}
}

func (w *window) buildReport(duration time.Duration) Report {
	report := Report{DurationMs: duration.Milliseconds(), Slots: []SlotLoad{}, Tags: []TagLoad{}}
	for slot := range w.slotCounts {
		if count := w.slotCounts[slot].Load(); count > 0 {
			report.Slots, report.RequestCount = append(report.Slots, SlotLoad{slot, count}), report.RequestCount+count
		}
	}
	sampleCounts, usedCount := make(map[sample]int64), min(report.RequestCount, sampleSize)
	w.mutex.Lock()
	for _, sampled := range w.samples[:usedCount] {
		sampleCounts[sampled]++
	}
	w.mutex.Unlock()
	for sampled, count := range sampleCounts {
		estimate := min(count*report.RequestCount/usedCount, w.slotCounts[sampled.slot].Load())
		if estimate > 0 && (count >= minSampleCount || usedCount == report.RequestCount) {
			report.Tags = append(report.Tags, TagLoad{strings.ToValidUTF8(sampled.tag, "\uFFFD"), SlotLoad{sampled.slot, estimate}})
		}
	}
	slices.SortFunc(report.Slots, compareLoads)
	slices.SortFunc(report.Tags, func(a, b TagLoad) int { return cmp.Or(compareLoads(a.SlotLoad, b.SlotLoad), cmp.Compare(a.Tag, b.Tag)) })
	report.Tags = report.Tags[:min(len(report.Tags), MaxTagCount)]
	return report
}

func compareLoads(a, b SlotLoad) int {
	return cmp.Or(cmp.Compare(b.RequestCount, a.RequestCount), cmp.Compare(a.Slot, b.Slot))
}

// GetRate returns count, a number of requests of r, per second.
func (r Report) GetRate(count int64) float64 {
	return float64(count) * 1000 / float64(max(r.DurationMs, 1))
}
