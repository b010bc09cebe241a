package gateway

import (
	"cmp"
	"time"

	"example.com/cascade/internal/serving/routing"
)

// batchState groups a client's requests to one shard that may belong to one pipeline.
type batchState struct {
	current *routing.Batch
	// These describe the last request.
	burstIndex, pauseIndex uint64
	receivedAt             time.Time
	// overloadedAt is the arrival of the first request of current that has been answered with an overload, or zero.
	overloadedAt time.Time
}

// add continues the batch with the rest of a burst, and with a request that follows within burstDuration
// unless that may be a retry. A client whose burst never ends gets a new batch after backlogRefusalDuration.
func (b *batchState) add(added *operation) {
	if b.current == nil || b.endsBefore(added) {
		b.current, b.overloadedAt = new(routing.Batch), time.Time{}
	}
	b.burstIndex, b.pauseIndex, b.receivedAt = added.burstIndex, added.pauseIndex, added.receivedAt
	b.current.Add(added.Request.Request)
}

func (b *batchState) endsBefore(next *operation) bool {
	startsBurst := next.burstIndex != b.burstIndex
	if skippedAt := b.current.GetSkipTime(); !skippedAt.IsZero() {
		if b.current.IsOverloaded() { // A client that overloads the shard may never end its burst.
			return next.pauseIndex != b.pauseIndex && next.receivedAt.Sub(cmp.Or(b.overloadedAt, skippedAt)) >= burstDuration
		}
		return startsBurst || next.receivedAt.Sub(skippedAt) >= backlogRefusalDuration
	}
	return startsBurst && next.receivedAt.Sub(b.receivedAt) >= burstDuration
}

// skipRest fails the later requests of the batch, even if the shard recovers.
func (b *batchState) skipRest() {
	if b.current != nil {
		b.current.SkipRest()
	}
}
