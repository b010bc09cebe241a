package datadir

import (
	"fmt"
	"strconv"
	"strings"

	"example.com/cascade/internal/base/fsutil"
)

// The kinds of quarantine entries, which are named NUMBER-KIND.
const (
	kindErrant  = "errant"
	kindCorrupt = "corrupt"
	kindForeign = "foreign"
)

// replacement is the durable intent to replace the log and the storage. Each of
// its two phases, retiring the old data and installing the new, is idempotent.
type replacement struct {
	// Keep lists the subdirectories to move to QuarantineEntry, not remove.
	Keep            []string `json:"keep,omitempty"`
	QuarantineEntry string   `json:"quarantine_entry,omitempty"`
	IsRetired       bool     `json:"is_retired"`
	Install         bool     `json:"install"`
	// keepsIncarnation affects only the state that is saved with the intent, so it is not stored.
	keepsIncarnation bool
}

var dataNames = []string{logName, storageName}

// InstallStaging replaces the log and the storage, which must be closed, with
// the complete snapshot in StagingPath. It first clears Incarnation and Errant,
// unless the node has merely fallen behind and saved SnapshotFrom (D2). After a
// crash, Open finishes the rest. With keepLogForAudit, the old log moves to
// quarantine, where ListErrantLogs finds it (T4).
func (d *Directory) InstallStaging(keepLogForAudit bool) error {
	for _, name := range dataNames {
		if _, err := d.FS.Stat(d.join(stagingName, name)); err != nil {
			return fmt.Errorf("install snapshot in data_directory=%s: %w", d.Path, err)
		}
	}
	if keepLogForAudit {
		return d.replaceData(replacement{Install: true, Keep: []string{logName}}, kindErrant)
	}
	return d.replaceData(replacement{Install: true}, "")
}

// InstallStagedSuccessor is InstallStaging for a complete snapshot that holds every frame of the node's
// undamaged log that is or can be committed. The node therefore keeps its incarnation (D2).
func (d *Directory) InstallStagedSuccessor() error {
	return d.replaceData(replacement{Install: true, keepsIncarnation: true}, "")
}

// Quarantine is InstallStaging with nothing to install: it moves the log and
// the storage to quarantine and leaves the node empty.
func (d *Directory) Quarantine(reason string) error {
	d.logger.Error("moving log and storage to quarantine", "data_directory", d.Path, "reason", reason)
	return d.replaceData(replacement{Keep: dataNames}, kindCorrupt)
}

// ListErrantLogs returns the directories of the logs kept for audit, oldest
// first. It needs no lock.
func (l Layout) ListErrantLogs() ([]string, error) { return l.listQuarantinedLogs(kindErrant) }

// ListCorruptLogs is ListErrantLogs for Quarantine. A directory does not exist if only storage was quarantined.
func (l Layout) ListCorruptLogs() ([]string, error) { return l.listQuarantinedLogs(kindCorrupt) }

func (l Layout) listQuarantinedLogs(kind string) (paths []string, err error) {
	entries, err := fsutil.ListSorted(l.FS, l.join(quarantineName))
	for _, entry := range entries {
		if strings.HasSuffix(entry, "-"+kind) {
			paths = append(paths, l.join(quarantineName, entry, logName))
		}
	}
	return paths, err
}

func (d *Directory) replaceData(intent replacement, kind string) (err error) {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	if len(intent.Keep) > 0 {
		if intent.QuarantineEntry, err = d.chooseQuarantineEntry(kind); err != nil {
			return err
		}
	}
	state := d.record.State
	state.UnsealedFrom = 0
	state.SealsLog = state.SealsLog && intent.Install // Otherwise the next start must create a log.
	if !intent.Install || state.Errant || state.SnapshotFrom == 0 && !intent.keepsIncarnation {
		state.Incarnation, state.Errant = "", false
	}
	if err = d.saveRecord(stateRecord{State: state, Replacement: &intent}); err == nil {
		err = d.finishReplacement()
	}
	if err != nil {
		return fmt.Errorf("replace log and storage in data_directory=%s: %w", d.Path, err)
	}
	return nil
}

func (d *Directory) finishReplacement() error {
	if d.record.Replacement == nil {
		return nil
	}
	intent := *d.record.Replacement
	if !intent.IsRetired {
		if err := d.move(intent.Keep, d.Path, d.join(quarantineName, intent.QuarantineEntry)); err != nil {
			return err
		}
		for _, name := range dataNames {
			if err := fsutil.RemoveAll(d.FS, d.join(name)); err != nil {
				return err
			}
		}
		intent.IsRetired = true
		if err := d.saveRecord(stateRecord{State: d.record.State, Replacement: &intent}); err != nil {
			return err
		}
	}
	if intent.Install {
		if err := d.move(dataNames, d.StagingPath(), d.Path); err != nil {
			return err
		}
		if err := fsutil.RemoveAll(d.FS, d.StagingPath()); err != nil {
			return err
		}
	}
	return d.saveRecord(stateRecord{State: d.record.State})
}

// quarantineForeignData moves everything that a node writes to quarantine. The
// identity moves last, so that a crash leaves the remainder foreign.
func (d *Directory) quarantineForeignData(owner Identity) error {
	names := []string{logName, storageName, discardName, stagingName, exportsName}
	hasData := false
	for _, name := range names {
		exists, err := fsutil.Exists(d.FS, d.join(name))
		if err != nil {
			return err
		}
		hasData = hasData || exists
	}
	if !hasData {
		return nil
	}
	entry, err := d.chooseQuarantineEntry(kindForeign)
	if err != nil {
		return err
	}
	target := d.join(quarantineName, entry)
	d.logger.Error("data directory belongs to another cluster or shard, or has no valid identity; moving its contents to quarantine",
		"data_directory", d.Path, "recorded_cluster", owner.ClusterID, "recorded_shard", owner.Shard, "quarantine", target)
	return d.move(append(names, stateNames[0], stateNames[1], slotsName, identityName), d.Path, target)
}

// move durably moves those of names that exist in the source directory. A name
// that target already has was moved before a crash.
func (d *Directory) move(names []string, source, target string) error {
	for _, name := range names {
		sourcePath, targetPath := d.FS.PathJoin(source, name), d.FS.PathJoin(target, name)
		exists, err := fsutil.Exists(d.FS, sourcePath)
		if err != nil {
			return err
		}
		if !exists {
			continue
		}
		if err := fsutil.CreateDirectory(d.FS, target); err != nil {
			return err
		}
		isMoved, err := fsutil.Exists(d.FS, targetPath)
		if err == nil && !isMoved {
			err = fsutil.Rename(d.FS, sourcePath, targetPath)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *Directory) chooseQuarantineEntry(kind string) (string, error) {
	entries, err := fsutil.ListSorted(d.FS, d.join(quarantineName))
	highest := 0
	for _, entry := range entries {
		numberText, _, _ := strings.Cut(entry, "-")
		if number, err := strconv.Atoi(numberText); err == nil {
			highest = max(highest, number)
		}
	}
	return fmt.Sprintf("%06d-%s", highest+1, kind), err
}
