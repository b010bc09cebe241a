package replayguard

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.com/cascade/internal/base/wakeup"
)

const (
	slotSize     = 8
	maxSlotCount = 4 << 20
	// growthSize is how many bytes of the file are allocated at a time.
	growthSize = 64 << 10
	// activeBit is set in every Digest. A dormant slot lacks it, and ends with the process.
	activeBit         = 1
	lockRetryInterval = 5 * time.Millisecond
)

// slot is an index of a table.
type slot int32

const noSlot slot = -1

// table is an array of digests. A slot that is zero holds none. If the array is a mapped
// file, it outlives a killed process. The zero value is an empty table in memory.
type table struct {
	file *os.File
	// data has the length of the file. Touching an unallocated page of a full file system would end the process.
	data      []byte
	slotCount int
	freeSlots []slot
}

// openTable waits until ctx ends for the process that holds the file at path.
func openTable(ctx context.Context, path string) (_ table, err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return table{}, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("open path=%s: %w", path, err), file.Close())
		}
	}()
	descriptor := int(file.Fd())
	for unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB) != nil {
		if !wakeup.Sleep(ctx, lockRetryInterval) {
			return table{}, errors.New("another process holds the file's lock")
		}
	}
	var status unix.Stat_t
	if err := unix.Fstat(descriptor, &status); err != nil {
		return table{}, err
	}
	if int(status.Uid) != os.Geteuid() || status.Size > maxSlotCount*slotSize {
		return table{}, fmt.Errorf("the file has owner=%d and size=%d, expected %d and at most %d", status.Uid, status.Size, os.Geteuid(), maxSlotCount*slotSize)
	}
	mapping, err := unix.Mmap(descriptor, 0, maxSlotCount*slotSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return table{}, err
	}
	t := table{file: file, slotCount: int(status.Size) / slotSize}
	t.data = mapping[:t.slotCount*slotSize]
	for index := range slot(t.slotCount) {
		if t.data[index*slotSize]&activeBit == 0 {
			t.freeSlot(index)
		}
	}
	return t, nil
}

// close empties the file unless it holds a digest.
func (t *table) close() (err error) {
	if t.file == nil {
		return nil
	}
	if t.countUsed() == 0 {
		err = t.file.Truncate(0)
	}
	return errors.Join(err, unix.Munmap(t.data[:cap(t.data)]), t.file.Close())
}

func (t *table) countUsed() int { return t.slotCount - len(t.freeSlots) }

// allocateSlot returns noSlot if the table cannot grow.
func (t *table) allocateSlot(digest Digest) slot {
	allocated := slot(t.slotCount)
	if last := len(t.freeSlots) - 1; last >= 0 {
		allocated, t.freeSlots = t.freeSlots[last], t.freeSlots[:last]
	} else if t.slotCount*slotSize < len(t.data) || t.tryGrow() {
		t.slotCount++
	} else {
		return noSlot
	}
	binary.LittleEndian.PutUint64(t.data[allocated*slotSize:], uint64(digest))
	return allocated
}

func (t *table) tryGrow() bool {
	zeros := make([]byte, min(growthSize, maxSlotCount*slotSize-len(t.data)))
	if t.file == nil {
		t.data = append(t.data, zeros...)
	} else if _, err := t.file.WriteAt(zeros, int64(len(t.data))); err == nil {
		t.data = t.data[:len(t.data)+len(zeros)]
	}
	return t.slotCount*slotSize < len(t.data)
}

func (t *table) freeSlot(index slot) {
	binary.LittleEndian.PutUint64(t.data[index*slotSize:], 0)
	t.freeSlots = append(t.freeSlots, index)
}

func (t *table) markDormant(index slot) { t.data[index*slotSize] &^= activeBit }

// getDigest returns 0 for a free slot.
func (t *table) getDigest(index slot) Digest {
	if stored := binary.LittleEndian.Uint64(t.data[index*slotSize:]); stored != 0 {
		return Digest(stored | activeBit)
	}
	return 0
}
