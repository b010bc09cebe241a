package gateway

import (
	"time"

	"example.com/cascade/internal/serving/routing"
)

// batchState groups a client's requests to one shard that may belong to one pipeline.
type batchState struct {
	current *routing.Batch
	// These describe the last request.
	burstIndex, pauseIndex uint64
	receivedAt             time.Time
}

// add continues the batch with the rest of a burst, and with a request that follows within burstDuration
// unless that may be a retry. A client whose burst never ends gets a new batch after backlogRefusalDuration.
func (b *batchState) add(added *operation) {
	if b.current == nil || b.mayRetryRejection(added) {
		b.current = new(routing.Batch)
	} else if b.endsBefore(added) {
		b.current = b.current.Continue()
	}
	b.burstIndex, b.pauseIndex, b.receivedAt = added.burstIndex, added.pauseIndex, added.receivedAt
	b.current.Add(added.Request.Request)
}

// mayRetryRejection reports whether the client may have sent next after it has read the reply to a rejected write.
// A refusal for an overload or a timeout in the same batch ends by its own rule.
func (b *batchState) mayRetryRejection(next *operation) bool {
	deliveredAt := b.current.GetRejectionDeliveryTime()
	if deliveredAt == nil || next.receivedAt.Before(*deliveredAt) || !b.current.GetSkipTime().IsZero() && !b.endsBefore(next) {
		return false
	}
	return next.burstIndex != b.burstIndex || next.receivedAt.Sub(*deliveredAt) >= backlogRefusalDuration
}

func (b *batchState) endsBefore(next *operation) bool {
	startsBurst := next.burstIndex != b.burstIndex
	if skippedAt := b.current.GetSkipTime(); !skippedAt.IsZero() {
		if b.current.IsOverloaded() { // A client that overloads the shard may never end its burst.
			deliveredAt := b.current.GetSkipDeliveryTime()
			return next.pauseIndex != b.pauseIndex && deliveredAt != nil && next.receivedAt.Sub(*deliveredAt) >= burstDuration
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
