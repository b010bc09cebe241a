package outbox

import (
	"time"

	"example.com/cascade/internal/model/channel"
)

// ObserveDelivery takes a delivery that has arrived from another shard.
func (d *Dispatcher) ObserveDelivery(delivery *channel.Delivery) {
	if !delivery.IsStopped {
		d.deliveredAt[delivery.Source] = d.now
	}
}

// GetAgreementTime returns when the ends of all channels of state that have entries last agreed, on the clock of Tick.
// The other end of one may have lost whatever this shard has journaled since, so the ages of records count from then.
// It returns false if this dispatcher, which may be nil, has not seen some of them agree. Nothing may expire then.
func (d *Dispatcher) GetAgreementTime(state channel.State, now time.Duration) (agreedAt time.Duration, isKnown bool) {
	agreedAt = now
	for _, end := range state.Outbound {
		if end.Sent.Number == 0 {
			continue
		}
		if d == nil || !d.getSender(end.Destination).hasAgreed {
			return 0, false
		}
		agreedAt = min(agreedAt, d.getSender(end.Destination).agreedAt)
	}
	for _, end := range state.Inbound {
		if end.Applied.Number == 0 {
			continue
		}
		if d == nil {
			return 0, false
		}
		deliveredAt, hasDelivered := d.deliveredAt[end.Source]
		if !hasDelivered {
			return 0, false
		}
		agreedAt = min(agreedAt, deliveredAt)
	}
	return agreedAt, true
}
