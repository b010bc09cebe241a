package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/zeebo/xxh3"
)

// A file travels as chunks: size(4) checksum(8) data(size), little-endian. The
// checksum is the XXH3-64 of the data, seeded with its offset in the file.
const (
	chunkHeaderSize = 12
	maxChunkSize    = 256 << 10
	// A donor that has no data yet sends keepAliveHeader at this interval. Only the requests that format version 4 lacks can get one.
	keepAliveInterval = stallTimeout / 5
)

var keepAliveHeader = [chunkHeaderSize]byte{0xff, 0xff, 0xff, 0xff}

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
	header := keepAliveHeader
	for header == keepAliveHeader {
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return nil, err
		}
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

// chunkWriter sends a stream of unknown size as chunks.
type chunkWriter struct {
	stream    *stream
	bandwidth *budget
	// chunk holds a header and the data from offset on.
	chunk  []byte
	offset int64
	sentAt time.Time
	// callCount lets keepAlive read the clock rarely.
	callCount int
}

func newChunkWriter(response *stream, bandwidth *budget) *chunkWriter {
	return &chunkWriter{stream: response, bandwidth: bandwidth, chunk: make([]byte, chunkHeaderSize, chunkHeaderSize+maxChunkSize), sentAt: time.Now()}
}

func (w *chunkWriter) write(data []byte) error {
	for len(data) > 0 {
		size := min(len(data), cap(w.chunk)-len(w.chunk))
		if w.chunk, data = append(w.chunk, data[:size]...), data[size:]; len(w.chunk) == cap(w.chunk) {
			if err := w.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *chunkWriter) flush() error {
	chunk := w.chunk
	if len(chunk) == chunkHeaderSize {
		return nil
	}
	sealChunk(chunk, w.offset)
	w.chunk, w.offset, w.sentAt = chunk[:chunkHeaderSize], w.offset+int64(len(chunk)-chunkHeaderSize), time.Now()
	return w.stream.send(chunk, w.bandwidth)
}

// keepAlive keeps the receiver from taking a long scan without output for a stall.
func (w *chunkWriter) keepAlive() error {
	const callsPerCheck = 16
	if w.callCount++; w.callCount%callsPerCheck != 0 || time.Since(w.sentAt) < keepAliveInterval {
		return nil
	}
	w.sentAt = time.Now()
	return w.stream.sendKeepAlive()
}

// chunkReader reads the verified data of a chunkWriter.
type chunkReader struct {
	body         io.Reader
	offset       int64
	buffer, data []byte
}

func (r *chunkReader) Read(output []byte) (size int, err error) {
	if len(r.data) == 0 {
		if r.data, err = readChunk(r.body, r.offset, r.buffer); err != nil {
			return 0, err
		}
		r.offset += int64(len(r.data))
	}
	size = copy(output, r.data)
	r.data = r.data[size:]
	return size, nil
}
