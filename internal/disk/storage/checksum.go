package storage

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/model/writeset"
)

// Checksum summarises a state. It depends only on the keys, elements and
// values, so replicas at the same GTID agree whatever their files look like.
type Checksum struct {
	// Hash is 32 hexadecimal digits.
	Hash string
	// KeyCount is the number of keys, without elements.
	KeyCount uint64
}

// digest is the sum of the 128-bit hashes of keys and elements with their
// values. Being a sum, it ignores order and supports subtraction.
type digest struct {
	High     uint64 `json:"high,string"`
	Low      uint64 `json:"low,string"`
	KeyCount uint64 `json:"key_count"`
}

func (d *digest) add(other digest) {
	var carry uint64
	d.Low, carry = bits.Add64(d.Low, other.Low, 0)
	d.High += other.High + carry
	d.KeyCount += other.KeyCount
}

func (d *digest) subtract(other digest) {
	var borrow uint64
	d.Low, borrow = bits.Sub64(d.Low, other.Low, 0)
	d.High -= other.High + borrow
	d.KeyCount -= other.KeyCount
}

func (d *digest) addKey(key, value []byte) { d.add(hashPair(key, value, 'k', 1)) }

func (d *digest) addElement(key, value []byte) { d.add(hashPair(key, value, 'e', 0)) }

func hashPair(key, value []byte, keySpace, keyCount uint64) digest {
	hash := xxh3.Hash128Seed(value, xxh3.HashSeed(key, keySpace))
	return digest{hash.Hi, hash.Lo, keyCount}
}

func (d *digest) getChecksum() Checksum {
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
func (s *Snapshot) Checksum(ctx context.Context) (Checksum, error) {
	if s.view.view == nil {
		return Checksum{}, ErrClosed
	}
	scan := checksumScan{ctx: ctx, Snapshot: s}
	for _, step := range []func() error{scan.addEntries, scan.addRecords, scan.addElements} {
		if err := step(); err != nil {
			return Checksum{}, fmt.Errorf("checksum storage at position=%s: %w", s.view.checkpoint.Position(), err)
		}
	}
	return scan.sum.getChecksum(), nil
}

type checksumScan struct {
	*Snapshot
	ctx context.Context
	sum digest
	// pointedSize is the size of the records to which runs point.
	pointedSize int64
}

func (s *checksumScan) checkInterrupt() error {
	if s.engine.isClosed.Load() {
		return ErrClosed
	}
	return s.ctx.Err()
}

func (s *checksumScan) addEntries() error {
	var shadowed digest
	defer func() { s.sum.subtract(shadowed) }()
	return s.view.visitEntries(0, func(location recordLocation, write *writeset.Write) {
		s.pointedSize += int64(location.size)
		shadowed.addKey(write.Key, write.Value)
	}, func(next entry) error {
		var write writeset.Write
		if next.isPointer() {
			s.pointedSize += int64(next.getLocation().size)
		} else if write.Decode(next.encoded); write.Kind != writeset.Delete {
			s.sum.addKey(write.Key, write.Value)
		}
		return s.checkInterrupt()
	})
}

func (s *checksumScan) addRecords() error {
	var liveSize int64
	for _, file := range s.view.disk.recordFiles {
		if err := file.scanRecords(func(write *writeset.Write) error {
			s.sum.addKey(write.Key, write.Value)
			return s.checkInterrupt()
		}); err != nil {
			return err
		}
		s.sum.subtract(file.Garbage.Digest)
		liveSize += file.Size - file.Garbage.Size
	}
	if liveSize != s.pointedSize {
		err := fmt.Errorf("%w: runs point to size=%d bytes of records, expected live_size=%d", ErrCorrupt, s.pointedSize, liveSize)
		s.engine.fail(err)
		return err
	}
	return nil
}

func (s *checksumScan) addElements() error {
	err := s.view.IterateElements(nil, nil, false, func(key, value []byte) bool {
		s.sum.addElement(key, value)
		return s.checkInterrupt() == nil
	})
	return cmp.Or(err, s.checkInterrupt())
}
