package command

import (
	"errors"
	"slices"

	"example.com/cascade/internal/base/tracepoint"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/hashslot"
)

// The destination decides each entry once, in order, and keeps its rejections (rejections.go).

// errUndecided leaves an entry, and all after it, for a later delivery.
var errUndecided = errors.New("the delivery has spent its budget, or the disk is exhausted")

// NewDeliveryCall returns the call that applies delivery on its destination, or as much of it as the budget and the disk allow. It keeps delivery.Entries.
func NewDeliveryCall(delivery channel.Delivery) (*Call, error) {
	call := newChannelCall("cascade.deliver", flagsAlwaysAccepted, func(e *execution, result *ChannelResult) error {
		if result.Err = e.primary.GetPublishedEpoch.CheckPeer(e.primary.Shard, e.gtid.Epoch, delivery.Source, delivery.SourceEpoch); result.Err != nil {
			return nil
		}
		head, err := readInbound(e.reader, delivery.ID)
		if err != nil {
			return err
		}
		isBehindHeir, refusal := e.checkHeirs(&head)
		if result.Err = refusal; refusal != nil {
			return nil
		}
		// The primary of an earlier epoch may hold entries that a forced failover has removed from its shard.
		stored, isFenced := head, isBehindHeir || delivery.SourceEpoch < head.SourceEpoch
		if !isFenced {
			head.SourceEpoch = delivery.SourceEpoch
		}
		// A delivery that was meant for a lost history of this shard may have been decided there, and settled.
		if !isFenced && delivery.DestinationEpoch <= e.gtid.Epoch && !e.getHistory().HasRecoveryAfter(delivery.DestinationEpoch) {
			isExhausted := e.primary.isDiskExhausted()
			decide := func(number uint64, entry *channel.Entry) (channel.Reason, error) {
				if isExhausted || !e.startStep() {
					return 0, errUndecided
				}
				return e.decideEntry(&head, number, entry, delivery.CededSlots)
			}
			if err := e.applyEntries(&head, channel.Batch{Previous: delivery.Previous, Entries: delivery.Entries}, decide); err != nil {
				return err
			}
			if !delivery.IsStopped && e.getHistory().HasRecoveryAfter(head.AgreedEpoch) {
				head.AgreedEpoch = e.gtid.Epoch
			}
		}
		awaitsSource, err := e.observeSourceRepair(&head, &delivery)
		if err != nil {
			return err
		}
		if head.Applied != stored.Applied {
			head.Confirmed = max(head.Confirmed, delivery.Settled)
			tracepoint.RecordEntries(tracepoint.CreditExecuted, delivery.Source, delivery.Destination, stored.Applied.Number, head.Applied.Number)
		}
		if head != stored {
			e.putInbound(&head)
		}
		result.Receipt, err = e.newReceipt(delivery.Header, &head, delivery.KnownBlocked)
		if result.Receipt.IsFenced, result.Receipt.AwaitsSource = isFenced, awaitsSource; len(delivery.Entries) == 0 && err == nil {
			result.Receipt.ReplayedAt, err = readLastReplay(e.reader)
		}
		return err
	})
	size := 0
	for entry, encoded := range delivery.Entries.List() {
		if call.keys, size = append(call.keys, entry.To), size+len(encoded); entry.IsTakeover() && entry.Origin.Source >= delivery.Source {
			return nil, channel.ErrMalformed
		}
	}
	if size != len(delivery.Entries) || len(call.keys) > channel.MaxDeliveryCount {
		return nil, channel.ErrMalformed
	}
	tracepoint.RecordEntries(tracepoint.DeliveryReceived, delivery.Source, delivery.Destination, delivery.Previous.Number, delivery.Previous.Number+uint64(len(call.keys)))
	return call, nil
}

// GetReceipt returns the answer to the delivery with header, whose call has committed unless err is set.
func (c *Call) GetReceipt(header channel.Header, err error) channel.Receipt {
	if err == nil {
		err = c.channelResult.Err
	}
	if err != nil {
		return header.Refuse(err.Error())
	}
	tracepoint.RecordEntries(tracepoint.CreditCommitted, header.Source, header.Destination, header.Settled, c.channelResult.Receipt.Applied.Number)
	return c.channelResult.Receipt
}

