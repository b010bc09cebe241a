package reconcile

import (
	"fmt"
	"time"

	"example.com/cascade/internal/model/channel"
)

// SettlementTimeout is how long a channel with unsettled entries may settle none. It outlasts a failover of either end.
const SettlementTimeout = 15 * time.Second

// SettlementWatch follows the source's end of a channel until the entries that an audit has seen are settled.
// Ends that agree say nothing about that: the source may be unable to apply a receipt.
type SettlementWatch struct {
	last, settled uint64
	advancedAt    time.Time
}

// NewSettlementWatch takes the end as it was at readAt.
func NewSettlementWatch(end channel.Outbound, readAt time.Time) *SettlementWatch {
	return &SettlementWatch{last: end.Sent.Number, settled: end.Settled.Number, advancedAt: readAt}
}

// IsDone reports whether the entries are settled.
func (w *SettlementWatch) IsDone() bool { return w.settled >= w.last }

// Observe takes a later state of the end. It returns an error once that has not advanced for SettlementTimeout.
func (w *SettlementWatch) Observe(end channel.Outbound, readAt time.Time) error {
	w.last = min(w.last, end.Sent.Number) // A repair may take entries out of the channel.
	if end.Settled.Number > w.settled {
		w.settled, w.advancedAt = end.Settled.Number, readAt
	}
	if delay := readAt.Sub(w.advancedAt); !w.IsDone() && delay >= SettlementTimeout {
		return fmt.Errorf("unsettled_count=%d entries wait, and the source has settled none for %d s; see the warnings of `cascade status`", end.Sent.Number-end.Settled.Number, delay/time.Second)
	}
	return nil
}
