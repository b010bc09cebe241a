package storage

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// Checksum summarises a state. It depends only on the keys, elements and
// values, so replicas at the same GTID agree whatever their files look like.
type Checksum struct {
	// Hash is 32 hexadecimal digits.
	Hash string
	// KeyCount is the number of keys, without elements.
	KeyCount uint64
}

// checksummer adds up the 128-bit hashes of entries, in any order.
type checksummer struct {
	sum      xxh3.Uint128
	keyCount uint64
	encoded  []byte
}

func (c *checksummer) addKey(key, value []byte) {
	c.add('k', key, value)
	c.keyCount++
}

func (c *checksummer) addElement(key, value []byte) { c.add('e', key, value) }

func (c *checksummer) add(keySpace byte, key, value []byte) {
	c.encoded = binary.AppendUvarint(append(c.encoded[:0], keySpace), uint64(len(key)))
	c.encoded = append(append(c.encoded, key...), value...)
	hash := xxh3.Hash128(c.encoded)
	var carry uint64
	c.sum.Lo, carry = bits.Add64(c.sum.Lo, hash.Lo, 0)
	c.sum.Hi += hash.Hi + carry
}

func (c *checksummer) getChecksum() Checksum {
	return Checksum{fmt.Sprintf("%016x%016x", c.sum.Hi, c.sum.Lo), c.keyCount}
}
