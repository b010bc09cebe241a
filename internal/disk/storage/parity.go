package storage

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/disk/storage/offheap"
)

// No other replica has the bytes of a run or a packed file, so each ends in parity:
// bytes that make the XOR of all the file's stripes zero. After damage that XOR
// shows which bits of a stripe are wrong, and the checksums show in which stripe.
const (
	maxParitySize = 128 << 10
	// The parity is at most 1/parityShare of a file.
	parityShare = 16
	sectorSize  = 4 << 10
)

// stripeSum is the XOR of a file's stripes. Its length, a power of two, is theirs.
type stripeSum []byte

// add adds the data at offset in the file.
func (s stripeSum) add(data []byte, offset int64) {
	for column := int(offset % int64(len(s))); len(data) > 0; column = 0 {
		data = data[subtle.XORBytes(s[column:], s[column:], data):]
	}
}

// flipBits inverts the bits of the data at offset that are set in s.
func (s stripeSum) flipBits(data []byte, offset int64) {
	for column := int(offset % int64(len(s))); len(data) > 0; column = 0 {
		data = data[subtle.XORBytes(data, data, s[column:]):]
	}
}

// computeParity returns the parity that follows fileSize bytes. It overwrites s.
func (s stripeSum) computeParity(fileSize int64) []byte {
	for len(s) > 1 && int64(len(s))*parityShare > fileSize {
		half := len(s) / 2
		s = s[:subtle.XORBytes(s, s[:half], s[half:])]
	}
	parity := make([]byte, len(s))
	s.flipBits(parity, fileSize)
	return parity
}

func (f bucketFile) verifyParity() error {
	parity := make([]byte, f.ParitySize)
	err := f.file.readAt(parity, f.getParityOffset())
	if err == nil && f.hasParity() && xxh3.Hash(parity) != f.ParityHash {
		return f.file.reportCorruption("checksum mismatch in the parity at offset=%d", f.getParityOffset())
	}
	return err
}

// parityRepair corrects a copy of a file in memory.
type parityRepair struct {
	contents []byte
	sum      stripeSum
	// [start, end) covers every correction.
	start, end int64
}

// repairFromParity corrects damage that spans up to half a stripe, and smaller
// damage to several buckets that differ in their offsets within a stripe.
func (e *Engine) repairFromParity(ctx context.Context, damaged bucketFile) error {
	if !damaged.hasParity() {
		return errors.New("an earlier release wrote the file without parity")
	}
	size := damaged.getFileSize()
	repair := parityRepair{contents: offheap.Reserve(int(size)), sum: make(stripeSum, damaged.ParitySize), start: size}
	defer offheap.Free(repair.contents)
	for offset := int64(0); offset < size && ctx.Err() == nil; offset += sectorSize {
		sector := repair.contents[offset:min(offset+sectorSize, size)]
		if err := damaged.file.readAt(sector, offset); errors.Is(err, ErrCorrupt) {
			repair.markCorrected(offset, offset+int64(len(sector)))
		} else if err != nil {
			return err
		}
		repair.sum.add(sector, offset)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := repair.correctFile(damaged.bucketLayout); err != nil || repair.start >= repair.end {
		return err
	}
	// A write to part of an unreadable sector would fail.
	start, end := repair.start&^(sectorSize-1), min((repair.end+sectorSize-1)&^(sectorSize-1), size)
	return e.overwriteDamage(damaged.file, repair.contents[start:end], start)
}

func (r *parityRepair) correctFile(layout *bucketLayout) error {
	parityOffset := layout.getParityOffset()
	err := errors.Join(
		r.correctPart(0, fileHeaderSize, func(header []byte) bool { return string(header) == fileHeader }),
		r.correctPart(layout.SummaryOffset, parityOffset, func(summary []byte) bool { return xxh3.Hash(summary) == layout.SummaryHash }),
		r.correctPart(parityOffset, layout.getFileSize(), func(parity []byte) bool { return xxh3.Hash(parity) == layout.ParityHash }))
	offsets := bucketOffsets(r.contents[layout.getOffsetsOffset():])
	for index := 0; index < layout.BucketCount && err == nil; index++ {
		err = r.correctPart(offsets.get(index), offsets.get(index+1), func(bucket []byte) bool { return layout.isBucketIntact(index, bucket) })
	}
	return err
}

// correctPart tries the wrong bits in each overlapping stripe of [start, end) until isIntact accepts that part.
func (r *parityRepair) correctPart(start, end int64, isIntact func([]byte) bool) error {
	if isIntact(r.contents[start:end]) {
		return nil
	}
	stripeSize := int64(len(r.sum))
	for stripeStart := start - stripeSize/2; stripeStart < end; stripeStart += max(stripeSize/2, 1) {
		trialStart, trialEnd := max(stripeStart, start), min(stripeStart+stripeSize, end)
		if r.sum.flipBits(r.contents[trialStart:trialEnd], trialStart); isIntact(r.contents[start:end]) {
			r.markCorrected(trialStart, trialEnd)
			return nil
		}
		r.sum.flipBits(r.contents[trialStart:trialEnd], trialStart)
	}
	return fmt.Errorf("parity_size=%d cannot correct the damage between offset=%d and offset=%d", stripeSize, start, end)
}

func (r *parityRepair) markCorrected(start, end int64) {
	r.start, r.end = min(r.start, start), max(r.end, end)
}
