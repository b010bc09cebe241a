package wal

import "bytes"

// isTornTail reports whether a crash explains why the newest segment has no
// valid record at end. data holds the file's bytes from there. Any other
// invalid record may have been synced, and so counts as damage (D2).
func (l *Log) isTornTail(end location, data []byte, synced syncPoint) bool {
	if end.containsMarker(data) {
		return false
	}
	if end.number > synced.number {
		// The segment never had a frame, or the first release wrote it. That
		// recycled its files, so unwritten sectors may hold anything.
		return true
	}
	return end.offset >= synced.offset && end.position.Sequence >= synced.durableSequence && hasUnwrittenSector(data, end.offset, l.options.SectorSize)
}

// hasUnwrittenSector reports whether a part of the record at the start of data,
// which is at offset in its file, never reached the disk. A sector is written
// atomically, and a segment starts out as zeros. So that part is beyond the end
// of the file, or is zero up to the end of a sector.
func hasUnwrittenSector(data []byte, offset, sectorSize int64) bool {
	// A marker's magic is written with the batch before it, and its tag later.
	if rest, isMarker := bytes.CutPrefix(data, []byte(markerMagic)); isMarker {
		data, offset = rest, offset+int64(len(markerMagic))
	}
	recordSize, dataSize := int64(measureRecord(data)), int64(len(data))
	if dataSize < recordSize {
		return true
	}
	for start := int64(0); start < recordSize; {
		end := min(start+sectorSize-(offset+start)%sectorSize, dataSize)
		if len(bytes.TrimLeft(data[start:end], "\x00")) == 0 {
			return true
		}
		start = end
	}
	return false
}
