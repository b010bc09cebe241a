package command

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"slices"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
)

// Both ends of a channel keep a head. The source's lacks Sent, which is the position of its last
// chunk, so that a payment does not write it. With uvarint values:
//
//	channel:       source (2 bytes), destination (2 bytes)
//	position:      number, hash, total, size
//	outbound head: prefixOutbound, channel -> settled position, refunded total, rejection hash,
//	               last refund, credit GTID, agreed epoch, journal time, displacement count, last blocked, moved total, stop (text)
//	inbound head:  prefixInbound, channel -> applied position, credited total, rejection hash,
//	               last rejection, source epoch, journal time, confirmed, replay epoch, last blocked, last taken, agreed epoch, is source repaired,
//	               rewind count unless it is 0

const channelIDSize = 4

func appendChannelID(buffer []byte, id channel.ID) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(buffer, uint16(id.Source)), uint16(id.Destination))
}

func decodeChannelID(encoded []byte) channel.ID {
	return channel.ID{Source: int(binary.BigEndian.Uint16(encoded)), Destination: int(binary.BigEndian.Uint16(encoded[2:]))}
}

func appendChannelKey(buffer []byte, prefix byte, id channel.ID) []byte {
	return appendChannelID(append(buffer, prefix), id)
}

func appendNumberedKey(buffer []byte, prefix byte, id channel.ID, number uint64) []byte {
	return binary.BigEndian.AppendUint64(appendChannelKey(buffer, prefix, id), number)
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func encodeBoolean(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

func appendPosition(buffer []byte, p channel.Position) []byte {
	return appendUvarints(buffer, p.Number, p.Hash, p.Total, p.Size)
}

func (d *decoder) readPosition() channel.Position {
	return channel.Position{Number: d.readUvarint(), Hash: d.readUvarint(), Total: d.readUvarint(), Size: d.readUvarint()}
}

func (e *execution) putElement(key, value []byte) {
	e.hasWritten = true
	e.transaction.PutElement(key, value)
}

func (e *execution) putOutbound(head *channel.Outbound) {
	value := appendUvarints(appendPosition(e.writeBuffer[:0], head.Settled), head.RefundedTotal, head.Rejections, head.LastRefund)
	value = appendUvarints(appendGTID(value, head.CreditedAt), uint64(head.AgreedEpoch), uint64(head.Journal), head.DisplacementCount, head.LastBlocked, head.MovedTotal)
	e.putElement(appendChannelKey(e.elementKeyBuffer[:0], prefixOutbound, head.ID), append(value, head.Stop...))
}

func decodeOutbound(id channel.ID, encoded []byte) (channel.Outbound, error) {
	input := decoder{remaining: encoded}
	head := channel.Outbound{
		ID: id, Settled: input.readPosition(), RefundedTotal: input.readUvarint(), Rejections: input.readUvarint(), LastRefund: input.readUvarint(),
		CreditedAt: input.readGTID(), AgreedEpoch: gtid.Epoch(input.readUvarint()), Journal: int64(input.readUvarint()),
		DisplacementCount: input.readUvarint(), LastBlocked: input.readUvarint(), MovedTotal: input.readUvarint(),
	}
	head.Stop = channel.Stop(input.remaining)
	return head, input.err
}

// readOutbound leaves Sent unset.
func readOutbound(reader Reader, id channel.ID) (channel.Outbound, error) {
	encoded, found, err := reader.GetElement(appendChannelKey(nil, prefixOutbound, id), nil)
	if err != nil || !found {
		return channel.Outbound{ID: id, Stop: channel.StopUnconfirmed}, err
	}
	return decodeOutbound(id, encoded)
}

func readSentPosition(reader Reader, head *channel.Outbound) error {
	head.Sent = head.Settled
	return listChunks(reader, head.ID, head.Settled.Number, true, func(index chunkIndex) bool {
		head.Sent, head.Journal = index.end, index.timeMs
		return false
	})
}

func (e *execution) putInbound(head *channel.Inbound) {
	value := appendUvarints(appendPosition(e.writeBuffer[:0], head.Applied),
		head.CreditedTotal, head.Rejections, head.LastRejection, uint64(head.SourceEpoch), uint64(head.Journal), head.Confirmed, uint64(head.ReplayEpoch), head.LastBlocked,
		head.LastTaken, uint64(head.AgreedEpoch), encodeBoolean(head.IsSourceRepaired))
	if head.RewindCount > 0 {
		value = appendUvarints(value, head.RewindCount)
	}
	e.putElement(appendChannelKey(e.elementKeyBuffer[:0], prefixInbound, head.ID), value)
}

func decodeInbound(id channel.ID, encoded []byte) (channel.Inbound, error) {
	input := decoder{remaining: encoded}
	head := channel.Inbound{
		ID: id, Applied: input.readPosition(), CreditedTotal: input.readUvarint(), Rejections: input.readUvarint(), LastRejection: input.readUvarint(),
		SourceEpoch: gtid.Epoch(input.readUvarint()), Journal: int64(input.readUvarint()), Confirmed: input.readUvarint(),
		ReplayEpoch: gtid.Epoch(input.readUvarint()), LastBlocked: input.readUvarint(), LastTaken: input.readUvarint(),
		AgreedEpoch: gtid.Epoch(input.readUvarint()), IsSourceRepaired: input.readUvarint() == 1,
	}
	if len(input.remaining) > 0 {
		head.RewindCount = input.readUvarint()
	}
	return head, input.err
}

func readInbound(reader Reader, id channel.ID) (channel.Inbound, error) {
	encoded, found, err := reader.GetElement(appendChannelKey(nil, prefixInbound, id), nil)
	if err != nil || !found {
		return channel.Inbound{ID: id}, err
	}
	return decodeInbound(id, encoded)
}

func listHeads[Head any](reader Reader, prefix byte, decode func(channel.ID, []byte) (Head, error)) ([]Head, error) {
	heads := []Head{}
	var decodeErr error
	err := reader.IterateElements([]byte{prefix}, []byte{prefix + 1}, false, func(key, value []byte) bool {
		var head Head
		head, decodeErr = decode(decodeChannelID(key[1:]), value)
		heads = append(heads, head)
		return decodeErr == nil
	})
	return heads, cmp.Or(err, decodeErr)
}

// ReadChannels returns the ends of the channels of shard, without those that it has inherited in a split. reader must show one state throughout.
// The stored Stop does not reflect a recovery of this shard: see channel.Outbound.IsConfirmedIn.
func ReadChannels(reader Reader, shard int) (state channel.State, err error) {
	if state.Outbound, err = listHeads(reader, prefixOutbound, decodeOutbound); err != nil {
		return state, err
	}
	state.HasInherited = slices.ContainsFunc(state.Outbound, func(end channel.Outbound) bool { return end.Source != shard })
	if state.ReplayedAt, err = readLastReplay(reader); err != nil {
		return state, err
	}
	state.Outbound = slices.DeleteFunc(state.Outbound, func(end channel.Outbound) bool { return end.Source != shard })
	for index := range state.Outbound {
		if err := readSentPosition(reader, &state.Outbound[index]); err != nil {
			return state, err
		}
	}
	if state.Inbound, err = listHeads(reader, prefixInbound, decodeInbound); err != nil {
		return state, err
	}
	isInherited := func(end channel.Inbound) bool { return end.Destination != shard }
	state.HasInherited = state.HasInherited || slices.ContainsFunc(state.Inbound, isInherited)
	state.Inbound = slices.DeleteFunc(state.Inbound, isInherited)
	if state.HeirRanges, err = readHeirRanges(reader); err != nil {
		return state, err
	}
	if state.Held, err = readHeld(reader, shard); err == nil && state.BlockedCount > 0 {
		state.Blocked, err = listBlocked(reader)
	}
	return state, err
}

// runChannels handles CASCADE.CHANNELS.
func runChannels(e *execution, _ *Call) error {
	state, err := ReadChannels(e.reader, e.shard)
	if err != nil {
		return err
	}
	for index := range state.Outbound {
		if head := &state.Outbound[index]; e.primary != nil && e.primary.outbound[head.Destination] != nil {
			head.Sent = e.primary.outbound[head.Destination].Sent // The open frame has no chunks yet.
		}
	}
	encoded, err := json.Marshal(state)
	e.reply.WriteBulk(encoded)
	return err
}
