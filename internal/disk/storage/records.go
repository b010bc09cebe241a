package storage

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/writeset"
)

// firstTimedAddress starts the addresses of timedFamily, above all those of recordFamily.
const firstTimedAddress = 1 << 48

// recordLocation is the position and size of a record in the concatenation of
// all record files, without their headers.
type recordLocation struct {
	address int64
	size    int
}

// recordFileInfo is a record file's record in the catalog.
type recordFileInfo struct {
	Number uint64 `json:"number"`
	// Address is that of the first record.
	Address int64 `json:"address"`
	// Size is the length of the file's range of addresses. Until the file is
	// packed, these are its committed bytes after the header. A crash may leave more.
	Size    int64         `json:"size"`
	Garbage recordGarbage `json:"garbage"`
	// DeletedSize estimates the records that were deleted since the file was written.
	DeletedSize int64      `json:"deleted_size,omitempty"`
	Packed      packedInfo `json:"packed,omitzero"`
	// LastKeyTime is the latest among the keys of a file of timedFamily.
	LastKeyTime writeset.KeyTime `json:"last_key_time,omitempty"`
}

func (i *recordFileInfo) getFamily() family {
	if i.Address >= firstTimedAddress {
		return timedFamily
	}
	return recordFamily
}

func (i *recordFileInfo) isRemoved(timeHorizon writeset.KeyTime) bool {
	return i.getFamily() == timedFamily && i.LastKeyTime < timeHorizon
}

func (i *recordFileInfo) isPacked() bool { return i.Packed.BucketCount > 0 }

func (i *recordFileInfo) getSuffix() string {
	if i.isPacked() {
		return packedSuffix
	}
	return recordSuffix
}

func (i *recordFileInfo) getFileSize() int64 {
	if i.isPacked() {
		return i.Packed.getFileSize()
	}
	return fileHeaderSize + i.Size
}

// getSizeBefore returns the length of the file's addresses below address.
func (i *recordFileInfo) getSizeBefore(address int64) int64 {
	return min(max(address-i.Address, 0), i.Size)
}

// recordFile is an append-only file of one family's records, each followed by a
// CRC-32C. Once many of them are dead or expired, a packed file replaces it.
type recordFile struct {
	recordFileInfo
	file *dataFile
}

// recordFiles is in address order.
type recordFiles []recordFile

// findFile returns nil if the file of address has been removed.
func (r recordFiles) findFile(address int64) *recordFile {
	index := sort.Search(len(r), func(index int) bool { return r[index].Address+r[index].Size > address })
	if index == len(r) || r[index].Address > address {
		return nil
	}
	return &r[index]
}

func (r recordFiles) contains(file *recordFile) bool {
	found := r.findFile(file.Address)
	return found != nil && found.Number == file.Number
}

// isLast reports whether file is the last of its family, to which a flush may be appending.
func (r recordFiles) isLast(file *recordFile) bool {
	next := sort.Search(len(r), func(index int) bool { return r[index].Address > file.Address })
	return next == len(r) || r[next].getFamily() != file.getFamily()
}

// getSize returns the size of the files of owner.
func (r recordFiles) getSize(owner family) (size int64) {
	for index := range r {
		if r[index].getFamily() == owner {
			size += r[index].getFileSize()
		}
	}
	return size
}

// extend returns r with appended, which is a new file or a longer version of one.
func (r recordFiles) extend(appended recordFile) recordFiles {
	if known := r.findFile(appended.Address); known != nil {
		known.Size, known.LastKeyTime = appended.Size, appended.LastKeyTime
		return r
	}
	return slices.Insert(r, sort.Search(len(r), func(index int) bool { return r[index].Address > appended.Address }), appended)
}

// resolveEntry sets write to the write that source stands for. It reads the
// record of a pointer into the memory of reader.
func (r recordFiles) resolveEntry(source entry, write *writeset.Write, reader *bucketReader) error {
	if !source.isPointer() {
		source.decodeWrite(write)
		return nil
	}
	location := source.getLocation()
	file := r.findFile(location.address)
	if file == nil {
		return fmt.Errorf("%w: no file has the record at address=%d", ErrCorrupt, location.address)
	}
	if file.isPacked() {
		return file.readPacked(location.address, write, reader)
	}
	reader.data = resizeBuffer(reader.data, location.size)
	if err := file.file.readTimed(reader.data, fileHeaderSize+location.address-file.Address); err != nil {
		return err
	}
	return file.decodeRecord(location.address, reader.data, write)
}

