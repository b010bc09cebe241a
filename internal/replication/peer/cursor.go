package peer

import (
	"errors"

	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/protocol"
)

// OpenFeedCursor returns a cursor on the frames that follow after, if log contains that position.
func OpenFeedCursor(log *wal.Log, after gtid.Position) (*wal.Cursor, error) {
	cursor, err := log.NewCursor(after.Sequence)
	if err == nil && cursor.Position() != after {
		cursor.Close()
		return nil, wal.ErrNotFrameBoundary
	}
	return cursor, err
}

// FindRefusalReason returns the argument of HandleFeedFailure for an error of a
// feed's cursor. Any other error closes the connection.
func FindRefusalReason(err error) (reason protocol.RefusalReason, found bool) {
	switch {
	case errors.Is(err, wal.ErrNotFrameBoundary):
		return protocol.RefusalConflict, true
	case errors.Is(err, wal.ErrPurged):
		return protocol.RefusalPurged, true
	}
	return "", false
}
