package reconcile

import (
	"cmp"
	"errors"
	"fmt"

	"example.com/cascade/internal/model/channel"
)

// maxBatchSize bounds the transaction of a repair.
const maxBatchSize = 64 << 10

// ErrEntryMissing means that a journal does not have the start of a Range.
var ErrEntryMissing = errors.New("lacks the entry")

// Half is the part of a payment that one shard executes.
type Half string

// The halves.
const (
	HalfDebit  Half = "debit"
	HalfCredit Half = "credit"
)

// Range names the entries after After, up to Last, in the journal of one end of a channel.
type Range struct {
	channel.ID
	// IsInbound selects the destination's journal.
	IsInbound bool   `json:"inbound"`
	After     uint64 `json:"after"`
	Last      uint64 `json:"last"`
	// Heir, unless 0, selects the journal of that heir of the destination instead.
	Heir int `json:"heir,omitempty"`
}

// IsEmpty reports whether the range has no entry.
func (r *Range) IsEmpty() bool { return r.After >= r.Last }

// GetShard returns the shard that holds the journal.
func (r *Range) GetShard() int {
	if r.IsInbound {
		return cmp.Or(r.Heir, r.Destination)
	}
	return r.Source
}

// Take returns the entries of batches that are in the range, in batches of about maxBatchSize, and removes
// them from the range. It fails unless they start it.
func (r *Range) Take(batches []channel.Batch) (taken []channel.Batch, err error) {
	for _, batch := range batches {
		position := batch.Previous
		for entry, encoded := range batch.Entries.List() {
			previous := position
			if position = position.Advance(entry, encoded); previous.Number != r.After || r.IsEmpty() {
				continue
			}
			if len(taken) == 0 || len(taken[len(taken)-1].Entries) >= maxBatchSize {
				taken = append(taken, channel.Batch{Previous: previous})
			}
			last := &taken[len(taken)-1]
			last.Entries, r.After = append(last.Entries, encoded...), position.Number
			if reason := batch.Rejected.FindReason(position.Number); reason != 0 {
				last.Rejected = append(last.Rejected, channel.Rejection{Number: position.Number, Reason: reason})
			}
		}
	}
	if len(taken) == 0 {
		return nil, fmt.Errorf("the journal of shard=%d %w number=%d; it expires with payment_retention", r.GetShard(), ErrEntryMissing, r.After+1)
	}
	return taken, nil
}

// Loss describes the entries that one end of a channel has lost. Its Range is in the journal of the other, and stays there after a repair.
type Loss struct {
	Half Half `json:"lost"`
	Range
	// IsReversal is set with HalfDebit if the source has settled other entries under these numbers. The repair takes their credits back.
	IsReversal bool `json:"reversal,omitempty"`
	// Count entries are half payments, which move Amount. The others were rejected, or only asked for a promise.
	Count  uint64 `json:"count"`
	Amount uint64 `json:"amount,string"`
}

// GetLoser returns the shard of the end that has lost the entries, or must reverse them.
func (l *Loss) GetLoser() int {
	if l.Half == HalfCredit || l.IsReversal {
		return l.Destination
	}
	return l.Source
}

// HalfPayment is a payment of which one half is lost.
type HalfPayment struct {
	Lost Half `json:"lost"`
	channel.ID
	Key    string `json:"key"`
	From   string `json:"from"`
	To     string `json:"to"`
	Amount int64  `json:"amount"`
	// IsReversal is that of the Loss.
	IsReversal bool `json:"reversal,omitempty"`
}

func isHalfPayment(entry *channel.Entry, reason channel.Reason) bool {
	return reason == 0 && entry.GetMovedAmount() > 0
}

// ListHalfPayments returns those of batch, which is a part of the loss.
func (l *Loss) ListHalfPayments(batch channel.Batch) (payments []HalfPayment) {
	number := batch.Previous.Number
	for entry := range batch.Entries.List() {
		if number++; isHalfPayment(entry, batch.Rejected.FindReason(number)) {
			payments = append(payments, HalfPayment{l.Half, l.ID, string(entry.Key), string(entry.From), string(entry.To), entry.Amount, l.IsReversal})
		}
	}
	return payments
}

// HalfPaymentPage holds the half payments of a loss up to the entry Last.
type HalfPaymentPage struct {
	Payments []HalfPayment `json:"payments"`
	Last     uint64        `json:"last"`
}

// VisitHalfPayments calls visit for each half payment of l. readPage returns the first page of its argument.
func (l *Loss) VisitHalfPayments(readPage func(Loss) (HalfPaymentPage, error), visit func(HalfPayment)) error {
	for unread := *l; !unread.IsEmpty(); {
		page, err := readPage(unread)
		if err != nil {
			return err
		}
		for _, payment := range page.Payments {
			visit(payment)
		}
		unread.After = page.Last
	}
	return nil
}
