package command

import (
	"encoding/binary"
	"slices"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/hashslot"
)

// What an heir still needs follows from two elements: its source's, which commits with the source's repair,
// and its own, which commits with its own. A forced failover that loses a repair loses its element too.
//
//	heir range: prefixHeirRange, child (2 bytes), channel, is credit (1 byte) -> after, last (uvarints)

func (e *execution) putHeirRange(r channel.HeirRange) {
	key := appendChannelID(binary.BigEndian.AppendUint16([]byte{prefixHeirRange}, uint16(r.Child)), r.ID)
	e.putElement(append(key, byte(encodeBoolean(r.IsCredit))), appendUvarints(nil, r.After, r.Last))
}

func readHeirRanges(reader Reader) (ranges channel.HeirRanges, err error) {
	err = reader.IterateElements([]byte{prefixHeirRange}, []byte{prefixHeirRange + 1}, false, func(key, value []byte) bool {
		input := decoder{remaining: value}
		ranges = append(ranges, channel.HeirRange{
			Child: int(binary.BigEndian.Uint16(key[1:])), ID: decodeChannelID(key[3:]), IsCredit: key[3+channelIDSize] == 1,
			After: input.readUvarint(), Last: input.readUvarint(),
		})
		return true
	})
	return ranges, err
}

// extendHeirRanges follows a repair of this shard's end of the channel id with batch. Each range starts with the first
// such batch, where the heirs' copies of the end stop. It ends with the last one that has a slot of skippedSlots.
func (e *execution) extendHeirRanges(id channel.ID, batch channel.Batch, skippedSlots []int) error {
	ranges, err := readHeirRanges(e.reader)
	if err != nil || len(batch.Entries) == 0 {
		return err
	}
	for _, fork := range e.primary.getSplits().ownership.ListForks() {
		if !fork.IsImposed || fork.Source != e.primary.Shard {
			continue
		}
		r := ranges.Find(channel.HeirRange{Child: fork.Child, ID: id, IsCredit: id.Destination == e.primary.Shard})
		if !slices.Contains(ranges, r) || batch.Previous.Number < r.After {
			r.After = batch.Previous.Number
		}
		if slices.ContainsFunc(skippedSlots, fork.Slots.Contains) {
			r.Last = max(r.Last, batch.GetEnd().Number)
		}
		e.putHeirRange(r)
	}
	return nil
}

// listDebitedSlots returns the slots of the payers of those entries of batch that an heir would debit.
func listDebitedSlots(batch channel.Batch) (slots []int) {
	number := batch.Previous.Number
	for entry := range batch.Entries.List() {
		if number++; isCredited(entry, batch.Rejected.FindReason(number)) {
			slots = append(slots, hashslot.Compute(entry.From))
		}
	}
	return slots
}

func isCredited(entry *channel.Entry, reason channel.Reason) bool {
	return entry.Kind != channel.KindPromise && reason == 0
}

// listRequiredRanges returns, for each child of this shard, the ranges that it must have applied before it pays another shard.
// They include those that this shard has applied as an heir.
func (e *execution) listRequiredRanges() (map[int]channel.HeirRanges, error) {
	ranges, err := readHeirRanges(e.reader)
	required, ownership := map[int]channel.HeirRanges{}, e.primary.getSplits().ownership
	for _, fork := range ownership.ListForks() {
		for _, r := range ranges {
			if fork.Source == e.primary.Shard && r.After < r.Last && (r.Child == fork.Child || e.primary.descendsFrom(r.Child)) {
				required[fork.Child] = append(required[fork.Child], r)
			}
		}
	}
	return required, err
}

// descendsFrom reports whether shard is this one, or one of its ancestors.
func (p *primaryState) descendsFrom(shard int) bool {
	return shard == p.Shard || p.getSplits().ownership.FindAncestorFork(shard) != nil
}
