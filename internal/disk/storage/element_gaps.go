package storage

// A scan of elements steps over every deletion that no compaction has removed yet.
// When it has stepped over many between two elements, it reports that gap, and the
// engine covers it with one range deletion. That changes no result, and the next
// scan crosses the gap in one step.
const (
	minGapStepCount = 64
	// gapQueueLength reports may wait. A further one is dropped, and the next scan repeats it.
	gapQueueLength = 16
)

// elementGaps lists ranges without elements in a view whose active memtable was table.
type elementGaps struct {
	table  *memtable
	ranges []elementRange
}

// elementScan is the state of one iteration through a stack of elementReaders.
type elementScan struct {
	isReverse bool
	// stepCount counts the entries of all layers that were read since the last element.
	stepCount int
}

// scanElements visits the elements within bounds, and reports the gaps among them.
func (v *view) scanElements(bounds elementRange, isReverse bool, visit func(key, value []byte) bool) error {
	scan, gaps := elementScan{isReverse: isReverse}, elementGaps{table: v.active.table}
	var previousKey []byte
	// endGap takes the key that follows previousKey. Either is nil at an end of bounds.
	endGap := func(key []byte) {
		if scan.stepCount >= minGapStepCount && isReverse {
			gaps.ranges = append(gaps.ranges, bounds.getRangeBetween(key, previousKey))
		} else if scan.stepCount >= minGapStepCount {
			gaps.ranges = append(gaps.ranges, bounds.getRangeBetween(previousKey, key))
		}
		scan.stepCount, previousKey = 0, append(previousKey[:0], key...)
	}
	isComplete, err := v.getElementReader().iterateElements(bounds, &scan, func(key, value []byte) bool {
		endGap(key)
		return visit(key, value)
	})
	if err != nil {
		return err
	}
	if isComplete {
		endGap(nil)
	}
	if len(gaps.ranges) > 0 {
		select {
		case v.gaps <- gaps:
		default:
		}
	}
	return nil
}

// getRangeBetween returns the part of r after lowerKey and before upperKey. A nil key is no bound.
func (r elementRange) getRangeBetween(lowerKey, upperKey []byte) elementRange {
	if lowerKey != nil {
		r.start = string(lowerKey) + "\x00"
	}
	if upperKey != nil {
		r.end = string(upperKey)
	}
	return r
}

// coverGap deletes gap if it is still empty. While table is active, its overlay
// has every write since the scan.
func (e *Engine) coverGap(table *memtable, gap elementRange) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.ctx.Err() != nil || e.active.table != table || gap.start >= gap.end {
		return
	}
	overlay := e.active.ensureElements()
	for point := range overlay.iteratePoints(gap, false) {
		if point.value != nil {
			return
		}
	}
	overlay.deleteRange(gap)
	e.publishElements()
}
