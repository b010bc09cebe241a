// Package hashslot maps keys to the slots of the Redis Cluster protocol, and
// slots to the shards that own them.
package hashslot

import "bytes"

// Count is the number of slots.
const Count = 16384

// Compute returns the hash slot of key: the CRC-16/XMODEM of its hash tag, or of
// the whole key if it has none, modulo Count.
func Compute(key []byte) int {
	var checksum uint16
	for _, value := range GetTag(key) {
		checksum = checksum<<8 ^ crc16Table[byte(checksum>>8)^value]
	}
	return int(checksum % Count)
}

// GetTag returns the part of key that decides its slot.
func GetTag(key []byte) []byte {
	if start := bytes.IndexByte(key, '{'); start >= 0 {
		if length := bytes.IndexByte(key[start+1:], '}'); length > 0 {
			return key[start+1 : start+1+length]
		}
	}
	return key
}

var crc16Table = func() (table [256]uint16) {
	const polynomial = 0x1021
	for index := range table {
		remainder := uint16(index) << 8
		for range 8 {
			remainder = remainder<<1 ^ (remainder>>15)*polynomial
		}
		table[index] = remainder
	}
	return table
}()
