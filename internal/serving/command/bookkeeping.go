package command

import (
	"bytes"

	"example.com/cascade/internal/model/writeset"
)

// IsBookkeeping reports whether no client can be waiting for the transactions of payload. Each is one of AdvanceLedgerClock,
// which starts with the clock, or writes only the heads of channels, as every shard does when another changes its primary.
func IsBookkeeping(payload []byte) bool {
	isFirstWrite, isClockTransaction := true, false
	for writes := writeset.NewIterator(payload); writes.Next(); isFirstWrite = writes.Kind == writeset.EndTransaction {
		isElement := writes.Kind == writeset.PutElement && len(writes.Key) > 0
		if isFirstWrite {
			isClockTransaction = isElement && bytes.Equal(writes.Key, ledgerClockKey)
		}
		isHead := isElement && (writes.Key[0] == prefixInbound || writes.Key[0] == prefixOutbound)
		if !isHead && !isClockTransaction && writes.Kind != writeset.EndTransaction {
			return false
		}
	}
	return true
}
