package datagram

import "encoding/binary"

// Every packet starts with a kind and a connection ID. Integers are little-endian.
//
//	hello, welcome  padding to maxPacketSize, which tests the path's MTU
//	reset           nothing
//	ping            number:8
//	data            number:8 index:8 segment
//	parity          number:8 index:8 segment_count:1 parity_count:1 parity_index:1 shard
//	ack             the fields of ack, 8 bytes each, then pairs of first:8 end:8
//
// Each ping, data or parity packet has a new number, even a retransmission. An
// index is a segment's position in the stream, or that of a block's first segment.
type packetKind byte

const (
	kindHello packetKind = iota + 1
	kindWelcome
	kindReset
	kindPing
	kindData
	kindParity
	kindAck

	// openingFlag is set in the kind until the dialer hears from its connection's other end.
	openingFlag = 0x80
)

const (
	// maxPacketSize fits an IPv4 MTU of 1,400 bytes, which leaves room for a tunnel.
	maxPacketSize = 1372
	nonceSize     = 8
	headerSize    = 1 + len(connectionID{})
	// maxShardSize bounds a segment and a parity shard.
	maxShardSize    = maxPacketSize - headerSize - 8 - 8 - 3
	lengthFieldSize = 2
	// maxGapCount is the number of gaps that fit an ack.
	maxGapCount = (maxPacketSize - headerSize - ackFieldCount*8) / 16
)

// connectionID is the dialer's random nonce, then the listener's MAC of it and of the dialer's address.
type connectionID [16]byte

// segment is a length and that many bytes of the stream. Length 0 ends the
// stream. It has capacity maxShardSize, and is padded with zeros.
type segment []byte

func newSegment(contents []byte) segment { return append(make(segment, 0, maxShardSize), contents...) }

func (s segment) getLength() int { return int(binary.LittleEndian.Uint16(s)) }

// indexRange holds the segment indexes from first to just before end.
type indexRange struct{ first, end uint64 }

// ack is the whole state of a receiver, so each supersedes the earlier ones.
type ack struct {
	ackTotals
	// nextIndex is the first segment that is missing, and limitIndex the first for which there is no room.
	nextIndex, limitIndex uint64
	// reorderDistance is the most packets that overtook one since the last ack.
	reorderDistance uint64
	// gaps lists the first ranges of missing segments.
	gaps []indexRange
}

// ackTotals holds the highest number, the count and the size of the numbered packets received.
type ackTotals struct{ lastNumber, packetCount, size uint64 }

const ackFieldCount = 6

func (a *ack) listFields() [ackFieldCount]*uint64 {
	return [...]*uint64{&a.lastNumber, &a.packetCount, &a.size, &a.nextIndex, &a.limitIndex, &a.reorderDistance}
}

// packet is a decoded datagram. Its kind decides which fields are set.
type packet struct {
	kind          packetKind
	isOpening     bool
	id            connectionID
	number, index uint64
	shape         blockShape
	parityIndex   int
	shard         []byte
	ack           ack
}

func (p *packet) getSize() int { return maxPacketSize - maxShardSize + len(p.shard) }

func (p *packet) encode(buffer []byte) []byte {
	buffer = append(append(buffer[:0], byte(p.kind)), p.id[:]...)
	if p.isOpening {
		buffer[0] |= openingFlag
	}
	appendIntegers := func(values ...uint64) {
		for _, value := range values {
			buffer = binary.LittleEndian.AppendUint64(buffer, value)
		}
	}
	switch p.kind {
	case kindHello, kindWelcome:
		buffer = append(buffer, make([]byte, maxPacketSize-headerSize)...)
	case kindPing:
		appendIntegers(p.number)
	case kindData:
		appendIntegers(p.number, p.index)
	case kindParity:
		appendIntegers(p.number, p.index)
		buffer = append(buffer, byte(p.shape.segmentCount), byte(p.shape.parityCount), byte(p.parityIndex))
	case kindAck:
		for _, field := range p.ack.listFields() {
			appendIntegers(*field)
		}
		for _, gap := range p.ack.gaps {
			appendIntegers(gap.first, gap.end)
		}
	}
	return append(buffer, p.shard...)
}

// decodePacket returns false for a malformed datagram. The packet's shard is part of data.
func decodePacket(data []byte) (p packet, isValid bool) {
	if len(data) < headerSize || len(data) > maxPacketSize {
		return p, false
	}
	p = packet{kind: packetKind(data[0] &^ openingFlag), isOpening: data[0]&openingFlag != 0, id: connectionID(data[1:])}
	body, isComplete := data[headerSize:], true
	takeInteger := func() (value uint64) {
		if isComplete = isComplete && len(body) >= 8; isComplete {
			value, body = binary.LittleEndian.Uint64(body), body[8:]
		}
		return value
	}
	switch p.kind {
	case kindHello, kindWelcome:
		return p, len(data) == maxPacketSize
	case kindReset:
	case kindPing:
		p.number = takeInteger()
	case kindData:
		p.number, p.index = takeInteger(), takeInteger()
		p.shard = body
		return p, isComplete && len(body) >= lengthFieldSize && len(body) <= maxShardSize && segment(body).getLength() == len(body)-lengthFieldSize
	case kindParity:
		if p.number, p.index = takeInteger(), takeInteger(); len(body) < 3+lengthFieldSize {
			return p, false
		}
		p.shape, p.parityIndex, p.shard = blockShape{int(body[0]), int(body[1])}, int(body[2]), body[3:]
		return p, isComplete && p.shape.isValid() && p.parityIndex < p.shape.parityCount
	case kindAck:
		for _, field := range p.ack.listFields() {
			*field = takeInteger()
		}
		for isComplete && len(body) > 0 {
			p.ack.gaps = append(p.ack.gaps, indexRange{takeInteger(), takeInteger()})
		}
	default:
		return p, false
	}
	return p, isComplete
}
