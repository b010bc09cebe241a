package storage

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

// Checksum summarises a state. It depends only on the keys, elements,
// values and digests, so replicas at the same GTID agree whatever their files look like.
type Checksum struct {
	// Hash is 32 hexadecimal digits.
	Hash string
	// KeyCount is the number of keys, without elements.
	KeyCount uint64
}

// hashSum is the sum of the 128-bit hashes of keys and elements with their
// values. Being a sum, it ignores order and supports subtraction.
type hashSum struct {
	High     uint64 `json:"high,string"`
	Low      uint64 `json:"low,string"`
	KeyCount uint64 `json:"key_count"`
}

func (d *hashSum) add(other hashSum) {
	var carry uint64
	d.Low, carry = bits.Add64(d.Low, other.Low, 0)
	d.High += other.High + carry
	d.KeyCount += other.KeyCount
}

func (d *hashSum) subtract(other hashSum) {
	var borrow uint64
	d.Low, borrow = bits.Sub64(d.Low, other.Low, 0)
	d.High -= other.High + borrow
	d.KeyCount -= other.KeyCount
}

func (d *hashSum) addKey(key, value []byte) { d.add(hashPair(key, value, 'k', 1)) }

func (d *hashSum) addElement(key, value []byte) { d.add(hashPair(key, value, 'e', 0)) }

// addStored adds a write as a file holds it, whether or not it has expired.
func (d *hashSum) addStored(write *writeset.Write) { d.addWrite(write, 0) }

// addWrite adds a write as a reader at horizon sees it.
func (d *hashSum) addWrite(write *writeset.Write, horizon gtid.Sequence) {
	if isExpired(write, horizon) {
		fingerprint := getFingerprint(write)
		d.add(hashPair(fingerprint[:], nil, 'f', 0))
	} else if write.Kind != writeset.Delete {
		d.addKey(write.Key, write.Value)
	}
}

func hashPair(key, value []byte, keySpace, keyCount uint64) hashSum {
	hash := xxh3.Hash128Seed(value, xxh3.HashSeed(key, keySpace))
	return hashSum{hash.Hi, hash.Lo, keyCount}
}

func (d *hashSum) getChecksum() Checksum {
	return Checksum{fmt.Sprintf("%016x%016x", d.High, d.Low), d.KeyCount}
}

// Snapshot is the state at one frame boundary, for long scans. While it is
// open it keeps that state's memtables and files, beyond the memory budget.
type Snapshot struct {
	engine *Engine
	view   pinnedView
}

// NewSnapshot captures the current state in constant time.
func (e *Engine) NewSnapshot() (*Snapshot, error) {
	current, err := e.acquireView()
	if err != nil {
		return nil, err
	}
	return &Snapshot{e, current}, nil
}

// Close releases the snapshot, which must not be in use.
func (s *Snapshot) Close() error {
	if s.view.view == nil {
		return ErrClosed
	}
	s.view.release()
	s.view = pinnedView{}
	return nil
}

// Checksum reads and verifies the whole snapshot.
//
// Following pointers would cost a random read for each payment. Instead it
// adds every record file sequentially and subtracts the records that are dead.
// It returns ErrCorrupt if a lookup would miss a key that it has counted.
func (s *Snapshot) Checksum(ctx context.Context) (Checksum, error) {
	if s.view.view == nil {
		return Checksum{}, ErrClosed
	}
	scan := checksumScan{ctx: ctx, Snapshot: s, sum: hashSum{High: uint64(s.view.horizons.Sequence), Low: uint64(s.view.horizons.Time)}}
	scan.index = newIndexCheck(s.view.view)
	for _, step := range []func() error{scan.checkRuns, scan.addRecords, scan.addEntries, scan.checkPointers, scan.addElements} {
		if err := step(); err != nil {
			return Checksum{}, fmt.Errorf("checksum storage at position=%s: %w", s.view.checkpoint.Position(), err)
		}
	}
	return scan.sum.getChecksum(), nil
}

