package datadir

import (
	"fmt"
	"strings"

	"example.com/cascade/internal/base/fsutil"
)

// RemoveStorage makes room for a snapshot on a disk that cannot hold two copies.
// It keeps the log and the state. The storage must be closed, and must not be
// opened while IsStorageRemoved.
func (d *Directory) RemoveStorage() error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	if err := d.finishStorageQuarantine(); err != nil { // A crash may have interrupted it.
		return err
	}
	if err := d.saveRecord(stateRecord{State: d.record.State, IsStorageRemoved: true}); err != nil {
		return err
	}
	for _, name := range []string{storageName, exportsName} {
		if err := fsutil.RemoveAll(d.FS, d.join(name)); err != nil {
			return fmt.Errorf("remove path=%s: %w", d.join(name), err)
		}
	}
	return nil
}

// QuarantineStorage is RemoveStorage for damaged storage, which it moves to quarantine.
// Storage holds only committed data, so the node keeps its incarnation (D2).
func (d *Directory) QuarantineStorage(reason string) error {
	d.logger.Error("moving storage to quarantine", "data_directory", d.Path, "reason", reason)
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	entry, err := d.chooseQuarantineEntry(kindCorrupt)
	if err != nil {
		return err
	}
	if err := d.saveRecord(stateRecord{State: d.record.State, IsStorageRemoved: true, StorageEntry: entry}); err != nil {
		return err
	}
	return d.finishStorageQuarantine()
}

func (d *Directory) finishStorageQuarantine() error {
	if d.record.StorageEntry == "" {
		return nil
	}
	return d.move([]string{storageName}, d.Path, d.join(quarantineName, d.record.StorageEntry))
}

// IsStorageRemoved is true from RemoveStorage until a snapshot is installed, across restarts.
func (d *Directory) IsStorageRemoved() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.record.IsStorageRemoved
}

// InstallStagedStorage replaces only the storage with that of the complete
// snapshot in StagingPath. The node keeps its log, and so its incarnation.
func (d *Directory) InstallStagedStorage() error {
	if err := d.RemoveStorage(); err != nil {
		return err
	}
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	if err := fsutil.Rename(d.FS, d.join(stagingName, storageName), d.StoragePath()); err != nil {
		return fmt.Errorf("install storage in data_directory=%s: %w", d.Path, err)
	}
	if err := d.saveRecord(stateRecord{State: d.record.State}); err != nil {
		return err
	}
	return fsutil.RemoveAll(d.FS, d.StagingPath())
}

// RemoveQuarantinedStorage removes the storage that Quarantine has kept. It
// holds only committed data, which a snapshot replaces. The logs stay.
func (d *Directory) RemoveQuarantinedStorage() error {
	entries, err := fsutil.ListSorted(d.FS, d.join(quarantineName))
	for _, entry := range entries {
		if err == nil && strings.HasSuffix(entry, "-"+kindCorrupt) {
			err = fsutil.RemoveAll(d.FS, d.join(quarantineName, entry, storageName))
		}
	}
	return err
}

// RemoveStaging removes what an abandoned snapshot has left.
func (d *Directory) RemoveStaging() error {
	if exists, err := fsutil.Exists(d.FS, d.StagingPath()); !exists {
		return err
	}
	return fsutil.RemoveAll(d.FS, d.StagingPath())
}
