package command

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
)

// A group is the debited legs of one ATOMIC, named by its GTID. It asks each destination for a promise.
// With the last answer, a rejection refunds every leg. Otherwise that releases them, and they can then only be credited. A
// promise stores nothing on its destination, and locks nothing: see held.go for an account that changes meanwhile.
//
//	progress: prefixGroup, group (8 bytes) -> is released, sequence of the debits, index and status of the first refused leg, restored legs (with their size), then three lists of uvarints:
//	          awaited promises and awaited credits (source, destination, number, hash of payment_key), credit tokens (slot, shard, GTID)
//	leg:      prefixLeg, group (8 bytes), index (4 bytes) -> channel.Entry, until it is released or refunded
//	age:      prefixGroupAge, sequence of the debits (8 bytes), group (8 bytes) -> nothing; it holds back expiry
//	refunded: a rejection (rejections.go) of the zero channel, whose number is the group
//	waiting:  prefixWaitingGroup, group (8 bytes) -> nothing, while a stopped channel or an exhausted disk delays the refund or release

type groupProgress struct {
	isReleased        bool
	debitedAt         uint64
	refusal           legRefusal
	promises, credits []awaitedEntry
	creditTokens      []SlotToken
	// restoredLegs is the Legs of a restored release. It lists them all, although the group no longer holds that one.
	restoredLegs channel.Entries
}

// awaitedEntry is an unsettled entry of a group.
type awaitedEntry struct {
	paymentRoute
	keyHash uint64
}

func newAwaitedEntry(route paymentRoute, entry *channel.Entry) awaitedEntry {
	return awaitedEntry{route, xxh3.Hash(entry.Key)}
}

// computeGroupID returns an id that is not 0. A sequence alone would be used again after a forced failover.
// The ids of one epoch ascend, so that the elements of the unfinished groups are neighbors in every tree.
func computeGroupID(debitedAt gtid.GTID) uint64 {
	return (xxh3.Hash(binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), uint64(debitedAt.Epoch)))+uint64(debitedAt.Sequence))%(1<<62) + 1
}

func appendGroupKey(buffer []byte, prefix byte, group uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, prefix), group)
}

func newGroupKey(prefix byte, group uint64) []byte { return appendGroupKey(nil, prefix, group) }

// getGroupKey is newGroupKey in elementKeyBuffer, as are the results of getLegKey and getGroupAgeKey.
func (e *execution) getGroupKey(prefix byte, group uint64) []byte {
	return appendGroupKey(e.elementKeyBuffer[:0], prefix, group)
}

func (e *execution) getLegKey(group uint64, index int) []byte {
	return binary.BigEndian.AppendUint32(e.getGroupKey(prefixLeg, group), uint32(index))
}

func (e *execution) getGroupAgeKey(group, debitedAt uint64) []byte {
	return binary.BigEndian.AppendUint64(e.getGroupKey(prefixGroupAge, debitedAt), group)
}

func (p *groupProgress) append(value []byte) []byte {
	value = appendUvarints(value, encodeBoolean(p.isReleased), p.debitedAt, uint64(p.refusal.index), uint64(p.refusal.status))
	value = appendBytes(value, p.restoredLegs)
	for _, routes := range [][]awaitedEntry{p.promises, p.credits} {
		value = appendUvarints(value, uint64(len(routes)))
		for _, route := range routes {
			value = appendUvarints(appendRoute(value, route.paymentRoute), route.keyHash)
		}
	}
	for _, token := range p.creditTokens {
		value = appendGTID(appendUvarints(value, uint64(token.Slot), uint64(token.Token.Shard)), token.Token.GTID)
	}
	return value
}

func (e *execution) putGroup(group uint64, progress groupProgress) {
	value := progress.append(e.writeBuffer[:0])
	if cached := e.findCachedGroup(group); cached != nil {
		cached.progress = append(cached.progress[:0], value...)
	}
	e.putElement(e.getGroupKey(prefixGroup, group), value)
}

func (e *execution) readGroup(group uint64) (progress groupProgress, found bool, err error) {
	found, err = e.readGroupInto(group, &progress)
	return progress, found, err
}

// readSettledGroup is readGroup for the settlement of an entry. The result is valid until its next call.
func (e *execution) readSettledGroup(group uint64) (*groupProgress, error) {
	progress := &e.groupBuffers.progress
	*progress = groupProgress{promises: progress.promises[:0], credits: progress.credits[:0], creditTokens: progress.creditTokens[:0]}
	_, err := e.readGroupInto(group, progress)
	return progress, err
}

