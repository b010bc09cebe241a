package command

import (
	"cmp"
	"encoding/binary"
	"slices"

	"example.com/cascade/internal/model/channel"
)

// Receipts tell a source which of its credits the destination has blocked, settled or not. held.go has the layouts.

// putBlockedCredit makes receipts list the entry number of head while an amount of route is blocked.
func (e *execution) putBlockedCredit(head *channel.Inbound, number uint64, route paymentRoute, group uint64) {
	head.LastBlocked = max(head.LastBlocked, number)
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
	addCount := func(entry channel.BlockedEntry, change int) error {
		if entry.Group != 0 {
			return e.addBlockedCount(newGroupRoute(entry.Group), change)
		}
		return e.addBlockedCount(paymentRoute{head.ID, entry.Number}, change)
	}
	known, _, err := e.listNumbered(prefixBlockedLeg, head.ID, receipt.Applied.Number)
	isKnown := map[uint64]bool{}
	for _, entry := range known {
		if isKnown[entry.Number] = true; !receipt.IsBlocked(entry.Number) && !isOvertaken {
			e.transaction.DeleteElement(appendNumberedKey(nil, prefixBlockedLeg, head.ID, entry.Number))
			head.CreditedAt, err = receipt.CreditedAt, cmp.Or(err, addCount(entry, -1))
		}
	}
	for _, entry := range receipt.Blocked {
		if !isKnown[entry.Number] && (!isOvertaken || entry.Number > head.Settled.Number) {
			e.putElement(appendNumberedKey(nil, prefixBlockedLeg, head.ID, entry.Number), appendUvarints(nil, entry.Group))
			head.LastBlocked, err = max(head.LastBlocked, entry.Number), cmp.Or(err, addCount(entry, 1))
		}
	}
	return err
}
