package storage

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// summaryLoadSize bounds the summaries that one step loads, and so the time
	// for which Open blocks.
	summaryLoadSize = 256 << 20
	// 1/recentSummaryShare of the budget is for the newest runs of timedFamily: by
	// default, an hour's worth at 40,000 payments a second.
	recentSummaryShare = 16
)

// sortRuns orders runs by how often lookups probe them: values, the newest timed
// records, other records from the root down, and older timed records. New payments
// need the summaries of the first requiredCount, which are all but the last group.
func sortRuns(runs []*run, recentSummarySize int64) (requiredCount int) {
	slices.SortFunc(runs, func(a, b *run) int {
		switch {
		case a.Family != b.Family:
			return cmp.Compare(slices.Index(lookupOrder, a.Family), slices.Index(lookupOrder, b.Family))
		case a.Family == timedFamily:
			return cmp.Or(cmp.Compare(b.Keys.LastTime, a.Keys.LastTime), cmp.Compare(b.Number, a.Number))
		default:
			return cmp.Or(cmp.Compare(a.Depth, b.Depth), cmp.Compare(b.Number, a.Number))
		}
	})
	// runs[start:end] are the older timed runs.
	start, end := 0, 0
	for ; end < len(runs) && runs[end].Family != recordFamily; end++ {
		if runs[end].Family == timedFamily {
			recentSummarySize -= int64(runs[end].getSummarySize())
		}
		if recentSummarySize >= 0 {
			start = end + 1
		}
	}
	copy(runs[start:], slices.Concat(runs[end:], runs[start:end]))
	return len(runs) - (end - start)
}

// measureSummaries returns the size of the summaries that new payments need, and of those among them that are not in memory.
func (d *diskState) measureSummaries() (requiredSize, missingSize int64) {
	for _, live := range d.runs[:d.requiredRunCount] {
		if requiredSize += int64(live.getSummarySize()); live.summary == nil {
			missingSize += int64(live.getSummarySize())
		}
	}
	return requiredSize, missingSize
}

// runSummaries loads and drops summaries until the engine stops.
func (e *Engine) runSummaries() error {
	return e.repeatOnChange(func() (bool, error) {
		isChanged, err := e.adjustSummaries()
		if !isChanged {
			e.hasSummaries.Store(true)
		}
		return isChanged, err
	})
}

// adjustSummaries keeps as many summaries in memory as the budget allows, in the
// order of sortRuns. It reports whether it changed anything, in which case more may
// remain to be loaded.
func (e *Engine) adjustSummaries() (isChanged bool, err error) {
	disk := e.acquireDisk()
	defer disk.release()
	availableSize := e.options.getSharedSize() - e.current.Load().cache.getSize()
	replacements, loadedSize := map[*run]*run{}, 0
	for _, live := range disk.runs {
		replacement := run{runInfo: live.runInfo, file: live.file}
		switch availableSize -= live.getSummarySize(); {
		case availableSize < 0 && live.summary != nil:
			replacements[live] = &replacement
		case availableSize >= 0 && live.summary == nil && loadedSize < summaryLoadSize && live.file.getDamage() == nil:
			if replacement.summary, err = live.getBuckets().loadSummary(); errors.Is(err, ErrCorrupt) {
				continue // Lookups work without it.
			} else if err != nil {
				return false, err
			}
			defer replacement.summary.release()
			replacements[live] = &replacement
			loadedSize += live.getSummarySize()
		}
	}
	if len(replacements) == 0 {
		return false, nil
	}
	return true, e.changeDisk(func(next *diskContents, _ *pebble.Batch) error {
		for index, live := range next.runs {
			if replacement := replacements[live]; replacement != nil {
				next.runs[index] = replacement
			}
		}
		return nil
	})
}
