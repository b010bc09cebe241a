package command

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

// A payment writes no entry itself. The last transaction of its frame writes a chunk for each channel: a
// batch of the source's journal, and an element that indexes it until it is settled. A plain credit's
// memo is only in the payment's record. Expiry keeps every record from the oldest unsettled chunk on.
//
//	index: prefixChunk, channel, last number (8 bytes) -> position after it, time in the batch's key, has legs,
//	       sequence of the first entry's transaction, distance to that of each further entry (uvarints)

// chunkIndex is a decoded index element.
type chunkIndex struct {
	end     channel.Position
	timeMs  int64
	hasLegs bool
	// sequences is the encoded rest of the value.
	sequences []byte
}

func (c *chunkIndex) append(buffer []byte) []byte {
	return append(appendUvarints(appendPosition(buffer, c.end), uint64(c.timeMs), encodeBoolean(c.hasLegs)), c.sequences...)
}

func decodeChunkIndex(encoded []byte) (chunkIndex, error) {
	input := decoder{remaining: encoded}
	index := chunkIndex{end: input.readPosition(), timeMs: int64(input.readUvarint()), hasLegs: input.readUvarint() == 1}
	index.sequences = slices.Clone(input.remaining)
	return index, input.err
}

// listChunks visits the chunks that end after the entry number after, until visit returns false.
func listChunks(reader Reader, id channel.ID, after uint64, reverse bool, visit func(chunkIndex) bool) error {
	var decodeErr error
	lower, upper := appendNumberedKey(nil, prefixChunk, id, after+1), appendNumberedKey(nil, prefixChunk, id, math.MaxUint64)
	err := reader.IterateElements(lower, upper, reverse, func(_, value []byte) bool {
		var index chunkIndex
		index, decodeErr = decodeChunkIndex(value)
		return decodeErr == nil && visit(index)
	})
	return cmp.Or(err, decodeErr)
}

// readChunk returns a copy of the chunk's entries that follow the number after.
func readChunk(reader Reader, id channel.ID, index chunkIndex, after uint64) (channel.Batch, error) {
	batch, _, err := readJournalBatch(reader, reservedOutbound, id, index.end.Number, index.timeMs)
	return batch.SkipTo(after), err
}

// GetUnflushedSize returns a bound on the bytes that FlushOutbox will write, which is 0 if it has none.
func (i *Interpreter) GetUnflushedSize() int { return i.state.unflushedSize }

// FlushOutbox writes the chunks of the transactions since its last call. transaction must be in the same frame as all of them.
func (i *Interpreter) FlushOutbox(transaction Transaction) {
	e := &i.execution
	e.transaction, e.gtid = transaction, transaction.GTID()
	for _, destination := range slices.Sorted(maps.Keys(i.state.outbound)) {
		if end := i.state.outbound[destination]; len(end.unflushed.Entries) > 0 {
			end.Journal = e.putJournal(reservedOutbound, end.ID, end.unflushed, end.Sent.Number, end.Journal, end.DisplacementCount)
			index := chunkIndex{end.Sent, end.Journal, end.hasLegs, end.sequences}
			e.putElement(appendNumberedKey(e.elementKeyBuffer[:0], prefixChunk, end.ID, end.Sent.Number), index.append(e.writeBuffer[:0]))
			end.recentChunks.add(end.unflushed.Previous.Number, index, end.DisplacementCount, end.Settled.Number)
			end.unflushed.Entries, end.sequences, end.lastSequence, end.hasLegs = end.unflushed.Entries[:0], end.sequences[:0], 0, false
		}
	}
	i.state.unflushedSize = 0
}

// CutChunks returns the writes that complete the transactions of payload up to the sequence last, if the
// rest of that frame is dropped: its later chunks, reduced to the entries of those transactions.
func CutChunks(payload []byte, last gtid.Sequence) (cut []writeset.Write, err error) {
	var record writeset.Write
	for writes := writeset.NewIterator(payload); writes.Next() && err == nil; {
		if IsReservedKey(writes.Key) {
			record = writes.Write // A chunk's batch precedes its index.
		} else if writes.Kind == writeset.PutElement && writes.Key[0] == prefixChunk {
			cut, err = appendCutChunk(cut, record, writes.Write, last)
		}
	}
	return cut, err
}

func appendCutChunk(cut []writeset.Write, record, element writeset.Write, last gtid.Sequence) ([]writeset.Write, error) {
	index, indexErr := decodeChunkIndex(element.Value)
	batch, _, err := decodeJournal(record.Value)
	if err := cmp.Or(indexErr, err); err != nil {
		return nil, fmt.Errorf("cut a chunk of the outbox: %w", err)
	}
	input, sequence, keptSize, restSize := decoder{remaining: index.sequences}, uint64(0), 0, len(index.sequences)
	index.end = batch.Previous
	for entry, encoded := range batch.Entries.List() {
		if sequence += input.readUvarint(); sequence > uint64(last) {
			break
		}
		index.end, keptSize, restSize = index.end.Advance(entry, encoded), keptSize+len(encoded), len(input.remaining)
	}
	if keptSize == 0 {
		return cut, nil
	}
	id := decodeChannelID(element.Key[1:])
	index.sequences = index.sequences[:len(index.sequences)-restSize]
	record.Key, record.Value = newJournalKey(reservedOutbound, id, index.end.Number, index.timeMs), record.Value[:len(record.Value)-len(batch.Entries)+keptSize]
	element.Key, element.Value = appendNumberedKey(nil, prefixChunk, id, index.end.Number), index.append(nil)
	return append(cut, record, element), nil
}

// loadEntries returns the entries after the number after with their memos, up to about maxSize bytes.
func loadEntries(reader Reader, id channel.ID, after uint64, maxSize int) (entries []channel.Queued, err error) {
	var chunks []chunkIndex
	err = listChunks(reader, id, after, false, func(index chunkIndex) bool {
		chunks = append(chunks, index)
		return index.end.Size-chunks[0].end.Size < uint64(maxSize)
	})
	for size := 0; err == nil && len(chunks) > 0 && size < maxSize; chunks = chunks[1:] {
		var batch channel.Batch
		batch, err = readChunk(reader, id, chunks[0], after)
		for entry, encoded := range batch.Entries.List() {
			if batch.Previous = batch.Previous.Advance(entry, encoded); entry.Kind == channel.KindCredit && err == nil {
				entry.Memo, err = readMemo(reader, entry.Key)
			}
			entries = append(entries, channel.Queued{Destination: id.Destination, Position: batch.Previous, Encoded: entry.Append(nil)})
			if size += len(entries[len(entries)-1].Encoded); size >= maxSize {
				break
			}
		}
	}
	return entries, err
}

// readMemo returns a copy of the memo of the payment at key, or nil if its record is deleted.
func readMemo(reader Reader, key []byte) ([]byte, error) {
	record, found, err := readPaymentRecord(reader, key)
	if !found || err != nil {
		return nil, err
	}
	terms, err := decodePaymentTerms(record.terms, key)
	return slices.Clone(terms.memo), err
}

// readPaymentRecord finds none at a key that is deleted, has expired, or has another type.
func readPaymentRecord(reader Reader, key []byte) (record paymentRecord, found bool, err error) {
	encoded, found, err := reader.Get(key, nil)
	if err != nil || !found || string(encoded) == writeset.ExpiredValue {
		return record, false, err
	}
	value, err := decodeValue(encoded)
	if err != nil || value.kind != kindPayment {
		return record, false, err
	}
	record, err = decodePaymentRecord(value)
	return record, true, err
}
