package command

import (
	"encoding/binary"
	"fmt"
	"math"

	"example.com/cascade/internal/model/hashslot"
)

// CheckAccount takes the stored value of any key. If that is an account whose held amount disagrees with its buckets, it describes the damage.
func CheckAccount(key, encoded []byte, iterate IterateFunc) (damage string, err error) {
	if len(encoded) == 0 || valueKind(encoded[0]) != kindAccount {
		return "", nil
	}
	var checked account
	if checked.decode(encoded[1:]) != nil {
		return "its account cannot be decoded", nil //nolint:nilerr // That is damage, and no failure of the check.
	}
	if _, err := newStatementReader(nil, key, &checked); err != nil {
		return "its statement cannot be decoded", nil //nolint:nilerr // The same.
	}
	if checked.holds.bucketCount == 0 {
		return "", nil
	}
	var amount, bucketCount int64
	err = iterate(appendBucketKey(nil, key, 0), appendBucketKey(nil, key, math.MaxInt64), false, func(_, value []byte) bool {
		bucketAmount, _ := binary.Uvarint(value)
		amount, bucketCount = amount+int64(bucketAmount), bucketCount+1
		return true
	})
	if err == nil && (amount != checked.holds.amount || bucketCount != checked.holds.bucketCount) {
		damage = fmt.Sprintf("held=%d in bucket_count=%d, but its holds have %d in %d", checked.holds.amount, checked.holds.bucketCount, amount, bucketCount)
	}
	return damage, err
}

// FindAccountSlot returns the slot to which a reserved key belongs, if it is that of a statement's record or of a hold's end.
func FindAccountSlot(key []byte) (slot int, found bool) {
	if !IsReservedKey(key) {
		return 0, false
	}
	switch suffix := key[len(reservedPrefix)+1:]; key[len(reservedPrefix)] {
	case reservedPage, reservedLine:
		return hashslot.Compute(suffix[:max(len(suffix)-uuidTextSize, 0)]), true
	case reservedCopy:
		return int(binary.BigEndian.Uint64(key[reservedKeySize-8:])), true
	case reservedHoldEnd:
		return hashslot.Compute(key[reservedKeySize:]), true
	default:
		return 0, false
	}
}

// FindAccountElementSlot returns the slot to which an element belongs, if it is one of an account. Those of one layout are ordered by slot.
func FindAccountElementSlot(key []byte) (slot int, found bool) {
	if len(key) < 3 || key[0] != prefixHoldBucket && key[0] != prefixBusyAccount {
		return 0, false
	}
	return int(binary.BigEndian.Uint16(key[1:])), true
}
