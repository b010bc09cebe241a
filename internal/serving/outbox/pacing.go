package outbox

import "slices"

// A delivery, its receipt and its settlement cost several times as much as an entry does. With 63 busy channels a frame has
// one or two entries for each, so the channels take turns: only some deliver after a frame, and the others after a later one.
// Few channels, a light load and a short burst never wait (journal/many-channels.md).
const (
	// Each frame allows frameDeliveryCount more deliveries, up to maxDeliveryAllowance.
	frameDeliveryCount   = 24
	maxDeliveryAllowance = 256
	// However many channels there are, a turn comes after about turnFrameCount frames.
	turnFrameCount = 3
	// A delivery with minUnpacedEntryCount entries needs no turn.
	minUnpacedEntryCount = 8
)

// pacer limits the small deliveries of all channels together.
type pacer struct {
	// spentCount is the used part of maxDeliveryAllowance.
	spentCount int
	// waiting is in the order of arrival. Each has isPaced.
	waiting []*sender
	// hasFrame says that a frame has added entries since the last tick.
	hasFrame bool
}

// takeTurn reports whether s may deliver entryCount entries now. Otherwise s is advanced once it may.
func (p *pacer) takeTurn(s *sender, entryCount int) bool {
	switch {
	case entryCount >= minUnpacedEntryCount:
		return true
	case s.isPaced:
		return false
	case p.spentCount < maxDeliveryAllowance:
		p.spentCount++
		return true
	}
	s.isPaced, p.waiting = true, append(p.waiting, s)
	return false
}

func (p *pacer) handleFrame() {
	p.hasFrame = true
	p.allowDeliveries(max(frameDeliveryCount, len(p.waiting)/turnFrameCount))
}

// handleTick ends all waits once the frames have stopped.
func (p *pacer) handleTick() {
	if !p.hasFrame {
		p.spentCount = 0
		p.allowDeliveries(len(p.waiting))
	}
	p.hasFrame = false
}

func (p *pacer) allowDeliveries(count int) {
	p.spentCount = min(max(p.spentCount-count, 0), maxDeliveryAllowance-count)
	servedCount := 0
	for ; servedCount < len(p.waiting) && p.spentCount < maxDeliveryAllowance; servedCount++ {
		p.waiting[servedCount].isPaced = false
		p.waiting[servedCount].advance()
	}
	p.waiting = slices.Delete(p.waiting, 0, servedCount)
}