// readGroupInto appends to the lists of progress.
func (e *execution) readGroupInto(group uint64, progress *groupProgress) (found bool, err error) {
	if group == 0 {
		return false, nil
	}
	var input decoder
	if cached := e.findCachedGroup(group); cached != nil {
		input.remaining = cached.progress
	} else if input.remaining, found, err = e.reader.GetElement(newGroupKey(prefixGroup, group), nil); err != nil || !found {
		return false, err
	}
	progress.isReleased, progress.debitedAt = input.readUvarint() == 1, input.readUvarint()
	progress.refusal = legRefusal{int(input.readUvarint()), paymentStatus(input.readUvarint())}
	progress.restoredLegs = append(progress.restoredLegs, input.readBytes()...)
	for _, routes := range []*[]awaitedEntry{&progress.promises, &progress.credits} {
		for count := input.readUvarint(); count > 0 && input.err == nil; count-- {
			*routes = append(*routes, awaitedEntry{input.readRoute(), input.readUvarint()})
		}
	}
	for len(input.remaining) > 0 {
		progress.creditTokens = append(progress.creditTokens, SlotToken{int(input.readUvarint()), gtid.Token{Shard: int(input.readUvarint()), GTID: input.readGTID()}})
	}
	return true, input.err
}

func (e *execution) startGroup(collector *legCollector, refusal legRefusal) error {
	progress := groupProgress{debitedAt: uint64(e.gtid.Sequence), refusal: refusal, promises: e.groupBuffers.progress.promises[:0]}
	for index, leg := range collector.legs {
		if destination := e.primary.GetKeyOwner(leg.To); destination != e.primary.Shard {
			head, err := e.getOutbound(destination)
			if err != nil {
				return err
			}
			leg.Kind, leg.Amount, leg.Memo = channel.KindPromise, collector.payeeTotals[index], nil
			progress.promises = append(progress.promises, newAwaitedEntry(e.appendEntry(head, &leg), &leg))
			head.payloads.add(head.Sent.Number, collector.size, e.primary.getStepBudget()) // The release cannot be refused.
		}
	}
	err := e.holdLegs(collector.route.number, collector.legs, progress)
	e.cacheGroup(collector.route.number, progress, collector.legs, collector.size)
	e.startedRoute = collector.route
	return err
}

// holdLegs stores a new group of legs, which are debited.
func (e *execution) holdLegs(group uint64, legs []channel.Entry, progress groupProgress) error {
	progress.debitedAt = uint64(e.gtid.Sequence)
	e.putElement(e.getGroupAgeKey(group, progress.debitedAt), nil)
	e.putGroup(group, progress)
	return e.putLegs(group, 0, legs)
}

func (e *execution) putLegs(group uint64, firstIndex int, legs []channel.Entry) error {
	e.evictLegs(group)
	held := channel.Held{HeldLegCount: int64(len(legs))}
	for index := range legs {
		leg := &legs[index]
		e.putElement(e.getLegKey(group, firstIndex+index), leg.Append(e.writeBuffer[:0]))
		held.HeldTotal += uint64(leg.Amount)
	}
	_, err := e.addHeld(held)
	return err
}

// heldLeg is a copy of a leg's element.
type heldLeg struct {
	channel.Entry
	group uint64
	index int
}

func (e *execution) listLegs(group uint64) ([]heldLeg, error) { return e.appendLegs(nil, group) }

// appendLegs takes an empty slice.
func (e *execution) appendLegs(buffer []heldLeg, group uint64) ([]heldLeg, error) {
	cached := e.findCachedGroup(group)
	if cached == nil || len(cached.legs) == 0 {
		return e.readLegs(group)
	}
	for leg := range cached.legs.List() {
		buffer = append(buffer, heldLeg{*leg, group, len(buffer)})
	}
	return buffer, nil
}

func (e *execution) readLegs(group uint64) (legs []heldLeg, err error) {
	var decodeErr error
	err = e.reader.IterateElements(newGroupKey(prefixLeg, group), newGroupKey(prefixLeg, group+1), false, func(key, value []byte) bool {
		leg := heldLeg{group: group, index: int(binary.BigEndian.Uint32(key[len(key)-4:]))}
		if leg.Decode(bytes.Clone(value)) == 0 {
			decodeErr = errMalformedRecord
		}
		legs = append(legs, leg)
		return decodeErr == nil
	})
	return legs, cmp.Or(err, decodeErr)
}

func (e *execution) deleteLegs(legs []heldLeg) error {
	held := channel.Held{HeldLegCount: -int64(len(legs))}
	for index := range legs {
		leg := &legs[index]
		e.evictLegs(leg.group)
		e.transaction.DeleteElement(e.getLegKey(leg.group, leg.index))
		held.HeldTotal -= uint64(leg.Amount)
	}
	_, err := e.addHeld(held)
	return err
}

