// Package reconcile compares the two ends of a channel, and finds the payments of which a forced
// failover has lost one half. It has no I/O: primaries read for it and apply the repairs, in the order that a controller gives.
package reconcile

import (
	"errors"
	"fmt"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
)

// ErrDiverged means that the ends hold different entries or outcomes under one number. Reader.AuditChannel returns it only if no repair exists.
var ErrDiverged = errors.New("the ends of the channel have diverged")

// Cut holds three linearizable reads of a channel, in the order in which they were made. An absent end is zero.
// Without a loss, all that Earlier has settled is in Inbound, and all that Inbound has decided is in Later.
type Cut struct {
	Earlier channel.Outbound
	Inbound channel.Inbound
	Later   channel.Outbound
	// ReplayedAt is zero unless an end has inherited channels. This channel's credit tokens then have to cover their replays too.
	ReplayedAt gtid.GTID
	// HeirRanges has those that the ends require of their heirs.
	HeirRanges channel.HeirRanges
}

// NewCut takes the states of the source, the destination and again the source of the channel id.
func NewCut(id channel.ID, states [3]channel.State) Cut {
	cut := Cut{Earlier: states[0].FindOutbound(id), Inbound: states[1].FindInbound(id), Later: states[2].FindOutbound(id)}
	cut.HeirRanges = append(selectHeirRanges(id, id.Source, states[2]), selectHeirRanges(id, id.Destination, states[1])...)
	if states[1].HasInherited || states[2].HasInherited {
		cut.ReplayedAt = states[1].ReplayedAt
	}
	return cut
}

// AwaitsReceipt reports whether the source has had no receipt since a replay, so that its credit tokens may be of the lost history.
func (c *Cut) AwaitsReceipt() bool {
	return c.Later.CreditedAt.Epoch < c.Inbound.ReplayEpoch || c.Later.CreditedAt.Compare(c.ReplayedAt) < 0
}

// Totals accounts for the money that has entered channels: Debited + LostDebits = Credited + Refunded + InTransit + LostCredits.
// Each amount wraps at 2^64.
type Totals struct {
	Debited  uint64 `json:"debited,string"`
	Credited uint64 `json:"credited,string"`
	Refunded uint64 `json:"refunded,string"`
	// InTransit awaits its credit or its refund.
	InTransit uint64 `json:"in_transit,string"`
	// LostDebits is credited without a debit, and LostCredits debited and settled without a credit.
	LostDebits  uint64 `json:"lost_debits,string"`
	LostCredits uint64 `json:"lost_credits,string"`
}

// Add adds other to t.
func (t *Totals) Add(other Totals) {
	*t = Totals{
		t.Debited + other.Debited, t.Credited + other.Credited, t.Refunded + other.Refunded,
		t.InTransit + other.InTransit, t.LostDebits + other.LostDebits, t.LostCredits + other.LostCredits,
	}
}

// outcomes summarizes the entries that one end has decided or settled.
type outcomes struct {
	position                     channel.Position
	rejectedTotal, rejectionHash uint64
}

// Audit checks one Cut. It continues the outcomes of the end that is behind with the journal of the
// other, and must arrive at that end's hashes and totals. Both then agree on every entry that they share.
type Audit struct {
	cut             Cut
	current, target outcomes
	journal         Range
	loss            Loss
	// unsettled replaces loss if the source hasOtherEntries than the destination after those that it has settled.
	unsettled       Loss
	hasOtherEntries bool
}

