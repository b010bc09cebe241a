package datagram

import (
	"bytes"
	"math"
	"slices"
	"time"
)

const (
	// ackInterval is the least time between two acks.
	ackInterval = 4 * time.Millisecond
	// The receive window, in segments, grows as the stream is read, so a peer that
	// has not been authenticated can fill little memory. The largest holds 22 MB.
	minWindowLength = 128
	maxWindowLength = 1 << 14
	// maxIncompleteBlockCount bounds the blocks whose parity is kept.
	maxIncompleteBlockCount = 8
)

// receiver puts segments in order, and restores lost ones from parity.
type receiver struct {
	// segments starts at baseIndex, and holds nil for a missing one. It keeps a
	// block's length of those that were read, since parity may need them.
	segments  []segment
	baseIndex uint64
	// readIndex and readOffset are the reader's position, and nextIndex the first missing segment.
	readIndex, nextIndex uint64
	readOffset           int
	incompleteBlocks     []*incompleteBlock

	ackTotals
	reorderDistance uint64
	// ackAt is when an ack is due, or zero. ackedAt is when the last one was built.
	ackAt, ackedAt time.Time
}

// incompleteBlock holds the parity of a block that lacks a segment.
type incompleteBlock struct {
	index     uint64
	shape     blockShape
	shardSize int
	parity    [][]byte
}

func (r *receiver) getLimitIndex() uint64 {
	return r.readIndex + min(minWindowLength+2*r.readIndex, maxWindowLength)
}

func (r *receiver) getSegment(index uint64) segment {
	if offset := index - r.baseIndex; offset < uint64(len(r.segments)) {
		return r.segments[offset]
	}
	return nil
}

// handlePacket takes a numbered packet.
func (r *receiver) handlePacket(p *packet) {
	r.lastNumber, r.packetCount, r.size = max(r.lastNumber, p.number), r.packetCount+1, r.size+uint64(p.getSize())
	r.reorderDistance = max(r.reorderDistance, r.lastNumber-p.number)
	switch {
	case p.kind == kindPing || p.index >= r.getLimitIndex():
		return
	case p.kind == kindData:
		r.addSegment(p.index, p.shard)
	case p.index+uint64(p.shape.segmentCount) > r.nextIndex:
		r.addParity(p)
	}
	r.incompleteBlocks = slices.DeleteFunc(r.incompleteBlocks, func(block *incompleteBlock) bool {
		return p.index-block.index < uint64(block.shape.segmentCount) && r.restoreBlock(block)
	})
}

func (r *receiver) addSegment(index uint64, contents []byte) {
	if index < r.nextIndex || r.getSegment(index) != nil {
		return
	}
	for index-r.baseIndex >= uint64(len(r.segments)) {
		r.segments = append(r.segments, nil)
	}
	r.segments[index-r.baseIndex] = newSegment(contents)
	for r.getSegment(r.nextIndex) != nil {
		r.nextIndex++
	}
}

func (r *receiver) addParity(p *packet) {
	position := slices.IndexFunc(r.incompleteBlocks, func(block *incompleteBlock) bool {
		return block.index == p.index && block.shape == p.shape && block.shardSize == len(p.shard)
	})
	if position < 0 {
		if len(r.incompleteBlocks) == maxIncompleteBlockCount {
			r.incompleteBlocks = slices.Delete(r.incompleteBlocks, 0, 1)
		}
		position = len(r.incompleteBlocks)
		r.incompleteBlocks = append(r.incompleteBlocks, &incompleteBlock{p.index, p.shape, len(p.shard), make([][]byte, p.shape.parityCount)})
	}
	r.incompleteBlocks[position].parity[p.parityIndex] = bytes.Clone(p.shard)
}

// restoreBlock adds the block's missing segments, and reports whether enough of its packets have arrived for that.
func (r *receiver) restoreBlock(block *incompleteBlock) bool {
	shards := append(make([][]byte, block.shape.segmentCount), block.parity...)
	shardCount := 0
	for offset := range shards {
		if s := r.getSegment(block.index + uint64(offset)); s != nil && offset < block.shape.segmentCount {
			shards[offset] = s[:block.shardSize]
		}
		if shards[offset] != nil {
			shardCount++
		}
	}
	if shardCount < block.shape.segmentCount {
		return false
	}
	block.shape.fillShards(shards)
	for offset, shard := range shards[:block.shape.segmentCount] {
		if size := lengthFieldSize + segment(shard).getLength(); size <= len(shard) {
			r.addSegment(block.index+uint64(offset), shard[:size])
		}
	}
	return true
}

// read copies the next bytes of the stream, and reports whether it has reached its end.
func (r *receiver) read(buffer []byte) (count int, isEnded bool) {
	for r.readIndex < r.nextIndex && count < len(buffer) {
		payload := r.getSegment(r.readIndex)[lengthFieldSize:]
		if len(payload) == 0 {
			return count, true
		}
		copied := copy(buffer[count:], payload[r.readOffset:])
		if count, r.readOffset = count+copied, r.readOffset+copied; r.readOffset == len(payload) {
			r.readIndex, r.readOffset = r.readIndex+1, 0
		}
		if r.readIndex-r.baseIndex > maxBlockLength {
			r.segments[0] = nil
			r.segments, r.baseIndex = r.segments[1:], r.baseIndex+1
		}
	}
	return count, false
}

// scheduleAck takes the arrival of a numbered packet. An ack leaves at an arrival
// if it can, because any wait after one would look like a queue to the sender.
func (r *receiver) scheduleAck(now time.Time) {
	if r.ackAt = now; now.Sub(r.ackedAt) < ackInterval {
		r.ackAt = r.ackedAt.Add(2 * ackInterval)
	}
}

// takeAck returns an ack if one is due.
func (r *receiver) takeAck(now time.Time) (p packet, isDue bool) {
	if r.ackAt.IsZero() || now.Before(r.ackAt) {
		return p, false
	}
	r.ackAt, r.ackedAt = time.Time{}, now
	return packet{kind: kindAck, ack: r.buildAck()}, true
}

func (r *receiver) buildAck() ack {
	a := ack{ackTotals: r.ackTotals, nextIndex: r.nextIndex, limitIndex: r.getLimitIndex()}
	a.reorderDistance, r.reorderDistance = r.reorderDistance, 0
	first := r.nextIndex
	for offset, s := range r.segments[r.nextIndex-r.baseIndex:] {
		if s == nil {
			continue
		}
		index := r.nextIndex + uint64(offset)
		if index > first {
			if a.gaps = append(a.gaps, indexRange{first, index}); len(a.gaps) == maxGapCount {
				return a
			}
		}
		first = index + 1
	}
	a.gaps = append(a.gaps, indexRange{first, math.MaxUint64})
	return a
}
