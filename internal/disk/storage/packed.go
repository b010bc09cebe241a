package storage

import (
	"encoding/binary"
	"math/bits"

	"example.com/cascade/internal/model/writeset"
)

// packedBucketSpan is the range of addresses that one bucket covers.
const packedBucketSpan = 8 << 10

// packedInfo describes a record file that has been rewritten without its dead
// records, and with only the fingerprints of its expired ones. Records keep
// their addresses, so no pointer changes. The entries of a bucket are:
//
//	address within the bucket's span (uvarint), then a PutRecord write
//	address within the bucket's span (uvarint), digestKind (1 byte), fingerprint (8)
type packedInfo struct {
	bucketLayout
	// DroppedSize is the original size of the records that were left out.
	DroppedSize int64 `json:"dropped_size"`
	// ExpiredSize is the length of the leading addresses that had all expired.
	ExpiredSize int64 `json:"expired_size"`
}

// getPackingOverhead returns the size of the parity that a file gains when it is first packed.
// Its bucket offsets take about what it saves on checksums.
func (f *recordFile) getPackingOverhead() int64 {
	if f.isPacked() {
		return 0
	}
	return min(int64(1)<<bits.Len64(uint64(f.Size/parityShare))/2, maxParitySize)
}

func (f *recordFile) getBuckets() bucketFile { return bucketFile{&f.Packed.bucketLayout, f.file, nil} }

// addPacked adds the record at offset from the file's first address.
func (w *bucketWriter) addPacked(offset int64, write *writeset.Write, isExpired bool) error {
	if err := w.endBuckets(int(offset / packedBucketSpan)); err != nil {
		return err
	}
	w.bucket = binary.AppendUvarint(w.bucket, uint64(offset%packedBucketSpan))
	if isExpired {
		fingerprint := getFingerprint(write)
		w.bucket = append(append(w.bucket, byte(digestKind)), fingerprint[:]...)
	} else {
		w.bucket = write.Append(w.bucket)
	}
	return nil
}

// decodePacked splits the first entry from bytes whose checksum has been verified.
func decodePacked(encoded []byte, write *writeset.Write) (bucketOffset int64, remaining []byte) {
	offset, size := binary.Uvarint(encoded)
	if encoded = encoded[size:]; encoded[0] == byte(digestKind) {
		*write = writeset.Write{Kind: digestKind, Key: encoded[1 : 1+fingerprintSize]}
		return int64(offset), encoded[1+fingerprintSize:]
	}
	return int64(offset), encoded[write.Decode(encoded):]
}

func (f *recordFile) readPacked(address int64, write *writeset.Write, reader *bucketReader) error {
	offset := address - f.Address
	encoded, err := reader.readBuckets(f.getBuckets(), int(offset/packedBucketSpan), 1)
	if err != nil {
		return err
	}
	for len(encoded) > 0 {
		var bucketOffset int64
		if bucketOffset, encoded = decodePacked(encoded, write); bucketOffset == offset%packedBucketSpan {
			return nil
		}
	}
	return f.file.reportContradiction("no record has address=%d", address)
}

func (f *recordFile) scanPacked(visit recordVisitor) error {
	return f.getBuckets().scanBuckets(f.newPackedVisitor(visit))
}

// newPackedVisitor returns a visitor of buckets that visits their records.
func (f *recordFile) newPackedVisitor(visit recordVisitor) func(index int, encoded []byte) error {
	var write writeset.Write
	return func(index int, encoded []byte) (err error) {
		for len(encoded) > 0 && err == nil {
			var bucketOffset int64
			bucketOffset, encoded = decodePacked(encoded, &write)
			err = visit(f.Address+int64(index)*packedBucketSpan+bucketOffset, &write)
		}
		return err
	}
}
