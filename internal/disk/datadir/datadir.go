// Package datadir manages a node's data directory: its lock, its identity, the
// protocol's durable state, and the replacement of its data by a snapshot.
//
//	lock            held by the running node
//	identity        cluster, shard, node, machine and this file's fingerprint
//	state.*         copies of the protocol's durable state
//	assignment      the shard of a spare node
//	log/ storage/   the replication log and the storage engine
//	discard/        truncated frames (F6)
//	staging/        a snapshot being received, with its own log/ and storage/
//	exports/        snapshots being sent
//	forwarded/      links to the files of a snapshot that is being passed on
//	quarantine/     foreign, corrupt and errant data, kept for an operator
package datadir

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/shard"
)

const (
	lockName       = "lock"
	identityName   = "identity"
	logName        = "log"
	storageName    = "storage"
	discardName    = "discard"
	stagingName    = "staging"
	exportsName    = "exports"
	forwardedName  = "forwarded"
	quarantineName = "quarantine"
)

// Layout names the parts of a data directory, or of its staging directory or
// one of its quarantine entries, which are laid out alike.
type Layout struct {
	FS   vfs.FS
	Path string
}

// LogPath returns the directory of the replication log.
func (l Layout) LogPath() string { return l.join(logName) }

// StoragePath returns the directory of the storage engine.
func (l Layout) StoragePath() string { return l.join(storageName) }

// DiscardPath returns the directory of truncated frames.
func (l Layout) DiscardPath() string { return l.join(discardName) }

// StagingPath returns the directory that receives a snapshot.
func (l Layout) StagingPath() string { return l.join(stagingName) }

// ExportsPath returns the directory of the snapshots being sent.
func (l Layout) ExportsPath() string { return l.join(exportsName) }

// ForwardedPath returns the directory of the snapshot being passed on.
func (l Layout) ForwardedPath() string { return l.join(forwardedName) }

func (l Layout) join(names ...string) string {
	return l.FS.PathJoin(append([]string{l.Path}, names...)...)
}

// Options names a data directory and the node that must own it.
type Options struct {
	FS        vfs.FS
	Path      string
	ClusterID string
	Shard     int
	NodeID    string
	// MachineID, unless empty, replaces the machine's own IDs on FS.
	MachineID string
	// StoppedMachineIDs is an operator's statement that those machines no longer run the node. It clears an equal MovedFrom (D12).
	StoppedMachineIDs string
	Logger            *slog.Logger
}

// Directory is a locked data directory. It is safe for concurrent use.
type Directory struct {
	Layout
	// MachineID identifies the machine that has opened the directory, or is empty.
	MachineID string
	logger    *slog.Logger
	lock      io.Closer

	// writeMutex serializes changes; mutex guards record and is not held during I/O.
	writeMutex sync.Mutex
	mutex      sync.Mutex
	record     stateRecord
	// slots is nil before format version 2.
	slots *slotFile
	// saveError fails every later save, which could overwrite the last synced copy.
	saveError error
}

// Open locks the directory at options.Path, creating it if needed. It moves
// the data of another cluster or shard to quarantine, clears the incarnation if
// the directory is a copy or another node's (D2), and finishes an interrupted
// InstallStaging or Quarantine.
func Open(options Options) (*Directory, error) {
	d := &Directory{Layout: Layout{options.FS, options.Path}, logger: options.Logger}
	if d.logger == nil {
		d.logger = slog.New(slog.DiscardHandler)
	}
	err := fsutil.CreateDirectory(d.FS, d.Path)
	if err != nil {
		return nil, fmt.Errorf("create data_directory=%s: %w", d.Path, err)
	}
	if d.lock, err = d.FS.Lock(d.join(lockName)); err != nil {
		return nil, fmt.Errorf("lock data_directory=%s: %w; stop the process that uses it", d.Path, err)
	}
	if err = d.load(options); err == nil {
		err = d.finishReplacement()
	}
	if err == nil {
		err = d.confirmMove(options.StoppedMachineIDs)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open data_directory=%s: %w", d.Path, err), d.Close())
	}
	return d, nil
}

// Close releases the lock.
func (d *Directory) Close() error { return errors.Join(d.closeSlots(), d.lock.Close()) }

// State returns the last saved state, which is zero for an empty disk.
func (d *Directory) State() shard.DurableState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.record.State
}

// SaveState atomically and durably replaces the state.
func (d *Directory) SaveState(state shard.DurableState) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	record := d.record
	record.State = state
	return d.saveRecord(record)
}

func (d *Directory) load(options Options) error {
	expected := Identity{ClusterID: options.ClusterID, Shard: options.Shard, NodeID: options.NodeID, MachineID: options.MachineID}
	if expected.MachineID == "" {
		expected.MachineID, expected.HardwareID = readMachineIDs(d.FS)
	}
	d.MachineID = expected.MachineID + expected.HardwareID
	stored, err := d.readIdentity()
	// If no copy is readable, the whole disk may be failing for now, which is no reason to move data.
	if err != nil && !isMissingOrCorrupt(err) || errors.Is(err, syscall.EIO) {
		return err
	}
	recorded, isOriginal := stored.Identity, stored.isOriginal
	if err != nil || recorded.ClusterID != expected.ClusterID || recorded.Shard != expected.Shard {
		if err := d.quarantineForeignData(recorded); err != nil {
			return err
		}
		if err := d.resetRecord(stateRecord{}); err != nil {
			return err
		}
		return d.writeIdentity(expected)
	}
	if err := d.loadRecord(); err != nil || isOriginal && recorded == expected && stored.isRedundant {
		return err
	}
	switch formerMachineID, hasMoved := recorded.findFormerMachine(expected); {
	case !isOriginal || recorded.NodeID != expected.NodeID:
		d.logger.Warn("data directory is a copy or belongs to another node; taking a new incarnation",
			"data_directory", d.Path, "is_copy", !isOriginal, "recorded_node", recorded.NodeID)
		record := d.record
		record.State.Incarnation = ""
		if err := d.saveRecord(record); err != nil {
			return err
		}
	case hasMoved:
		if err := d.recordMove(formerMachineID); err != nil {
			return err
		}
	}
	return d.writeIdentity(expected)
}
