package command

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/cascade/internal/model/channel"
)

// One settlement passes up to maxSettledChunkCount chunks. It acts on up to maxSettledStepCount
// rejections and legs, each of which may read the disk, and writes about maxSettledSize bytes for them.
const (
	maxSettledChunkCount = 1024
	maxSettledStepCount  = 32
	maxSettledSize       = 256 << 10
)

// NewSettlementCall returns the call that applies receipt on its source: it refunds the rejected entries, or stops the
// channel if the receipt contradicts this end. It may leave a rest for another call. No full disk refuses it.
func NewSettlementCall(receipt channel.Receipt, hasLegs bool) *Call {
	call := newChannelCall("cascade.settle", flagsAlwaysAccepted, func(e *execution, result *ChannelResult) error {
		head, err := e.getOutbound(receipt.Destination)
		if err != nil {
			return err
		}
		// Entries that a restore has just added have no chunk yet, so the next receipt has to do.
		isEarly := len(head.unflushed.Entries) > 0 && receipt.Applied.Number > head.unflushed.Previous.Number
		// Only the present epoch's delivery has fenced the earlier primaries.
		if receipt.SourceEpoch == e.gtid.Epoch && receipt.Refusal == "" && !isEarly {
			err = e.settleReceipt(&head.Outbound, &receipt, hasLegs || len(receipt.Rejected) > 0, result)
		}
		result.Heads = append(result.Heads, head.Outbound)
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
		err = cmp.Or(e.unblockLegs(head, receipt), e.settleEntries(head, receipt, mayWriteKeys, result))
	}
	if *head != stored {
		e.putOutbound(head)
	}
	return err
}

// compareEnds returns "" if the destination has decided a prefix of this end's entries, with all of its settled outcomes.
func (e *execution) compareEnds(head *channel.Outbound, receipt *channel.Receipt) (channel.Stop, error) {
	switch applied := receipt.Applied.Number; {
	case receipt.IsFenced:
		return channel.StopFenced, nil
	case applied < head.Settled.Number:
		return channel.StopLostCredits, nil
	case applied > head.Sent.Number:
		return channel.StopLostDebits, nil
	}
	expected, err := e.findPosition(head, receipt.Applied.Number)
	if err != nil {
		return "", err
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
	return paymentStatus(reason).isPayeeRefusal()
}

// findPosition returns the position after the entry number, which is from head.Settled to the last chunk.
func (e *execution) findPosition(head *channel.Outbound, number uint64) (channel.Position, error) {
	if number == head.Settled.Number {
		return head.Settled, nil
	}
	var chunk chunkIndex
	err := listChunks(e.reader, head.ID, number-1, false, func(index chunkIndex) bool {
		chunk = index
		return false
	})
	if err != nil || chunk.end.Number <= number {
		return chunk.end, err
	}
	rest, err := readChunk(e.reader, head.ID, chunk, number)
	return rest.Previous, err
}

// settleEntries reads only the chunks in which something is to be done.
func (e *execution) settleEntries(head *channel.Outbound, receipt *channel.Receipt, mayWriteKeys bool, result *ChannelResult) error {
	previous, applied := head.Settled.Number, receipt.Applied.Number
	if applied == previous {
		return nil
	}
	var chunks []chunkIndex
	err := listChunks(e.reader, head.ID, previous, false, func(index chunkIndex) bool {
		chunks = append(chunks, index)
		return index.end.Number < applied && len(chunks) < maxSettledChunkCount
	})
	head.CreditedAt = receipt.CreditedAt
	remainingStepCount := 0
	if mayWriteKeys {
		remainingStepCount = maxSettledStepCount
	}
	for index := 0; index < len(chunks) && err == nil && !result.NeedsMoreSteps; index++ {
		switch chunk := chunks[index]; {
		case chunk.hasLegs || receipt.Rejected.HasAnyIn(head.Settled.Number, chunk.end.Number):
			err = e.settleChunk(head, chunk, receipt, &remainingStepCount, result)
		case chunk.end.Number <= applied:
			head.Settled = chunk.end
		default:
			head.Settled = receipt.Applied
		}
	}
	// Each range deletion slows storage's reads, so it is rare.
	const deletionStep = 1 << 12
	if first := previous / deletionStep * deletionStep; head.Settled.Number >= first+deletionStep {
		e.transaction.DeleteElementRange(appendNumberedKey(nil, prefixChunk, head.ID, first), appendNumberedKey(nil, prefixChunk, head.ID, head.Settled.Number+1))
	}
	return err
}

func (e *execution) settleChunk(head *channel.Outbound, chunk chunkIndex, receipt *channel.Receipt, remainingStepCount *int, result *ChannelResult) error {
	batch, err := readChunk(e.reader, head.ID, chunk, head.Settled.Number)
	if err == nil && batch.Previous != head.Settled {
		err = fmt.Errorf("settle number=%d of channel=%s: %w", head.Settled.Number+1, head.ID, errMalformedRecord)
	}
	if err != nil {
		return err
	}
	batch, _ = batch.CutAfter(receipt.Applied.Number)
	for entry, encoded := range batch.Entries.List() {
		rejection := channel.Rejection{Number: head.Settled.Number + 1, Reason: receipt.Rejected.FindReason(head.Settled.Number + 1)}
		if entry.Kind != channel.KindCredit || rejection.Reason != 0 {
			if *remainingStepCount--; *remainingStepCount < 0 || e.reservedSize > maxSettledSize {
				result.NeedsMoreSteps = true
				return nil
			}
			route := paymentRoute{head.ID, rejection.Number}
			_, isBlocked := slices.BinarySearch(receipt.Blocked, route.number)
			if isBlocked && entry.Kind == channel.KindPromisedCredit {
				err = e.blockLeg(route, entry.Group)
			}
			if err := cmp.Or(err, e.settleEntry(head, entry, rejection, result)); err != nil {
				return err
			}
			if isBlocked || e.lastBlocked == route {
				head.LastBlocked = route.number
			}
		}
		if head.Settled = head.Settled.Advance(entry, encoded); rejection.Reason != 0 {
			head.Rejections, head.LastRefund = rejection.ExtendHash(head.Rejections), rejection.Number
			e.putRejection(head.ID, rejection)
		}
	}
	return nil
}

func (e *execution) settleEntry(head *channel.Outbound, entry *channel.Entry, rejection channel.Rejection, result *ChannelResult) error {
	route := paymentRoute{head.ID, rejection.Number}
	if entry.Kind != channel.KindCredit {
		return e.settleLeg(route, entry, paymentStatus(rejection.Reason), head.CreditedAt, result)
	}
	head.RefundedTotal += uint64(entry.Amount)
	return e.refundPayment(route, entry, paymentStatus(rejection.Reason))
}

func (e *execution) refundPayment(route paymentRoute, entry *channel.Entry, status paymentStatus) error {
	if err := e.forcePayment(route, entry, sideRefund); err != nil {
		return err
	}
	return e.putStep(reservedRefund, route, entry, status)
}
