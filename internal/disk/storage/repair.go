package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

// FindRecord serves another replica's Repair. It returns the encoded record
// that the only key with hash had at sequence, or nil if it cannot be sure of that.
func (e *Engine) FindRecord(hash uint64, sequence gtid.Sequence) (record []byte, err error) {
	current, err := e.acquireView()
	if err != nil {
		return nil, err
	}
	defer current.release()
	var write writeset.Write
	var reader bucketReader
	keyCount := 0
	err = current.visitEntries(hashRange{hash, hash}, nil, func(next entry) error {
		keyCount++
		return current.disk.recordFiles.resolveEntry(next, &write, &reader)
	})
	if err != nil || keyCount != 1 || write.Kind != writeset.PutRecord && write.Kind != writeset.PutTimedRecord ||
		current.sequence < sequence || writeset.DecodeRecordSequence(write.Value) > sequence {
		return nil, err
	}
	return write.Append(nil), nil
}

// RecordSource returns the result of FindRecord on any other replica, or nil.
type RecordSource func(ctx context.Context, hash uint64, sequence gtid.Sequence) []byte

// Repair overwrites damage in place: in runs and packed files from their parity, and
// in record files with the copies that source yields. After an error, damage remains,
// and a snapshot must replace the directory.
func (e *Engine) Repair(ctx context.Context, source RecordSource) error {
	return e.useDisk(func(disk *diskState) (err error) {
		for _, live := range disk.runs {
			err = errors.Join(err, live.file.clearDamage(func() error { return e.repairFromParity(ctx, live.getBuckets()) }))
		}
		for _, live := range disk.recordFiles {
			err = errors.Join(err, live.file.clearDamage(func() error {
				if live.isPacked() {
					return e.repairFromParity(ctx, live.getBuckets())
				}
				job := recordRepair{engine: e, disk: disk, file: &live, hasher: e.options.tuning.keyHasher, source: source}
				return job.repairFile(ctx)
			}))
		}
		if damage := e.files.catalogDamage.Load(); damage != nil {
			return *damage
		} else if err != nil {
			return err
		}
		return e.changeDisk(func(next *diskContents, _ *pebble.Batch) error {
			next.blockedNodes = nil
			return nil
		})
	})
}

// clearDamage calls repair if the file is damaged.
func (f *dataFile) clearDamage(repair func() error) error {
	if f.getDamage() == nil {
		return nil
	}
	if err := repair(); err != nil {
		return fmt.Errorf("repair storage file=%s: %w", f.name, err)
	}
	f.damage.Store(nil)
	return nil
}

// recordRepair restores the records of one file. A record has the same bytes on every replica.
type recordRepair struct {
	engine *Engine
	disk   *diskState
	file   *recordFile
	hasher keyHasher
	source RecordSource
}

func (r *recordRepair) repairFile(ctx context.Context) error {
	if err := r.file.file.verifySize(r.file.getFileSize()); err != nil {
		return err
	}
	if r.file.file.isReadableAt(0) && r.file.file.verifyHeader() != nil {
		if err := r.engine.overwriteDamage(r.file.file, []byte(fileHeader), 0); err != nil {
			return err
		}
	}
	// address follows the last intact record, whose key has previousHash.
	address, previousHash := r.file.Address, uint64(0)
	for repairedAddress := int64(-1); ; repairedAddress = address {
		var err error
		address, err = r.file.scanAppended(address, func(_ int64, write *writeset.Write) error {
			previousHash = r.hasher.hashKey(write.Key)
			return ctx.Err()
		})
		if !errors.Is(err, ErrCorrupt) || address == repairedAddress {
			return err
		}
		if err := r.restoreRecords(ctx, address, previousHash); err != nil {
			return err
		}
	}
}

// restoreRecords overwrites the record at address. A write to part of an unreadable
// sector would fail, so it includes the following records up to a readable one.
func (r *recordRepair) restoreRecords(ctx context.Context, address int64, previousHash uint64) error {
	var data []byte
	if address == r.file.Address {
		data = []byte(fileHeader)
	}
	offset := fileHeaderSize + address - r.file.Address - int64(len(data))
	for {
		record, hash, err := r.fetchRecord(ctx, address, previousHash)
		if err != nil {
			return err
		}
		data, address, previousHash = append(data, record...), address+int64(len(record)), hash
		if end := offset + int64(len(data)); end >= r.file.getFileSize() || r.file.file.isReadableAt(end-1) {
			return r.engine.overwriteDamage(r.file.file, data, offset)
		}
	}
}

// fetchRecord returns the stored form of the record at address, and the hash of its key.
func (r *recordRepair) fetchRecord(ctx context.Context, address int64, previousHash uint64) ([]byte, uint64, error) {
	pointer, owner, err := r.findPointer(ctx, address, previousHash)
	if err != nil {
		return nil, 0, err
	}
	// A run holds the newest state of each of its keys at its sequence.
	record := r.source(ctx, pointer.hash, owner.Sequence)
	var write writeset.Write
	if len(record) != pointer.getLocation().size-checksumSize || write.Decode(record) != len(record) || r.hasher.hashKey(write.Key) != pointer.hash {
		return nil, 0, fmt.Errorf("no other replica has the record with hash=%016x at address=%d", pointer.hash, address)
	}
	return binary.LittleEndian.AppendUint32(record, computeCRC(uint64(address), record)), pointer.hash, nil
}

var errFound = errors.New("the search has ended")

// findPointer searches the runs for the pointer to address. A flush appends
// records in hash order, so the search ends soon after previousHash.
func (r *recordRepair) findPointer(ctx context.Context, address int64, previousHash uint64) (pointer entry, owner *run, err error) {
	visit := func(next entry) error {
		if pointer = next; next.isPointer() && !next.isRemoved(r.disk.horizons.Time) && next.getLocation().address == address {
			return errFound
		}
		return ctx.Err()
	}
	for _, hashes := range []hashRange{{previousHash, allHashes.last}, {0, previousHash}} {
		for runs, hashes := range r.disk.trees[r.file.getFamily()].iteratePaths(hashes) {
			for _, owner := range runs {
				if err := visitCursor(newRunCursor(owner, hashes, r.hasher), visit); errors.Is(err, errFound) {
					return pointer, owner, nil
				} else if err != nil {
					return entry{}, nil, err
				}
			}
		}
	}
	return entry{}, nil, fmt.Errorf("no run points to address=%d", address)
}

// overwriteDamage durably replaces bytes of file, and so of its links in exports.
func (e *Engine) overwriteDamage(file *dataFile, data []byte, offset int64) error {
	e.commitLock <- struct{}{} // Excludes Export.
	defer func() { <-e.commitLock }()
	e.unchangedExports.Clear()
	e.files.repairCount.Add(1)
	handle, err := e.files.fs.OpenReadWrite(e.files.getPath(file.name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = handle.WriteAt(data, offset); err == nil {
		err = handle.SyncData()
	}
	return errors.Join(err, handle.Close())
}
