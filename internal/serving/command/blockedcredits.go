package command

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"example.com/cascade/internal/model/channel"
)

// Receipts tell a source which of its credits the destination has blocked, settled or not. held.go has the layouts.

// putBlockedCredit makes receipts list the entry number of head while an amount of route is blocked.
func (e *execution) putBlockedCredit(head *channel.Inbound, number uint64, route paymentRoute, group uint64) {
	head.LastBlocked, e.primary.blockedVersions = max(head.LastBlocked, number), blockedVersions{}
	e.putElement(appendNumberedKey(nil, prefixBlockedCredit, head.ID, number), appendRoute(appendUvarints(nil, group), route))
}

// listNumbered returns the elements with prefix in the channel id up to the number last, whose values start with a group, and the rest of each value.
func (e *execution) listNumbered(prefix byte, id channel.ID, last uint64) (entries []channel.BlockedEntry, rests [][]byte, err error) {
	err = e.reader.IterateElements(appendNumberedKey(nil, prefix, id, 0), appendNumberedKey(nil, prefix, id, last+1), false, func(key, value []byte) bool {
		input := decoder{remaining: value}
		entries = append(entries, channel.BlockedEntry{Number: binary.BigEndian.Uint64(key[1+channelIDSize:]), Group: input.readUvarint()})
		rests = append(rests, slices.Clone(input.remaining))
		return true
	})
	return entries, rests, err
}

// listBlockedCredits returns Receipt.Blocked, and deletes the elements of the amounts that have arrived.
func (e *execution) listBlockedCredits(head *channel.Inbound) (blocked []channel.BlockedEntry, err error) {
	entries, routes, err := e.listNumbered(prefixBlockedCredit, head.ID, head.LastBlocked)
	for index := 0; index < len(entries) && err == nil; index++ {
		var count int
		if count, err = e.countBlocked((&decoder{remaining: routes[index]}).readRoute()); count > 0 {
			blocked = append(blocked, entries[index])
		} else {
			e.hasWritten = true
			e.transaction.DeleteElement(appendNumberedKey(nil, prefixBlockedCredit, head.ID, entries[index].Number))
		}
	}
	return blocked, err
}

// updateBlockedCredits keeps the payments pending whose credits receipt lists as blocked, and ends that for the others.
// One that was complete is blocked again if a forced failover of the destination has lost the correction of its account.
func (e *execution) updateBlockedCredits(head *channel.Outbound, receipt *channel.Receipt, isOvertaken bool) error {
	if head.LastBlocked == 0 && len(receipt.Blocked) == 0 {
		return nil
	}
	known, _, err := e.listNumbered(prefixBlockedLeg, head.ID, receipt.Applied.Number)
	isKnown := map[uint64]bool{}
	for _, entry := range known {
		if isKnown[entry.Number] = true; !receipt.IsBlocked(entry.Number) && !isOvertaken {
			e.transaction.DeleteElement(appendNumberedKey(nil, prefixBlockedLeg, head.ID, entry.Number))
			head.CreditedAt, err = receipt.CreditedAt, cmp.Or(err, e.addRemoteBlockedCount(head.ID, entry, -1))
		}
	}
	for _, entry := range receipt.Blocked {
		if !isKnown[entry.Number] && (!isOvertaken || entry.Number > head.Settled.Number) {
			e.putElement(appendNumberedKey(nil, prefixBlockedLeg, head.ID, entry.Number), appendUvarints(nil, entry.Group))
			head.LastBlocked, err = max(head.LastBlocked, entry.Number), cmp.Or(err, e.addRemoteBlockedCount(head.ID, entry, 1))
		}
	}
	return err
}

func (e *execution) addRemoteBlockedCount(id channel.ID, entry channel.BlockedEntry, change int) error {
	if entry.Group != 0 {
		return e.addBlockedCount(newGroupRoute(entry.Group), change)
	}
	return e.addBlockedCount(paymentRoute{id, entry.Number}, change)
}

