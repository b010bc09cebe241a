package command

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"example.com/cascade/internal/model/channel"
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
	e.putElement(append([]byte{prefixMoved}, paymentKey...), appendRoute(nil, route))
}

// findRoute returns the present route of the payment whose record has recorded.
func (e *execution) findRoute(paymentKey []byte, recorded paymentRoute) (paymentRoute, error) {
	encoded, found, err := e.reader.GetElement(append([]byte{prefixMoved}, paymentKey...), nil)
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
		return end.Sent.Size-index.end.Size < maxSettledSize
	})
	end.DisplacementCount++
	var held channel.Held
	for index := 0; index < len(chunks) && err == nil && e.reservedSize < maxSettledSize; index++ {
		var batch channel.Batch
		if batch, end.Journal, err = readJournalBatch(e.reader, reservedOutbound, end.ID, chunks[index].end.Number, chunks[index].timeMs); err != nil {
			return err
		}
		e.transaction.DeleteElement(appendNumberedKey(nil, prefixChunk, end.ID, chunks[index].end.Number))
		end.Sent, e.reservedSize = batch.Previous, e.reservedSize+len(batch.Entries)
		route := paymentRoute{end.ID, batch.Previous.Number}
		for entry, encoded := range batch.Entries.List() {
			if route.number++; route.number <= kept {
				e.appendEntry(end, entry)
				continue
			}
			if e.putElement(newDisplacedKey(entry), append(appendRoute(nil, route), encoded...)); entry.Group == 0 {
				e.putMovedRoute(entry.Key, paymentRoute{ID: end.ID})
			}
			held.HeldTotal, held.HeldLegCount = held.HeldTotal+entry.GetMovedAmount(), held.HeldLegCount+1
		}
	}
	_, heldErr := e.addHeld(held)
	return cmp.Or(err, heldErr)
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

// placeDisplaced ends the displacement of an entry, whose amount now takes route.
func (e *execution) placeDisplaced(displaced displacedEntry, route paymentRoute) error {
	e.transaction.DeleteElement(displaced.elementKey)
	if _, err := e.addHeld(channel.Held{HeldTotal: -displaced.GetMovedAmount(), HeldLegCount: -1}); err != nil {
		return err
	}
	progress, found, err := e.readGroup(displaced.Group)
	awaited := progress.promises
	if displaced.Kind == channel.KindPromisedCredit {
		awaited = progress.credits
	}
	if index := slices.Index(awaited, displaced.route); found && index >= 0 {
		awaited[index] = route
		e.putGroup(displaced.Group, progress)
	} else if displaced.Group == 0 {
		e.putMovedRoute(displaced.Key, route)
	}
	return err
}

// adoptDebit gives route to the debit of entry's payment, if this history has made one that has not left the shard.
func (e *execution) adoptDebit(route paymentRoute, entry *channel.Entry) (isAdopted bool, err error) {
	lone := *entry
	lone.Kind, lone.Group = channel.KindCredit, 0
	if displaced, found, err := e.findDisplaced(&lone); found || err != nil {
		return found, cmp.Or(err, e.placeDisplaced(displaced, route))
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
	keys, values, err := e.listNextElements(prefixDisplaced, &e.primary.displacedCursor)
	for index := 0; index < len(keys) && err == nil && e.reservedSize < maxSettledSize; index++ {
		displaced, decodeErr := decodeDisplaced(keys[index], values[index])
		end, endErr := e.getOutbound(displaced.route.Destination)
		if err = cmp.Or(decodeErr, endErr); err != nil || end.Stop != "" {
			continue
		}
		if displaced.Kind == channel.KindCredit {
			displaced.Memo, err = readMemo(e.reader, displaced.Key)
		}
		e.reservedSize, result.NeedsMoreSteps = e.reservedSize+len(values[index]), true
		err = cmp.Or(err, e.placeDisplaced(displaced, e.appendEntry(end, &displaced.Entry)))
	}
	return err
}

// checkDeclineIsFinal returns a *ChannelError while a channel of call is stopped. A forced failover may have kept
// a deposed primary's decline, which no client saw, of a payment that its successor made. A restore overrides that.
func (e *execution) checkDeclineIsFinal(call *Call) (err error) {
	call.VisitPayeeSlots(func(slot int) {
		if destination := e.primary.GetSlotOwner(slot); destination != e.primary.Shard && err == nil {
			var end *outboundEnd
			if end, err = e.getOutbound(destination); err == nil && end.Stop != "" {
				err = &ChannelError{ID: end.ID, Stop: end.Stop}
			}
		}
	})
	return err
}

// overrideDecline gives route to the payment of entry, if its key holds a decline of the same terms.
func (e *execution) overrideDecline(route paymentRoute, entry *channel.Entry, stored storedValue) (isOverridden bool) {
	if stored.kind != kindPayment {
		return false
	}
	record, err := decodePaymentRecord(stored)
	terms := newEntryTerms(entry)
	if err != nil || record.status == paymentOK || record.status == paymentSent || !bytes.Equal(record.terms, terms.append(nil, entry.Key)) {
		return false
	}
	e.putMovedRoute(entry.Key, route)
	return true
}