// applyEntries applies the entries of batch that continue head.Applied, each with the outcome that decide returns.
func (e *execution) applyEntries(head *channel.Inbound, batch channel.Batch, decide func(number uint64, entry *channel.Entry) (channel.Reason, error)) (err error) {
	if batch = batch.SkipTo(head.Applied.Number); !batch.Previous.Matches(head.Applied) {
		return nil
	}
	decided, cededSlots := channel.Batch{Previous: head.Applied, Entries: batch.Entries[:0]}, e.primary.getSplits().cededSlots
	for entry, encoded := range batch.Entries.List() {
		if slot := hashslot.Compute(entry.To); e.primary.GetSlotOwner(slot) != e.primary.Shard && !cededSlots.Contains(slot) {
			break // Its absence here would say nothing about the account.
		}
		rejection := channel.Rejection{Number: head.Applied.Number + 1}
		if rejection.Reason, err = decide(rejection.Number, entry); errors.Is(err, errAwaitsRepair) || errors.Is(err, errUndecided) {
			break
		} else if err != nil {
			return err
		}
		head.Applied = head.Applied.Advance(entry, encoded)
		e.meter.readSize += len(encoded) // The journal is written last.
		if decided.Entries = batch.Entries[:len(decided.Entries)+len(encoded)]; rejection.Reason == 0 {
			head.CreditedTotal += entry.GetMovedAmount()
			continue
		}
		decided.Rejected = append(decided.Rejected, rejection)
		e.cacheRejection(head, rejection)
		e.addRejection(head, rejection)
	}
	if len(decided.Entries) > 0 {
		head.Journal = e.putJournal(reservedInbound, head.ID, decided, head.Applied.Number, head.Journal, head.RewindCount)
	}
	return nil
}

// decideEntry credits or promises the entry number, or returns the reason not to. cededSlots is that of its delivery.
func (e *execution) decideEntry(head *channel.Inbound, number uint64, entry *channel.Entry, cededSlots hashslot.Ranges) (channel.Reason, error) {
	if len(cededSlots) > 0 && cededSlots.Contains(hashslot.Compute(entry.From)) {
		return channel.ReasonMoved, nil
	}
	if entry.IsTakeover() {
		reason, err := e.decideTakeover(entry)
		if err != nil {
			return reason, err
		}
		return reason, e.applyTakeover(head, paymentRoute{head.ID, number}, entry, reason)
	}
	if _, isTaken, err := e.readTakeoverMark(head, number); isTaken || err != nil || e.primary.isForeign(entry.To) {
		return channel.ReasonMoved, err
	}
	if entry.Kind == channel.KindPromisedCredit {
		_, err := e.forceCredit(head, number, entry)
		return 0, err
	}
	payee, reason, err := e.checkPayee(entry)
	if err == nil && reason == 0 && entry.Kind == channel.KindCredit {
		err = e.postAmount(payee, entry, sideCredit)
	}
	return reason, err
}

// checkPayee returns the balance of the payee of entry, and the reason for which it cannot take the amount.
func (e *execution) checkPayee(entry *channel.Entry) (balance, channel.Reason, error) {
	payee, status, err := e.checkCredit(entry.To, entry.Currency, entry.Amount)
	if errors.Is(err, storage.ErrHashCollisions) { // No such account can exist, and one payment must not block the channel.
		return payee, channel.Reason(paymentUnknownTo), nil
	}
	return payee, channel.Reason(status), err
}

// forceCredit credits the entry number, which cannot be rejected.
func (e *execution) forceCredit(head *channel.Inbound, number uint64, entry *channel.Entry) (isPosted bool, err error) {
	route := paymentRoute{head.ID, number}
	isPosted, err = e.postCredit(route, entry, sideCredit, head.Destination != e.primary.Shard)
	if e.lastBlocked == route {
		e.putBlockedCredit(head, number, route, entry.Group)
	}
	return isPosted, err
}

func (e *execution) newReceipt(header channel.Header, head *channel.Inbound, knownBlocked channel.BlockedVersion) (receipt channel.Receipt, err error) {
	receipt = channel.Receipt{Header: header, Applied: head.Applied, RejectionHash: head.Rejections, IsDiskFull: e.primary.checkSpace() != nil}
	if head.LastRejection > header.Settled {
		receipt.Rejected, err = e.listRejections(head, header.Settled)
	} else {
		delete(e.primary.rejections, head.ID)
	}
	if slices.ContainsFunc(receipt.Rejected, func(rejection channel.Rejection) bool { return rejection.Reason == channel.ReasonMoved }) {
		receipt.Splits = map[int]hashslot.Ranges{}
		for _, fork := range e.primary.getSplits().ownership.ListForks() {
			receipt.Splits[fork.Child] = fork.Slots
		}
	}
	if err == nil {
		err = e.addBlockedLists(&receipt, head, knownBlocked)
	}
	if err == nil {
		receipt.HeirCredits, err = e.listHeirCredits(head.Source)
	}
	receipt.CreditedAt = e.getLatestGTID()
	return receipt, err
}
