package command

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
)

// Each end of a channel journals its entries: the source those of each frame, and the destination those of each delivery.
// If a forced failover
// has removed entries from one end, the other's journal has them. The records form a list, newest first.
//
//	value: kindJournal, 0, GTID, time in the previous batch's key, previous position,
//	       count of rejections, number and reason of each, entries

// ErrJournalExpired means that payment_retention has removed a batch.
var ErrJournalExpired = channel.ErrJournalExpired

func newJournalKey(kind byte, id channel.ID, last uint64, timeMs int64) []byte {
	var uuid []byte
	if timeMs < 0 {
		uuid = strconv.AppendInt(nil, timeMs, 10)
	} else if timeMs > 0 {
		var buffer [36]byte
		var digits [8]byte
		binary.BigEndian.PutUint64(digits[:], uint64(timeMs)) // A UUIDv7 has 48 bits for it.
		uuid = append(hex.AppendEncode(append(hex.AppendEncode(buffer[:0], digits[2:6]), '-'), digits[6:]), "-7000-8000-000000000000"...)
	}
	return newReservedKey(kind, paymentRoute{id, last}, uuid)
}

// putJournal stores batch, which ends with the entry last, and returns the time in its key. previousTimeMs is that of the batch before it.
// An untimed key has -displacementCount instead, because a displaced batch may have ended with the same number.
func (e *execution) putJournal(kind byte, id channel.ID, batch channel.Batch, last uint64, previousTimeMs int64, displacementCount uint64) (timeMs int64) {
	value := appendUvarints(appendGTID(append(e.journalBuffer[:0], byte(kindJournal), 0), e.gtid), uint64(previousTimeMs))
	value = appendUvarints(appendPosition(value, batch.Previous), uint64(len(batch.Rejected)))
	for _, rejection := range batch.Rejected {
		value = appendUvarints(value, rejection.Number, uint64(rejection.Reason))
	}
	value = append(value, batch.Entries...)
	e.journalBuffer, e.hasWritten = value, true
	if !e.primary.RequiresTimedKeys {
		e.transaction.PutRecord(newJournalKey(kind, id, last, -int64(displacementCount)), e.journalBuffer)
		return -int64(displacementCount)
	}
	timeMs = max(e.transaction.Clock().Latest.UnixMilli(), int64(e.transaction.Horizons().Time), 1) + int64(displacementCount)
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

// readJournalBatch returns a copy of the batch that ends with the entry last, and the time in the key of the one before it.
func readJournalBatch(reader Reader, kind byte, id channel.ID, last uint64, timeMs int64) (batch channel.Batch, previousTimeMs int64, err error) {
	encoded, found, err := reader.Get(newJournalKey(kind, id, last, timeMs), nil)
	if err == nil && (!found || len(encoded) == 0 || valueKind(encoded[0]) != kindJournal) {
		err = fmt.Errorf("read entry number=%d of channel=%s: %w", last, id, ErrJournalExpired)
	}
	if err != nil {
		return batch, 0, err
	}
	return decodeJournal(slices.Clone(encoded))
}

// ReadJournal returns one end's decided entries from number after+1 on, up to the batch that reaches
// maxSize bytes at most. reader must show one committed state of epoch throughout; epoch is 0 if that is unknown.
func (x *JournalIndex) ReadJournal(reader Reader, epoch gtid.Epoch, id channel.ID, isInbound bool, after uint64, maxSize int) ([]channel.Batch, error) {
	if isInbound {
		return x.readInboundJournal(reader, journalID{ID: id, kind: reservedInbound, epoch: epoch}, after, maxSize)
	}
	head, err := readOutbound(reader, id)
	if err := cmp.Or(err, readSentPosition(reader, &head)); err != nil || after >= head.Settled.Number {
		return nil, err
	}
	batches, err := x.walkJournal(reader, journalID{id, reservedOutbound, epoch, head.DisplacementCount}, journalLink{head.Sent.Number, head.Journal}, after, head.Settled.Number, maxSize)
	count := 0
	for ; count < len(batches) && err == nil && (count == 0 || maxSize > 0); count++ {
		if batches[count], err = completeBatch(reader, id, batches[count], maxSize); err == nil {
			maxSize -= len(batches[count].Entries)
		}
	}
	return batches[:count], err
}

// ReadInheritedJournal is ReadJournal for the entries of an ancestor's inbound end that an heir has applied.
func (x *JournalIndex) ReadInheritedJournal(reader Reader, epoch gtid.Epoch, id channel.ID, after uint64, maxSize int) ([]channel.Batch, error) {
	return x.readInboundJournal(reader, journalID{ID: id, kind: reservedInherited, epoch: epoch}, after, maxSize)
}

func (x *JournalIndex) readInboundJournal(reader Reader, id journalID, after uint64, maxSize int) ([]channel.Batch, error) {
	head, err := readInbound(reader, id.ID)
	if err != nil {
		return nil, err
	}
	id.displacementCount = head.RewindCount
	batches, err := x.walkJournal(reader, id, journalLink{head.Applied.Number, head.Journal}, after, head.Applied.Number, maxSize)
	for index := 0; index < len(batches) && err == nil; index++ { // A replay may have overruled the batches' own.
		_, end := batches[index].CutAfter(head.Applied.Number)
		batches[index].Rejected, err = readRejections(reader, id.ID, batches[index].Previous.Number, end.Number)
	}
	return batches, err
}

// completeBatch adds memos and rejections to the source's batch, which it ends once it has maxSize bytes.
func completeBatch(reader Reader, id channel.ID, batch channel.Batch, maxSize int) (complete channel.Batch, err error) {
	complete.Previous = batch.Previous
	last := batch.Previous.Number
	for entry := range batch.Entries.List() {
		if entry.Kind == channel.KindCredit {
			if entry.Memo, err = readMemo(reader, entry.Key); err != nil {
				return complete, err
			}
		}
		if complete.Entries, last = entry.Append(complete.Entries), last+1; len(complete.Entries) >= maxSize {
			break
		}
	}
	complete.Rejected, err = readRejections(reader, id, batch.Previous.Number, last)
	return complete, err
}

// walkJournal returns the first entries in (after, decided] of the journal whose newest batch is at newest.
func (x *JournalIndex) walkJournal(reader Reader, id journalID, newest journalLink, after, decided uint64, maxSize int) (batches []channel.Batch, err error) {
	size, unindexedSize := 0, 0
	for link := x.findStart(id, after, newest); link.last > after; {
		if unindexedSize >= maxSize {
			x.addLink(id, link)
			unindexedSize = 0
		}
		var batch channel.Batch
		if batch, link.timeMs, err = readJournalBatch(reader, id.kind, id.ID, link.last, link.timeMs); err != nil {
			return nil, err
		}
		if link.last, unindexedSize = batch.Previous.Number, unindexedSize+len(batch.Entries); link.last >= decided {
			continue
		}
		batch, _ = batch.SkipTo(after).CutAfter(decided)
		batches, size = append(batches, batch), size+len(batch.Entries)
		for len(batches) > 1 && size-len(batches[0].Entries) >= maxSize {
			size, batches = size-len(batches[0].Entries), batches[1:]
		}
	}
	slices.Reverse(batches)
	return batches, nil
}
