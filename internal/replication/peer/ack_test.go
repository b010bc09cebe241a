package peer

import (
	"testing"

	"example.com/cascade/internal/replication/protocol"
)

func TestAckIsArrayUnlessItHasClock(t *testing.T) {
	for expected, ack := range map[string]protocol.Ack{
		"\x83\x05\x06\x01":             {Synced: 5, Round: 6, Penalty: 1},
		"\xa3\x01\x05\x02\x06\x04\x07": {Synced: 5, Round: 6, Clock: 7},
	} {
		data, err := encoding.Marshal(encodeAck(ack))
		if err != nil || string(data) != expected {
			t.Fatalf("ack=%+v is encoded as %x, %v; expected %x", ack, data, err, expected)
		}
		decoded := receivedAck{protocol.Ack{Penalty: 2, Clock: 3}}
		if err := decoding.Unmarshal(data, &decoded); err != nil || decoded.Ack != ack {
			t.Errorf("ack=%+v is decoded as %+v, %v", ack, decoded.Ack, err)
		}
	}
}
