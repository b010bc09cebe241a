package delivery

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
)

// Each message is a big-endian size (4 bytes) and a body. On a one-way stream the body is CBOR: a
// channel.Delivery from the end that has dialed, and an answer from the other. On a duplex stream it
// starts with a messageKind. The compact kinds have only the fields of the usual case, as uvarints:
//
//	header:   source, destination, source epoch, serial, settled, time
//	position: number, hash, total, size
//	delivery: header, destination epoch, previous position, entries (the rest of the body)
//	receipt:  header, applied position, rejection hash, epoch and sequence of CreditedAt, number and reason of each rejection

type messageKind byte

const (
	kindDelivery messageKind = iota + 1
	kindAnswer
	kindCompactDelivery
	kindCompactReceipt
)

// answer is a receipt, or else an announcement.
type answer struct {
	Receipt *channel.Receipt `cbor:",omitempty"`
	// LeaderEpoch is the epoch that the node leads, or 0.
	LeaderEpoch gtid.Epoch `cbor:",omitempty"`
}

// message is a decoded one. Its kind is kindDelivery, kindCompactReceipt for any receipt, or kindAnswer for an announcement.
type message struct {
	kind        messageKind
	delivery    channel.Delivery
	receipt     channel.Receipt
	leaderEpoch gtid.Epoch
}

var decodeMode, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode() // The options are valid.

func appendCBOR[Body any](buffer []byte, isDuplex bool, kind messageKind, body Body) []byte {
	if isDuplex {
		buffer = append(buffer, byte(kind))
	}
	encoded, _ := cbor.Marshal(body) // It fails only for other types.
	return append(buffer, encoded...)
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendCompactStart(buffer []byte, kind messageKind, h *channel.Header, p channel.Position) []byte {
	return appendUvarints(append(buffer, byte(kind)), uint64(h.Source), uint64(h.Destination), uint64(h.SourceEpoch), h.Serial, h.Settled, uint64(h.Time), p.Number, p.Hash, p.Total, p.Size)
}

func appendDelivery(buffer []byte, isDuplex bool, d *channel.Delivery) []byte {
	if !isDuplex || d.IsStopped || d.HasAgreedEverywhere || d.KnownBlocked != (channel.BlockedVersion{}) || len(d.CededSlots)+len(d.HeirRanges) > 0 {
		return appendCBOR(buffer, isDuplex, kindDelivery, *d)
	}
	return append(appendUvarints(appendCompactStart(buffer, kindCompactDelivery, &d.Header, d.Previous), uint64(d.DestinationEpoch)), d.Entries...)
}

func appendReceipt(buffer []byte, isDuplex bool, r *channel.Receipt) []byte {
	if !isDuplex || r.IsFenced || r.AwaitsSource || r.IsDiskFull || r.ReplayedAt != (gtid.GTID{}) || r.OmitsBlocked || r.BlockedVersion != (channel.BlockedVersion{}) ||
		len(r.Refusal)+len(r.Blocked)+len(r.InheritedBlocked)+len(r.Splits)+len(r.HeirCredits) > 0 {
		return appendCBOR(buffer, isDuplex, kindAnswer, answer{Receipt: new(*r)})
	}
	buffer = appendUvarints(appendCompactStart(buffer, kindCompactReceipt, &r.Header, r.Applied), r.RejectionHash, uint64(r.CreditedAt.Epoch), uint64(r.CreditedAt.Sequence))
	for _, rejection := range r.Rejected {
		buffer = appendUvarints(buffer, rejection.Number, uint64(rejection.Reason))
	}
	return buffer
}

var errTruncatedMessage = errors.New("decode a message of a channel: a field is truncated")

// compactDecoder returns zeros once it has set err.
type compactDecoder struct {
	remaining []byte
	err       error
}

func (d *compactDecoder) readUvarint() uint64 {
	value, size := binary.Uvarint(d.remaining)
	if size <= 0 {
		*d = compactDecoder{err: errTruncatedMessage}
		return 0
	}
	d.remaining = d.remaining[size:]
	return value
}

func (d *compactDecoder) readStart() (channel.Header, channel.Position) {
	header := channel.Header{
		ID:          channel.ID{Source: int(d.readUvarint()), Destination: int(d.readUvarint())},
		SourceEpoch: gtid.Epoch(d.readUvarint()), Serial: d.readUvarint(), Settled: d.readUvarint(), Time: int64(d.readUvarint()),
	}
	return header, channel.Position{Number: d.readUvarint(), Hash: d.readUvarint(), Total: d.readUvarint(), Size: d.readUvarint()}
}

// decode sets m to the message of kind, and keeps no reference to encoded.
func (m *message) decode(kind messageKind, encoded []byte) error {
	input := compactDecoder{remaining: encoded}
	switch *m = (message{kind: kind}); kind {
	case kindDelivery:
		return decodeMode.Unmarshal(encoded, &m.delivery)
	case kindAnswer:
		var received answer
		err := decodeMode.Unmarshal(encoded, &received)
		if m.leaderEpoch = received.LeaderEpoch; received.Receipt != nil {
			m.kind, m.receipt = kindCompactReceipt, *received.Receipt
		}
		return err
	case kindCompactDelivery:
		m.delivery.Header, m.delivery.Previous = input.readStart()
		m.kind, m.delivery.DestinationEpoch = kindDelivery, gtid.Epoch(input.readUvarint())
		m.delivery.Entries = append(m.delivery.Entries, input.remaining...)
	case kindCompactReceipt:
		m.receipt.Header, m.receipt.Applied = input.readStart()
		m.receipt.RejectionHash = input.readUvarint()
		m.receipt.CreditedAt = gtid.GTID{Epoch: gtid.Epoch(input.readUvarint()), Sequence: gtid.Sequence(input.readUvarint())}
		for len(input.remaining) > 0 {
			m.receipt.Rejected = append(m.receipt.Rejected, channel.Rejection{Number: input.readUvarint(), Reason: channel.Reason(input.readUvarint())})
		}
	default:
		return fmt.Errorf("decode a message of a channel: kind=%d is unknown", kind)
	}
	return input.err
}
