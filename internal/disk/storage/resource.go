package storage

import (
	"math"
	"sync"
	"sync/atomic"
	"unsafe"
)

// resource counts the references to something that the garbage collector does
// not manage: off-heap memory or an open file.
type resource struct {
	// referenceCount is far below zero once free has been called.
	referenceCount atomic.Int64
	free           func()
}

// initialize gives the caller the first reference.
func (r *resource) initialize(free func()) {
	r.free = free
	r.referenceCount.Store(1)
}

// retain adds a reference for a caller that already holds one.
func (r *resource) retain() { r.referenceCount.Add(1) }

// tryRetain adds a reference unless the resource has been freed.
func (r *resource) tryRetain() bool { return r.referenceCount.Add(1) > 0 }

// release drops a reference, and frees the resource if it was the last.
func (r *resource) release() {
	// The swap fails if tryRetain intervenes; that caller then frees.
	if r.referenceCount.Add(-1) == 0 && r.referenceCount.CompareAndSwap(0, math.MinInt64/2) {
		r.free()
	}
}

const stripeCount = 64

// stripedResource spreads a reference count over CPU cache lines. A single
// count, changed twice by every Get, would cost as much as the lookup.
type stripedResource [stripeCount]struct {
	resource
	_ [cacheLineSize - unsafe.Sizeof(resource{})]byte
}

// stripeIndexes gives each processor its own stripe, most of the time.
var stripeIndexes = sync.Pool{New: func() any {
	index := lastStripeIndex.Add(1) % stripeCount
	return &index
}}

var lastStripeIndex atomic.Uint32

// newStripedResource calls free after retire, once every stripe has been released.
func newStripedResource(free func()) *stripedResource {
	whole, stripes := new(resource), new(stripedResource)
	whole.initialize(free)
	defer whole.release()
	for index := range stripes {
		whole.retain()
		stripes[index].initialize(whole.release)
	}
	return stripes
}

// tryRetain returns a reference to release, or nil, which implies that retire was called.
func (s *stripedResource) tryRetain() *resource {
	index := stripeIndexes.Get().(*uint32)
	stripe := &s[*index].resource
	stripeIndexes.Put(index)
	if !stripe.tryRetain() {
		return nil
	}
	return stripe
}

// retire drops the creator's references.
func (s *stripedResource) retire() {
	for index := range s {
		s[index].release()
	}
}

// retainAll retains members and returns a function that releases them.
func retainAll(members []*resource) (releaseAll func()) {
	for _, member := range members {
		member.retain()
	}
	return func() {
		for _, member := range members {
			member.release()
		}
	}
}
