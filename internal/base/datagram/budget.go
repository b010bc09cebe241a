package datagram

const (
	// A block may always have one parity packet for every segmentsPerFreeParity segments.
	// That suffices for a busy stream at 1% loss, and is part of a link's sizing.
	segmentsPerFreeParity = 8
	// A round on a full link halves the ratio. Any other multiplies it by a gain, and adds ratioIncrement.
	// The gain is initialRatioGain until the link has been full.
	initialRatio, maxRatio      = 1.0 / 64, 2
	initialRatioGain, ratioGain = 1.125, 1.02
	ratioIncrement              = 1.0 / 1024
)

// parityBudget confines further parity to bandwidth that nothing else uses. A slow stream
// has short blocks, so its parity can exceed its data, and many such streams would fill a link.
type parityBudget struct {
	// Each segment adds ratio to credit, which is in packets.
	ratio, gain, credit float64
}

func newParityBudget() parityBudget { return parityBudget{ratio: initialRatio, gain: initialRatioGain} }

func (b *parityBudget) observeRound(isLinkFull bool) {
	if isLinkFull {
		b.ratio, b.gain = b.ratio/2, ratioGain
	} else {
		b.ratio = min(b.ratio*b.gain+ratioIncrement, maxRatio)
	}
}

// isExhausted reports whether the link has stayed full although hardly any such parity is left.
func (b *parityBudget) isExhausted() bool { return b.ratio < initialRatio }

// takeParity returns how many of shape's parity packets may be sent.
func (b *parityBudget) takeParity(shape blockShape) int {
	freeCount := min(shape.parityCount, shape.segmentCount/segmentsPerFreeParity)
	b.credit = min(b.credit+b.ratio*float64(shape.segmentCount), maxBlockLength)
	paidCount := min(shape.parityCount-freeCount, int(b.credit))
	b.credit -= float64(paidCount)
	return freeCount + paidCount
}
