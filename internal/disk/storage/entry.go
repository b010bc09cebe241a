package storage

import (
	"encoding/binary"

	"example.com/cascade/internal/model/writeset"
)

// A pointer stands for a record in a run. It omits the key, so that compaction
// moves 17 bytes for a typical payment:
//
//	pointerKind (1 byte), hash (8), address (6), size (uvarint)
//
// A digest stands for an expired key:
//
//	digestKind (1 byte), hash (8), fingerprint (8)
const (
	digestSize           = pointerAddressOffset + fingerprintSize
	pointerKind          = 0xff
	pointerAddressOffset = 9
	pointerSizeOffset    = 15
)

// entry is the newest state of one key in a memtable or a run: a write in the
// encoding of package writeset, a pointer or a digest.
type entry struct {
	hash    uint64
	encoded []byte
}

func (e entry) isPointer() bool { return e.encoded[0] == pointerKind }

func (e entry) hasKind(kind writeset.Kind) bool { return e.encoded[0] == byte(kind) }

// getLocation decodes a pointer.
func (e entry) getLocation() recordLocation {
	size, _ := binary.Uvarint(e.encoded[pointerSizeOffset:])
	address := binary.LittleEndian.Uint64(e.encoded[pointerSizeOffset-8:]) >> 16
	return recordLocation{int64(address), int(size)}
}

func appendPointer(buffer []byte, hash uint64, location recordLocation) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint64(append(buffer, pointerKind), hash)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(location.address))
	return binary.AppendUvarint(buffer[:start+pointerSizeOffset], uint64(location.size))
}

func appendDigest(buffer []byte, hash uint64, fingerprint fingerprint) []byte {
	return append(binary.LittleEndian.AppendUint64(append(buffer, byte(digestKind)), hash), fingerprint[:]...)
}

// decodeWrite decodes an entry that is not a pointer.
func (e entry) decodeWrite(write *writeset.Write) {
	if e.hasKind(digestKind) {
		*write = writeset.Write{Kind: digestKind, Key: e.encoded[digestSize-fingerprintSize:]}
	} else {
		write.Decode(e.encoded)
	}
}

// decodeEntry splits the first entry from bytes whose checksum has been verified.
func decodeEntry(encoded []byte, hasher keyHasher) (first entry, remaining []byte) {
	size := digestSize
	switch encoded[0] {
	case pointerKind:
		_, size = binary.Uvarint(encoded[pointerSizeOffset:])
		size += pointerSizeOffset
	case byte(digestKind):
	default:
		var write writeset.Write
		size = write.Decode(encoded)
		return entry{hasher.hashKey(write.Key), encoded[:size]}, encoded[size:]
	}
	return entry{binary.LittleEndian.Uint64(encoded[1:pointerAddressOffset]), encoded[:size]}, encoded[size:]
}
