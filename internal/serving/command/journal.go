package command

import (
	"errors"
	"fmt"
	"slices"

	"example.com/cascade/internal/model/channel"
)

// Each end of a channel journals its decided entries, one record for each transaction. If a forced failover
// has removed entries from one end, the other's journal has them. The records form a list, newest first.
//
//	value: kindJournal, 0, GTID, time in the previous batch's key, previous position,
//	       count of rejections, number and reason of each, entries

// ErrJournalExpired means that payment_retention has removed a batch.
var ErrJournalExpired = errors.New("the channel's journal has expired")

func newJournalKey(kind byte, id channel.ID, last uint64, timeMs int64) []byte {
	var uuid []byte
	if timeMs != 0 {
		uuid = fmt.Appendf(nil, "%08x-%04x-7000-8000-000000000000", timeMs>>16, timeMs&0xffff)
	}
	return newReservedKey(kind, paymentRoute{id, last}, uuid)
}

// putJournal stores batch, which ends with the entry last, and returns the time in its key. previousTimeMs is that of the batch before it.
func (e *execution) putJournal(kind byte, id channel.ID, batch channel.Batch, last uint64, previousTimeMs int64) (timeMs int64) {
	value := appendUvarints(appendGTID(append(e.journalBuffer[:0], byte(kindJournal), 0), e.gtid), uint64(previousTimeMs))
	value = appendUvarints(appendPosition(value, batch.Previous), uint64(len(batch.Rejected)))
	for _, rejection := range batch.Rejected {
		value = appendUvarints(value, rejection.Number, uint64(rejection.Reason))
	}
	value = append(value, batch.Entries...)
	e.journalBuffer, e.hasWritten = value, true
	if !e.primary.RequiresTimedKeys {
		e.transaction.PutRecord(newJournalKey(kind, id, last, 0), e.journalBuffer)
		return 0
	}
	timeMs = max(e.transaction.Clock().Latest.UnixMilli(), int64(e.transaction.Horizons().Time), 1)
	e.transaction.PutTimedRecord(newJournalKey(kind, id, last, timeMs), e.journalBuffer)
	return timeMs
}

func decodeJournal(encoded []byte) (batch channel.Batch, previousTimeMs int64, err error) {
	input := decoder{remaining: encoded[min(2, len(encoded)):]}
	input.readGTID()
	previousTimeMs, batch.Previous = int64(input.readUvarint()), input.readPosition()
	for count := input.readUvarint(); count > 0 && input.err == nil; count-- {
		batch.Rejected = append(batch.Rejected, channel.Rejection{Number: input.readUvarint(), Reason: channel.Reason(input.readUvarint())})
	}
	batch.Entries = input.remaining
	return batch, previousTimeMs, input.err
}

// ReadJournal returns one end's decided entries from number after+1 on, up to the batch that reaches
// maxSize bytes. reader must show one state throughout. The source's entries have no memos.
func ReadJournal(reader Reader, id channel.ID, isInbound bool, after uint64, maxSize int) ([]channel.Batch, error) {
	kind, last, timeMs, err := findJournalEnd(reader, id, isInbound)
	var batches []channel.Batch
	for size := 0; err == nil && last > after; {
		encoded, found, getErr := reader.Get(newJournalKey(kind, id, last, timeMs), nil)
		if getErr != nil {
			return nil, getErr
		}
		if !found || len(encoded) == 0 || valueKind(encoded[0]) != kindJournal {
			return nil, fmt.Errorf("read entry number=%d of channel=%s: %w", last, id, ErrJournalExpired)
		}
		var batch channel.Batch
		batch, timeMs, err = decodeJournal(slices.Clone(encoded))
		last, batch = batch.Previous.Number, batch.SkipTo(after)
		batches, size = append(batches, batch), size+len(batch.Entries)
		for len(batches) > 1 && size-len(batches[0].Entries) >= maxSize {
			size, batches = size-len(batches[0].Entries), batches[1:]
		}
	}
	slices.Reverse(batches)
	return batches, err
}

func findJournalEnd(reader Reader, id channel.ID, isInbound bool) (kind byte, last uint64, timeMs int64, err error) {
	if isInbound {
		head, err := readInbound(reader, id)
		return reservedInbound, head.Applied.Number, head.Journal, err
	}
	head, err := readOutbound(reader, id)
	return reservedOutbound, head.Settled.Number, head.Journal, err
}
