package command

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/hashslot"
)

// A channel stays between its two shards when one of them splits. A payment whose payer or payee has moved gets
// a new entry in another channel instead, and only the present owner of its payer acts on an outcome.
//
//   - The old owner of a payee rejects the entry with channel.ReasonMoved, and the source appends it to the channel to the new one.
//   - A child inherits its ancestors' unsettled entries. For each one of its own payers it appends a takeover (takeover.go).
//
// An entry is void if a repair has found another one that carries its payment. Its outcome then has no effect.
//
//	void:   prefixVoid, channel, number (8 bytes) -> nothing
//	resent: prefixVoid, channel, 0 (8 bytes) -> the last number whose entry is younger than its payment's record (uvarint); it holds back expiry

// Move tells the waiters of the entry FromNumber of a settled channel that the entry ToNumber of the
// channel to ToDestination carries their payment. ToNumber is 0 if this primary will not report the outcome.
type Move struct {
	FromNumber, ToNumber uint64
	ToDestination        int
}

func newLastResentKey(id channel.ID) []byte { return appendNumberedKey(nil, prefixVoid, id, 0) }

func (e *execution) putVoid(route paymentRoute) {
	e.primary.voidMarks = mayBePresent
	e.putElement(appendNumberedKey(nil, prefixVoid, route.ID, route.number), nil)
}

// takeVoid reports whether the entry at route is void, and deletes that mark. A promise is void unless its group awaits it.
func (e *execution) takeVoid(route paymentRoute, entry *channel.Entry) (bool, error) {
	if entry.Kind == channel.KindPromise {
		progress, err := e.readSettledGroup(entry.Group)
		return !slices.Contains(progress.promises, newAwaitedEntry(route, entry)), err
	}
	key := appendNumberedKey(e.elementKeyBuffer[:0], prefixVoid, route.ID, route.number)
	_, isVoid, err := e.getRareElement(&e.primary.voidMarks, key)
	if isVoid {
		e.hasWritten = true
		e.transaction.DeleteElement(key)
	}
	return isVoid, err
}

// dropIfNotOwn reports whether this shard must ignore the entry at route, which leaves its channel.
func (e *execution) dropIfNotOwn(route paymentRoute, entry *channel.Entry, result *ChannelResult) (isDropped bool, err error) {
	if isVoid, err := e.takeVoid(route, entry); err != nil || !e.primary.isForeign(entry.From) {
		return isVoid, err
	}
	return true, e.dropGroup(entry.Group, result)
}

// dropGroup deletes a group that another shard finishes. That shard takes its amounts out of the sum of all HeldTotal.
func (e *execution) dropGroup(group uint64, result *ChannelResult) error {
	progress, found, err := e.readGroup(group)
	if err != nil || !found {
		return err
	}
	legs, err := e.listLegs(group)
	for _, leg := range legs {
		e.transaction.DeleteElement(e.getLegKey(group, leg.index))
	}
	e.deleteGroup(group, progress)
	result.Finished = append(result.Finished, FinishedGroup{Group: group, IsForeign: true})
	_, heldErr := e.addHeld(channel.Held{HeldLegCount: -int64(len(legs))})
	return cmp.Or(err, heldErr)
}

// rerouteEntry takes an entry that the old owner of its payee has rejected at route, and whose moved amount is held.
func (e *execution) rerouteEntry(route paymentRoute, entry channel.Entry, result *ChannelResult) (err error) {
	entry.Origin = channel.Origin{}
	end, refusal, err := e.getPayeeChannel(hashslot.Compute(entry.To))
	if err != nil {
		return err
	}
	if refusal != nil {
		result.Moves, result.NeedsSurvey = append(result.Moves, Move{FromNumber: route.number}), true
		return e.putDisplaced(route, &entry)
	}
	next, err := e.resendEntry(route, &entry, end)
	result.Moves = append(result.Moves, Move{route.number, next.number, next.Destination})
	return err
}

// resendEntry appends entry, whose amount is held, to the channel of end. That replaces its route former.
func (e *execution) resendEntry(former paymentRoute, entry *channel.Entry, end *outboundEnd) (route paymentRoute, err error) {
	if entry.Kind == channel.KindCredit {
		entry.Memo, err = readMemo(e.reader, entry.Key)
	}
	route = e.appendEntry(end, entry)
	e.putElement(newLastResentKey(route.ID), appendUvarints(nil, route.number))
	return route, cmp.Or(err, e.replaceRoute(former, route, entry))
}

// replaceRoute makes the payment of entry follow route instead of former. The amount that entry moves is no longer held.
func (e *execution) replaceRoute(former, route paymentRoute, entry *channel.Entry) error {
	progress, _, err := e.readGroup(entry.Group)
	awaited := progress.promises
	if entry.Kind == channel.KindPromisedCredit {
		awaited = progress.credits
	}
	if index := slices.Index(awaited, newAwaitedEntry(former, entry)); index >= 0 {
		awaited[index].paymentRoute = route
		e.putGroup(entry.Group, progress)
	} else if entry.Kind != channel.KindPromise {
		e.putMovedRoute(entry.Key, route)
	}
	return cmp.Or(err, e.addHeldTotal(-entry.GetMovedAmount()))
}

