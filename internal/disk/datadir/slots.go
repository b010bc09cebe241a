package datadir

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
)

const (
	slotsName = "state.slots"
	slotSize  = 64 << 10
	slotCount = 4
	// blockSize is the unit in which a disk tears or loses data.
	blockSize = 4 << 10
)

// slotRecord is the contents of one slot. The highest generation is current.
type slotRecord struct {
	stateRecord
	Generation uint64 `json:"generation"`
}

// slotFile holds the state from format version 2 on, and saves it with one
// fsync, for which every vote waits.
//
// Its slots form two pairs, the even and the odd. A save overwrites one pair and
// leaves the other, which the previous save synced. So a crash may tear both new
// copies, and once the save has returned, either of them may be lost. The other
// pair is then overwritten too, without a sync, so that no damage can bring an
// old promise back once the kernel has written it.
type slotFile struct {
	handle     vfs.File
	generation uint64
}

// readSlots returns the newest valid slot.
func (l Layout) readSlots() (newest slotRecord, err error) {
	handle, err := l.FS.Open(l.join(slotsName), vfs.RandomReadsOption)
	if err != nil {
		return newest, err
	}
	defer handle.Close()
	for index := range int64(slotCount) {
		var slot slotRecord
		contents, err := fsutil.ReadRange(handle, index*slotSize, slotSize)
		if err == nil {
			err = decodeRecord(l.join(slotsName), contents, &slot)
		}
		if err != nil && !isCorrupt(err) {
			return newest, err
		}
		if slot.Generation > newest.Generation {
			newest = slot
		}
	}
	if newest.Generation == 0 {
		return newest, fmt.Errorf("read path=%s: %w", l.join(slotsName), errCorrupt)
	}
	return newest, nil
}

// createSlots atomically replaces the file with one that has record in every slot.
func (l Layout) createSlots(record stateRecord) (*slotFile, error) {
	file := &slotFile{}
	encoded, err := file.encodeNext(record)
	if err != nil {
		return nil, err
	}
	if err := fsutil.WriteFile(l.FS, l.join(slotsName), slices.Repeat(padRecord(encoded, slotSize), slotCount)); err != nil {
		return nil, err
	}
	if file.handle, err = l.FS.OpenReadWrite(l.join(slotsName), vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	return file, nil
}

func (f *slotFile) encodeNext(record stateRecord) ([]byte, error) {
	encoded, err := encodeRecord(record.State.FormatVersion, slotRecord{record, f.generation + 1})
	if err != nil {
		return nil, err
	}
	if len(encoded) > slotSize {
		return nil, fmt.Errorf("state_size=%d exceeds slot_size=%d", len(encoded), slotSize)
	}
	f.generation++
	return padRecord(encoded, blockSize), nil
}

// save must not be called again after an I/O error (D5).
func (f *slotFile) save(record stateRecord) error {
	encoded, err := f.encodeNext(record)
	if err != nil {
		return err
	}
	if err := f.writePair(f.generation, encoded); err != nil {
		return err
	}
	if err := f.handle.SyncData(); err != nil {
		return err
	}
	return f.writePair(f.generation+1, encoded)
}

func (f *slotFile) writePair(parity uint64, encoded []byte) error {
	for index := parity % 2; index < slotCount; index += 2 {
		if _, err := f.handle.WriteAt(encoded, int64(index*slotSize)); err != nil {
			return err
		}
	}
	return nil
}
