package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"syscall"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/base/bulk"
	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

// A segment file is a header followed by records. Integers are little-endian.
//
//	header:       magic(8) checksum(8) version(4) history_size(4) number(8)
//	              previous_number(8) base_hash(8) history(history_size)
//	version 2:    that header, block_size(8), zeros up to a multiple of block_size,
//	              and two blocks for the intent record
//	frame record: tag(8) frame
//	sync marker:  magic(8) tag(8)
//
// history is the GTID set as text, then a newline and the configuration if there is one.
// A tag binds a record to one offset of one segment number. Numbers are never
// reused, so a misdirected write or a stale block is never a valid record.
const (
	formatVersion = 1
	// intentFormatVersion is that of a segment with an intent record.
	intentFormatVersion = 2
	segmentSuffix       = ".log"
	headerMagic         = "CSCD-LOG"
	markerMagic         = "CSCDSYNC"

	checksumOffset     = 8
	versionOffset      = 16
	historySizeOffset  = 20
	numberOffset       = 24
	previousOffset     = 32
	baseHashOffset     = 40
	fixedHeaderSize    = 48
	maxHistorySize     = 16 << 20
	blockSizeFieldSize = 8

	tagSize    = 8
	markerSize = len(markerMagic) + tagSize
)

var order = binary.LittleEndian

// errShortRecord means that the bytes end inside a record.
var errShortRecord = fmt.Errorf("%w: incomplete record", ErrCorrupt)

// markUnreadable makes the error of a read wrap ErrCorrupt if the disk has lost the data.
func markUnreadable(data []byte, err error) ([]byte, error) {
	if errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return data, err
}

// segmentNumber orders segments by creation, from 1.
type segmentNumber uint64

func (n segmentNumber) formatName() string { return fmt.Sprintf("%012d%s", uint64(n), segmentSuffix) }

func parseSegmentName(name string) (segmentNumber, bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 63)
	return segmentNumber(number), err == nil && number > 0 && segmentNumber(number).formatName() == name
}

// header describes where a segment attaches to the log.
type header struct {
	number segmentNumber
	// previous is the segment whose frames end at base, or 0 for none. Frames
	// that it holds after base were truncated.
	previous segmentNumber
	// base is the log before the segment's first frame.
	base gtid.Checkpoint
	// blockSize is 0 unless the segment has an intent record.
	blockSize int64
}

// getRecordsOffset returns the offset of the first record, given the size of the header's fields.
func (h header) getRecordsOffset(fieldsSize int) int64 {
	if h.blockSize == 0 {
		return int64(fieldsSize)
	}
	return ((int64(fieldsSize)+h.blockSize-1)/h.blockSize + intentCopyCount) * h.blockSize
}

func (h header) encode() []byte {
	history := h.base.History.String()
	if h.base.Configuration != "" {
		history += "\n" + h.base.Configuration
	}
	encoded := append(make([]byte, fixedHeaderSize, fixedHeaderSize+len(history)), history...)
	copy(encoded, headerMagic)
	order.PutUint32(encoded[versionOffset:], formatVersion)
	order.PutUint32(encoded[historySizeOffset:], uint32(len(history)))
	order.PutUint64(encoded[numberOffset:], uint64(h.number))
	order.PutUint64(encoded[previousOffset:], uint64(h.previous))
	order.PutUint64(encoded[baseHashOffset:], h.base.Hash)
	if h.blockSize > 0 {
		order.PutUint32(encoded[versionOffset:], intentFormatVersion)
		encoded = order.AppendUint64(encoded, uint64(h.blockSize))
	}
	order.PutUint64(encoded[checksumOffset:], xxh3.Hash(encoded[versionOffset:]))
	return append(encoded, make([]byte, h.getRecordsOffset(len(encoded))-int64(len(encoded)))...)
}

