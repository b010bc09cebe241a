package command

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
)

// DefaultMaxBacklogSize is the default of Settings.MaxBacklogSize: about 300,000 payments with keys of usual sizes.
const DefaultMaxBacklogSize = 32 << 20

// A channel is also full once the memos and legs of its unsettled entries have maxPayloadBudgetCount times Settings.StepBudget.
const maxPayloadBudgetCount = 128

// payloadBacklog sums the memos and legs, which channel.Position.Size omits, of the unsettled entries that this primary has added.
type payloadBacklog struct {
	// Each of runs ends with the entry last. openSize follows them.
	runs           []payloadRun
	size, openSize int
}

type payloadRun struct {
	last uint64
	size int
}

func (b *payloadBacklog) add(number uint64, size, runSize int) {
	if b.openSize += size; b.openSize >= runSize {
		b.runs, b.size, b.openSize = append(b.runs, payloadRun{number, b.openSize}), b.size+b.openSize, 0
	}
}

// getSize drops the runs that head has settled, and returns the size of the others.
func (b *payloadBacklog) getSize(head *channel.Outbound) int {
	for len(b.runs) > 0 && min(b.runs[0].last, head.Sent.Number) <= head.Settled.Number { // A repair may have lowered Sent.
		b.runs, b.size = b.runs[1:], b.size-b.runs[0].size
	}
	return b.size
}

// outboundEnd is a primary's cache of its end of a channel, with the entries of the open frame (chunk.go).
type outboundEnd struct {
	channel.Outbound
	unflushed channel.Batch
	// sequences, lastSequence and hasLegs describe unflushed, as in a chunkIndex.
	sequences    []byte
	lastSequence gtid.Sequence
	hasLegs      bool
	// needsHead says that the channel is open without a stored head. hasAgreedAncestors caches a result of getPayeeChannel.
	needsHead, hasAgreedAncestors bool
	// isDestinationFull is IsDiskFull of the last settled receipt.
	isDestinationFull bool
	// entryBlock is the memory of the next entries. They outlive their transactions, and so share none with another channel's.
	entryBlock   []byte
	payloads     payloadBacklog
	recentChunks chunkCache
}

// savedEnd is an end as a transaction has found it.
type savedEnd struct {
	end   *outboundEnd
	saved outboundEnd
}

// ChannelError is the error of a payment for a channel that accepts none at present. Nothing
// is stored for it: a forced failover may have lost an earlier attempt that has been credited.
type ChannelError struct {
	ID channel.ID
	// Stop is empty if the channel is only full.
	Stop         channel.Stop
	BacklogCount uint64
	// IsDiskFull says that the channel is open, and that the disk of its destination is full.
	IsDiskFull bool
	// IsPending replaces the other fields. A request that would take the payment for paid has found it pending.
	IsPending bool
}

