package routing

import (
	"cmp"
	"sync/atomic"
	"time"
)

// Batch orders the requests that one caller sends to a shard together, on any of its streams. Once
// one is not sent for lack of time, no later one is, because it would overtake the caller's retry.
// The zero value is ready to use. Calls of Add and SkipRest must not be concurrent with each other.
type Batch struct {
	requestCount int
	firstSkipped atomic.Pointer[skippedRequest]
	// origin is nil unless the batch is from Continue. Only an origin has a firstRejection.
	origin         *Batch
	firstRejection atomic.Pointer[rejection]
	// deliveredAt is nil until RecordDelivery of a request that IsSkipped.
	deliveredAt atomic.Pointer[time.Time]
}

type skippedRequest struct {
	index int
	// skippedAt is the time of the batch's first skip.
	skippedAt time.Time
	// overloadReply is nil unless the request was refused for an overload.
	// uncertainReply is its form for a write with an identity.
	overloadReply, uncertainReply []byte
}

// Continue returns the sender's next batch, to which a rejection in b extends, but no skip.
func (b *Batch) Continue() *Batch { return &Batch{requestCount: b.requestCount, origin: b.getOrigin()} }

func (b *Batch) getOrigin() *Batch { return cmp.Or(b.origin, b) }

// Add makes request the last of the batch. Call it before Stream.Submit.
func (b *Batch) Add(request *Request) {
	request.batch, request.batchIndex = b, b.requestCount
	b.requestCount++
}

// SkipRest keeps the requests that are added from now on from being sent.
func (b *Batch) SkipRest() { b.skipFrom(b.requestCount, nil) }

// GetSkipTime returns when a request was first skipped, or zero if none was.
func (b *Batch) GetSkipTime() time.Time {
	if skipped := b.firstSkipped.Load(); skipped != nil {
		return skipped.skippedAt
	}
	return time.Time{}
}

// IsOverloaded reports whether the first skipped request was refused for an overload.
func (b *Batch) IsOverloaded() bool {
	skipped := b.firstSkipped.Load()
	return skipped != nil && skipped.overloadReply != nil
}

func (b *Batch) skipFrom(index int, overloadReply []byte) {
	for current := b.firstSkipped.Load(); current == nil || index < current.index; current = b.firstSkipped.Load() {
		replacement := &skippedRequest{index: index, skippedAt: time.Now(), overloadReply: overloadReply}
		if overloadReply != nil {
			replacement.uncertainReply = qualifyOverload(overloadReply)
		}
		if current != nil {
			replacement.skippedAt = current.skippedAt
		}
		b.firstSkipped.CompareAndSwap(current, replacement)
	}
}

// IsSkipped reports whether the request, or an earlier one of its Batch, was not sent for lack of time, or was refused for an overload. Any goroutine may call it.
func (r *Request) IsSkipped() bool {
	if r.batch == nil {
		return false
	}
	skipped := r.batch.firstSkipped.Load()
	return skipped != nil && skipped.index <= r.batchIndex
}

// RecordDelivery records that the reply to the request goes to the sender's client. Any goroutine may call it.
func (r *Request) RecordDelivery() {
	if r.IsSkipped() && r.batch.deliveredAt.Load() == nil {
		r.batch.deliveredAt.Store(new(time.Now()))
	}
	if found := r.findRejection(); found != nil && found.deliveredAt.Load() == nil {
		found.deliveredAt.Store(new(time.Now()))
	}
}

// GetSkipDeliveryTime returns from when the client can know that a request was skipped, or nil if it cannot yet.
func (b *Batch) GetSkipDeliveryTime() *time.Time { return b.deliveredAt.Load() }