type checksumScan struct {
	*Snapshot
	ctx   context.Context
	sum   hashSum
	index indexCheck
	// pointedSize is the size of the records of recordFamily to which runs point.
	pointedSize int64
	visitCount  int
	yielder     wakeup.Yielder
}

func (s *checksumScan) checkInterrupt() error {
	if s.visitCount++; s.visitCount%yieldCheckInterval != 1 {
		return nil
	}
	s.yielder.YieldIfDue()
	if s.engine.isClosed.Load() {
		return ErrClosed
	}
	return s.ctx.Err()
}

// hashRecord returns what the record at address adds to the sum, unless it is dead.
func (s *checksumScan) hashRecord(address int64, write *writeset.Write) (sum hashSum) {
	// The fingerprint of a timed record has no time, but the entry of its deletion counts for it.
	if address < firstTimedAddress || write.Kind != digestKind && getKeyTime(write.Key) >= s.view.horizons.Time {
		sum.addWrite(write, s.view.horizons.Sequence)
	}
	return sum
}

func (s *checksumScan) countPointer(location recordLocation) {
	if location.address < firstTimedAddress {
		s.pointedSize += int64(location.size)
	}
}

func (s *checksumScan) addEntries() error {
	horizon := s.view.horizons.Sequence
	return s.view.visitEntries(allHashes, func(location recordLocation, write *writeset.Write) {
		s.countPointer(location)
		s.index.addShadowed(location, write)
		s.sum.subtract(s.hashRecord(location.address, write))
	}, func(next entry) error {
		var write writeset.Write
		if next.isPointer() {
			s.countPointer(next.getLocation())
			s.index.addPointer(next)
		} else {
			next.decodeWrite(&write)
			s.sum.addWrite(&write, horizon)
		}
		// The hash is half of a digest. A pointer does not say whether it has expired.
		if owner := getFamily(next.getKind()); owner == timedFamily || owner == recordFamily && (horizon > 0 || isExpired(&write, 0)) {
			s.sum.add(hashSum{Low: next.hash})
		}
		return s.checkInterrupt()
	})
}

func (s *checksumScan) checkRuns() error {
	for _, source := range s.view.disk.runs {
		if err := s.index.checkRun(source, s.checkInterrupt); err != nil {
			return err
		}
	}
	return nil
}

func (s *checksumScan) addRecords() error {
	for _, file := range s.view.disk.recordFiles {
		if err := s.addRecordFile(&file); err != nil {
			return err
		}
	}
	return nil
}

func (s *checksumScan) checkPointers() error {
	var liveSize int64
	for _, file := range s.view.disk.recordFiles {
		if file.getFamily() == recordFamily {
			liveSize += file.Size - file.Garbage.Size - file.Packed.DroppedSize
		}
	}
	err := s.index.compareSums()
	if liveSize != s.pointedSize {
		err = fmt.Errorf("%w: runs point to size=%d bytes of records, expected live_size=%d", ErrCorrupt, s.pointedSize, liveSize)
	}
	if err != nil {
		s.engine.files.reportCatalogDamage(err)
	}
	return err
}

func (s *checksumScan) addRecordFile(file *recordFile) (err error) {
	var dead addressSet
	if file.Garbage.Size > 0 {
		if dead, err = s.view.disk.findDeadRecords(s.ctx, file, nil, s.view.hasher); err != nil {
			return err
		}
	}
	// The sum of the garbage has each dead record as it is stored, even if it has since expired.
	s.sum.subtract(file.Garbage.Sum)
	s.index.startFile()
	return file.scanRecords(func(address int64, write *writeset.Write) error {
		if dead.contains(address) {
			s.sum.addStored(write)
			return s.checkInterrupt()
		}
		s.sum.add(s.hashRecord(address, write))
		return cmp.Or(s.index.addRecord(file, address, write), s.checkInterrupt())
	})
}

func (s *checksumScan) addElements() (interruption error) {
	err := s.view.IterateElements(nil, nil, false, func(key, value []byte) bool {
		s.sum.addElement(key, value)
		interruption = s.checkInterrupt()
		return interruption == nil
	})
	return cmp.Or(err, interruption)
}
