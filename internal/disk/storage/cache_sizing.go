package storage

import (
	"context"
	"errors"
	"math/bits"

	"example.com/cascade/internal/model/writeset"
)

const (
	// refillBatchSize entries are read from one view. A set that is written meanwhile refuses them.
	refillBatchSize = 1 << 15
	// The cache is not refilled from values that exceed maxRefillRatio times its largest size.
	maxRefillRatio = 8
)

// resizeCache doubles each segment that evicts often. Beyond its reserved size the
// cache takes only memory that no required summary needs, and gives that back when one does.
func (e *Engine) resizeCache() (hasGrown bool) {
	summarySize, _ := e.current.Load().disk.measureSummaries()
	reservedSize := e.options.tuning.cacheSize / cacheSegmentCount
	for index, segment := range e.current.Load().cache { // Only this goroutine replaces segments.
		size, spareSize := segment.getSize(), e.options.getSharedSize()-int(summarySize)-e.current.Load().cache.getSize()
		switch mayDouble := 2*size <= reservedSize || size <= reservedSize && 2*size <= spareSize; {
		case size > reservedSize && spareSize < 0:
			e.replaceSegment(index, size/2)
		case segment.isUndersized() && mayDouble:
			e.replaceSegment(index, 2*size)
			hasGrown = true
		}
	}
	return hasGrown
}

// replaceSegment replaces a segment with a copy of size bytes, without blocking Apply.
func (e *Engine) replaceSegment(index, size int) {
	segments := *e.current.Load().cache
	previous, resized := segments[index], newCacheSegment(size, e.cacheResizeDue)
	defer resized.release()
	e.mutex.Lock()
	previous.successor = resized
	e.mutex.Unlock()

	previous.copyTo(resized, e.options.tuning.keyHasher)

	e.mutex.Lock()
	defer e.mutex.Unlock()
	segments[index] = resized
	e.replaceVersion(func(next *view) { next.cache = &segments })
}

// refillCache reads the values sequentially after Open. A node that became the
// primary with an empty cache would instead read the disk for nearly every balance.
func (e *Engine) refillCache() error {
	disk := e.current.Load().disk
	var values runEstimate
	for _, live := range disk.runs {
		if live.Family == valueFamily {
			values.add(live.EntryCount, live.SummaryOffset)
		}
	}
	if !disk.areValuesSeparate() || values.size > maxRefillRatio*2*int64(e.options.tuning.cacheSize) {
		return nil
	}
	shift := 64 - max(bits.Len(uint(values.entryCount/refillBatchSize)), cacheSegmentBits)
	for batch := uint64(0); batch < 1<<(64-shift) && e.ctx.Err() == nil; {
		hashes := hashRange{batch << shift, (batch+1)<<shift - 1}
		if err := e.fillCache(hashes); err != nil && !errors.Is(err, ErrCorrupt) { // Damage reports that.
			return err
		}
		// After growth, the same batch replaces what it has evicted.
		if !e.resizeCache() {
			batch++
		}
	}
	return context.Cause(e.ctx)
}

func (e *Engine) fillCache(hashes hashRange) error {
	current, err := e.acquireView()
	if err != nil {
		return nil //nolint:nilerr // Close is flushing, which a failure would interrupt.
	}
	defer current.release()
	var write writeset.Write
	return current.mergeFamily(valueFamily, hashes, nil, func(next entry) error {
		if next.decodeWrite(&write); write.Kind == writeset.Put {
			current.cache.getSegment(next.hash).fill(next.hash, write.Key, write.Value, current.sequence)
		}
		return nil
	})
}
