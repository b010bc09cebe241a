package peer

import (
	"errors"

	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/tree"
)

// OpenCursor returns a cursor on the frames that follow after, if log contains that position.
func OpenCursor(log *wal.Log, after gtid.Position) (*wal.Cursor, error) {
	cursor, err := log.NewCursor(after.Sequence)
	if err == nil && cursor.Position() != after {
		cursor.Close()
		return nil, wal.ErrNotFrameBoundary
	}
	return cursor, err
}

// FindRefusalReason returns the argument of HandleDownstreamFailure for an error of a
// downstream's cursor. Any other error closes the connection.
func FindRefusalReason(err error) (reason tree.RefusalReason, found bool) {
	switch {
	case errors.Is(err, wal.ErrNotFrameBoundary):
		return tree.RefusalConflict, true
	case errors.Is(err, wal.ErrPurged):
		return tree.RefusalPurged, true
	}
	return "", false
}
