package datadir

import (
	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/shard"
)

// MetadataFile names a small checksummed file that the protocol does not depend on.
type MetadataFile string

const (
	// BackupFile says how far the shard is backed up.
	BackupFile MetadataFile = "backup"
	// ClockFile holds a voter's last reading of its steady clock.
	ClockFile MetadataFile = "clock"
	// RestoreFile says how far a restore into this directory has come.
	RestoreFile MetadataFile = "restore"
)

// ReadMetadata decodes file into value. The error wraps fs.ErrNotExist if there is none.
func (l Layout) ReadMetadata(file MetadataFile, value any) error {
	return l.readRecord(string(file), value)
}

// WriteMetadata atomically and durably replaces file with value as JSON.
func (l Layout) WriteMetadata(file MetadataFile, value any) error {
	encoded, err := encodeRecord(shard.FormatVersion1, value)
	if err != nil {
		return err
	}
	return fsutil.WriteFile(l.FS, l.join(string(file)), encoded)
}