func (e *ChannelError) Error() string {
	if e.IsPending {
		return "an ATOMIC has debited this payment_key and may still be refunded, so MULTI, WITHGTID and IDEMPOTENT cannot use it yet"
	}
	if e.IsDiskFull {
		return fmt.Sprintf("the disk of shard=%d, which owns to_key, is almost full; delete data or add space", e.ID.Destination)
	}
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

// getOutbound returns the cached end of the channel to destination, which the transaction may change.
func (e *execution) getOutbound(destination int) (*outboundEnd, error) {
	end := e.primary.outbound[destination]
	if end == nil {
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
		end = &outboundEnd{Outbound: head}
		if head == (channel.Outbound{ID: head.ID, Stop: channel.StopUnconfirmed}) {
			if end.needsHead, err = e.isNewChannelOpen(destination); err != nil {
				return nil, err
			} else if end.needsHead {
				end.Stop, end.AgreedEpoch = "", e.gtid.Epoch
			}
		}
		if e.primary.outbound == nil {
			e.primary.outbound = map[int]*outboundEnd{}
		}
		e.primary.outbound[destination] = end
	}
	e.savedEnds = append(e.savedEnds, savedEnd{end, *end})
	return end, nil
}

// getHistory returns a history that reaches the transaction's epoch, although storage may not have applied its first frame.
func (e *execution) getHistory() (history gtid.Set) {
	if e.primary.GetHistory != nil {
		history = e.primary.GetHistory()
	}
	if history.Last().Sequence == 0 && e.gtid.Epoch.Generation() > 0 { // Storage has applied nothing, but every log starts in generation 0.
		history = history.Extend(gtid.GTID{Epoch: 1, Sequence: 1})
	}
	if last := history.Last(); last.Epoch < e.gtid.Epoch {
		return history.Extend(gtid.GTID{Epoch: e.gtid.Epoch, Sequence: last.Sequence + 1})
	}
	return history
}

// getOpenChannel is getPayeeChannel for a new payment.
func (e *execution) getOpenChannel(slot int) (*outboundEnd, error) {
	end, refusal, err := e.getPayeeChannel(slot)
	switch {
	case err != nil:
		return nil, err
	case refusal != nil:
		return nil, refusal
	case end.isDestinationFull:
		return nil, &ChannelError{ID: end.ID, IsDiskFull: true}
	case end.Sent.Size-end.Settled.Size >= uint64(cmp.Or(e.primary.MaxBacklogSize, DefaultMaxBacklogSize)),
		end.payloads.getSize(&end.Outbound) >= maxPayloadBudgetCount*e.primary.getStepBudget():
		return nil, &ChannelError{ID: end.ID, BacklogCount: end.Sent.Number - end.Settled.Number}
	}
	return end, nil
}

// discardChannelChanges follows the rollback of a transaction.
func (e *execution) discardChannelChanges() {
	for _, used := range slices.Backward(e.savedEnds) {
		*used.end = used.saved
	}
	e.savedEnds, e.entries, e.hasTicket, e.primary.unflushedSize = e.savedEnds[:0], e.entries[:0], false, e.savedUnflushedSize
}

// appendEntry adds entry to the channel of end, and returns its route.
func (e *execution) appendEntry(end *outboundEnd, entry *channel.Entry) paymentRoute {
	const blockSize, maxEntryOverhead, maxChunkOverhead = 8 << 10, 80, 384
	// The entries share blocks of memory to spare the transaction an allocation.
	if size := len(entry.Key) + len(entry.From) + len(entry.To) + len(entry.Currency) + len(entry.Hold) + len(entry.Memo) + len(entry.Legs) + maxEntryOverhead; cap(end.entryBlock) < size {
		end.entryBlock = make([]byte, 0, max(size, blockSize))
	}
	if end.needsHead {
		end.needsHead = false
		e.putOutbound(&end.Outbound)
	}
	encoded := entry.Append(end.entryBlock)
	end.entryBlock = encoded[len(encoded):]
	if len(end.unflushed.Entries) == 0 {
		end.unflushed.Previous = end.Sent
		e.primary.unflushedSize += maxChunkOverhead
	}
	end.Sent = end.Sent.Advance(entry, encoded)
	end.payloads.add(end.Sent.Number, len(entry.Memo)+len(entry.Legs), e.primary.getStepBudget())
	e.entries = append(e.entries, channel.Queued{Destination: end.Destination, Position: end.Sent, Encoded: slices.Clip(encoded)})
	stored, previousSize := *entry, len(end.unflushed.Entries)
	if entry.Kind == channel.KindCredit {
		stored.Memo = nil
	}
	end.unflushed.Entries, end.hasLegs = stored.Append(end.unflushed.Entries), end.hasLegs || entry.Kind != channel.KindCredit
	end.sequences, end.lastSequence = appendUvarints(end.sequences, uint64(e.gtid.Sequence-end.lastSequence)), e.gtid.Sequence
	e.primary.unflushedSize += len(end.unflushed.Entries) - previousSize + binary.MaxVarintLen64
	e.hasWritten = true
	return paymentRoute{end.ID, end.Sent.Number}
}
