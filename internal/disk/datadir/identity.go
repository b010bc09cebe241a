package datadir

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/shard"
)

const machineIDPath = "/etc/machine-id"

// Identity names the owner of a data directory.
type Identity struct {
	ClusterID string `json:"cluster_id"`
	Shard     int    `json:"shard"`
	NodeID    string `json:"node_id"`
	MachineID string `json:"machine_id"`
}

type identityRecord struct {
	Identity
	// Fingerprint is that of the identity file itself, so a copy mismatches.
	Fingerprint string `json:"fingerprint"`
}

// ReadIdentity returns the directory's owner. It needs no lock.
func (l Layout) ReadIdentity() (Identity, error) {
	identity, _, err := l.readIdentity()
	return identity, err
}

func (l Layout) readIdentity() (identity Identity, isOriginal bool, err error) {
	var record identityRecord
	if err := l.readRecord(identityName, &record); err != nil {
		return Identity{}, false, err
	}
	file, err := l.FS.Open(l.join(identityName))
	if err != nil {
		return Identity{}, false, err
	}
	defer file.Close()
	fingerprint, err := fsutil.GetFingerprint(file)
	return record.Identity, fingerprint == record.Fingerprint, err
}

func (l Layout) writeIdentity(identity Identity) error {
	return fsutil.WriteAtomically(l.FS, l.join(identityName), func(file vfs.File) error {
		fingerprint, err := fsutil.GetFingerprint(file)
		if err != nil {
			return err
		}
		encoded, err := encodeRecord(shard.FormatVersion1, identityRecord{identity, fingerprint})
		if err == nil {
			_, err = file.Write(encoded)
		}
		return err
	})
}

// readMachineID returns "" on a system without a machine id. The host name is
// no substitute: a container gets a new one at every start.
func readMachineID(fileSystem vfs.FS) string {
	contents, _ := fsutil.ReadFile(fileSystem, machineIDPath)
	return string(bytes.TrimSpace(contents))
}