// takeOverEntries appends takeovers for some inherited entries.
func (e *execution) takeOverEntries(result *ChannelResult) error {
	heads, err := e.listInheritedHeads()
	for index := 0; index < len(heads) && err == nil && !e.isBudgetSpent(); index++ {
		var end *outboundEnd
		if end, err = e.getOutbound(heads[index].Destination); err == nil && end.Stop == "" {
			result.NeedsMoreSteps, err = true, e.takeOverChannel(&heads[index], end, result)
		}
	}
	return err
}

// listInheritedHeads returns the heads of the ancestors' channels that have entries after Settled.
func (e *execution) listInheritedHeads() (inherited []channel.Outbound, err error) {
	splits := e.primary.getSplits()
	if splits.isTakeoverDone || splits.ownership.FindFork(e.primary.Shard) == nil {
		return nil, nil
	}
	heads, err := listHeads(e.reader, prefixOutbound, decodeOutbound)
	for index := 0; index < len(heads) && err == nil; index++ {
		if head := &heads[index]; head.Source != e.primary.Shard {
			if err = readSentPosition(e.reader, head); head.Sent != head.Settled {
				inherited = append(inherited, *head)
			}
		}
	}
	splits.isTakeoverDone = err == nil && len(inherited) == 0
	return inherited, err
}

// takeOverChannel advances the Settled of an inherited head, and appends the takeovers to end.
func (e *execution) takeOverChannel(head *channel.Outbound, end *outboundEnd, result *ChannelResult) error {
	var chunks []chunkIndex
	err := listChunks(e.reader, head.ID, head.Settled.Number, false, func(index chunkIndex) bool {
		chunks = append(chunks, index)
		return index.end.Size-head.Settled.Size < uint64(e.primary.getStepBudget())
	})
	for index := 0; index < len(chunks) && err == nil && !e.isBudgetSpent(); index++ {
		var batch channel.Batch
		batch, err = readChunk(e.reader, head.ID, chunks[index], head.Settled.Number)
		for entry, encoded := range batch.Entries.List() {
			if err != nil || !e.startStep() {
				break
			}
			head.Settled = head.Settled.Advance(entry, encoded)
			err = e.takeOverEntry(paymentRoute{head.ID, head.Settled.Number}, *entry, end, result)
		}
	}
	if e.putOutbound(head); head.Settled == head.Sent {
		e.transaction.DeleteElementRange(appendNumberedKey(nil, prefixChunk, head.ID, 0), appendNumberedKey(nil, prefixChunk, head.ID, math.MaxUint64))
	}
	return err
}

func (e *execution) takeOverEntry(route paymentRoute, entry channel.Entry, end *outboundEnd, result *ChannelResult) error {
	if isDropped, err := e.dropIfNotOwn(route, &entry, result); isDropped || err != nil {
		return err
	}
	if entry.Kind != channel.KindPromise { // A promise is simply asked for again.
		entry.Origin = cmp.Or(entry.Origin, channel.Origin{Source: route.Source, Number: route.number})
	}
	_, err := e.resendEntry(route, &entry, end)
	return err
}

// supersedeEntry gives route to the payment of a restored entry, if an entry of another channel carries it in this
// history. The lost history has moved it from there, so it is debited, and that other entry credits nothing again.
func (e *execution) supersedeEntry(route paymentRoute, entry *channel.Entry) (isSuperseded bool, err error) {
	former, err := e.findPendingRoute(route.Destination, entry)
	if err != nil || former.number == 0 || former.ID == route.ID {
		return false, err
	}
	e.putVoid(former)
	return true, e.replaceRoute(former, route, entry)
}

// findPendingRoute returns the route of the unsettled entry that carries the payment of entry, which destination has decided, or zero.
func (e *execution) findPendingRoute(destination int, entry *channel.Entry) (paymentRoute, error) {
	progress, _, err := e.readGroup(entry.Group)
	keyHash := xxh3.Hash(entry.Key)
	if index := slices.IndexFunc(progress.credits, func(awaited awaitedEntry) bool { return awaited.keyHash == keyHash }); index >= 0 {
		return progress.credits[index].paymentRoute, err
	}
	value, readErr := e.readValue(entry.Key)
	if err = cmp.Or(err, readErr); err != nil {
		return paymentRoute{}, err
	}
	var record paymentRecord
	if value.kind == kindPayment {
		record, err = decodePaymentRecord(value)
		terms, termsErr := record.decodeTermsForEntry(entry)
		if err := cmp.Or(err, termsErr); err != nil || terms.amount != entry.Amount || !bytes.Equal(terms.from, entry.From) || !bytes.Equal(terms.to, entry.To) {
			return paymentRoute{}, err
		}
	} else if value.isDigest && entry.IsTakeover() {
		record.route = paymentRoute{channel.ID{Source: entry.Origin.Source, Destination: destination}, entry.Origin.Number}
	}
	route, err := e.findRoute(entry.Key, record.route)
	if err != nil || route.isGroup() {
		return paymentRoute{}, err
	}
	if head, err := readOutbound(e.reader, route.ID); err != nil || route.number <= head.Settled.Number {
		return paymentRoute{}, err
	}
	return route, nil
}
