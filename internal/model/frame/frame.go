// Package frame defines the unit of replication: an immutable batch of
// transactions that is written to the log and sent down the tree unchanged.
//
// A frame is a header followed by a payload. Integers are little-endian.
//
//	offset size field
//	     0    8 chain hash: XXH3-64 of all the following bytes
//	     8    1 format version
//	     9    1 kind
//	    10    2 zero
//	    12    4 payload size
//	    16    8 chain hash of the previous frame
//	    24    8 epoch of the previous frame
//	    32    8 epoch
//	    40    8 first sequence
//	    48    8 primary's hybrid clock, Unix nanoseconds
//	    56    4 transaction count
//	    60    4 CRC-32C of bytes 8 to 59
//
// The chain hash covers the previous frame's hash, so it both detects damage
// and identifies the whole history. The CRC lets a reader trust the payload
// size before it allocates.
package frame

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/base/bulk"
	"example.com/cascade/internal/model/gtid"
)

const (
	// Version is the frame format version.
	Version = 1
	// HeaderSize is the size in bytes of a frame without payload.
	HeaderSize = 64
	// MaxPayloadSize is the largest payload in bytes.
	MaxPayloadSize = 32 << 20
)

const (
	versionOffset       = 8
	kindOffset          = 9
	payloadSizeOffset   = 12
	previousHashOffset  = 16
	previousEpochOffset = 24
	epochOffset         = 32
	firstSequenceOffset = 40
	timeOffset          = 48
	countOffset         = 56
	headerCRCOffset     = 60
)

// ErrCorrupt marks bytes that are not a valid frame.
var ErrCorrupt = errors.New("corrupt frame")

var (
	order    = binary.LittleEndian
	crcTable = crc32.MakeTable(crc32.Castagnoli)
)

// Kind says what a frame's payload holds.
type Kind uint8

const (
	// KindTransactions holds one write set for each transaction.
	KindTransactions Kind = iota + 1
	// KindEpochStart is the first frame of an epoch at format version 1. It takes one
	// sequence and writes nothing. Its payload names the primary.
	KindEpochStart
	// KindChecksum asks every replica for a checksum of its state at this
	// frame. It takes one sequence and writes nothing.
	KindChecksum
	// KindConfiguration holds a durability.Membership (A3). It starts an epoch
	// or changes the ack set. It takes one sequence and writes nothing.
	KindConfiguration
)

// Header holds the fields of a new frame that its predecessor does not imply.
type Header struct {
	Kind  Kind
	Epoch gtid.Epoch
	Count int
	Time  time.Time
}

// Frame is a valid encoded frame. It must not be modified.
type Frame []byte

// Build returns the frame that follows previous. It copies payload.
func Build(previous gtid.Position, header Header, payload []byte) Frame {
	if len(payload) > MaxPayloadSize || header.Count < 1 || header.Epoch < max(previous.Epoch, 1) {
		panic(fmt.Sprintf("build frame after %s with header=%+v and payload_size=%d", previous, header, len(payload)))
	}
	var head [HeaderSize]byte
	head[versionOffset] = Version
	head[kindOffset] = byte(header.Kind)
	order.PutUint32(head[payloadSizeOffset:], uint32(len(payload)))
	order.PutUint64(head[previousHashOffset:], previous.Hash)
	order.PutUint64(head[previousEpochOffset:], uint64(previous.Epoch))
	order.PutUint64(head[epochOffset:], uint64(header.Epoch))
	order.PutUint64(head[firstSequenceOffset:], uint64(previous.Sequence+1))
	order.PutUint64(head[timeOffset:], uint64(header.Time.UnixNano()))
	order.PutUint32(head[countOffset:], uint32(header.Count))
	order.PutUint32(head[headerCRCOffset:], computeHeaderCRC(head[:]))
	encoded := bulk.Append(append(make([]byte, 0, HeaderSize+len(payload)), head[:]...), payload)
	order.PutUint64(encoded, xxh3.Hash(encoded[versionOffset:]))
	return encoded
}

