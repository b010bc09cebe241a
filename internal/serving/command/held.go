package command

import (
	"cmp"
	"encoding/binary"
	"slices"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/resp"
)

// A refund or a promised credit cannot be declined. It opens its account again if that was deleted. If the key
// holds something else, or the balance would overflow, the amount is blocked, and tried again until it fits.
//
//	totals:  prefixHeld -> the fields of channel.Held (uvarints)
//	blocked: prefixBlocked, sequence (8 bytes), index (4 bytes) -> amount (varint), account

var heldKey = []byte{prefixHeld}

func readHeld(reader Reader) (channel.Held, error) {
	encoded, found, err := reader.GetElement(heldKey, nil)
	if err != nil || !found {
		return channel.Held{}, err
	}
	input := decoder{remaining: encoded}
	held := channel.Held{HeldTotal: input.readUvarint(), HeldLegCount: int64(input.readUvarint()), BlockedCount: int64(input.readUvarint())}
	return held, input.err
}

// addHeld adds each field of change, and returns the sums.
func (e *execution) addHeld(change channel.Held) (channel.Held, error) {
	held, err := readHeld(e.reader)
	held = channel.Held{HeldTotal: held.HeldTotal + change.HeldTotal, HeldLegCount: held.HeldLegCount + change.HeldLegCount, BlockedCount: held.BlockedCount + change.BlockedCount}
	e.putElement(heldKey, appendUvarints(e.writeBuffer[:0], held.HeldTotal, uint64(held.HeldLegCount), uint64(held.BlockedCount)))
	return held, err
}

// tryAddAmount adds amount, which may be negative, to account. An absent one counts as 0.
func (e *execution) tryAddAmount(account []byte, amount int64) (isAdded bool, err error) {
	value, err := e.readValue(account)
	balance, isBalance := int64(0), value.kind == kindAbsent && !value.isDigest
	if value.kind == kindString {
		balance, isBalance = resp.ParseInteger(value.payload)
	}
	if sum := balance + amount; err == nil && isBalance && (sum > balance) == (amount > 0) {
		e.putInteger(account, sum)
		return true, nil
	}
	return false, err
}

// forceAmount adds amount to account now, or as soon as it can.
func (e *execution) forceAmount(account []byte, amount int64) error {
	if isAdded, err := e.tryAddAmount(account, amount); isAdded || err != nil {
		return err
	}
	held, err := e.addHeld(channel.Held{HeldTotal: uint64(amount), BlockedCount: 1})
	key := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{prefixBlocked}, uint64(e.gtid.Sequence)), uint32(held.BlockedCount))
	e.putElement(key, append(binary.AppendVarint(nil, amount), account...))
	return err
}

func listBlocked(reader Reader) (listed []channel.Blocked, err error) {
	const maxListedCount = 100
	err = reader.IterateElements([]byte{prefixBlocked}, []byte{prefixBlocked + 1}, false, func(_, value []byte) bool {
		amount, size := binary.Varint(value)
		listed = append(listed, channel.Blocked{Account: string(value[max(size, 0):]), Amount: amount})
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
	err = e.reader.IterateElements(lower, []byte{prefix + 1}, false, func(key, value []byte) bool {
		if len(keys) == maxRetriedCount {
			*cursor = slices.Clone(key[1:])
			return false
		}
		keys, values = append(keys, slices.Clone(key)), append(values, slices.Clone(value))
		return true
	})
	return keys, values, err
}

func (e *execution) retryBlocked() error {
	keys, values, err := e.listNextElements(prefixBlocked, &e.primary.blockedCursor)
	for index := 0; index < len(keys) && err == nil; index++ {
		amount, size := binary.Varint(values[index])
		if size <= 0 {
			return errMalformedRecord
		}
		var isAdded bool
		if isAdded, err = e.tryAddAmount(values[index][size:], amount); isAdded {
			e.transaction.DeleteElement(keys[index])
			_, heldErr := e.addHeld(channel.Held{HeldTotal: -uint64(amount), BlockedCount: -1})
			err = cmp.Or(err, heldErr)
		}
	}
	return err
}
