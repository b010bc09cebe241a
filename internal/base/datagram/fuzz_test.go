package datagram

import (
	"bytes"
	"math"
	"reflect"
	"testing"
	"time"
)

var samplePackets = []packet{
	{kind: kindPing, isOpening: true, number: 1},
	{kind: kindData, number: 2, index: 1, shard: []byte{1, 0, 'a'}},
	{kind: kindParity, number: 3, shape: blockShape{2, 1}, shard: []byte{0xff, 0xff}},
	{kind: kindAck, ack: ack{ackTotals: ackTotals{lastNumber: 1}, nextIndex: 1, gaps: []indexRange{{0, 9}}}},
	{kind: kindAck, ack: ack{ackTotals: ackTotals{9, math.MaxUint64, math.MaxUint64}, limitIndex: math.MaxUint64, gaps: []indexRange{{0, math.MaxUint64}}}},
	{kind: kindReset},
}

// FuzzDecodePacket checks that an accepted datagram is encoded to the same packet, and to no more bytes.
func FuzzDecodePacket(f *testing.F) {
	for _, p := range append([]packet{{kind: kindHello}, {kind: kindWelcome}}, samplePackets...) {
		data := p.encode(nil)
		f.Add(data)
		f.Add(data[:len(data)-1])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, isValid := decodePacket(data)
		if !isValid {
			return
		}
		encoded := expected.encode(nil)
		if actual, isValid := decodePacket(encoded); !isValid || !reflect.DeepEqual(actual, expected) || len(encoded) > len(data) {
			t.Fatalf("datagram=%x is encoded as %x, which is packet=%+v; expected %+v", data, encoded, actual, expected)
		}
	})
}

// FuzzPackets passes a busy connection a sequence of datagrams, which must not crash it or lift a bound on its memory.
func FuzzPackets(f *testing.F) {
	separator := []byte("||")
	var sequence []byte
	for _, p := range samplePackets {
		sequence = append(append(sequence, p.encode(nil)...), separator...)
		f.Add(sequence)
	}
	f.Fuzz(func(t *testing.T, sequence []byte) {
		c := newConn(connectionID{}, nil, nil, nil)
		s, r, now := &c.sender, &c.receiver, time.Now()
		for data := range bytes.SplitSeq(sequence, separator) {
			s.write(bytes.Repeat([]byte("payment"), 700))
			for retryAt := (time.Time{}); retryAt.IsZero(); {
				_, retryAt = s.nextPacket(now)
			}
			now = now.Add(lossDelay)
			if p, isValid := decodePacket(data); isValid && p.kind == kindAck {
				s.handleAck(now, &p.ack)
			} else if isValid {
				c.handlePacket(&p)
			}
			r.read(make([]byte, maxPacketSize))
			if limit := r.buildAck().limitIndex; r.baseIndex+uint64(len(r.segments)) > limit+maxBlockLength {
				t.Fatalf("received segment_count=%d exceeds limit_index=%d", len(r.segments), limit)
			}
			if s.limitIndex > s.baseIndex+maxWindowLength {
				t.Fatalf("the sender would keep the segments from base_index=%d to limit_index=%d", s.baseIndex, s.limitIndex)
			}
			if size := s.controller.windowSize; math.IsNaN(size) || size < minWindowSize {
				t.Fatalf("window_size=%g stops the stream", size)
			}
		}
	})
}
