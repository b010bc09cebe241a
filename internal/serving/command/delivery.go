package command

import (
	"encoding/binary"
	"errors"

	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/channel"
)

// The destination decides each entry once, in order, and keeps its rejections, because a source may ask again.
// The source keeps those that it has refunded, for a replay.
//
//	rejection: prefixRejection, channel, number (8 bytes) -> reason (1 byte)

// NewDeliveryCall returns the call that applies delivery on its destination. It keeps delivery.Entries.
func NewDeliveryCall(delivery channel.Delivery) (*Call, error) {
	flags := flagsAddingData
	if len(delivery.Entries) == 0 {
		flags = flagsAlwaysAccepted
	}
	call := newChannelCall("cascade.deliver", flags, func(e *execution, result *ChannelResult) error {
		if result.Err = e.primary.GetPublishedEpoch.CheckPeer(e.primary.Shard, e.gtid.Epoch, delivery.Source, delivery.SourceEpoch); result.Err != nil {
			return nil
		}
		head, err := readInbound(e.reader, delivery.ID)
		if err != nil {
			return err
		}
		// The primary of an earlier epoch may hold entries that a forced failover has removed from its shard.
		stored, isFenced := head, delivery.SourceEpoch < head.SourceEpoch
		if !isFenced {
			head.SourceEpoch = delivery.SourceEpoch
		}
		// A delivery that was meant for a lost history of this shard may have been decided there, and settled.
		if !isFenced && delivery.DestinationEpoch <= e.gtid.Epoch && !e.getHistory().HasRecoveryAfter(delivery.DestinationEpoch) {
			if err := e.applyEntries(&head, channel.Batch{Previous: delivery.Previous, Entries: delivery.Entries}, false); err != nil {
				return err
			}
		}
		if head.Applied != stored.Applied {
			head.Confirmed = max(head.Confirmed, delivery.Settled)
		}
		if head != stored {
			e.putInbound(&head)
		}
		result.Receipt, err = e.newReceipt(delivery.Header, &head)
		result.Receipt.IsFenced = isFenced
		return err
	})
	size := 0
	for entry, encoded := range delivery.Entries.List() {
		call.keys, size = append(call.keys, entry.To), size+len(encoded)
	}
	if size != len(delivery.Entries) || len(call.keys) > channel.MaxDeliveryCount {
		return nil, channel.ErrMalformed
	}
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
	return c.channelResult.Receipt
}

// applyEntries decides the entries of batch that continue head.Applied. If isReplay, they get the batch's outcomes.
func (e *execution) applyEntries(head *channel.Inbound, batch channel.Batch, isReplay bool) (err error) {
	if batch = batch.SkipTo(head.Applied.Number); !batch.Previous.Matches(head.Applied) {
		return nil
	}
	decided := channel.Batch{Previous: head.Applied, Entries: batch.Entries[:0]}
	for entry, encoded := range batch.Entries.List() {
		if e.primary.GetKeyOwner(entry.To) != e.primary.Shard {
			break // Its absence here would say nothing about the account.
		}
		head.Applied = head.Applied.Advance(entry, encoded)
		rejection := channel.Rejection{Number: head.Applied.Number, Reason: batch.Rejected.FindReason(head.Applied.Number)}
		switch {
		case !isReplay && entry.Kind != channel.KindPromisedCredit:
			rejection.Reason, err = e.decideEntry(entry)
		case rejection.Reason == 0 && entry.Kind != channel.KindPromise:
			route := paymentRoute{head.ID, rejection.Number}
			if err = e.forcePayment(route, entry, sideCredit); e.lastBlocked == route {
				head.LastBlocked = route.number
			}
		}
		if err != nil {
			return err
		}
		if decided.Entries = batch.Entries[:len(decided.Entries)+len(encoded)]; rejection.Reason == 0 {
			head.CreditedTotal += entry.GetMovedAmount()
			continue
		}
		decided.Rejected = append(decided.Rejected, rejection)
		head.Rejections, head.LastRejection = rejection.ExtendHash(head.Rejections), rejection.Number
		e.putRejection(head.ID, rejection)
	}
	if len(decided.Entries) > 0 {
		head.Journal = e.putJournal(reservedInbound, head.ID, decided, head.Applied.Number, head.Journal, 0)
	}
	return nil
}

// decideEntry credits or promises entry, or returns the reason not to.
func (e *execution) decideEntry(entry *channel.Entry) (channel.Reason, error) {
	payee, status, err := e.checkCredit(entry.To, entry.Currency, entry.Amount)
	if errors.Is(err, storage.ErrHashCollisions) { // No such account can exist, and one payment must not block the channel.
		return channel.Reason(paymentUnknownTo), nil
	}
	if err == nil && status == paymentOK && entry.Kind == channel.KindCredit {
		err = e.postAmount(payee, entry, sideCredit)
	}
	return channel.Reason(status), err
}

func (e *execution) newReceipt(header channel.Header, head *channel.Inbound) (receipt channel.Receipt, err error) {
	receipt = channel.Receipt{Header: header, Applied: head.Applied, RejectionHash: head.Rejections, CreditedAt: e.getLatestGTID()}
	if head.LastRejection > header.Settled {
		receipt.Rejected, err = readRejections(e.reader, head.ID, header.Settled, head.LastRejection)
	}
	if head.LastBlocked != 0 && err == nil {
		receipt.Blocked, _, err = e.listNumbers(prefixBlockedRoute, head.ID, head.LastBlocked)
	}
	return receipt, err
}

func (e *execution) putRejection(id channel.ID, rejection channel.Rejection) {
	e.putElement(appendNumberedKey(e.elementKeyBuffer[:0], prefixRejection, id, rejection.Number), []byte{byte(rejection.Reason)})
}

// readRejections returns those with numbers in (after, last].
func readRejections(reader Reader, id channel.ID, after, last uint64) (rejections channel.Rejections, err error) {
	err = reader.IterateElements(appendNumberedKey(nil, prefixRejection, id, after+1), appendNumberedKey(nil, prefixRejection, id, last+1), false, func(key, value []byte) bool {
		rejections = append(rejections, channel.Rejection{Number: binary.BigEndian.Uint64(key[1+channelIDSize:]), Reason: channel.Reason(value[0])})
		return true
	})
	return rejections, err
}
