package command

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/hashslot"
)

// A forced failover can commit a deposed primary's last frames, whose entries never left the shard, while
// the destination has a later primary's under the same numbers. A restore then displaces the source's: it
// takes them out of the channel and holds their amounts. One that it restores from the destination needs no
// second debit. The others are appended again once the channel is open. A record cannot follow, so an element does.
//
//	displaced: prefixDisplaced, kind, group (8 bytes), payment_key -> former route, channel.Entry
//	moved:     prefixMoved, payment_key -> the route that replaces the record's; its number is 0 while displaced

// displacedEntry is a decoded element.
type displacedEntry struct {
	channel.Entry
	route      paymentRoute
	elementKey []byte
}

func newDisplacedKey(entry *channel.Entry) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{prefixDisplaced, byte(entry.Kind)}, entry.Group), entry.Key...)
}

func decodeDisplaced(key, value []byte) (displacedEntry, error) {
	input := decoder{remaining: bytes.Clone(value)}
	displaced := displacedEntry{route: input.readRoute(), elementKey: key}
	if displaced.Decode(input.remaining) == 0 {
		return displaced, errMalformedRecord
	}
	return displaced, nil
}

func (e *execution) putMovedRoute(paymentKey []byte, route paymentRoute) {
	e.primary.movedRoutes = mayBePresent
	e.putElement(append([]byte{prefixMoved}, paymentKey...), appendRoute(nil, route))
}

// findRoute returns the present route of the payment whose record has recorded.
func (e *execution) findRoute(paymentKey []byte, recorded paymentRoute) (paymentRoute, error) {
	var state *presence
	if e.primary != nil {
		state = &e.primary.movedRoutes
	}
	encoded, found, err := e.getRareElement(state, append([]byte{prefixMoved}, paymentKey...))
	if err != nil || !found {
		return recorded, err
	}
	input := decoder{remaining: encoded}
	return input.readRoute(), input.err
}

// hasOtherEntries reports whether batch continues a position of end, and then differs from its unsettled entries.
func (e *execution) hasOtherEntries(end *outboundEnd, batch channel.Batch) (bool, error) {
	_, theirs := batch.CutAfter(end.Sent.Number)
	if batch.Previous.Number < end.Settled.Number || theirs.Number == batch.Previous.Number {
		return false, nil
	}
	ownPrevious, previousErr := e.findPosition(&end.Outbound, batch.Previous.Number)
	own, err := e.findPosition(&end.Outbound, theirs.Number)
	return ownPrevious.Matches(batch.Previous) && !own.Matches(theirs), cmp.Or(previousErr, err)
}

// displaceEntries moves end.Sent back to the number kept, or by as many chunks as one transaction should take.
func (e *execution) displaceEntries(end *outboundEnd, kept uint64) error {
	var chunks []chunkIndex
	err := listChunks(e.reader, end.ID, kept, true, func(index chunkIndex) bool {
		chunks = append(chunks, index)
		return end.Sent.Size-index.end.Size < uint64(e.primary.getStepBudget())
	})
	end.DisplacementCount++
	for index := 0; index < len(chunks) && err == nil && e.startStep(); index++ {
		var batch channel.Batch
		if batch, end.Journal, err = readJournalBatch(e.reader, reservedOutbound, end.ID, chunks[index].end.Number, chunks[index].timeMs); err != nil {
			return err
		}
		e.transaction.DeleteElement(appendNumberedKey(nil, prefixChunk, end.ID, chunks[index].end.Number))
		end.Sent = batch.Previous
		route := paymentRoute{end.ID, batch.Previous.Number}
		for entry := range batch.Entries.List() {
			if route.number++; route.number <= kept {
				e.appendEntry(end, entry)
				continue
			}
			isVoid, voidErr := e.takeVoid(route, entry)
			if err = cmp.Or(err, voidErr, e.addHeldTotal(entry.GetMovedAmount())); !isVoid {
				err = cmp.Or(err, e.putDisplaced(route, entry))
			}
		}
	}
	return err
}

// putDisplaced keeps entry, which has left route, and whose moved amount is held.
func (e *execution) putDisplaced(route paymentRoute, entry *channel.Entry) error {
	if e.putElement(newDisplacedKey(entry), entry.Append(appendRoute(nil, route))); entry.Group == 0 {
		e.putMovedRoute(entry.Key, paymentRoute{ID: route.ID})
	}
	_, err := e.addHeld(channel.Held{HeldLegCount: 1})
	return err
}

func (e *execution) deleteDisplaced(displaced displacedEntry) error {
	e.transaction.DeleteElement(displaced.elementKey)
	_, err := e.addHeld(channel.Held{HeldLegCount: -1})
	return err
}

