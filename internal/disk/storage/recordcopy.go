package storage

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

// Replicas hold the same records, but each in files and an order of its own. This file lets a snapshot's
// receiver build one replica's record files from the records of another's.

// RecordFile describes a record file that is not packed.
type RecordFile struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
	// Address is that of the first record.
	Address int64 `json:"address"`
	// The records have sequences from LowSequence to HighSequence. These bounds are loose, and only a hint.
	LowSequence  gtid.Sequence `json:"low_sequence"`
	HighSequence gtid.Sequence `json:"high_sequence"`
}

// MayShareRecords reports whether the files of two replicas may have a record in common.
func (f RecordFile) MayShareRecords(other RecordFile) bool {
	return (f.Address >= firstTimedAddress) == (other.Address >= firstTimedAddress) && f.LowSequence <= other.HighSequence && other.LowSequence <= f.HighSequence
}

// ListRecordFiles returns those of the export in directory, oldest first.
func ListRecordFiles(fs vfs.FS, directory string) (files []RecordFile, err error) {
	_, err = readExport(fs, directory, func(export *Engine) error {
		return export.useDisk(func(disk *diskState) error {
			// A file holds whole flushes, so any record of its neighbors bounds its sequences.
			var previousIndex [familyCount]int
			var previousSequence [familyCount]gtid.Sequence
			for index := range disk.recordFiles {
				live := &disk.recordFiles[index]
				if live.isPacked() || live.Size == 0 {
					continue
				}
				sequence, err := live.readFirstSequence()
				if err != nil {
					return err
				}
				owner := live.getFamily()
				if previousIndex[owner] > 0 {
					files[previousIndex[owner]-1].HighSequence = sequence
				}
				files = append(files, RecordFile{live.file.name, live.getFileSize(), live.Address, previousSequence[owner], disk.checkpoint.Position().Sequence})
				previousIndex[owner], previousSequence[owner] = len(files), sequence
			}
			return nil
		})
	})
	slices.SortStableFunc(files, func(a, b RecordFile) int { return cmp.Compare(a.LowSequence, b.LowSequence) })
	return files, err
}

func (f *recordFile) readFirstSequence() (sequence gtid.Sequence, err error) {
	const readSize = 4 << 10
	errFound := errors.New("found the first record")
	err = RecordFile{Name: f.file.name, Size: f.getFileSize(), Address: f.Address}.scan(f.file, readSize, false, func(_ int64, record []byte) error {
		var write writeset.Write
		write.Decode(record)
		sequence = writeset.DecodeRecordSequence(write.Value)
		return errFound
	})
	if errors.Is(err, errFound) {
		err = nil
	}
	return sequence, err
}

// RecordVisitor gets a record without its checksum, and its offset in the file. It must not keep record.
type RecordVisitor func(offset int64, record []byte) error

// Scan checks all of contents, and visits its records. Damage gives an error that wraps ErrCorrupt.
func (f RecordFile) Scan(contents io.ReaderAt, visit RecordVisitor) error {
	header := make([]byte, fileHeaderSize)
	if _, err := contents.ReadAt(header, 0); err != nil {
		return err
	}
	if string(header) != fileHeader {
		return fmt.Errorf("%w: file=%s has header=%q", ErrCorrupt, f.Name, header)
	}
	return f.scan(contents, maxReadSize, false, visit)
}

// Salvage visits the intact records of contents, which may be incomplete and have holes.
func (f RecordFile) Salvage(contents io.ReaderAt, visit RecordVisitor) error {
	return f.scan(contents, maxReadSize, true, visit)
}

func (f RecordFile) scan(contents io.ReaderAt, readSize int, skipsDamage bool, visit RecordVisitor) error {
	const maxSalvagedSize = 1 << 20
	offset := int64(fileHeaderSize)
	scanner := bufio.NewScanner(io.NewSectionReader(contents, offset, f.Size-offset))
	scanner.Buffer(make([]byte, readSize), frame.MaxPayloadSize+checksumSize+1)
	scanner.Split(func(data []byte, isAtEnd bool) (int, []byte, error) {
		for skippedSize := range data {
			rest := data[skippedSize:]
			if kind := writeset.Kind(rest[0]); kind == writeset.PutRecord || kind == writeset.PutTimedRecord {
				var write writeset.Write
				size := write.Decode(rest)
				isComplete := size > 0 && size+checksumSize <= len(rest)
				if isComplete && f.computeChecksum(offset+int64(skippedSize), rest[:size]) == binary.LittleEndian.Uint32(rest[size:]) {
					offset += int64(skippedSize + size + checksumSize)
					return skippedSize + size + checksumSize, rest[:size], nil
				}
				if !isComplete && !isAtEnd && (!skipsDamage || len(rest) < maxSalvagedSize) {
					offset += int64(skippedSize)
					return skippedSize, nil, nil
				}
			}
			if !skipsDamage {
				return 0, nil, bufio.ErrTooLong
			}
		}
		offset += int64(len(data))
		return len(data), nil, nil
	})
	for scanner.Scan() {
		if err := visit(offset-int64(len(scanner.Bytes())+checksumSize), scanner.Bytes()); err != nil {
			return err
		}
	}
	if err := scanner.Err(); err != nil && !errors.Is(err, bufio.ErrTooLong) {
		return err
	}
	if !skipsDamage && offset != f.Size {
		return fmt.Errorf("%w: file=%s has an invalid record at offset=%d", ErrCorrupt, f.Name, offset)
	}
	return nil
}

func (f RecordFile) computeChecksum(offset int64, record []byte) uint32 {
	return computeCRC(uint64(f.Address+offset-fileHeaderSize), record)
}

// AppendRecord appends to buffer the bytes that the file has from offset on, if record comes next. At offset 0 they start with the header.
func (f RecordFile) AppendRecord(buffer []byte, offset int64, record []byte) []byte {
	if offset == 0 {
		buffer, offset = append(buffer, fileHeader...), fileHeaderSize
	}
	return binary.LittleEndian.AppendUint32(append(buffer, record...), f.computeChecksum(offset, record))
}
