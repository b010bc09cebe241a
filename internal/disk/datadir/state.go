package datadir

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/shard"
)

// stateNames are two copies of the state, overwritten in this order. A crash
// tears at most one, and once a save returns either alone has the new state.
// Unlike a rename, an overwrite commits no file system metadata, which keeps
// the fence of a failover short.
var stateNames = [2]string{"state.0", "state.1"}

// stateFileSize is the size to which a state file is padded with newlines.
const stateFileSize = 1024

type stateRecord struct {
	State       shard.DurableState `json:"state"`
	Replacement *replacement       `json:"replacement,omitempty"`
}

// ReadState returns the last saved state. It needs no lock.
func (l Layout) ReadState() (shard.DurableState, error) {
	record, _, err := l.readValidCopy()
	return record.State, err
}

// readValidCopy returns the first valid copy of the state and its index.
func (l Layout) readValidCopy() (record stateRecord, index int, err error) {
	if err = l.readRecord(stateNames[0], &record); isMissingOrCorrupt(err) {
		index, err = 1, l.readRecord(stateNames[1], &record)
	}
	return record, index, err
}

// loadRecord reads the first valid copy and rewrites the other from it.
func (d *Directory) loadRecord() error {
	record, index, err := d.readValidCopy()
	if isMissingOrCorrupt(err) {
		d.logger.Warn("both state files are unreadable; taking a new incarnation", "data_directory", d.Path)
		return d.saveRecord(stateRecord{})
	}
	if err != nil {
		return err
	}
	d.record = record
	// The last process may have died before it synced the valid copy.
	if err := d.syncStateFile(stateNames[index]); err != nil {
		return err
	}
	return d.writeStateFile(stateNames[1-index], record)
}

func (d *Directory) saveRecord(record stateRecord) error {
	record.State.FormatVersion = max(record.State.FormatVersion, d.record.State.FormatVersion)
	for _, name := range stateNames {
		if err := d.writeStateFile(name, record); err != nil {
			return fmt.Errorf("save state to path=%s: %w", d.join(name), err)
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.record = record
	return nil
}

func (d *Directory) writeStateFile(name string, record stateRecord) error {
	encoded, err := encodeRecord(record.State.FormatVersion, record)
	if err != nil {
		return err
	}
	encoded = append(encoded, bytes.Repeat([]byte("\n"), max(stateFileSize-len(encoded), 0))...)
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
