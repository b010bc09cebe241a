package reconcile

import (
	"errors"
	"fmt"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
)

// Reader makes linearizable reads of any shard.
type Reader struct {
	ReadState func(shard int) (channel.State, error)
	// ReadJournal returns the first batches that overlap the range.
	ReadJournal func(Range) ([]channel.Batch, error)
}

// ReadCut reads the ends of the channel id, and what its source holds.
func (r Reader) ReadCut(id channel.ID) (cut Cut, held channel.Held, err error) {
	var states [3]channel.State
	for index, shard := range []int{id.Source, id.Destination, id.Source} {
		if states[index], err = r.ReadState(shard); err != nil {
			return cut, held, err
		}
	}
	return NewCut(id, states), states[2].Held, nil
}

// Result is the outcome of a channel's audit. It holds no key, and no single payment.
type Result struct {
	Cut    Cut          `json:"cut"`
	Held   channel.Held `json:"held"`
	Totals Totals       `json:"totals"`
	// Loss is nil if the ends agree.
	Loss *Loss `json:"loss,omitempty"`
}

// AuditChannel runs an Audit of the channel id, whose source is in sourceEpoch.
func (r Reader) AuditChannel(id channel.ID, sourceEpoch gtid.Epoch) (result Result, err error) {
	if result.Cut, result.Held, err = r.ReadCut(id); err != nil {
		return result, err
	}
	if result.Cut.hasUncomparedEntries(sourceEpoch) {
		return result, fmt.Errorf("channel=%s %w", id, ErrUnconfirmed)
	}
	audit := NewAudit(id, result.Cut)
	for unread := audit.GetUnread(); !unread.IsEmpty(); unread = audit.GetUnread() {
		batches, err := r.ReadJournal(unread)
		if err == nil {
			err = audit.AddBatches(batches)
		}
		if err != nil {
			return result, err
		}
	}
	if result.Totals, result.Loss, err = audit.Finish(); errors.Is(err, ErrDiverged) {
		result.Loss, err = r.auditReversal(id, result.Cut, err)
	}
	return result, err
}

// hasUncomparedEntries reports whether a recovery may have given the source other entries than the destination has decided.
// The source's head has hashes only at Settled and Sent. Between those, only a receipt compares the ends.
func (c *Cut) hasUncomparedEntries(sourceEpoch gtid.Epoch) bool {
	source, applied := &c.Later, c.Inbound.Applied.Number
	return source.Settled.Number < applied && applied < source.Sent.Number && !source.Stop.NeedsRepair() && source.AgreedEpoch.Generation() < sourceEpoch.Generation()
}

// MayHaveLost reports whether an end of the channel, or an heir of one, may lack all of entries. It is false for every range of a channel whose ends agree.
func (c *Cut) MayHaveLost(entries Range, epochs channel.PublishedEpochs) bool {
	source, destination := &c.Later, &c.Inbound
	isWithin := func(after, last uint64) bool { return after <= entries.After && entries.Last <= last }
	isInDoubt := source.Stop.NeedsRepair() || source.AgreedEpoch.Generation() < epochs(entries.Source).Generation() ||
		source.CreditedAt.Epoch.Generation() < epochs(entries.Destination).Generation()
	switch {
	case entries.Heir != 0:
		return entries.After >= destination.Applied.Number
	case !entries.IsInbound:
		return isWithin(destination.Applied.Number, c.Earlier.Settled.Number) || isInDoubt && isWithin(destination.Confirmed, source.Settled.Number)
	}
	for _, required := range c.HeirRanges {
		if isWithin(required.After, required.Last) {
			return true
		}
	}
	return isWithin(source.Sent.Number, destination.Applied.Number) || isInDoubt && isWithin(source.Settled.Number, destination.Applied.Number)
}
