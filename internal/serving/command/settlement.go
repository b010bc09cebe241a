package command

import (
	"fmt"

	"example.com/cascade/internal/model/channel"
)

// One settlement applies the outcomes of about maxSettledSize bytes of entries, and of at most maxSettledLegCount legs.
const (
	maxSettledSize     = 256 << 10
	maxSettledLegCount = 16
)

// NewSettlementCall returns the call that applies receipt on its source: it refunds the rejected entries, or stops the
// channel if the receipt contradicts this end. It may leave a rest for another call. No full disk refuses it.
func NewSettlementCall(receipt channel.Receipt, hasLegs bool) *Call {
	call := newChannelCall("cascade.settle", flagsAlwaysAccepted, func(e *execution, result *ChannelResult) error {
		head, err := e.getOutbound(receipt.Destination)
		if err != nil {
			return err
		}
		// Only the present epoch's delivery has fenced the earlier primaries.
		if receipt.SourceEpoch == e.gtid.Epoch && receipt.Refusal == "" {
			err = e.settleReceipt(head, &receipt, hasLegs || len(receipt.Rejected) > 0, result)
		}
		result.Heads = append(result.Heads, *head)
		return err
	})
	call.mayWriteAnyKey = hasLegs || len(receipt.Rejected) > 0
	return call
}

// settleReceipt stops before the first entry that changes a balance unless mayWriteKeys.
func (e *execution) settleReceipt(head *channel.Outbound, receipt *channel.Receipt, mayWriteKeys bool, result *ChannelResult) (err error) {
	if receipt.Applied.Number < head.Settled.Number && receipt.Applied.Number >= receipt.Settled {
		return nil // A later receipt has overtaken it.
	}
	stored := *head
	if head.Stop, err = e.compareEnds(head, receipt); err != nil {
		return err
	}
	if head.Stop == "" {
		if head.AgreedEpoch = e.gtid.Epoch; head.CreditedAt.Epoch != receipt.CreditedAt.Epoch {
			head.CreditedAt = receipt.CreditedAt // The earlier epoch may be lost, and its credits replayed.
		}
		err = e.settleEntries(head, receipt, mayWriteKeys, result)
	}
	if *head != stored {
		e.putOutbound(head)
	}
	return err
}

// compareEnds returns "" if the destination has decided a prefix of this end's entries, with all of its settled outcomes.
func (e *execution) compareEnds(head *channel.Outbound, receipt *channel.Receipt) (channel.Stop, error) {
	expected := head.Settled
	switch applied := receipt.Applied.Number; {
	case receipt.IsFenced:
		return channel.StopFenced, nil
	case applied < head.Settled.Number:
		return channel.StopLostCredits, nil
	case applied > head.Sent.Number:
		return channel.StopLostDebits, nil
	case applied > head.Settled.Number:
		encoded, _, err := e.reader.GetElement(appendNumberedKey(e.elementKeyBuffer[:0], prefixEntry, head.ID, applied), e.readBuffer[:0])
		if err != nil {
			return "", err
		}
		expected = (&decoder{remaining: encoded}).readPosition()
	}
	rejectionHash := head.Rejections
	for _, rejection := range receipt.Rejected {
		if !isRejectionReason(rejection.Reason) {
			return channel.StopDiverged, nil
		}
		if rejection.Number > head.Settled.Number {
			rejectionHash = rejection.ExtendHash(rejectionHash)
		}
	}
	if !receipt.Applied.Matches(expected) || receipt.RejectionHash != rejectionHash {
		return channel.StopDiverged, nil
	}
	return "", nil
}

func isRejectionReason(reason channel.Reason) bool {
	return paymentStatus(reason) >= paymentUnknownTo && paymentStatus(reason) <= paymentNotInteger
}

func (e *execution) settleEntries(head *channel.Outbound, receipt *channel.Receipt, mayWriteKeys bool, result *ChannelResult) error {
	if receipt.Applied.Number == head.Settled.Number {
		return nil
	}
	entries, err := readEntries(e.reader, head.ID, head.Settled.Number, receipt.Applied.Number, maxSettledSize)
	if err != nil {
		return err
	}
	head.CreditedAt = receipt.CreditedAt
	settled, legCount := channel.Batch{Previous: head.Settled, Entries: e.settledBuffer[:0]}, 0
	for _, queued := range entries {
		var entry channel.Entry
		if entry.Decode(queued.Encoded) == 0 || queued.Position.Number != head.Settled.Number+1 {
			return fmt.Errorf("settle number=%d of channel=%s: %w", head.Settled.Number+1, head.ID, errMalformedRecord)
		}
		if entry.Kind != channel.KindCredit {
			if legCount++; !mayWriteKeys || legCount > maxSettledLegCount || e.reservedSize > maxSettledSize {
				result.HasUnsettledLegs = true
				break
			}
		}
		rejection := channel.Rejection{Number: queued.Position.Number, Reason: receipt.Rejected.FindReason(queued.Position.Number)}
		if err := e.settleEntry(head, &entry, rejection, result); err != nil {
			return err
		}
		if rejection.Reason != 0 {
			head.Rejections, head.LastRefund = rejection.ExtendHash(head.Rejections), rejection.Number
			settled.Rejected = append(settled.Rejected, rejection)
		}
		entry.Memo, entry.Legs = nil, nil
		head.Settled, settled.Entries = queued.Position, entry.Append(settled.Entries)
	}
	if e.settledBuffer = settled.Entries; len(settled.Entries) > 0 {
		head.Journal = e.putJournal(reservedOutbound, head.ID, settled, head.Settled.Number, head.Journal)
		e.deleteSettledEntries(head, settled.Previous)
	}
	return nil
}

func (e *execution) settleEntry(head *channel.Outbound, entry *channel.Entry, rejection channel.Rejection, result *ChannelResult) error {
	route := paymentRoute{head.ID, rejection.Number}
	switch {
	case entry.Kind != channel.KindCredit:
		return e.settleLeg(route, entry, paymentStatus(rejection.Reason), head.CreditedAt, result)
	case rejection.Reason == 0:
		return nil
	}
	head.RefundedTotal += uint64(entry.Amount)
	return e.refundPayment(route, entry, paymentStatus(rejection.Reason))
}

func (e *execution) refundPayment(route paymentRoute, entry *channel.Entry, status paymentStatus) error {
	if err := e.forceAmount(entry.From, entry.Amount); err != nil {
		return err
	}
	return e.putStep(reservedRefund, route, entry, status)
}
