package executor

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"iter"
	"math/bits"

	"example.com/cascade/internal/base/bulk"
)

const (
	minSlotCount = 64
	// A record is the key's size, the value's size plus one (0 for a deletion), the key and the value.
	recordHeaderSize = 8
)

var keySeed = maphash.MakeSeed()

// hashKey never returns 0, which marks an empty slot.
func hashKey(key []byte) uint32 { return uint32(maphash.Bytes(keySeed, key)) | 1<<31 }

// keyTable maps keys to their newest entries, by linear probing. Unlike a Go map
// it holds no pointers, fits the CPU cache, and lets the caller supply the hash.
// The zero keyTable is empty.
type keyTable struct {
	// slots has a length that is 0 or a power of two, and is at most half full.
	slots    []slot
	keyCount int
	// records is append-only until reset, so returned entries stay valid.
	records []byte
}

type slot struct{ hash, offset uint32 }

func (t *keyTable) getRecord(offset uint32) (key []byte, written entry) {
	record := t.records[offset:]
	keySize, valueSize := binary.LittleEndian.Uint32(record), binary.LittleEndian.Uint32(record[4:])
	key, record = record[recordHeaderSize:][:keySize], record[recordHeaderSize+keySize:]
	if valueSize > 0 {
		written = entry{record[: valueSize-1 : valueSize-1], true}
	}
	return key, written
}

// findSlot returns the slot of key and its entry, or else the empty slot that key would take.
func (t *keyTable) findSlot(hash uint32, key []byte) (*slot, entry) {
	mask := uint32(len(t.slots) - 1)
	for index := hash & mask; ; index = (index + 1) & mask {
		switch candidate := &t.slots[index]; candidate.hash {
		case 0:
			return candidate, entry{}
		case hash:
			if candidateKey, written := t.getRecord(candidate.offset); bytes.Equal(candidateKey, key) {
				return candidate, written
			}
		}
	}
}

func (t *keyTable) get(hash uint32, key []byte) (written entry, ok bool) {
	if t.keyCount == 0 {
		return entry{}, false
	}
	found, written := t.findSlot(hash, key)
	return written, found.hash != 0
}

// touchSlot reads the first slot that a lookup of hash probes.
func (t *keyTable) touchSlot(hash uint32) int {
	if len(t.slots) == 0 {
		return 0
	}
	return int(t.slots[hash&uint32(len(t.slots)-1)].offset)
}

// put copies key and written.
func (t *keyTable) put(key []byte, written entry) {
	if 2*t.keyCount >= len(t.slots) {
		t.growSlots()
	}
	hash := hashKey(key)
	found, _ := t.findSlot(hash, key)
	if found.hash == 0 {
		t.keyCount++
	}
	*found = slot{hash, uint32(len(t.records))}
	valueSize := uint32(0)
	if written.exists {
		valueSize = uint32(len(written.value)) + 1
	}
	if size := recordHeaderSize + len(key) + len(written.value); cap(t.records)-len(t.records) < size {
		t.records = bulk.Grow(t.records, len(t.records)+size)
	}
	t.records = binary.LittleEndian.AppendUint64(t.records, uint64(valueSize)<<32|uint64(len(key)))
	t.records = bulk.Append(append(t.records, key...), written.value)
}

func (t *keyTable) growSlots() {
	previous := t.slots
	t.slots = make([]slot, max(2*len(previous), minSlotCount))
	mask := uint32(len(t.slots) - 1)
	for _, moved := range previous {
		if moved.hash != 0 {
			index := moved.hash & mask
			for t.slots[index].hash != 0 {
				index = (index + 1) & mask
			}
			t.slots[index] = moved
		}
	}
}

func (t *keyTable) listEntries() iter.Seq2[[]byte, entry] {
	return func(yield func([]byte, entry) bool) {
		for _, used := range t.slots {
			if used.hash != 0 && !yield(t.getRecord(used.offset)) {
				return
			}
		}
	}
}

// reset empties the table. It keeps memory for a few times its recent contents,
// so that a steady load allocates nothing and a burst leaves nothing behind.
func (t *keyTable) reset() {
	if slotCount := max(minSlotCount, 4<<bits.Len(uint(t.keyCount))); len(t.slots) > slotCount {
		t.slots = make([]slot, slotCount)
	} else {
		clear(t.slots)
	}
	if cap(t.records) > 16*len(t.records)+maxRetainedBufferSize {
		t.records = nil
	}
	t.records, t.keyCount = t.records[:0], 0
}