// findDisplaced looks for a displaced entry that is equal to entry.
func (e *execution) findDisplaced(entry *channel.Entry) (displaced displacedEntry, found bool, err error) {
	key := newDisplacedKey(entry)
	value, found, err := e.reader.GetElement(key, nil)
	if err != nil || !found {
		return displaced, false, err
	}
	displaced, err = decodeDisplaced(key, value)
	return displaced, err == nil && hasSameTerms(&displaced.Entry, entry), err
}

func hasSameTerms(a, b *channel.Entry) bool {
	return a.Amount == b.Amount && bytes.Equal(a.Key, b.Key) && bytes.Equal(a.From, b.From) && bytes.Equal(a.To, b.To)
}

// placeDisplaced ends the displacement of an entry, whose amount the entry restored now carries at route.
func (e *execution) placeDisplaced(displaced displacedEntry, route paymentRoute, restored *channel.Entry) error {
	displaced.Origin = restored.Origin
	return cmp.Or(e.deleteDisplaced(displaced), e.replaceRoute(displaced.route, route, &displaced.Entry))
}

// adoptDebit gives route to the debit of entry's payment, if this history has made one that has not left the shard.
func (e *execution) adoptDebit(route paymentRoute, entry *channel.Entry) (isAdopted bool, err error) {
	lone := *entry
	lone.Kind, lone.Group = channel.KindCredit, 0
	if displaced, found, err := e.findDisplaced(&lone); found || err != nil {
		return found, cmp.Or(err, e.placeDisplaced(displaced, route, entry))
	}
	value, err := e.readValue(entry.Key)
	if err != nil || value.kind != kindPayment {
		return false, err
	}
	record, recordErr := decodePaymentRecord(value)
	current, err := e.findRoute(entry.Key, record.route)
	if err := cmp.Or(recordErr, err); err != nil || record.status != paymentSent || !current.isGroup() {
		return false, err
	}
	legs, err := e.listLegs(current.number)
	index := slices.IndexFunc(legs, func(leg heldLeg) bool { return hasSameTerms(&leg.Entry, entry) })
	if err != nil || index < 0 {
		return false, err
	}
	e.putMovedRoute(entry.Key, route)
	return true, e.deleteLegs(legs[index : index+1])
}

// retryDisplaced appends the displaced entries of open channels again.
func (e *execution) retryDisplaced(result *ChannelResult) error {
	return e.retryElements(prefixDisplaced, &e.primary.displacedCursor, result, func(key, value []byte) error {
		displaced, err := decodeDisplaced(key, value)
		if err != nil {
			return err
		}
		return e.resendDisplaced(displaced, result)
	})
}

func (e *execution) resendDisplaced(displaced displacedEntry, result *ChannelResult) error {
	// A restore of its former channel may still look for it.
	end, err := e.getOutbound(displaced.route.Destination)
	if err != nil || e.getHistory().HasRecoveryAfter(end.AgreedEpoch) {
		return err
	}
	if e.primary.isForeign(displaced.From) {
		result.NeedsMoreSteps = true
		return cmp.Or(e.deleteDisplaced(displaced), e.dropGroup(displaced.Group, result))
	}
	var refusal *ChannelError
	if !displaced.IsTakeover() {
		end, refusal, err = e.getPayeeChannel(hashslot.Compute(displaced.To))
	}
	if err != nil || refusal != nil || end.Stop != "" {
		return err
	}
	result.NeedsMoreSteps = true
	_, err = e.resendEntry(displaced.route, &displaced.Entry, end)
	return cmp.Or(err, e.deleteDisplaced(displaced))
}

// checkDeclineIsFinal returns a *ChannelError while a channel of call is stopped. A forced failover may have kept
// a deposed primary's decline, which no client saw, of a payment that its successor made. A restore overrides that.
func (e *execution) checkDeclineIsFinal(call *Call) (err error) {
	call.VisitPayeeSlots(func(slot int) {
		if e.primary.GetSlotOwner(slot) != e.primary.Shard && err == nil {
			var refusal *ChannelError
			if _, refusal, err = e.getPayeeChannel(slot); refusal != nil {
				err = refusal
			}
		}
	})
	return err
}

// overrideRefusal gives route to the payment of entry, if its key holds the same payment, and that was declined or refunded.
// A promised credit also replaces a pending one: a group pays a leg only after the refund of its retry (lostgroup.go).
func (e *execution) overrideRefusal(route paymentRoute, entry *channel.Entry) (isOverridden bool, err error) {
	record, found, err := e.findRecordOfEntry(entry)
	awaitsRefund := record.status == paymentSent && !record.route.isGroup() && entry.Kind == channel.KindPromisedCredit
	if !found || !record.status.isDecline() && !awaitsRefund {
		return false, err
	}
	e.putMovedRoute(entry.Key, route)
	return true, nil
}
