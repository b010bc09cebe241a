package storage

import "encoding/binary"

const (
	// filterBitsPerKey gives 0.5% false positives.
	filterBitsPerKey = 12
	filterBlockSize  = 32
)

// filter is a split-block Bloom filter: a key sets one bit in each of the
// eight 32-bit words of one block, so a probe touches one CPU cache line.
type filter []byte

// filterMask holds the bits of one key. It is the same for every filter.
type filterMask [filterBlockSize / 8]uint64

func countFilterBlocks(keyCount int) int { return keyCount*filterBitsPerKey/(8*filterBlockSize) + 1 }

func newFilterMask(hash uint64) filterMask {
	// The high bits of hash select the run and the block. Mixing makes the
	// mask independent of them.
	mixed := (hash ^ hash>>32) * 0x9e3779b97f4a7c15 >> 24
	getWord := func(bits uint64) uint64 { return 1<<(bits&31) | 1<<(32|bits>>5&31) }
	return filterMask{getWord(mixed), getWord(mixed >> 10), getWord(mixed >> 20), getWord(mixed >> 30)}
}

// getBlock selects a block by the bits of a hash that follow its run's prefix.
func (f filter) getBlock(suffix uint64) *[filterBlockSize]byte {
	return (*[filterBlockSize]byte)(f[scaleHash(suffix, len(f)/filterBlockSize)*filterBlockSize:])
}

func (f filter) add(suffix uint64, mask *filterMask) {
	block := f.getBlock(suffix)
	for index, bits := range mask {
		binary.LittleEndian.PutUint64(block[8*index:], binary.LittleEndian.Uint64(block[8*index:])|bits)
	}
}

func (f filter) mayContain(suffix uint64, mask *filterMask) bool {
	block, order := f.getBlock(suffix), binary.LittleEndian
	return mask[0]&^order.Uint64(block[0:])|mask[1]&^order.Uint64(block[8:])|
		mask[2]&^order.Uint64(block[16:])|mask[3]&^order.Uint64(block[24:]) == 0
}
