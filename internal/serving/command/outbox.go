package command

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
)

// A shard's outbox holds the entries of its channels until they are settled. An entry
// has all that the payment needs, so the expiry or deletion of its record changes nothing.
//
//	entry: prefixEntry, channel, number (8 bytes) -> the position after it, channel.Entry

// DefaultMaxBacklogSize is the default of Settings.MaxBacklogSize: about 300,000 payments with 100-byte memos.
const DefaultMaxBacklogSize = 64 << 20

// ChannelError is the error of a payment for a channel that accepts none at present. Nothing
// is stored for it: a forced failover may have lost an earlier attempt that has been credited.
type ChannelError struct {
	ID channel.ID
	// Stop is empty if the channel is only full.
	Stop         channel.Stop
	BacklogCount uint64
}

func (e *ChannelError) Error() string {
	switch e.Stop {
	case "":
		return fmt.Sprintf("payment_count=%d payments already wait for shard=%d, which is the most that shard=%d keeps", e.BacklogCount, e.ID.Destination, e.ID.Source)
	case channel.StopUnconfirmed:
		return fmt.Sprintf("the channel from shard=%d to shard=%d is not open yet; a to_key in another slot needs a primary and format_version=5 on both", e.ID.Source, e.ID.Destination)
	default:
		return fmt.Sprintf(`the channel from shard=%d to shard=%d is stopped with reason=%s after a forced failover or restore; run "cascade reconcile"`,
			e.ID.Source, e.ID.Destination, e.Stop)
	}
}

// GetKeyOwner returns the shard that owns key.
func (s *Settings) GetKeyOwner(key []byte) int { return s.GetSlotOwner(hashslot.Compute(key)) }

// GetSlotOwner returns the shard that owns slot.
func (s *Settings) GetSlotOwner(slot int) int {
	if s.GetSlots != nil {
		if slots := s.GetSlots(); slots != nil {
			return slots.GetOwner(slot)
		}
	}
	return s.Shard
}

// getOutbound returns the cached end of the channel to destination, which the transaction may change.
func (e *execution) getOutbound(destination int) (*channel.Outbound, error) {
	e.usedChannels = append(e.usedChannels, destination)
	if head := e.primary.outbound[destination]; head != nil {
		return head, nil
	}
	head, err := readOutbound(e.reader, channel.ID{Source: e.primary.Shard, Destination: destination})
	if err == nil {
		err = readSentPosition(e.reader, &head)
	}
	if err != nil {
		return nil, err
	}
	if head.Stop == "" && !head.IsConfirmedIn(e.getHistory()) {
		head.Stop = channel.StopUnconfirmed
	}
	if e.primary.outbound == nil {
		e.primary.outbound = map[int]*channel.Outbound{}
	}
	e.primary.outbound[destination] = &head
	return &head, nil
}

// getHistory returns a history that reaches the transaction's epoch, although storage may not have applied its first frame.
func (e *execution) getHistory() (history gtid.Set) {
	if e.primary.GetHistory != nil {
		history = e.primary.GetHistory()
	}
	if last := history.Last(); last.Epoch < e.gtid.Epoch {
		return history.Extend(gtid.GTID{Epoch: e.gtid.Epoch, Sequence: last.Sequence + 1})
	}
	return history
}

// getOpenChannel is getOutbound for a new payment.
func (e *execution) getOpenChannel(destination int) (*channel.Outbound, error) {
	head, err := e.getOutbound(destination)
	if err == nil && (head.Stop != "" || head.Sent.Size-head.Settled.Size >= uint64(cmp.Or(e.primary.MaxBacklogSize, DefaultMaxBacklogSize))) {
		return nil, &ChannelError{head.ID, head.Stop, head.Sent.Number - head.Settled.Number}
	}
	return head, err
}

// discardChannelChanges follows the rollback of a transaction.
func (e *execution) discardChannelChanges() {
	for _, destination := range e.usedChannels {
		delete(e.primary.outbound, destination)
	}
	e.usedChannels, e.entries, e.hasTicket = e.usedChannels[:0], e.entries[:0], false
}

// appendEntry adds entry to the channel of head, and returns its route.
func (e *execution) appendEntry(head *channel.Outbound, entry *channel.Entry) paymentRoute {
	const chunkSize, maxOverhead = 32 << 10, 64
	// The entries outlive the transaction, and share chunks to spare it an allocation.
	if size := len(entry.Key) + len(entry.From) + len(entry.To) + len(entry.Memo) + len(entry.Legs) + maxOverhead; cap(e.entryChunk) < size {
		e.entryChunk = make([]byte, 0, max(size, chunkSize))
	}
	encoded := entry.Append(e.entryChunk)
	e.entryChunk = encoded[len(encoded):]
	head.Sent = head.Sent.Advance(entry, encoded)
	e.entries = append(e.entries, channel.Queued{Destination: head.Destination, Position: head.Sent, Encoded: slices.Clip(encoded)})
	e.putElement(appendNumberedKey(e.elementKeyBuffer[:0], prefixEntry, head.ID, head.Sent.Number), append(appendPosition(e.writeBuffer[:0], head.Sent), encoded...))
	return paymentRoute{head.ID, head.Sent.Number}
}

// readEntries returns copies of the entries in (after, last], up to the one that reaches maxSize bytes.
func readEntries(reader Reader, id channel.ID, after, last uint64, maxSize int) (entries []channel.Queued, err error) {
	var chunk []byte
	input, size := decoder{}, 0
	err = reader.IterateElements(appendNumberedKey(nil, prefixEntry, id, after+1), appendNumberedKey(nil, prefixEntry, id, last+1), false, func(_, value []byte) bool {
		input.remaining = value
		position := input.readPosition()
		if cap(chunk) < len(value) {
			chunk = make([]byte, 0, min(maxSize, len(value)*int(last-after-uint64(len(entries))))+len(value))
		}
		chunk = append(chunk, input.remaining...)
		entries = append(entries, channel.Queued{Destination: id.Destination, Position: position, Encoded: slices.Clip(chunk)})
		chunk, size = chunk[len(chunk):], size+len(chunk)
		return size < maxSize && input.err == nil
	})
	return entries, cmp.Or(err, input.err)
}

// deleteSettledEntries follows a move of head.Settled from previous. It deletes rarely, because each range deletion slows storage's reads.
func (e *execution) deleteSettledEntries(head *channel.Outbound, previous channel.Position) {
	const countStep, sizeStep = 1 << 12, 4 << 20
	if head.Settled.Number/countStep != previous.Number/countStep || head.Settled.Size/sizeStep != previous.Size/sizeStep {
		e.transaction.DeleteElementRange(
			appendNumberedKey(nil, prefixEntry, head.ID, previous.Number/countStep*countStep),
			appendNumberedKey(nil, prefixEntry, head.ID, head.Settled.Number+1))
	}
}
