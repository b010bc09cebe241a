package storage

import (
	"math"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// keyHasher maps keys to the 64-bit hashes that order them. Its value is the
// mask of the bits to keep. Distinct keys may share a hash.
type keyHasher uint64

func (h keyHasher) hashKey(key []byte) uint64 { return xxh3.Hash(key) & uint64(h) }

// hashRange is an inclusive range of hashes.
type hashRange struct{ first, last uint64 }

var allHashes = hashRange{0, math.MaxUint64}

func (r hashRange) contains(hash uint64) bool { return r.first <= hash && hash <= r.last }

// scaleHash maps hash to an index in [0, count), preserving order.
func scaleHash(hash uint64, count int) int {
	index, _ := bits.Mul64(hash, uint64(count))
	return int(index)
}
