package datadir

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/shard"
)

// stateNames are two copies of a record, overwritten in this order. A crash
// tears at most one, and once a save returns either alone has the new record.
// At format version 1 it is the state. Later it holds only the version, and the
// state is in a slotFile.
var stateNames = [2]string{"state.0", "state.1"}

// stateFileSize is the size to which a state file is padded with newlines.
const stateFileSize = 1024

type stateRecord struct {
	State            shard.DurableState `json:"state"`
	Replacement      *replacement       `json:"replacement,omitempty"`
	IsStorageRemoved bool               `json:"is_storage_removed,omitempty"`
	// StorageEntry, unless empty, is the quarantine entry that takes the removed storage.
	StorageEntry string `json:"storage_entry,omitempty"`
}

// ReadState returns the last saved state. It needs no lock.
func (l Layout) ReadState() (shard.DurableState, error) {
	record, err := l.readCurrentRecord()
	return record.State, err
}

func (l Layout) readCurrentRecord() (stateRecord, error) {
	record, _, err := l.readValidCopy()
	if !isMissingOrCorrupt(err) && record.State.FormatVersion < shard.FormatVersion2 {
		return record, err
	}
	slot, err := l.readSlots()
	if err != nil {
		return record, err
	}
	return slot.stateRecord, nil
}

// readValidCopy returns the first valid copy of the state and its index.
func (l Layout) readValidCopy() (record stateRecord, index int, err error) {
	if err = l.readRecord(stateNames[0], &record); isMissingOrCorrupt(err) {
		index, err = 1, l.readRecord(stateNames[1], &record)
	}
	return record, index, err
}

// loadRecord reads the state and restores its redundancy.
func (d *Directory) loadRecord() error {
	record, err := d.readCurrentRecord()
	if isMissingOrCorrupt(err) {
		d.logger.Warn("every copy of the state is unreadable; taking a new incarnation", "data_directory", d.Path)
	} else if err != nil {
		return err
	}
	// A write to part of an unreadable sector would fail, so such a copy gets a new file.
	for _, name := range stateNames {
		if errors.Is(d.readRecord(name, new(stateRecord)), syscall.EIO) {
			if err := d.FS.Remove(d.join(name)); err != nil {
				return err
			}
		}
	}
	if valid, index, err := d.readValidCopy(); err == nil {
		// The last process may have died before it synced the valid copy.
		if err := d.syncStateFile(stateNames[index]); err != nil {
			return err
		}
		if err := d.writeStateFile(stateNames[1-index], valid); err != nil {
			return err
		}
	}
	return d.resetRecord(record)
}

// resetRecord is the first save of a process.
func (d *Directory) resetRecord(record stateRecord) error {
	if record.State.FormatVersion < shard.FormatVersion2 {
		// Another owner, or an interrupted change of version, may have left slots.
		if err := fsutil.RemoveAll(d.FS, d.join(slotsName)); err != nil {
			return err
		}
	}
	return d.saveRecord(record)
}

func (d *Directory) saveRecord(record stateRecord) error {
	record.State.FormatVersion = max(record.State.FormatVersion, d.record.State.FormatVersion)
	if d.saveError == nil {
		d.saveError = d.writeRecord(record)
	}
	if d.saveError != nil {
		return fmt.Errorf("save state in data_directory=%s: %w", d.Path, d.saveError)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.record = record
	return nil
}

func (d *Directory) writeRecord(record stateRecord) (err error) {
	if version := record.State.FormatVersion; version >= shard.FormatVersion2 {
		if d.slots != nil && version == d.record.State.FormatVersion {
			return d.slots.save(record)
		}
		if err := d.closeSlots(); err != nil {
			return err
		}
		if d.slots, err = d.createSlots(record); err != nil {
			return err
		}
		record = stateRecord{State: shard.DurableState{FormatVersion: version}}
	}
	for _, name := range stateNames {
		if err := d.writeStateFile(name, record); err != nil {
			return err
		}
	}
	return nil
}

func (d *Directory) closeSlots() error {
	if d.slots == nil {
		return nil
	}
	return d.slots.handle.Close()
}

func (d *Directory) writeStateFile(name string, record stateRecord) error {
	encoded, err := encodeRecord(record.State.FormatVersion, record)
	if err != nil {
		return err
	}
	encoded = padRecord(encoded, stateFileSize)
	exists, err := fsutil.Exists(d.FS, d.join(name))
	if err != nil {
		return err
	}
	if !exists {
		return fsutil.WriteFile(d.FS, d.join(name), encoded)
	}
	file, err := d.FS.OpenReadWrite(d.join(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(encoded, 0); err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

func (d *Directory) syncStateFile(name string) error {
	file, err := d.FS.Open(d.join(name))
	if err != nil {
		return err
	}
	return errors.Join(file.SyncData(), file.Close())
}
