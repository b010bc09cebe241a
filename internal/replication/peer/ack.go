package peer

import (
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/election"
	"example.com/cascade/internal/replication/protocol"
)

// cborArrayType is the major type of a CBOR array, in the high three bits of its first byte.
const cborArrayType = 4

// arrayAck is the only form of an Ack that a build of format version 1 reads or writes.
type arrayAck struct {
	_       struct{} `cbor:",toarray"`
	Synced  gtid.Sequence
	Round   uint64
	Penalty election.CandidatePenalty
}

// encodeAck returns the packet for ack. Its Clock is set if the parent reads maps.
func encodeAck(ack protocol.Ack) any {
	if ack.Clock == 0 {
		return arrayAck{Synced: ack.Synced, Round: ack.Round, Penalty: ack.Penalty}
	}
	return ack
}

// receivedAck decodes either form of an Ack.
type receivedAck struct{ protocol.Ack }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (a *receivedAck) UnmarshalCBOR(data []byte) error {
	if a.Ack = (protocol.Ack{}); data[0]>>5 != cborArrayType {
		return decoding.Unmarshal(data, &a.Ack)
	}
	var array arrayAck
	err := decoding.Unmarshal(data, &array)
	a.Ack = protocol.Ack{Synced: array.Synced, Round: array.Round, Penalty: array.Penalty}
	return err
}
