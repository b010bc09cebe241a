package command

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
)

// unknownSequence stands for the debit of a pending payment whose transaction nothing records, and so keeps every record.
const unknownSequence gtid.Sequence = 1

// FindOldestUnsettled returns a sequence up to that of the oldest transaction whose payment may be pending, or math.MaxInt64.
func FindOldestUnsettled(reader Reader) (oldest gtid.Sequence, err error) {
	oldest = math.MaxInt64
	heads, err := listHeads(reader, prefixOutbound, decodeOutbound)
	for index := 0; index < len(heads) && err == nil; index++ {
		var sequence gtid.Sequence
		sequence, err = findOldestEntry(reader, &heads[index])
		oldest = min(oldest, sequence)
	}
	// A group's later entries are in later chunks than its debits, and a displaced or blocked amount is in none.
	groupErr := reader.IterateElements([]byte{prefixGroupAge}, []byte{prefixGroupAge + 1}, false, func(key, _ []byte) bool {
		oldest = min(oldest, gtid.Sequence(binary.BigEndian.Uint64(key[1:])))
		return false
	})
	displacedErr := reader.IterateElements([]byte{prefixDisplaced}, []byte{prefixDisplaced + 1}, false, func(_, _ []byte) bool {
		oldest = unknownSequence
		return false
	})
	blockedErr := reader.IterateElements([]byte{prefixBlockedRoute}, []byte{prefixBlockedRoute + 1}, false, func(key, _ []byte) bool {
		// The payment of any other route has its record on another shard.
		route := paymentRoute{ID: decodeChannelID(key[1:])}
		if route.isGroup() || slices.ContainsFunc(heads, func(head channel.Outbound) bool { return head.ID == route.ID }) {
			oldest = unknownSequence
		}
		return oldest != unknownSequence
	})
	return oldest, cmp.Or(err, groupErr, displacedErr, blockedErr)
}

// findOldestEntry is FindOldestUnsettled for the entries of one channel.
func findOldestEntry(reader Reader, head *channel.Outbound) (oldest gtid.Sequence, err error) {
	encoded, _, err := reader.GetElement(newLastResentKey(head.ID), nil)
	lastResent, _ := binary.Uvarint(encoded)
	oldest = math.MaxInt64
	chunkErr := listChunks(reader, head.ID, head.Settled.Number, false, func(chunk chunkIndex) bool {
		if oldest = gtid.Sequence((&decoder{remaining: chunk.sequences}).readUvarint()); lastResent > head.Settled.Number {
			oldest = unknownSequence
		}
		return false
	})
	return oldest, cmp.Or(err, chunkErr)
}
