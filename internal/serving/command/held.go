package command

import (
	"cmp"
	"encoding/binary"
	"slices"

	"example.com/cascade/internal/model/channel"
)

// A refund or a promised credit cannot be declined. It opens its account again if that was deleted. If the key
// holds something else, or the balance would overflow, the amount is blocked, and tried again until it fits.
// Its payment is pending meanwhile. Receipts list the destination's blocked credits, so that the source knows.
//
//	totals:  prefixHeld -> the fields of channel.Held, and the shard of HeldTotal (uvarints)
//	blocked: prefixBlocked, sequence (8 bytes), index (4 bytes) -> postingSide (1 byte), route, channel.Entry
//	count:   prefixBlockedRoute, channel, number (8 bytes) -> the blocked amounts of that route (uvarint)
//	credit:  prefixBlockedCredit, channel, number (8 bytes) -> on the destination, the entry's group (uvarint) and the route of its amount
//	remote:  prefixBlockedLeg, channel, number (8 bytes) -> on the source, the group of an entry that its destination has blocked (uvarint)
//	         For an inherited entry the number is all ones, and its own channel and number follow.

var heldKey = []byte{prefixHeld}

// readHeld leaves the HeldTotal from before a fork with the source.
func readHeld(reader Reader, shard int) (channel.Held, error) {
	encoded, found, err := reader.GetElement(heldKey, nil)
	if err != nil || !found {
		return channel.Held{}, err
	}
	input := decoder{remaining: encoded}
	held := channel.Held{HeldTotal: input.readUvarint(), HeldLegCount: int64(input.readUvarint()), BlockedCount: int64(input.readUvarint())}
	if input.readUvarint() != uint64(shard) {
		held.HeldTotal = 0
	}
	return held, input.err
}

// addHeld adds each field of change, and returns the sums.
func (e *execution) addHeld(change channel.Held) (held channel.Held, err error) {
	if held = e.primary.held; !e.primary.hasHeld {
		held, err = readHeld(e.reader, e.shard)
	}
	held = channel.Held{HeldTotal: held.HeldTotal + change.HeldTotal, HeldLegCount: held.HeldLegCount + change.HeldLegCount, BlockedCount: held.BlockedCount + change.BlockedCount}
	e.putElement(heldKey, appendUvarints(e.writeBuffer[:0], held.HeldTotal, uint64(held.HeldLegCount), uint64(held.BlockedCount), uint64(e.shard)))
	e.primary.held, e.primary.hasHeld, e.hasUsedCaches = held, err == nil, true
	return held, err
}

func (e *execution) addHeldTotal(amount uint64) (err error) {
	if amount != 0 {
		_, err = e.addHeld(channel.Held{HeldTotal: amount})
	}
	return err
}

// forceAmount posts one side of entry now, or as soon as it can.
func (e *execution) forceAmount(entry *channel.Entry, side postingSide) error {
	return e.forcePayment(paymentRoute{}, entry, side)
}

// forcePayment is forceAmount for the payment at route, which is pending until then.
func (e *execution) forcePayment(route paymentRoute, entry *channel.Entry, side postingSide) error {
	if e.mayReadBalance() {
		if isPosted, err := e.tryPostAmount(entry, side); isPosted || err != nil {
			return err
		}
	}
	side, err := e.delayFeedStep(route, entry, side)
	if err != nil {
		return err
	}
	_, _, amount := side.resolve(entry)
	held, err := e.addHeld(channel.Held{HeldTotal: uint64(amount), BlockedCount: 1})
	key := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{prefixBlocked}, uint64(e.gtid.Sequence)), uint32(held.BlockedCount))
	stored := *entry
	stored.Legs = nil
	e.putElement(key, stored.Append(appendRoute([]byte{byte(side)}, route)))
	e.lastBlocked = route
	return cmp.Or(err, e.addBlockedCount(route, 1))
}

// delayFeedStep hides the step of a blocked amount from the feed, and returns the side with which to store that amount.
func (e *execution) delayFeedStep(route paymentRoute, entry *channel.Entry, side postingSide) (postingSide, error) {
	switch {
	case route.number == 0 || !e.transaction.FormatVersion().GetFeatures().HasDelayedCreditSteps:
	case side == sideCredit:
		return sideDelayedCredit, e.putFeedStep(reservedUnposted, entry)
	case side == sideRefund:
		return sideDelayedRefund, e.putFeedStep(reservedUnpostedRefund, entry)
	}
	return side, nil
}

