package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"
)

// A file travels as chunks: size(4) checksum(8) data(size), little-endian. The
// checksum is the XXH3-64 of the data, seeded with its offset in the file.
const (
	chunkHeaderSize = 12
	maxChunkSize    = 256 << 10
)

var errCorruptChunk = errors.New("corrupt snapshot chunk")

// sealChunk fills in the header at the start of chunk for the data after it.
func sealChunk(chunk []byte, offset int64) {
	data := chunk[chunkHeaderSize:]
	binary.LittleEndian.PutUint32(chunk, uint32(len(data)))
	binary.LittleEndian.PutUint64(chunk[4:], xxh3.HashSeed(data, uint64(offset)))
}

// readChunk reads the chunk at offset into buffer and returns its data, which
// is not empty and no longer than buffer.
func readChunk(reader io.Reader, offset int64, buffer []byte) ([]byte, error) {
	var header [chunkHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	size := int64(binary.LittleEndian.Uint32(header[:]))
	if size == 0 || size > int64(len(buffer)) {
		return nil, fmt.Errorf("%w: size=%d at offset=%d, expected 1 to %d", errCorruptChunk, size, offset, len(buffer))
	}
	data := buffer[:size]
	if _, err := io.ReadFull(reader, data); err != nil {
		return nil, err
	}
	if xxh3.HashSeed(data, uint64(offset)) != binary.LittleEndian.Uint64(header[4:]) {
		return nil, fmt.Errorf("%w: checksum mismatch at offset=%d", errCorruptChunk, offset)
	}
	return data, nil
}