// settleLeg applies the outcome of entry, a promise or a promised credit. Its group may be lost in a forced failover.
func (e *execution) settleLeg(route paymentRoute, entry *channel.Entry, status paymentStatus, creditedAt gtid.GTID, result *ChannelResult) error {
	progress, err := e.readSettledGroup(entry.Group)
	awaited := &progress.promises
	if entry.Kind == channel.KindPromisedCredit {
		awaited = &progress.credits
		progress.setCreditToken(entry, gtid.Token{Shard: route.Destination, GTID: creditedAt})
	}
	index := slices.Index(*awaited, newAwaitedEntry(route, entry))
	if err != nil || index < 0 {
		return err
	}
	if *awaited = slices.Delete(*awaited, index, index+1); status != paymentOK {
		legs, err := e.listLegs(entry.Group)
		if err != nil {
			return err
		}
		// The order in which the answers arrive must not decide the reply.
		for _, leg := range legs {
			if bytes.Equal(leg.Key, entry.Key) && (progress.refusal.status == paymentOK || leg.index < progress.refusal.index) {
				progress.refusal = legRefusal{leg.index, status}
			}
		}
	}
	isWaiting, err := e.advanceGroup(entry.Group, progress, result)
	if isWaiting {
		e.putElement(newGroupKey(prefixWaitingGroup, entry.Group), nil)
		e.putGroup(entry.Group, *progress)
	}
	return err
}

func (p *groupProgress) setCreditToken(leg *channel.Entry, token gtid.Token) {
	p.creditTokens = addSlotToken(p.creditTokens, SlotToken{hashslot.Compute(leg.To), token})
}

// newGroupRoute names no shard, because a split can give the group to another.
func newGroupRoute(group uint64) paymentRoute { return paymentRoute{number: group} }

func (e *execution) refundGroup(group uint64, legs []heldLeg, progress groupProgress, result *ChannelResult) (err error) {
	refusal := progress.refusal
	outcome := Outcome{Reason: channel.Reason(refusal.status)}
	for index := 0; index < len(legs) && err == nil; index++ {
		status := paymentAborted
		if legs[index].index == refusal.index {
			status, outcome.RejectedKey = refusal.status, bytes.Clone(legs[index].Key)
		}
		err = e.refundPayment(newGroupRoute(group), &legs[index].Entry, status)
	}
	if e.transaction.FormatVersion().GetFeatures().HasRequestRoutes { // It outlasts the records of the refunds.
		e.putRejection(channel.ID{}, channel.Rejection{Number: group, Reason: outcome.Reason})
	}
	return cmp.Or(err, e.deleteLegs(legs), e.finishGroup(group, progress, outcome, result))
}

func (e *execution) deleteGroup(group uint64, progress groupProgress) {
	e.evictGroup(group)
	e.hasWritten = true
	e.transaction.DeleteElement(e.getGroupKey(prefixGroup, group))
	e.transaction.DeleteElement(e.getGroupAgeKey(group, progress.debitedAt))
}

// finishGroup reports no outcome while an amount of the group is blocked.
func (e *execution) finishGroup(group uint64, progress groupProgress, outcome Outcome, result *ChannelResult) error {
	e.deleteGroup(group, progress)
	blockedCount, err := e.countBlocked(newGroupRoute(group))
	if blockedCount == 0 {
		result.Finished = append(result.Finished, FinishedGroup{Group: group, Outcome: outcome})
	}
	return err
}

// advanceGroup stores progress, after it has refunded or released the legs if it has every answer. It does nothing
// while the channel of a leg is stopped: a forced failover may have lost a release, of which that destination has the proof.
// A release also waits while the disk is exhausted.
func (e *execution) advanceGroup(group uint64, progress *groupProgress, result *ChannelResult) (isWaiting bool, err error) {
	if len(progress.promises) == 0 && !progress.isReleased {
		if isWaiting, err := e.restoreRefundedLegs(group, *progress); isWaiting || err != nil {
			return isWaiting, err
		}
		legs, err := e.appendLegs(e.groupBuffers.legs[:0], group)
		if len(legs) > 0 && e.primary.isForeign(legs[0].From) {
			return false, cmp.Or(err, e.dropGroup(group, result))
		}
		heads := make([]*outboundEnd, len(legs))
		for index := 0; index < len(legs) && err == nil; index++ {
			if slot := hashslot.Compute(legs[index].To); e.primary.GetSlotOwner(slot) != e.primary.Shard {
				var refusal *ChannelError
				if heads[index], refusal, err = e.getPayeeChannel(slot); refusal != nil {
					return true, nil
				}
			}
		}
		if err != nil {
			return false, err
		}
		if progress.refusal.status == paymentOK && len(progress.restoredLegs) == 0 && e.isReleaseOversized(legs, heads) {
			progress.refusal = legRefusal{legs[0].index, paymentAborted}
		}
		if progress.refusal.status != paymentOK {
			return false, e.refundGroup(group, legs, *progress, result)
		}
		if e.primary.isDiskExhausted() {
			return true, nil
		}
		if err := e.releaseLegs(group, legs, heads, progress); err != nil {
			return false, err
		}
	}
	if progress.isReleased && len(progress.credits) == 0 {
		for index, token := range progress.creditTokens { // A leg that was blocked has been credited after its token.
			if progress.creditTokens[index].Token, err = e.getCreditToken(token.Token.Shard); err != nil {
				return false, err
			}
		}
		return false, e.finishGroup(group, *progress, Outcome{CreditTokens: slices.Clone(progress.creditTokens)}, result)
	}
	e.putGroup(group, *progress)
	return false, nil
}