// listInheritedBlocked returns Receipt.InheritedBlocked for the channel own.
func (e *execution) listInheritedBlocked(own channel.ID) (blocked []channel.InheritedEntry, err error) {
	if held, err := readHeld(e.reader, e.shard); err != nil || held.BlockedCount == 0 {
		return nil, err
	}
	heads, err := listHeads(e.reader, prefixInbound, decodeInbound)
	for index := 0; index < len(heads) && err == nil; index++ {
		if head := &heads[index]; head.LastBlocked != 0 && head.Source <= own.Source && head.ID != own {
			var entries []channel.BlockedEntry
			entries, err = e.listBlockedCredits(head)
			for _, entry := range entries {
				blocked = append(blocked, channel.InheritedEntry{ID: head.ID, BlockedEntry: entry})
			}
		}
	}
	return blocked, err
}

// updateInheritedBlocked is updateBlockedCredits for the entries that an ancestor of either end has carried, and this log has settled.
func (e *execution) updateInheritedBlocked(head *channel.Outbound, receipt *channel.Receipt, isOvertaken bool) (err error) {
	if isOvertaken || head.LastBlocked == 0 && len(receipt.InheritedBlocked) == 0 {
		return nil
	}
	prefix, known := appendNumberedKey(nil, prefixBlockedLeg, head.ID, math.MaxUint64), map[string]uint64{}
	err = e.reader.IterateElements(prefix, append(slices.Clone(prefix), 0xff), false, func(key, value []byte) bool {
		known[string(key)], _ = binary.Uvarint(value)
		return true
	})
	for _, entry := range receipt.InheritedBlocked {
		key := binary.BigEndian.AppendUint64(appendChannelID(slices.Clone(prefix), entry.ID), entry.Number)
		carrier, readErr := readOutbound(e.reader, entry.ID)
		if _, isKnown := known[string(key)]; !isKnown && entry.Number <= carrier.Settled.Number {
			e.putElement(key, appendUvarints(nil, entry.Group))
			head.LastBlocked, err = max(head.LastBlocked, 1), cmp.Or(err, e.addRemoteBlockedCount(entry.ID, entry.BlockedEntry, 1))
		}
		err = cmp.Or(err, readErr)
		delete(known, string(key))
	}
	for _, key := range slices.Sorted(maps.Keys(known)) {
		e.transaction.DeleteElement([]byte(key))
		id, entry := decodeBlockedLeg([]byte(key), known[key])
		head.CreditedAt, err = receipt.CreditedAt, cmp.Or(err, e.addRemoteBlockedCount(id, entry, -1))
	}
	return err
}

// dropAncestorsBlocked forgets the credits that were blocked in the ancestors' channels at an imposed fork. Receipt.InheritedBlocked brings them back.
func (e *execution) dropAncestorsBlocked() (err error) {
	var keys [][]byte
	var groups []uint64
	lower, upper := []byte{prefixBlockedLeg}, appendChannelKey(nil, prefixBlockedLeg, channel.ID{Source: e.shard})
	err = e.reader.IterateElements(lower, upper, false, func(key, value []byte) bool {
		group, _ := binary.Uvarint(value)
		keys, groups = append(keys, slices.Clone(key)), append(groups, group)
		return true
	})
	for index, key := range keys {
		e.transaction.DeleteElement(key)
		id, entry := decodeBlockedLeg(key, groups[index])
		err = cmp.Or(err, e.addRemoteBlockedCount(id, entry, -1))
	}
	return err
}

// decodeBlockedLeg returns the entry of an element with prefixBlockedLeg, whose key ends with its route.
func decodeBlockedLeg(key []byte, group uint64) (channel.ID, channel.BlockedEntry) {
	route := key[len(key)-channelIDSize-8:]
	return decodeChannelID(route), channel.BlockedEntry{Number: binary.BigEndian.Uint64(route[channelIDSize:]), Group: group}
}