// putDelayedFeedStep shows the step that delayFeedStep has hidden, once its amount has arrived.
func (e *execution) putDelayedFeedStep(blocked *blockedAmount) error {
	switch blocked.side {
	case sideDelayedCredit:
		return e.putFeedStep(reservedDelayedCredit, &blocked.entry)
	case sideDelayedRefund:
		status, err := e.readRefund(blocked.entry.Key, blocked.route)
		if status == paymentOK { // A repair can refund a payment whose records have expired.
			status = paymentAborted
		}
		return cmp.Or(err, e.putStep(reservedDelayedRefund, paymentRoute{number: uint64(e.gtid.Sequence)}, &blocked.entry, status))
	default:
		return nil
	}
}

// blockedAmount is a decoded element, to which it refers.
type blockedAmount struct {
	side  postingSide
	route paymentRoute
	entry channel.Entry
}

func decodeBlocked(value []byte) (blocked blockedAmount, err error) {
	input := decoder{remaining: value}
	blocked.side, blocked.route = postingSide(input.readUvarint()), input.readRoute()
	if blocked.entry.Decode(input.remaining) == 0 {
		return blocked, errMalformedRecord
	}
	return blocked, nil
}

func (e *execution) countBlocked(route paymentRoute) (int, error) {
	var state *presence
	if e.primary != nil {
		state = &e.primary.blockedRoutes
	}
	encoded, _, err := e.getRareElement(state, appendNumberedKey(e.elementKeyBuffer[:0], prefixBlockedRoute, route.ID, route.number))
	count, _ := binary.Uvarint(encoded)
	return int(count), err
}

func (e *execution) addBlockedCount(route paymentRoute, change int) error {
	if route.number == 0 {
		return nil
	}
	e.primary.blockedVersions = blockedVersions{}
	count, err := e.countBlocked(route)
	if key := appendNumberedKey(nil, prefixBlockedRoute, route.ID, route.number); count+change > 0 {
		e.primary.blockedRoutes = mayBePresent
		e.putElement(key, appendUvarints(nil, uint64(count+change)))
	} else {
		e.hasWritten = true
		e.transaction.DeleteElement(key)
	}
	return err
}

func listBlocked(reader Reader) (listed []channel.Blocked, err error) {
	const maxListedCount = 100
	err = reader.IterateElements([]byte{prefixBlocked}, []byte{prefixBlocked + 1}, false, func(_, value []byte) bool {
		blocked, _ := decodeBlocked(value) // retryBlocked reports a malformed one.
		account, _, amount := blocked.side.resolve(&blocked.entry)
		listed = append(listed, channel.Blocked{Account: string(account), Amount: amount})
		return len(listed) < maxListedCount
	})
	return listed, err
}

// maxRetriedCount bounds the blocked amounts, and the waiting groups, that one transaction examines.
const maxRetriedCount = 64

// listNextElements returns copies of the elements with prefix from *cursor on, and moves *cursor past them, or back to the start.
func (e *execution) listNextElements(prefix byte, cursor *[]byte) (keys, values [][]byte, err error) {
	lower := append([]byte{prefix}, *cursor...)
	*cursor = nil
	size := 0
	err = e.reader.IterateElements(lower, []byte{prefix + 1}, false, func(key, value []byte) bool {
		if len(keys) == maxRetriedCount || size >= e.primary.getStepBudget() {
			*cursor = slices.Clone(key[1:])
			return false
		}
		keys, values, size = append(keys, slices.Clone(key)), append(values, slices.Clone(value)), size+len(value)
		return true
	})
	return keys, values, err
}

// retryElements makes a step of each of the next elements with prefix. retry writes only if it finishes
// its element. A call that has finished some asks for a repetition, unless it has reached the last one.
func (e *execution) retryElements(prefix byte, cursor *[]byte, result *ChannelResult, retry func(key, value []byte) error) error {
	keys, values, err := e.listNextElements(prefix, cursor)
	for index := 0; index < len(keys) && err == nil; index++ {
		if !e.startStep() {
			*cursor = keys[index][1:]
			break
		}
		err = retry(keys[index], values[index])
	}
	result.NeedsMoreSteps = result.NeedsMoreSteps || e.hasWritten && *cursor != nil
	return err
}

func (e *execution) retryBlocked(result *ChannelResult) error {
	return e.retryElements(prefixBlocked, &e.primary.blockedCursor, result, func(key, value []byte) error {
		blocked, err := decodeBlocked(value)
		if err != nil {
			return err
		}
		account, _, amount := blocked.side.resolve(&blocked.entry)
		isDone := e.primary.isForeign(account) // Both sides of an imposed fork can have it.
		if isDone {
			amount = 0
		} else if isDone, err = e.tryPostAmount(&blocked.entry, blocked.side); isDone {
			err = cmp.Or(err, e.putDelayedFeedStep(&blocked))
		}
		if isDone {
			e.transaction.DeleteElement(key)
			_, heldErr := e.addHeld(channel.Held{HeldTotal: -uint64(amount), BlockedCount: -1})
			err = cmp.Or(err, heldErr, e.addBlockedCount(blocked.route, -1))
		}
		return err
	})
}
