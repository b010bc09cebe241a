package command

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/hashslot"
)

// advanceSlotPair does the least that a channel for each pair of slots adds to a payment: it reads and writes that
// pair's head. Such channels would also need an element for each entry, and a third write at its settlement.
func (e *execution) advanceSlotPair(prefix byte, entry *channel.Entry) {
	key := binary.BigEndian.AppendUint16([]byte{prefix}, uint16(hashslot.Compute(entry.From)))
	key = binary.BigEndian.AppendUint16(key, uint16(hashslot.Compute(entry.To)))
	var head channel.Position
	if encoded, found, _ := e.reader.GetElement(key, e.readBuffer[:0]); found {
		head = (&decoder{remaining: encoded}).readPosition()
	}
	head.Number, head.Hash, head.Total = head.Number+1, xxh3.HashSeed(entry.Key, head.Hash), head.Total+entry.GetMovedAmount()
	e.putElement(key, appendPosition(e.writeBuffer[:0], head))
}
