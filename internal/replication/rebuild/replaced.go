package rebuild

import (
	"errors"
	"fmt"
	"math"

	"example.com/cascade/internal/disk/audit"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

// maxUncommittedSize exceeds the bytes that a primary leaves uncommitted, so all of a log before that suffix was committed.
const maxUncommittedSize = 256 << 20

// RestartWithSnapshot is lifecycle.RestartWithSnapshot, but first saves the frames of the log that the snapshot may lack (F6).
// epochs are those of the staged storage. The log ends at last, and is committed up to commit.
func RestartWithSnapshot(last gtid.GTID, commit gtid.Sequence, epochs []gtid.EpochRange) error {
	restart := *lifecycle.FindRestart(lifecycle.RestartWithSnapshot(last))
	install := restart.Change
	restart.Change = func(directory *datadir.Directory) error {
		if err := saveReplacedFrames(directory, commit, epochs); err != nil {
			return err
		}
		return install(directory)
	}
	return &restart
}

// saveReplacedFrames writes the frames of the closed log that the staged snapshot may lack to discard files.
// It saves nothing of a log that stays, or whose damage hides those frames.
func saveReplacedFrames(directory *datadir.Directory, commit gtid.Sequence, epochs []gtid.EpochRange) error {
	return compareLogs(directory, func(kept, staged *wal.Log) error {
		isErrant := directory.State().Errant
		if staged.Last().Compare(kept.Last().GTID) < 0 && !isErrant {
			return nil
		}
		return saveFork(kept, findFork(directory, kept, staged, commit, epochs), staged.History(), isErrant)
	})
}

// compareLogs passes compare the node's closed log and the staged one, unless either cannot be opened.
// Damage is no error, because the next start handles it.
func compareLogs(directory *datadir.Directory, compare func(kept, staged *wal.Log) error) error {
	kept, err := wal.OpenReadOnly(wal.Options{
		FS: directory.FS, Directory: directory.LogPath(), DiscardDirectory: directory.DiscardPath(), VerifyAfter: math.MaxUint64, MustExist: true,
	})
	if err != nil {
		return nil //nolint:nilerr // See above.
	}
	defer func() { _ = kept.Close() }() // The log is read-only.
	staging := getStaging(directory)
	staged, err := audit.OpenLog(staging, staging.LogPath())
	if err != nil {
		return nil //nolint:nilerr // The staged storage is complete without its log.
	}
	defer func() { _ = staged.Close() }() // The log is read-only.
	if err := compare(kept, staged); err != nil && !errors.Is(err, wal.ErrCorrupt) && !errors.Is(err, wal.ErrPurged) {
		return fmt.Errorf("save the frames that a snapshot replaces: %w", err)
	}
	return nil
}

func getStaging(directory *datadir.Directory) datadir.Layout {
	return datadir.Layout{FS: directory.FS, Path: directory.StagingPath()}
}

// findFork bounds the retained frames of kept that the snapshot lacks. A committed frame that the history
// does not exclude is in it, because no summary spans a recovery.
func findFork(directory *datadir.Directory, kept, staged *wal.Log, commit gtid.Sequence, epochs []gtid.EpochRange) gtid.ForkRange {
	own := kept.History()
	commit = max(commit, kept.GetVerifiedCommit().Sequence)
	if election := directory.State().Election; election != nil && own.MayContain(election.VerifiedCommit) {
		commit = max(commit, election.VerifiedCommit.Sequence)
	}
	fork := gtid.ForkRange{High: own.Last().Sequence}
	fork.Narrow(own, staged.History().Expand(epochs), commit)
	return gtid.ForkRange{Low: max(min(fork.Low, fork.High), kept.Base()), High: max(fork.High, kept.Base())}
}

// saveFork saves the frames of kept after fork.Low. An errant log is kept whole, and shows those after fork.High itself.
func saveFork(kept *wal.Log, fork gtid.ForkRange, history gtid.Set, isErrant bool) error {
	own := kept.History()
	// The installed log has neither the hashes nor the exact epochs with which it could decide these later.
	isFinal := !isErrant && fork.High < own.MaxCommonPrefix(history) && isSuffixUncommitted(own, history)
	if isFinal {
		if err := kept.SaveFinalDiscard(fork.High); err != nil {
			return err
		}
	}
	switch {
	case fork.IsOpen():
		low, err := findUncommittedStart(kept, fork.Low)
		if err != nil {
			return err
		}
		return kept.SaveDiscard(min(low, fork.High))
	case isErrant || isFinal || fork.High == own.Last().Sequence:
		return nil
	}
	return kept.SaveDiscard(fork.High)
}

// findUncommittedStart returns the first sequence from low on after which log has at most maxUncommittedSize bytes.
func findUncommittedStart(log *wal.Log, low gtid.Sequence) (gtid.Sequence, error) {
	var excessSize int
	err := audit.VisitLog(log, low, math.MaxUint64, func(next frame.Frame) error {
		excessSize += len(next)
		return nil
	})
	if excessSize -= maxUncommittedSize; err != nil || excessSize <= 0 {
		return low, err
	}
	err = audit.VisitLog(log, low, math.MaxUint64, func(next frame.Frame) error {
		if excessSize > 0 {
			excessSize, low = excessSize-len(next), next.Position().Sequence
		}
		return nil
	})
	return low, err
}
