package storage

import (
	"errors"
	"slices"

	"example.com/cascade/internal/model/writeset"
)

// These two scans together visit every key, without the random read that ScanKeys needs for each record.

// ScanValues is ScanKeys for the keys that are no records. It examines the hashes from cursor up to next.
func (e *Engine) ScanValues(cursor uint64, count int, visit func(key, value []byte)) (next uint64, err error) {
	current, err := e.acquireView()
	if err != nil {
		return 0, err
	}
	defer current.release()
	source := recordFamily
	if current.disk.areValuesSeparate() {
		source = valueFamily
	}
	var write writeset.Write
	var previousHash uint64
	err = current.mergeFamily(source, hashRange{cursor, allHashes.last}, nil, func(candidate entry) error {
		if count--; count < 0 && candidate.hash != previousHash { // Keys with equal hashes cannot be split between calls.
			next = candidate.hash
			return errScanComplete
		}
		if previousHash = candidate.hash; candidate.getKind() == writeset.Put {
			candidate.decodeWrite(&write)
			visit(write.Key, write.Value)
		}
		return nil
	})
	if errors.Is(err, errScanComplete) {
		err = nil
	}
	return next, err
}

// ScanRecords visits the flushed records in about size bytes of the record files, from address on, and may include deleted and expired ones.
// A scan starts at 0, and continues with next until that is 0. An address is valid only in this engine.
func (e *Engine) ScanRecords(address, size int64, visit func(writeset.Write)) (next int64, err error) {
	current, err := e.acquireView()
	if err != nil {
		return 0, err
	}
	defer current.release()
	files := current.disk.recordFiles
	index := slices.IndexFunc(files, func(file recordFile) bool { return file.Address+file.Size > address })
	if index < 0 {
		return 0, nil
	}
	file := &files[index]
	first := max(address, file.Address)
	next = min(first+size, file.Address+file.Size)
	visitRecord := func(recordAddress int64, write *writeset.Write) error {
		if recordAddress >= next {
			next = recordAddress
			return errScanComplete
		}
		if recordAddress >= first && write.Kind != digestKind {
			visit(*write)
		}
		return nil
	}
	if file.isPacked() {
		err = file.scanPackedRange(first, next, visitRecord)
	} else if end, scanErr := file.scanAppended(first, visitRecord); scanErr == nil {
		next = end
	} else {
		err = scanErr
	}
	if errors.Is(err, errScanComplete) {
		err = nil
	}
	return next, err
}

// scanPackedRange visits the buckets that cover the addresses from first up to end.
func (f *recordFile) scanPackedRange(first, end int64, visit recordVisitor) error {
	var reader bucketReader
	firstIndex, lastIndex := int((first-f.Address)/packedBucketSpan), int((end-1-f.Address)/packedBucketSpan)
	for buckets := f.getBuckets(); firstIndex <= lastIndex; firstIndex += buckets.getMaxReadCount() {
		if err := reader.visitBuckets(buckets, firstIndex, min(buckets.getMaxReadCount(), lastIndex+1-firstIndex), f.newPackedVisitor(visit)); err != nil {
			return err
		}
	}
	return nil
}
