package storage

import (
	"fmt"
	"sort"
	"time"
)

// getMemtableSize is capped so as to bound the log that a restart replays.
func getMemtableSize(budget int64) int64 { return min(budget/8, 256<<20) }

func getElementCacheSize(budget int64) int64 { return min(budget/16, 1<<30) }

// getReservedCacheSize returns the size that the cache may reach however large the summaries are.
func getReservedCacheSize(budget int64) int64 { return budget / 4 }

// getSummaryCapacity returns the size of the summaries that fit beside a full cache.
func getSummaryCapacity(budget int64) int64 {
	return budget - 2*getMemtableSize(budget) - getElementCacheSize(budget) - getReservedCacheSize(budget)
}

// FilterForecast describes the growth of the filters that new payments need. Only
// records without a key time make them grow.
type FilterForecast struct {
	Size, Capacity int64
	// AddedSize is the growth during the last ObservedTime, which is at most a day.
	AddedSize    int64
	ObservedTime time.Duration
}

// GetSizeAfter extrapolates Size.
func (f FilterForecast) GetSizeAfter(period time.Duration) int64 {
	return f.Size + int64(float64(f.AddedSize)*period.Seconds()/f.ObservedTime.Seconds())
}

// GetTimeLeft returns the time until Size reaches Capacity.
func (f FilterForecast) GetTimeLeft() time.Duration {
	const maxTimeLeft = 100 * 365 * 24 * time.Hour
	return time.Duration(min(float64(f.ObservedTime)*float64(max(f.Capacity-f.Size, 0))/float64(max(f.AddedSize, 1)), float64(maxTimeLeft)))
}

// GetRequiredBudget returns the smallest Options.MemoryBudget that holds filterSize bytes of filters.
func GetRequiredBudget(filterSize int64) int64 {
	return int64(sort.Search(1<<60, func(budget int) bool { return getSummaryCapacity(int64(budget)) >= filterSize }))
}

// ForecastFilters measures the growth from the flush marks, so a restart does not reset it.
func (e *Engine) ForecastFilters(now time.Time) (FilterForecast, error) {
	const maxObservedTime, summaryBitsPerKey = 24 * time.Hour, filterBitsPerKey + 8*offsetSize/bucketEntryCount
	forecast := FilterForecast{Capacity: getSummaryCapacity(e.options.MemoryBudget), ObservedTime: e.options.tuning.flushInterval}
	err := e.useDisk(func(disk *diskState) error {
		forecast.Size, _ = disk.measureSummaries()
		// The records of a mark arrived after the time of the mark before it.
		var recordCount int64
		return visitRecords(disk.elements, getPrefixRange(markPrefix), true, func(mark flushMark) bool {
			forecast.AddedSize = recordCount * summaryBitsPerKey / 8
			forecast.ObservedTime = min(max(forecast.ObservedTime, now.Sub(time.Unix(0, mark.Time))), maxObservedTime)
			recordCount += int64(mark.RecordCount)
			return forecast.ObservedTime < maxObservedTime
		})
	})
	if err != nil {
		return forecast, fmt.Errorf("forecast the size of the filters: %w", err)
	}
	return forecast, nil
}