// ParseSize validates the header at the start of encoded and returns the size
// of the whole frame.
func ParseSize(encoded []byte) (int, error) {
	if len(encoded) < HeaderSize {
		return 0, fmt.Errorf("%w: size=%d is below header_size=%d", ErrCorrupt, len(encoded), HeaderSize)
	}
	if computeHeaderCRC(encoded) != order.Uint32(encoded[headerCRCOffset:]) {
		return 0, fmt.Errorf("%w: header checksum mismatch", ErrCorrupt)
	}
	if version := encoded[versionOffset]; version != Version {
		return 0, fmt.Errorf("%w: version=%d, expected %d", ErrCorrupt, version, Version)
	}
	f, payloadSize := Frame(encoded), order.Uint32(encoded[payloadSizeOffset:])
	if payloadSize > MaxPayloadSize || f.Kind() < KindTransactions || f.Kind() > KindConfiguration || f.Count() < 1 ||
		f.FirstSequence() < 1 || f.FirstSequence() > math.MaxInt64/2 || f.Epoch() < max(f.Previous().Epoch, 1) {
		return 0, fmt.Errorf("%w: header out of range: kind=%d payload_size=%d count=%d epoch=%d previous=%s",
			ErrCorrupt, f.Kind(), payloadSize, f.Count(), f.Epoch(), f.Previous())
	}
	return HeaderSize + int(payloadSize), nil
}

// Parse validates the frame at the start of encoded and returns it without
// copying. Any bytes after that frame are ignored.
func Parse(encoded []byte) (Frame, error) {
	size, err := ParseSize(encoded)
	if err != nil {
		return nil, err
	}
	if len(encoded) < size {
		return nil, fmt.Errorf("%w: size=%d is below frame_size=%d", ErrCorrupt, len(encoded), size)
	}
	f := Frame(encoded[:size:size])
	if xxh3.Hash(f[versionOffset:]) != f.Position().Hash {
		return nil, fmt.Errorf("%w: hash mismatch at gtid=%s", ErrCorrupt, f.Position().GTID)
	}
	return f, nil
}

// Read reads and validates one frame. It returns io.EOF only if the reader
// ends before the frame's first byte.
func Read(reader io.Reader) (Frame, error) {
	head := make([]byte, HeaderSize)
	if _, err := io.ReadFull(reader, head); err != nil {
		return nil, err
	}
	size, err := ParseSize(head)
	if err != nil {
		return nil, err
	}
	encoded := make([]byte, size)
	copy(encoded, head)
	if _, err := io.ReadFull(reader, encoded[HeaderSize:]); err != nil {
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		return nil, fmt.Errorf("read frame of size=%d: %w", size, err)
	}
	return Parse(encoded)
}

func computeHeaderCRC(encoded []byte) uint32 {
	return crc32.Checksum(encoded[versionOffset:headerCRCOffset], crcTable)
}

// Kind returns what the payload holds.
func (f Frame) Kind() Kind { return Kind(f[kindOffset]) }

// Epoch returns the epoch of the primary that built the frame.
func (f Frame) Epoch() gtid.Epoch { return gtid.Epoch(order.Uint64(f[epochOffset:])) }

// FirstSequence returns the sequence of the first transaction.
func (f Frame) FirstSequence() gtid.Sequence {
	return gtid.Sequence(order.Uint64(f[firstSequenceOffset:]))
}

// Count returns the number of sequences that the frame takes.
func (f Frame) Count() int { return int(order.Uint32(f[countOffset:])) }

// Time returns the primary's hybrid clock when it built the frame.
func (f Frame) Time() time.Time { return time.Unix(0, int64(order.Uint64(f[timeOffset:]))) }

// Payload returns the bytes after the header.
func (f Frame) Payload() []byte { return f[HeaderSize:] }

// Previous returns the end of the frame that must precede this one.
func (f Frame) Previous() gtid.Position {
	return gtid.Position{
		GTID: gtid.GTID{Epoch: gtid.Epoch(order.Uint64(f[previousEpochOffset:])), Sequence: f.FirstSequence() - 1},
		Hash: order.Uint64(f[previousHashOffset:]),
	}
}

// Position returns the end of the frame.
func (f Frame) Position() gtid.Position {
	return gtid.Position{
		GTID: gtid.GTID{Epoch: f.Epoch(), Sequence: f.FirstSequence() + gtid.Sequence(f.Count()) - 1},
		Hash: order.Uint64(f),
	}
}

// Extend returns the checkpoint of the log that ends with f, given the one before f.
func (f Frame) Extend(checkpoint gtid.Checkpoint) gtid.Checkpoint {
	position := f.Position()
	checkpoint.History, checkpoint.Hash = checkpoint.History.Extend(position.GTID), position.Hash
	if f.Kind() == KindConfiguration {
		// Only format version 2 has this kind and summaries, and each of its epochs holds one.
		checkpoint.History, checkpoint.Configuration = checkpoint.History.Compact(gtid.RecentEpochCount), string(f.Payload())
	}
	return checkpoint
}
