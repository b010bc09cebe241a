package command

import (
	"cmp"
	"fmt"

	"example.com/cascade/internal/base/tracepoint"
	"example.com/cascade/internal/model/channel"
)

// One settlement passes up to maxSettledChunkCount chunks. It acts on up to maxSettledStepCount
// rejections and legs, each of which may read the disk, as far as its budget allows (stepbudget.go).
const (
	maxSettledChunkCount = 1024
	maxSettledStepCount  = 1024
	// A step costs stepCost, and one for a moved entry 1, because it reads only the payment's record.
	stepCost = 16
)

// NewSettlementCall returns the call that applies receipt on its source: it refunds the rejected entries, or stops the
// channel if the receipt contradicts this end. It may leave a rest for another call. No full disk refuses it.
func NewSettlementCall(receipt channel.Receipt) *Call {
	call := newChannelCall("cascade.settle", flagsAlwaysAccepted, func(e *execution, result *ChannelResult) error {
		head, err := e.getOutbound(receipt.Destination)
		if err != nil {
			return err
		}
		// Entries that a restore has just added have no chunk yet, so the next receipt has to do.
		isEarly := len(head.unflushed.Entries) > 0 && receipt.Applied.Number > head.unflushed.Previous.Number
		// Only the present epoch's delivery has fenced the earlier primaries.
		if receipt.SourceEpoch == e.gtid.Epoch && receipt.Refusal == "" && !receipt.OmitsBlocked && !isEarly {
			e.primary.observeHeirCredits(&receipt)
			head.isDestinationFull = receipt.IsDiskFull
			err = e.settleReceipt(&head.Outbound, &receipt, result)
		}
		tracepoint.RecordEntries(tracepoint.SettlementExecuted, receipt.Source, receipt.Destination, receipt.Settled, head.Settled.Number)
		result.Heads, result.CededSlots = append(result.Heads, head.Outbound), e.primary.getSplits().cededSlots
		return err
	})
	call.readsUnlistedKeys = true
	return call
}

func (e *execution) settleReceipt(head *channel.Outbound, receipt *channel.Receipt, result *ChannelResult) (err error) {
	if receipt.Applied.Number < head.Settled.Number && receipt.Applied.Number >= receipt.Settled {
		return nil // A later receipt has overtaken it.
	}
	stored := *head
	if head.Stop, err = e.compareEnds(head, receipt); err != nil {
		return err
	}
	if result.HasAgreed = head.Stop == ""; result.HasAgreed {
		isOvertaken := receipt.CreditedAt.Compare(head.CreditedAt) < 0
		result.NeedsSurvey = e.primary.addSplits(receipt.Splits) || stored.Stop != ""
		if head.AgreedEpoch = e.gtid.Epoch; head.CreditedAt.Epoch != receipt.CreditedAt.Epoch || head.CreditedAt.Compare(receipt.ReplayedAt) < 0 {
			head.CreditedAt = receipt.CreditedAt // The earlier epoch may be lost, and its credits replayed.
		}
		err = cmp.Or(e.applyBlockedLists(head, receipt, isOvertaken), e.settleEntries(head, receipt, result))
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
	return reason == channel.ReasonMoved || paymentStatus(reason).isPayeeRefusal()
}

// findPosition returns the position after the entry number, which is from head.Settled to the last chunk.
func (e *execution) findPosition(head *channel.Outbound, number uint64) (channel.Position, error) {
	if number == head.Settled.Number {
		return head.Settled, nil
	}
	var chunk chunkIndex
	err := e.listUnsettledChunks(head.ID, number-1, func(index chunkIndex) bool {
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
func (e *execution) settleEntries(head *channel.Outbound, receipt *channel.Receipt, result *ChannelResult) error {
	previous, applied := head.Settled.Number, receipt.Applied.Number
	if applied == previous {
		return nil
	}
	var chunks []chunkIndex
	err := e.listUnsettledChunks(head.ID, previous, func(index chunkIndex) bool {
		chunks = append(chunks, index)
		return index.end.Number < applied && len(chunks) < maxSettledChunkCount
	})
	head.CreditedAt = receipt.CreditedAt
	remainingStepCount := maxSettledStepCount * stepCost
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
			if *remainingStepCount -= stepCost; rejection.Reason == channel.ReasonMoved {
				*remainingStepCount += stepCost - 1
			}
			if *remainingStepCount < 0 || !e.startStep() {
				result.NeedsMoreSteps = true
				return nil
			}
			if err := e.settleEntry(head, entry, rejection, result); err != nil {
				return err
			}
			if e.lastBlocked == (paymentRoute{head.ID, rejection.Number}) {
				head.LastBlocked = max(head.LastBlocked, rejection.Number)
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
	route, returnedAmount := paymentRoute{head.ID, rejection.Number}, uint64(0)
	if rejection.Reason != 0 {
		returnedAmount = entry.GetMovedAmount()
	}
	if head.RefundedTotal += returnedAmount; rejection.Reason == channel.ReasonMoved {
		head.MovedTotal += returnedAmount
	}
	isDropped, err := e.dropIfNotOwn(route, entry, result)
	switch {
	case err != nil:
		return err
	case isDropped:
		if rejection.Reason != 0 { // No waiter may take the rejection for a refund.
			head.LastBlocked, result.Moves = max(head.LastBlocked, route.number), append(result.Moves, Move{FromNumber: route.number})
		}
		return e.addHeldTotal(returnedAmount)
	case rejection.Reason == channel.ReasonMoved:
		return cmp.Or(e.addHeldTotal(returnedAmount), e.rerouteEntry(route, *entry, result))
	case entry.Kind != channel.KindCredit:
		return e.settleLeg(route, entry, paymentStatus(rejection.Reason), head.CreditedAt, result)
	}
	return cmp.Or(e.addHeldTotal(returnedAmount-uint64(entry.Amount)), e.refundPayment(route, entry, paymentStatus(rejection.Reason)))
}

func (e *execution) refundPayment(route paymentRoute, entry *channel.Entry, status paymentStatus) error {
	if err := e.forcePayment(route, entry, sideRefund); err != nil {
		return err
	}
	return e.putStep(reservedRefund, route, entry, status)
}