// isReleaseOversized reports whether the release of legs may exceed a frame. Only release 0.5.0 has accepted such a group. heads is as for releaseLegs.
func (e *execution) isReleaseOversized(legs []heldLeg, heads []*outboundEnd) bool {
	size, remoteCount := 0, 0
	for index, leg := range legs {
		leg.Group = 0 // As in legCollector.size.
		if size += len(leg.Append(e.writeBuffer[:0])); heads[index] != nil {
			remoteCount++
		}
	}
	return size*remoteCount > e.primary.getMaxLegsSize()*MaxCrossSlotLegCount
}

// releaseLegs takes the channel of each leg, or nil for one in this shard.
func (e *execution) releaseLegs(group uint64, legs []heldLeg, heads []*outboundEnd, progress *groupProgress) (err error) {
	encodedLegs := channel.Entries(e.groupBuffers.encodedLegs[:0])
	for index := range legs {
		encodedLegs = legs[index].Append(encodedLegs)
	}
	if len(progress.restoredLegs) > 0 {
		encodedLegs, progress.restoredLegs = progress.restoredLegs, nil
	}
	// A repair's budget counts the bytes of the entries that it reads, so large legs are not packed.
	isPacked := len(encodedLegs) <= maxCachedLegsSize && e.transaction.FormatVersion().GetFeatures().HasPackedLegs
	for index := 0; index < len(legs) && err == nil; index++ {
		if leg := &legs[index].Entry; heads[index] != nil {
			if leg.Legs = encodedLegs; isPacked {
				leg.Legs = leg.AppendPackedLegs(e.groupBuffers.packedLegs[:0], encodedLegs)
			}
			progress.credits = append(progress.credits, newAwaitedEntry(e.appendEntry(heads[index], leg), leg))
		} else {
			progress.setCreditToken(leg, gtid.Token{Shard: e.primary.Shard, GTID: e.gtid})
			err = cmp.Or(e.forcePayment(newGroupRoute(group), leg, sideCredit), e.putStep(reservedCredit, newGroupRoute(group), leg, paymentOK))
		}
	}
	progress.isReleased = true
	return cmp.Or(err, e.deleteLegs(legs))
}

func (e *execution) retryReleases(result *ChannelResult) error {
	return e.retryElements(prefixWaitingGroup, &e.primary.waitingCursor, result, func(key, _ []byte) error {
		group := binary.BigEndian.Uint64(key[1:])
		progress, found, err := e.readGroup(group)
		if err == nil && found && !progress.isReleased {
			var isWaiting bool
			if isWaiting, err = e.advanceGroup(group, &progress, result); isWaiting {
				return err
			}
		}
		e.hasWritten = true
		e.transaction.DeleteElement(key)
		return err
	})
}

// takeHeldLeg restores the release of entry, at route, if its debit has survived in a group.
func (e *execution) takeHeldLeg(route paymentRoute, entry *channel.Entry) (isHeld bool, err error) {
	legs, err := e.listLegs(entry.Group)
	index := slices.IndexFunc(legs, func(leg heldLeg) bool { return bytes.Equal(leg.Key, entry.Key) })
	if err != nil || index < 0 {
		return false, err
	}
	_, err = e.restoreRelease(route, entry)
	return true, cmp.Or(err, e.deleteLegs(legs[index:index+1]))
}

// restoreRelease makes the group of entry, if it exists, await that restored credit at route.
func (e *execution) restoreRelease(route paymentRoute, entry *channel.Entry) (found bool, err error) {
	progress, found, err := e.readGroup(entry.Group)
	if err != nil || !found {
		return false, err
	}
	// Every destination had promised, whatever one that has lost its promise answers now.
	progress.credits, progress.promises, progress.refusal = append(progress.credits, newAwaitedEntry(route, entry)), nil, legRefusal{}
	progress.restoredLegs, err = entry.UnpackLegs()
	e.putElement(newGroupKey(prefixWaitingGroup, entry.Group), nil)
	e.putGroup(entry.Group, progress)
	return true, err
}
