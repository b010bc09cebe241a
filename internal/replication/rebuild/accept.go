package rebuild

import (
	"fmt"

	"example.com/cascade/internal/disk/audit"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/replication/snapshot"
)

// ValidateForRebuild rejects storage that the node's own log, which ends at last, covers. A donor that has purged the next frame
// has later storage. A voter takes any, since its only donor may be a candidate that can commit nothing without it (T6).
func ValidateForRebuild(checkpoint gtid.Checkpoint, last gtid.GTID, state shard.DurableState, isVoter bool) error {
	if err := CheckFork(checkpoint, state); err != nil {
		return err
	}
	if position := checkpoint.Position(); !state.Errant && !isVoter && position.Compare(last) <= 0 {
		return fmt.Errorf("position=%s is no later than the log with last=%s", position, last)
	}
	return nil
}

// ValidateForReinstall rejects storage that the kept log cannot continue: storage from before the log's base, unless
// snapshot.Fetch can advance it, or from a branch that a later epoch of the log has replaced. Installing it would cost the node its log.
func ValidateForReinstall(checkpoint gtid.Checkpoint, directory *datadir.Directory) error {
	if err := CheckFork(checkpoint, directory.State()); err != nil {
		return err
	}
	log := openKeptLog(directory)
	if log == nil {
		return nil
	}
	defer func() { _ = log.Close() }() // The log is read-only.
	position, last := checkpoint.Position(), log.Last()
	if position.Sequence < log.Base() {
		base, err := log.FindPosition(log.Base())
		if err != nil {
			return fmt.Errorf("position=%s precedes the log with base_sequence=%d: %w", position, log.Base(), err)
		}
		return &snapshot.BehindError{Position: position, LogBase: base}
	}
	if isContained, err := log.Contains(position); err == nil && !isContained && position.Compare(last.GTID) <= 0 {
		return fmt.Errorf("position=%s is on another branch than the log with last=%s", position, last)
	}
	return nil
}

// CheckFork rejects storage of a split's source that has passed the fork of the node's shard (H2).
func CheckFork(checkpoint gtid.Checkpoint, state shard.DurableState) error {
	if state.Election != nil && state.Election.Origin.GetSplitPhase(checkpoint) == split.PhaseForeign {
		return fmt.Errorf("position=%s follows the fork of split=%s in the source's history", checkpoint.Position(), state.Election.Origin.SplitID)
	}
	return nil
}

// ReadKeptLog describes the log of a directory without storage, or returns nil if it keeps none.
func ReadKeptLog(directory *datadir.Directory) *KeptLog {
	log := openKeptLog(directory)
	if log == nil {
		return nil
	}
	defer func() { _ = log.Close() }() // The log is read-only.
	return DescribeKeptLog(log, directory.State())
}

// openKeptLog returns nil for a log that must be replaced, or that is damaged. The next start handles that.
func openKeptLog(directory *datadir.Directory) *wal.Log {
	if MustReplaceLog(directory.State()) {
		return nil
	}
	log, err := audit.OpenLog(directory.Layout, directory.LogPath())
	if err != nil {
		return nil
	}
	return log
}
