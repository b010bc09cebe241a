package gateway

import (
	"time"

	"example.com/cascade/internal/serving/routing"
)

// batchState groups a client's requests to one shard that may belong to one pipeline.
type batchState struct {
	current *routing.Batch
	// Both describe the last request.
	burstIndex uint64
	receivedAt time.Time
}

// add continues the batch with the rest of a burst, and with a request that follows within burstDuration
// unless that may be a retry. A client whose burst never ends gets a new batch after backlogRefusalDuration.
func (b *batchState) add(added *operation) {
	if b.current == nil || b.endsBefore(added) {
		b.current = new(routing.Batch)
	}
	b.burstIndex, b.receivedAt = added.burstIndex, added.receivedAt
	b.current.Add(added.Request.Request)
}

func (b *batchState) endsBefore(next *operation) bool {
	startsBurst := next.burstIndex != b.burstIndex
	if skippedAt := b.current.GetSkipTime(); !skippedAt.IsZero() {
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