func (f *recordFile) decodeRecord(address int64, record []byte, write *writeset.Write) error {
	size := len(record) - checksumSize
	if computeCRC(uint64(address), record[:size]) != binary.LittleEndian.Uint32(record[size:]) {
		return f.file.reportCorruption("checksum mismatch in the record at offset=%d", fileHeaderSize+address-f.Address)
	}
	write.Decode(record)
	return nil
}

type recordVisitor func(address int64, write *writeset.Write) error

// scanRecords visits every record of the file, garbage included.
func (f *recordFile) scanRecords(visit recordVisitor) error {
	if f.isPacked() {
		return f.scanPacked(visit)
	}
	_, err := f.scanAppended(f.Address, visit)
	return err
}

// scanAppended visits the records from address on of a file that is not packed.
// It returns the address at which it stopped.
func (f *recordFile) scanAppended(address int64, visit recordVisitor) (int64, error) {
	var write writeset.Write
	scanner := bufio.NewScanner(io.NewSectionReader(f.file, fileHeaderSize+address-f.Address, f.Address+f.Size-address))
	scanner.Buffer(make([]byte, min(f.Size, 1<<20)), frame.MaxPayloadSize+checksumSize+1)
	scanner.Split(func(data []byte, _ bool) (int, []byte, error) {
		if size := write.Decode(data) + checksumSize; size > checksumSize && size <= len(data) {
			return size, data[:size], nil
		}
		return 0, nil, nil
	})
	for ; scanner.Scan(); address += int64(len(scanner.Bytes())) {
		if err := f.decodeRecord(address, scanner.Bytes(), &write); err != nil {
			return address, err
		}
		if err := visit(address, &write); err != nil {
			return address, err
		}
	}
	if err := scanner.Err(); err != nil && !errors.Is(err, bufio.ErrTooLong) {
		return address, err
	}
	if address != f.Address+f.Size {
		return address, f.file.reportCorruption("invalid record at offset=%d", fileHeaderSize+address-f.Address)
	}
	return address, nil
}

// recordWriter appends to the newest record file, across flushes.
type recordWriter struct {
	store *fileStore
	// output is nil if the next record starts a new file.
	output *fileWriter
	// info describes the file of output.
	info        recordFileInfo
	nextAddress int64
}

// appendRecord appends an encoded PutRecord or PutTimedRecord.
func (w *recordWriter) appendRecord(encoded []byte, keyTime writeset.KeyTime, pacer *pacer) (location recordLocation, err error) {
	if w.output == nil {
		if w.output, err = w.store.createFile(recordSuffix, pacer); err != nil {
			return location, err
		}
		w.info = recordFileInfo{Number: w.output.number, Address: w.nextAddress}
	}
	if w.info.getFamily() == timedFamily {
		w.info.LastKeyTime = max(w.info.LastKeyTime, keyTime)
	}
	w.output.pacer = pacer
	location = recordLocation{w.nextAddress, len(encoded) + checksumSize}
	w.nextAddress += int64(location.size)
	var checksum [checksumSize]byte
	binary.LittleEndian.PutUint32(checksum[:], computeCRC(uint64(location.address), encoded))
	if err := w.output.write(encoded); err != nil {
		return location, err
	}
	return location, w.output.write(checksum[:])
}

// sync makes the appended records durable and returns their file, which the
// caller releases.
func (w *recordWriter) sync() (*recordFile, error) {
	if err := w.output.sync(); err != nil {
		return nil, err
	}
	// Records are rarely read again, and would displace the runs, which hold the balances.
	fsutil.DropPageCache(w.output.handle)
	w.output.buffer = nil // An idle engine holds no buffer.
	file, err := w.store.openFile(w.output.number, recordSuffix, w.output.size)
	if err != nil {
		return nil, err
	}
	w.info.Size = w.nextAddress - w.info.Address
	return &recordFile{w.info, file}, nil
}

// seal ends the current file, which then never changes.
func (w *recordWriter) seal() error {
	if w.output == nil {
		return nil
	}
	defer func() { w.output = nil }()
	return w.output.handle.Close()
}

func (e *Engine) sealRecordFiles() error {
	return errors.Join(e.records[recordFamily].seal(), e.records[timedFamily].seal())
}
