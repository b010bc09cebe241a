package cleanup

import (
	"math"
	"math/bits"

	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/command"
)

// Storage lists keys in hash order, and a memtable takes quadratic time for writes in that order (journal/split-cleanup.md).
// So both scans take small blocks of neighbours, and visit the blocks in bit-reversed order, which covers all hashes evenly from the start.

const (
	// A block has about blockKeyCount values, or that many foreign records within maxBlockSize bytes.
	blockKeyCount = 8
	maxBlockSize  = 4 << 10
	// One step reads at most maxBlockCount blocks, or indexes indexedSize bytes of a record file.
	maxBlockCount = 256
	indexedSize   = 1 << 20
	// sampleCount values show how many there are.
	sampleCount = 64 * blockKeyCount
	// The cursor of the values is the number of visited blocks, above bitCountSize bits for the logarithm of their total.
	bitCountSize = 6
	maxBitCount  = 40
)

// recordScan is of no use to another node, which starts again.
type recordScan struct {
	isFlushed bool
	// address is where the index of the present file continues, and foreignCount counts the foreign records before it.
	address      int64
	foreignCount int
	// blocks has the ranges of addresses in that file. Once isIndexed is set, visitedCount of the next power of two are done.
	blocks       [][2]int64
	isIndexed    bool
	visitedCount uint64
}

// scan adds to j.pending. After an error it repeats the same block, whose deletions may then be repeated too.
func (j *Job) scan() (err error) {
	phase := j.scanned.Phase
	for count := 0; count < maxBlockCount && len(j.pending) < maxDeletionCount-2*blockKeyCount && j.scanned.Phase == phase && err == nil; count++ {
		switch {
		case phase == command.CleanupValues:
			err = j.scanValueBlock()
		case j.records.isIndexed:
			err = j.scanRecordBlock()
		default:
			return j.indexRecords()
		}
	}
	return err
}

func (j *Job) scanValueBlock() error {
	index, bitCount := j.scanned.Cursor>>bitCountSize, int(j.scanned.Cursor%(1<<bitCountSize))
	if index == 0 {
		end, err := j.storage.ScanValues(0, math.MaxUint64, sampleCount, func(_, _ []byte) {})
		if err != nil {
			return err
		}
		if bitCount = 0; end != 0 {
			bitCount = min(bits.LeadingZeros64(end/(sampleCount/blockKeyCount)), maxBitCount)
		}
	}
	first := bits.Reverse64(index)
	if _, err := j.storage.ScanValues(first, first|math.MaxUint64>>bitCount, math.MaxInt, func(key, value []byte) {
		j.addWrite(0, writeset.Write{Kind: writeset.Put, Key: key, Value: value})
	}); err != nil {
		return err
	}
	if j.scanned.Cursor = (index+1)<<bitCountSize | uint64(bitCount); index+1 == 1<<bitCount {
		j.scanned = command.CleanupProgress{Phase: command.CleanupRecords}
	}
	return nil
}

// indexRecords divides the next part of the present record file into blocks.
func (j *Job) indexRecords() error {
	s := &j.records
	if !s.isFlushed { // The scan covers only files.
		if err := j.storage.Flush(); err != nil {
			return err
		}
		s.isFlushed = true
	}
	next, isFileEnd, err := j.storage.ScanRecords(s.address, indexedSize, func(address int64, write writeset.Write) {
		if !command.IsForeignKey(j.ownership, write.Key) {
			return
		}
		last := len(s.blocks) - 1
		if last >= 0 && (address < s.blocks[last][1] || s.foreignCount%blockKeyCount != 0 && address-s.blocks[last][0] < maxBlockSize) {
			s.blocks[last][1] = max(s.blocks[last][1], address+1)
		} else {
			s.blocks = append(s.blocks, [2]int64{address, address + 1})
		}
		s.foreignCount++
	})
	if err != nil {
		return err
	}
	if s.address, s.isIndexed = next, isFileEnd && len(s.blocks) > 0; next == 0 && !s.isIndexed {
		j.scanned.Phase = command.CleanupDone
	}
	return nil
}

func (j *Job) scanRecordBlock() error {
	s := &j.records
	bitCount := bits.Len(uint(len(s.blocks) - 1))
	if index := bits.Reverse64(s.visitedCount) >> (64 - bitCount); index < uint64(len(s.blocks)) {
		if _, _, err := j.storage.ScanRecords(s.blocks[index][0], s.blocks[index][1]-s.blocks[index][0], j.addWrite); err != nil {
			return err
		}
	}
	if s.visitedCount++; s.visitedCount == 1<<bitCount {
		*s = recordScan{isFlushed: true, address: s.address}
	}
	return nil
}

func (j *Job) addWrite(_ int64, write writeset.Write) {
	if deletion, found := command.FindDeletion(j.ownership, write); found {
		j.pending = append(j.pending, deletion)
	}
}