// readHeader returns the header of segment number and its encoded size. The
// error wraps ErrCorrupt if the file has no valid header for that number.
func readHeader(file io.ReaderAt, number segmentNumber) (header, int64, error) {
	encoded, err := markUnreadable(fsutil.ReadRange(file, 0, fixedHeaderSize))
	if err != nil {
		return header{}, 0, err
	}
	if len(encoded) < fixedHeaderSize || !bytes.HasPrefix(encoded, []byte(headerMagic)) ||
		order.Uint32(encoded[historySizeOffset:]) > maxHistorySize {
		return header{}, 0, fmt.Errorf("%w: no header", ErrCorrupt)
	}
	version, historySize := order.Uint32(encoded[versionOffset:]), int(order.Uint32(encoded[historySizeOffset:]))
	restSize := historySize
	if version == intentFormatVersion {
		restSize += blockSizeFieldSize
	}
	rest, err := markUnreadable(fsutil.ReadRange(file, fixedHeaderSize, restSize))
	if err != nil {
		return header{}, 0, err
	}
	encoded = append(encoded, rest...)
	if len(rest) < restSize || xxh3.Hash(encoded[versionOffset:]) != order.Uint64(encoded[checksumOffset:]) {
		return header{}, 0, fmt.Errorf("%w: header checksum mismatch", ErrCorrupt)
	}
	if version != formatVersion && version != intentFormatVersion {
		return header{}, 0, fmt.Errorf("unsupported log format version=%d, expected %d or %d", version, formatVersion, intentFormatVersion)
	}
	parsed := header{
		number:   segmentNumber(order.Uint64(encoded[numberOffset:])),
		previous: segmentNumber(order.Uint64(encoded[previousOffset:])),
		base:     gtid.Checkpoint{Hash: order.Uint64(encoded[baseHashOffset:])},
	}
	if parsed.number != number {
		return header{}, 0, fmt.Errorf("%w: header has number=%d, expected %d", ErrCorrupt, parsed.number, number)
	}
	if version == intentFormatVersion {
		parsed.blockSize = int64(order.Uint64(rest[historySize:]))
	}
	history, configuration, _ := bytes.Cut(rest[:historySize], []byte("\n"))
	parsed.base.Configuration = string(configuration)
	if err := parsed.base.History.UnmarshalText(history); err != nil {
		return header{}, 0, errors.Join(ErrCorrupt, err)
	}
	return parsed, parsed.getRecordsOffset(len(encoded)), nil
}

// location is a record boundary in a segment file.
type location struct {
	number segmentNumber
	offset int64
	// position is the end of the last frame before offset.
	position gtid.Position
}

func (l *location) computeTag(frameHash uint64) uint64 {
	var input [24]byte
	order.PutUint64(input[0:], uint64(l.number))
	order.PutUint64(input[8:], uint64(l.offset))
	order.PutUint64(input[16:], frameHash)
	return xxh3.Hash(input[:])
}

// appendFrame appends the record of f at l to buffer, and advances l.
func (l *location) appendFrame(buffer []byte, f frame.Frame) []byte {
	l.position = f.Position()
	buffer = bulk.Append(order.AppendUint64(buffer, l.computeTag(l.position.Hash)), f)
	l.offset += int64(tagSize + len(f))
	return buffer
}

// appendMarker appends a sync marker at l to buffer, and advances l. A marker
// is written only once all bytes before it are durable.
func (l *location) appendMarker(buffer []byte) []byte {
	buffer = order.AppendUint64(append(buffer, markerMagic...), l.computeTag(0))
	l.offset += int64(markerSize)
	return buffer
}

func (l *location) isMarker(data []byte) bool {
	return len(data) >= markerSize && string(data[:len(markerMagic)]) == markerMagic &&
		order.Uint64(data[len(markerMagic):]) == l.computeTag(0)
}

// parseFrame skips the markers at the start of data, which holds the file's
// bytes from l, and returns the next frame and the bytes after it. It advances
// l past whatever is valid.
func (l *location) parseFrame(data []byte) (f frame.Frame, rest []byte, err error) {
	for l.isMarker(data) {
		data = data[markerSize:]
		l.offset += int64(markerSize)
	}
	if len(data) < measureRecord(data) {
		return nil, data, errShortRecord
	}
	if f, err = frame.Parse(data[tagSize:]); err != nil {
		return nil, data, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if order.Uint64(data) != l.computeTag(f.Position().Hash) || f.Previous() != l.position {
		return nil, data, fmt.Errorf("%w: frame at %s is not the successor of %s", ErrCorrupt, f.Position(), l.position)
	}
	l.offset += int64(tagSize + len(f))
	l.position = f.Position()
	return f, data[tagSize+len(f):], nil
}

// measureRecord returns how many bytes are needed to validate the frame record
// at the start of data.
func measureRecord(data []byte) int {
	if len(data) >= tagSize {
		if size, err := frame.ParseSize(data[tagSize:]); err == nil {
			return tagSize + size
		}
	}
	return tagSize + frame.HeaderSize
}

// containsMarker reports whether data, the file's bytes from l, holds a sync
// marker at any offset.
func (l *location) containsMarker(data []byte) bool {
	for start := 0; ; start++ {
		index := bytes.Index(data[start:], []byte(markerMagic))
		if index < 0 {
			return false
		}
		start += index
		if candidate := (location{number: l.number, offset: l.offset + int64(start)}); candidate.isMarker(data[start:]) {
			return true
		}
	}
}
