package executor

import "example.com/cascade/internal/base/cpucache"

const (
	// warmDistance is the number of requests by which warmCache runs ahead of execution.
	warmDistance = 3
	// These cover a payment between accounts. Of a larger request, only the first keys and bytes are loaded.
	maxWarmKeyCount  = 256
	maxWarmValueSize = 128
	warmWriteSize    = 384
	warmReplySize    = cpucache.LineSize
)

// warmCache starts loading what the requests after the one at index will read and write into this processor's cache.
//
// Another processor wrote the group, and the overlay is larger than the cache, so nearly every first access is a miss.
// Each stage follows the pointers that the one before it has loaded, while one request executes (journal/executor-cache-misses.md).
func (p *pipeline) warmCache(group *Group, index int) {
	if next := index + warmDistance; next < len(group.requests) {
		cpucache.PrefetchSlice(group.requests[next:], 4)
		cpucache.Prefetch(group.requests[next].call)
		cpucache.PrefetchSlice(group.getPrefetched(next), maxWarmKeyCount)
	}
	active, retiring := &p.overlay.active.keys, &p.overlay.retiring.keys
	if next := index + 2; next >= 0 && next < len(group.requests) {
		group.requests[next].call.PrefetchOperands()
		for values, valueIndex := group.getPrefetched(next), 0; valueIndex < min(len(values), maxWarmKeyCount); valueIndex++ {
			value := &values[valueIndex]
			active.prefetchSlot(value.hash)
			retiring.prefetchSlot(value.hash)
			cpucache.PrefetchSlice(value.key, maxWarmValueSize)
			cpucache.PrefetchSlice(value.value, maxWarmValueSize)
		}
	}
	if next := index + 1; next >= 0 && next < len(group.requests) {
		for values, valueIndex := group.getPrefetched(next), 0; valueIndex < min(len(values), maxWarmKeyCount); valueIndex++ {
			if hash := values[valueIndex].hash; !active.prefetchRecord(hash) {
				retiring.prefetchRecord(hash)
			}
		}
		cpucache.PrefetchAppend(p.transaction.Pending(), warmWriteSize)
		cpucache.PrefetchAppend(active.records, warmWriteSize)
		cpucache.PrefetchAppend(group.Replies.Buffer, warmReplySize)
	}
}

func (g *Group) getPrefetched(index int) []prefetchedValue {
	return g.prefetched[g.requests[index].prefetchStart:g.requests[index].prefetchEnd]
}