// NewAudit returns the audit of channel id. Call AddBatches while GetUnread has a range, and then Finish.
func NewAudit(id channel.ID, cut Cut) *Audit {
	applied, sent, settled := cut.Inbound.Applied, cut.Later.Sent, cut.Later.Settled
	a := &Audit{
		cut:     cut,
		current: outcomes{applied, applied.Total - cut.Inbound.CreditedTotal, cut.Inbound.Rejections},
		target:  outcomes{settled, cut.Later.RefundedTotal, cut.Later.Rejections},
	}
	isInbound := applied.Number > settled.Number
	if isInbound {
		a.current, a.target = a.target, a.current
	}
	a.journal = Range{ID: id, IsInbound: isInbound, After: a.current.position.Number, Last: a.target.position.Number}
	// A forced failover may have committed entries that never left the source, in place of those that did.
	a.unsettled = Loss{Half: HalfDebit, Range: a.journal}
	if a.hasOtherEntries = isInbound && cut.Later.Stop == channel.StopDiverged; applied.Number > sent.Number {
		a.loss = Loss{Half: HalfDebit, Range: Range{ID: id, IsInbound: true, After: sent.Number, Last: applied.Number}}
	} else if cut.Earlier.Settled.Number > applied.Number && !isInbound {
		a.loss = Loss{Half: HalfCredit, Range: a.journal}
	}
	return a
}

// GetUnread returns the part of a journal that the audit still needs.
func (a *Audit) GetUnread() Range { return a.journal }

// AddBatches takes what the journal holds after the start of GetUnread.
func (a *Audit) AddBatches(batches []channel.Batch) error {
	batches, err := a.journal.Take(batches)
	for _, batch := range batches {
		for entry, encoded := range batch.Entries.List() {
			a.addEntry(entry, encoded, batch.Rejected)
		}
	}
	return err
}

func (a *Audit) addEntry(entry *channel.Entry, encoded []byte, rejected channel.Rejections) {
	a.current.position = a.current.position.Advance(entry, encoded)
	position := a.current.position
	if sent := a.cut.Later.Sent; position.Number == sent.Number && !position.Matches(sent) {
		a.hasOtherEntries = true
	}
	reason := rejected.FindReason(position.Number)
	if reason != 0 {
		a.current.rejectedTotal += entry.GetMovedAmount()
		a.current.rejectionHash = channel.Rejection{Number: position.Number, Reason: reason}.ExtendHash(a.current.rejectionHash)
	}
	for _, loss := range []*Loss{&a.loss, &a.unsettled} {
		if loss.Half != "" && position.Number > loss.After && isHalfPayment(entry, reason) {
			loss.Count++
			loss.Amount += entry.GetMovedAmount()
		}
	}
}

// Finish returns the channel's totals. The Loss is nil if each debit is credited, refunded or in transit, and each credit has its debit.
func (a *Audit) Finish() (Totals, *Loss, error) {
	current, target := a.current, a.target
	if !current.position.Matches(target.position) || current.position.Total != target.position.Total {
		return Totals{}, nil, fmt.Errorf("%w: they hold different entries up to number=%d", ErrDiverged, target.position.Number)
	}
	if current.rejectedTotal != target.rejectedTotal || current.rejectionHash != target.rejectionHash {
		// A forced failover may have kept a deposed primary's decisions. A replay overrules them.
		confirmed, settled := a.cut.Inbound.Confirmed, a.cut.Later.Settled.Number
		if confirmed < min(settled, a.cut.Inbound.Applied.Number) {
			return Totals{}, &Loss{Half: HalfCredit, Range: Range{ID: a.journal.ID, After: confirmed, Last: settled}, Count: settled - confirmed}, nil
		}
		return Totals{}, nil, fmt.Errorf("%w: they have rejected different entries up to number=%d", ErrDiverged, target.position.Number)
	}
	source := &a.cut.Later
	totals := Totals{Debited: source.Sent.Total - source.MovedTotal, Credited: a.cut.Inbound.CreditedTotal, Refunded: source.RefundedTotal - source.MovedTotal}
	loss := &a.loss
	if a.hasOtherEntries {
		loss = &a.unsettled
	}
	switch loss.Half {
	case HalfDebit:
		totals.LostDebits = loss.Amount
	case HalfCredit:
		totals.LostCredits = loss.Amount
	default:
		loss = nil
	}
	totals.InTransit = totals.Debited + totals.LostDebits - totals.Credited - totals.Refunded - totals.LostCredits
	return totals, loss, nil
}
