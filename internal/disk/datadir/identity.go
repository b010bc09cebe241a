package datadir

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/shard"
)

const (
	machineIDPath  = "/etc/machine-id"
	firmwareIDPath = "/sys/class/dmi/id/product_uuid"
	bootIDPath     = "/proc/sys/kernel/random/boot_id"
)

// Identity names the owner of a data directory.
type Identity struct {
	ClusterID string `json:"cluster_id"`
	Shard     int    `json:"shard"`
	NodeID    string `json:"node_id"`
	MachineID string `json:"machine_id"`
	// HardwareID tells machines with one MachineID apart. It is empty if unknown. Releases up to 0.5.0 drop it.
	HardwareID string `json:"hardware_id,omitempty"`
}

// findFormerMachine returns the ID of the machine that has recorded i, if that is not the machine of present (D12).
func (i Identity) findFormerMachine(present Identity) (machineID string, hasMoved bool) {
	if i.MachineID != present.MachineID {
		return i.MachineID, true
	}
	return i.HardwareID, i.HardwareID != present.HardwareID && i.HardwareID != "" && present.HardwareID != ""
}

type identityRecord struct {
	Identity
	// Fingerprint is that of the identity file itself, so a copy mismatches.
	Fingerprint string `json:"fingerprint"`
}

// identityCopyCount copies of the record each have a block of the file. Earlier releases write and read only the first.
const identityCopyCount = 2

// storedIdentity is the result of reading the identity file.
type storedIdentity struct {
	Identity
	// isOriginal is false in a copy of the file, and isRedundant if a record in it is missing or damaged.
	isOriginal, isRedundant bool
}

// ReadIdentity returns the directory's owner. It needs no lock.
func (l Layout) ReadIdentity() (Identity, error) {
	stored, err := l.readIdentity()
	return stored.Identity, err
}

func (l Layout) readIdentity() (storedIdentity, error) {
	file, err := l.FS.Open(l.join(identityName), vfs.RandomReadsOption)
	if err != nil {
		return storedIdentity{}, err
	}
	defer file.Close()
	var records []identityRecord
	var unreadableErr error
	for index := range int64(identityCopyCount) {
		var record identityRecord
		contents, err := fsutil.ReadRange(file, index*blockSize, blockSize)
		if err == nil {
			err = decodeRecord(l.join(identityName), contents, &record)
		}
		switch {
		case err == nil:
			records = append(records, record)
		case !isCorrupt(err):
			return storedIdentity{}, err
		case !errors.Is(err, errCorrupt):
			unreadableErr = err
		}
	}
	if len(records) == 0 {
		return storedIdentity{}, cmp.Or(unreadableErr, fmt.Errorf("read path=%s: %w", l.join(identityName), errCorrupt))
	}
	fingerprint, err := fsutil.GetFingerprint(file)
	return storedIdentity{records[0].Identity, fingerprint == records[0].Fingerprint, len(records) == identityCopyCount}, err
}

func (l Layout) writeIdentity(identity Identity) error {
	return fsutil.WriteAtomically(l.FS, l.join(identityName), func(file vfs.File) error {
		fingerprint, err := fsutil.GetFingerprint(file)
		if err != nil {
			return err
		}
		encoded, err := encodeRecord(shard.FormatVersion1, identityRecord{identity, fingerprint})
		if err == nil {
			_, err = file.Write(bytes.Repeat(padRecord(encoded, blockSize), identityCopyCount))
		}
		return err
	})
}

// readMachineIDs returns the fields of an Identity. A clone keeps the machine ID, but gets another UUID from its firmware.
// Without either, only the boot ID shows that the machine is the same. The host name would not: a container gets a new one at every start.
func readMachineIDs(fileSystem vfs.FS) (machineID, hardwareID string) {
	machineID, hardwareID = readID(fileSystem, machineIDPath), readID(fileSystem, firmwareIDPath)
	if machineID == "" && hardwareID == "" {
		hardwareID = readID(fileSystem, bootIDPath)
	}
	return machineID, hardwareID
}

// readID returns "" if path is not readable. The kernel's files have no true size, which fsutil.ReadFile needs.
func readID(fileSystem vfs.FS, path string) string {
	file, err := fileSystem.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	contents, _ := io.ReadAll(file)
	return string(bytes.TrimSpace(contents))
}
