package storage

import (
	"encoding/binary"

	"example.com/cascade/internal/model/writeset"
)

// A pointer stands for a record in a run, and a digest for an expired key. They
// omit the key, so that compaction moves about 20 bytes for a payment:
//
//	pointerKind (1 byte), hash (8), address (6), size (uvarint)
//	timedPointerKind (1 byte), hash (8), key time (6), size (uvarint), address - firstTimedAddress (uvarint)
//	digestKind (1 byte), hash (8), fingerprint (8)
//	timedDigestKind (1 byte), hash (8), key time (6), fingerprint (8)
const (
	pointerKind      writeset.Kind = 0xff
	digestKind       writeset.Kind = 0xfe
	timedPointerKind writeset.Kind = 0xfd
	timedDigestKind  writeset.Kind = 0xfc

	hashEndOffset     = 9
	pointerSizeOffset = hashEndOffset + 6
	digestSize        = hashEndOffset + fingerprintSize
	timedDigestSize   = pointerSizeOffset + fingerprintSize
)

// entry is the newest state of one key in a memtable or a run: a write in the
// encoding of package writeset, a pointer or a digest.
type entry struct {
	hash    uint64
	encoded []byte
}

func (e entry) getKind() writeset.Kind { return writeset.Kind(e.encoded[0]) }

func (e entry) hasKind(kind writeset.Kind) bool { return e.getKind() == kind }

func (e entry) isPointer() bool { return e.hasKind(pointerKind) || e.hasKind(timedPointerKind) }

func (e entry) isDigest() bool { return e.hasKind(digestKind) || e.hasKind(timedDigestKind) }

// isDeletion reports whether the entry lets a compaction drop an older one that is larger.
func (e entry) isDeletion() bool {
	return e.hasKind(writeset.Delete) || e.isDigest() || e.hasKind(writeset.ExpireTimedRecord)
}

// isRemoved reports whether timeHorizon has made the entry's key absent. The file
// of such a pointer may no longer exist.
func (e entry) isRemoved(timeHorizon writeset.KeyTime) bool {
	switch {
	case e.hasKind(timedPointerKind), e.hasKind(timedDigestKind):
		return writeset.KeyTime(e.getFixedField()) < timeHorizon
	case getFamily(e.getKind()) == timedFamily:
		var write writeset.Write
		e.decodeWrite(&write)
		return getKeyTime(write.Key) < timeHorizon
	default:
		return false
	}
}

// getFixedField returns the six bytes that follow the hash of a pointer or a timed digest.
func (e entry) getFixedField() int64 {
	return int64(binary.LittleEndian.Uint64(e.encoded[pointerSizeOffset-8:]) >> 16)
}

// getLocation decodes a pointer.
func (e entry) getLocation() recordLocation {
	size, sizeLength := binary.Uvarint(e.encoded[pointerSizeOffset:])
	if e.hasKind(pointerKind) {
		return recordLocation{e.getFixedField(), int(size)}
	}
	offset, _ := binary.Uvarint(e.encoded[pointerSizeOffset+sizeLength:])
	return recordLocation{firstTimedAddress + int64(offset), int(size)}
}

func appendPointer(buffer []byte, hash uint64, keyTime writeset.KeyTime, location recordLocation) []byte {
	kind, fixedField, start := pointerKind, location.address, len(buffer)
	if location.address >= firstTimedAddress {
		kind, fixedField = timedPointerKind, int64(keyTime)
	}
	buffer = binary.LittleEndian.AppendUint64(append(buffer, byte(kind)), hash)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(fixedField))
	if buffer = binary.AppendUvarint(buffer[:start+pointerSizeOffset], uint64(location.size)); kind == pointerKind {
		return buffer
	}
	return binary.AppendUvarint(buffer, uint64(location.address-firstTimedAddress))
}

func appendDigest(buffer []byte, hash uint64, fingerprint fingerprint) []byte {
	return append(binary.LittleEndian.AppendUint64(append(buffer, byte(digestKind)), hash), fingerprint[:]...)
}

func appendTimedDigest(buffer []byte, hash uint64, keyTime writeset.KeyTime, fingerprint fingerprint) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint64(append(buffer, byte(timedDigestKind)), hash)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(keyTime))
	return append(buffer[:start+pointerSizeOffset], fingerprint[:]...)
}

// decodeWrite decodes an entry that is not a pointer. A digest gives a write of
// digestKind whose Key is the fingerprint.
func (e entry) decodeWrite(write *writeset.Write) {
	if e.isDigest() {
		*write = writeset.Write{Kind: digestKind, Key: e.encoded[len(e.encoded)-fingerprintSize:]}
	} else {
		write.Decode(e.encoded)
	}
}

// decodeEntry splits the first entry from bytes whose checksum has been verified.
func decodeEntry(encoded []byte, hasher keyHasher) (first entry, remaining []byte) {
	size := digestSize
	switch writeset.Kind(encoded[0]) {
	case pointerKind:
		size = skipUvarint(encoded, pointerSizeOffset)
	case timedPointerKind:
		size = skipUvarint(encoded, skipUvarint(encoded, pointerSizeOffset))
	case digestKind:
	case timedDigestKind:
		size = timedDigestSize
	default:
		var write writeset.Write
		size = write.Decode(encoded)
		return entry{hasher.hashKey(write.Key), encoded[:size]}, encoded[size:]
	}
	return entry{binary.LittleEndian.Uint64(encoded[1:hashEndOffset]), encoded[:size]}, encoded[size:]
}

func skipUvarint(encoded []byte, offset int) (end int) {
	_, size := binary.Uvarint(encoded[offset:])
	return offset + size
}
