package datagram

import (
	"encoding/binary"
	"time"
)

const (
	// maxQueueLength bounds the segments that wait for their first transmission.
	maxQueueLength = 384
	// blockDuration is the longest that a segment's parity follows it, and so what a loss costs.
	blockDuration = 6 * time.Millisecond
	// A missing segment is lost once a packet sent lossDelay after it has arrived.
	// That leaves time for its parity and for reordering.
	lossDelay = 3 * blockDuration
	// coalescingDelay spaces short segments on a full link, so that small writes share a packet's headers.
	coalescingDelay = 8 * time.Millisecond
	// keepaliveInterval is the longest time without a numbered packet.
	keepaliveInterval = 250 * time.Millisecond
)

// sender splits a stream into segments, adds parity, and retransmits what that does not restore.
type sender struct {
	// segments starts at baseIndex, the first that is not acknowledged. Those from nextIndex on are unsent.
	segments                         []outgoingSegment
	baseIndex, nextIndex, limitIndex uint64
	lostIndexes                      []uint64

	// block holds the segments sent since the last parity, which is due at blockEndsAt.
	block       []segment
	blockEndsAt time.Time
	parity      []packet

	controller controller
	lastSentAt time.Time
	// retryAt is the last result of nextPacket.
	retryAt time.Time
	// shortSendAt is when a short segment may follow another.
	shortSendAt time.Time
	// pingCount is the number of pings since the last other packet.
	pingCount int
}

type outgoingSegment struct {
	segment
	sentAt time.Time
	isLost bool
}

func newSender(now time.Time) sender {
	return sender{limitIndex: minWindowLength, controller: newController(now), lastSentAt: now}
}

func (s *sender) getQueueLength() int { return len(s.segments) - int(s.nextIndex-s.baseIndex) }

// write queues as much of data as there is room for, and returns its size.
func (s *sender) write(data []byte) (count int) {
	for count < len(data) {
		if s.getQueueLength() == 0 || len(s.segments[len(s.segments)-1].segment) == maxShardSize {
			if s.getQueueLength() >= maxQueueLength {
				break
			}
			s.addEmptySegment()
		}
		last := &s.segments[len(s.segments)-1].segment
		size := min(len(data)-count, maxShardSize-len(*last))
		*last = append(*last, data[count:count+size]...)
		binary.LittleEndian.PutUint16(*last, uint16(len(*last)-lengthFieldSize))
		count += size
	}
	return count
}

// addEmptySegment ends the stream, unless write fills the segment.
func (s *sender) addEmptySegment() {
	s.segments = append(s.segments, outgoingSegment{segment: newSegment(nil)[:lengthFieldSize]})
}

// nextPacket returns the next packet to send, or else the time at which to ask again.
func (s *sender) nextPacket(now time.Time) (p packet, retryAt time.Time) {
	if !s.retryAt.IsZero() && now.After(s.retryAt) {
		s.controller.observeWakeup(now.Sub(s.retryAt))
	}
	s.retryAt = time.Time{}
	if len(s.block) == maxBlockLength || len(s.block) > 0 && !now.Before(s.blockEndsAt) {
		s.endBlock()
	}
	for len(s.lostIndexes) > 0 && s.lostIndexes[0] < s.baseIndex {
		s.lostIndexes = s.lostIndexes[1:]
	}
	hasData := len(s.lostIndexes) > 0 || s.getQueueLength() > 0 && s.nextIndex < s.limitIndex
	sendAt, isWindowOpen := s.controller.getSendTime()
	if s.getQueueLength() == 1 && len(s.lostIndexes) == 0 && s.shortSendAt.After(sendAt) {
		sendAt = s.shortSendAt
	}
	switch retryAt = s.getPingTime(); {
	case len(s.parity) > 0: // Late parity is useless, so it delays the next segments instead.
		p, s.parity = s.parity[0], s.parity[1:]
	case hasData && isWindowOpen && !now.Before(sendAt):
		p, s.pingCount = s.takeSegment(now), 0
	case !now.Before(retryAt):
		p.kind = kindPing
		s.pingCount++
	default:
		if hasData && isWindowOpen {
			retryAt = chooseEarlier(retryAt, sendAt)
		}
		if len(s.block) > 0 {
			retryAt = chooseEarlier(retryAt, s.blockEndsAt)
		}
		s.retryAt = retryAt
		return p, retryAt
	}
	p.number, s.lastSentAt = s.controller.recordSent(now, p.getSize(), s.getQueueLength() == 0), now
	return p, time.Time{}
}

// getPingTime returns when to ask for an ack, which exposes the loss of the last packets or of their ack.
func (s *sender) getPingTime() time.Time {
	interval := keepaliveInterval
	if len(s.segments) > 0 {
		const maxDoublingCount = 4
		interval = min(interval, max(lossDelay, s.controller.roundTrip/2)<<min(s.pingCount, maxDoublingCount))
	}
	return s.lastSentAt.Add(interval)
}

func (s *sender) takeSegment(now time.Time) packet {
	index := s.nextIndex
	if len(s.lostIndexes) > 0 {
		index, s.lostIndexes = s.lostIndexes[0], s.lostIndexes[1:]
	} else {
		if s.block = append(s.block, s.segments[index-s.baseIndex].segment); len(s.block) == 1 {
			s.blockEndsAt = now.Add(blockDuration)
		}
		s.nextIndex++
	}
	outgoing := &s.segments[index-s.baseIndex]
	outgoing.sentAt, outgoing.isLost = now, false
	if s.shortSendAt = now; len(outgoing.segment) < maxShardSize && s.controller.parityBudget.isExhausted() {
		s.shortSendAt = now.Add(coalescingDelay)
	}
	return packet{kind: kindData, index: index, shard: outgoing.segment}
}

// endBlock queues the block's parity. A stream that fills its link is behind
// anyway, and parity would only slow it.
func (s *sender) endBlock() {
	if !s.controller.isBacklogged {
		shape := chooseShape(len(s.block), s.controller.loss.rate)
		shape.parityCount = s.controller.parityBudget.takeParity(shape)
		for parityIndex, shard := range shape.computeParity(s.block) {
			s.parity = append(s.parity, packet{kind: kindParity, index: s.nextIndex - uint64(len(s.block)), shape: shape, parityIndex: parityIndex, shard: shard})
		}
	}
	s.block = s.block[:0]
}

func (s *sender) handleAck(now time.Time, a *ack) {
	if a.nextIndex > s.nextIndex {
		return
	}
	// The limit also bounds the segments kept here, so the peer cannot raise it at will.
	s.limitIndex = max(s.limitIndex, min(a.limitIndex, a.nextIndex+maxWindowLength))
	if a.nextIndex > s.baseIndex {
		count := a.nextIndex - s.baseIndex
		clear(s.segments[:count])
		s.segments, s.baseIndex = s.segments[count:], a.nextIndex
	}
	lastSentAt, isNew := s.controller.handleAck(now, a)
	if !isNew {
		return
	}
	for _, gap := range a.gaps {
		for index := max(gap.first, s.baseIndex); index < min(gap.end, s.nextIndex); index++ {
			if outgoing := &s.segments[index-s.baseIndex]; !outgoing.isLost && lastSentAt.Sub(outgoing.sentAt) >= lossDelay {
				outgoing.isLost, s.lostIndexes = true, append(s.lostIndexes, index)
			}
		}
	}
}

func chooseEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
