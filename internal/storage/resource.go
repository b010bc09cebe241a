package storage

import (
	"math"
	"sync/atomic"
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
