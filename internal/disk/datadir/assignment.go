package datadir

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/shard"
)

const (
	assignmentName = "assignment"
	writeProbeName = "write-probe"
)

// Assignment is the shard that a controller has given to a spare node.
type Assignment struct {
	Shard int    `json:"shard"`
	ID    string `json:"id"`
	// SplitID and ControllerGroup are those of nodeapi.Assignment.
	SplitID         string `json:"split_id,omitempty"`
	ControllerGroup string `json:"controller_group,omitempty"`
	// IsReleased is true from the end of the assignment until its data is erased.
	IsReleased bool `json:"is_released,omitempty"`
}

// ReadAssignment returns nil if the directory has none. A damaged one counts as none, since a controller assigns a member again.
func (l Layout) ReadAssignment() (*Assignment, error) {
	var assignment Assignment
	if err := l.readRecord(assignmentName, &assignment); isMissingOrCorrupt(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return &assignment, nil
}

// WriteAssignment durably replaces the assignment, and creates the directory if needed.
func (l Layout) WriteAssignment(assignment Assignment) error {
	encoded, err := encodeRecord(shard.FormatVersion5, assignment)
	if err := errors.Join(err, fsutil.CreateDirectory(l.FS, l.Path)); err != nil {
		return fmt.Errorf("create data_directory=%s: %w", l.Path, err)
	}
	return fsutil.WriteFile(l.FS, l.join(assignmentName), encoded)
}

// CheckWritable creates the directory if needed, and writes and removes a file in it.
func (l Layout) CheckWritable() error {
	if err := fsutil.CreateDirectory(l.FS, l.Path); err != nil {
		return err
	}
	path := l.join(writeProbeName)
	file, err := l.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, file.Close(), l.FS.Remove(path))
}

// EraseAssignment removes the replica, extraNames and then the assignment, from a directory that is not open. It keeps the quarantine.
func (l Layout) EraseAssignment(extraNames ...string) error {
	names := []string{storageName, logName, discardName, stagingName, exportsName, stateNames[0], stateNames[1], slotsName, identityName}
	for _, name := range append(append(names, extraNames...), assignmentName) {
		if err := fsutil.RemoveAll(l.FS, l.join(name)); err != nil {
			return fmt.Errorf("erase data_directory=%s: %w", l.Path, err)
		}
	}
	return nil
}
