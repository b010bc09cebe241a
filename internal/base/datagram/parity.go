package datagram

import (
	"fmt"
	"math"
	"sync"

	"github.com/klauspost/reedsolomon"
)

const (
	// maxBlockLength is the most segments that share their parity.
	maxBlockLength = 64
	// blockFailureRate is the accepted chance that a block loses more packets than
	// it has parity. A busy stream then waits for retransmissions 0.3% of the time.
	blockFailureRate = 1e-4
)

// blockShape describes a run of consecutive segments and their Reed-Solomon
// parity. Any segmentCount of its packets restore the others.
type blockShape struct{ segmentCount, parityCount int }

func (s blockShape) getMaxParityCount() int { return 2 + s.segmentCount/4 }

func (s blockShape) isValid() bool {
	return s.segmentCount > 0 && s.segmentCount <= maxBlockLength && s.parityCount > 0 && s.parityCount <= s.getMaxParityCount()
}

// chooseShape returns the least parity that meets blockFailureRate, for independent losses at lossRate.
// If none does, parity may itself be overflowing a link without a queue, and the block gets only its free share.
func chooseShape(segmentCount int, lossRate float64) blockShape {
	for shape := (blockShape{segmentCount, 1}); shape.parityCount <= shape.getMaxParityCount(); shape.parityCount++ {
		// The number of losses in a block has about a Poisson distribution.
		mean := lossRate * float64(segmentCount+shape.parityCount)
		failureRate, probability := 1.0, math.Exp(-mean)
		for lossCount := range shape.parityCount + 1 {
			failureRate -= probability
			probability *= mean / float64(lossCount+1)
		}
		if failureRate <= blockFailureRate {
			return shape
		}
	}
	return blockShape{segmentCount, segmentCount / segmentsPerFreeParity}
}

// codes caches a reedsolomon.Encoder for each blockShape.
var codes sync.Map

// fillShards computes the nil shards of a block from the others, which must be
// of one size and at least segmentCount in number. The shape must be valid.
func (s blockShape) fillShards(shards [][]byte) {
	code, found := codes.Load(s)
	var err error
	if !found {
		code, err = reedsolomon.New(s.segmentCount, s.parityCount,
			reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
		codes.Store(s, code)
	}
	if err == nil {
		err = code.(reedsolomon.Encoder).Reconstruct(shards)
	}
	if err != nil {
		panic(fmt.Sprintf("fill the shards of block_shape=%+v: %v", s, err))
	}
}

// computeParity returns the parity shards of a block's segments.
func (s blockShape) computeParity(segments []segment) [][]byte {
	if s.parityCount == 0 {
		return nil
	}
	shardSize := 0
	for _, segment := range segments {
		shardSize = max(shardSize, len(segment))
	}
	shards := make([][]byte, s.segmentCount+s.parityCount)
	for index, segment := range segments {
		shards[index] = segment[:shardSize]
	}
	s.fillShards(shards)
	return shards[s.segmentCount:]
}
