package storage

import (
	"errors"
	"math"
	"slices"

	"example.com/cascade/internal/model/writeset"
)

const (
	// refillBatchSize entries are read from one view. A set that is written meanwhile refuses them.
	refillBatchSize = 1 << 15
	// The cache is not refilled from values that exceed maxRefillRatio times its largest size.
	maxRefillRatio = 8
	// A resized segment is refilled if it had evicted from more than 1/lossShare of its sets.
	lossShare = 16
)

// resizeCache doubles each segment that evicts often. Beyond its reserved size the
// cache takes only memory that no required summary needs, and gives that back when one does.
func (e *Engine) resizeCache() {
	summarySize, _ := e.current.Load().disk.measureSummaries()
	reservedSize := e.options.tuning.cacheSize / cacheSegmentCount
	for index, segment := range e.current.Load().cache { // Only this goroutine replaces segments.
		size, spareSize := segment.getSize(), e.options.getSharedSize()-int(summarySize)-e.current.Load().cache.getSize()
		switch mayDouble := 2*size <= reservedSize || size <= reservedSize && 2*size <= spareSize; {
		case size > reservedSize && spareSize < 0:
			e.replaceSegment(index, size/2)
		case segment.isUndersized() && mayDouble:
			e.replaceSegment(index, 2*size)
		}
	}
}

// replaceSegment replaces a segment with a copy of size bytes, without blocking Apply.
func (e *Engine) replaceSegment(index, size int) {
	segments := *e.current.Load().cache
	previous, resized := segments[index], newCacheSegment(size, e.cacheWorkDue)
	defer resized.release()
	e.mutex.Lock()
	previous.successor = resized
	e.mutex.Unlock()

	previous.copyTo(resized, e.options.tuning.keyHasher)
	if previous.missingHashes != nil || int(previous.evictionCount.Load()) > len(previous.sets)/lossShare {
		resized.missingHashes = getSegmentHashes(index)
	}

	e.mutex.Lock()
	defer e.mutex.Unlock()
	segments[index] = resized
	e.replaceVersion(func(next *view) { next.cache = &segments })
}

// refillCache reads one batch of the values that the cache lacks after Open, or after writes have
// outrun its growth. A primary would otherwise read the disk for each of those balances.
func (e *Engine) refillCache() error {
	current, err := e.acquireView()
	if err != nil {
		return nil //nolint:nilerr // Close is flushing, which a failure would interrupt.
	}
	defer current.release()
	index := slices.IndexFunc(current.cache[:], func(segment *cacheSegment) bool { return segment.missingHashes != nil })
	if index < 0 {
		e.hasRefilledCache.Store(true)
		return nil
	}
	defer e.cacheWorkDue.Notify()
	segment, values := current.cache[index], current.disk.measureValues()
	if !current.disk.areValuesSeparate() || values.size > maxRefillRatio*2*int64(e.options.tuning.cacheSize) {
		segment.missingHashes = nil
		return nil
	}
	batch, width := *segment.missingHashes, math.MaxUint64/uint64(1+values.entryCount/refillBatchSize)
	if segment.missingHashes = nil; width < batch.last-batch.first {
		segment.missingHashes = &hashRange{batch.first + width + 1, batch.last}
		batch.last = batch.first + width
	}
	var write writeset.Write
	err = current.mergeFamily(valueFamily, batch, nil, func(next entry) error {
		if next.decodeWrite(&write); write.Kind == writeset.Put {
			segment.fillAsOldest(next.hash, write.Key, write.Value, current.sequence)
		}
		return nil
	})
	if errors.Is(err, ErrCorrupt) {
		return nil // Damage reports that.
	}
	return err
}

func (d *diskState) measureValues() (values runEstimate) {
	for _, live := range d.runs {
		if live.Family == valueFamily {
			values.add(live.EntryCount, live.SummaryOffset)
		}
	}
	return values
}
