package rebuild

import (
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// InstallSnapshot installs the staged snapshot in a directory that has a log and no storage. epochs are those of the staged storage.
func InstallSnapshot(directory *datadir.Directory, epochs []gtid.EpochRange) error {
	install, err := prepareInstallation(directory, epochs)
	if err != nil {
		return err
	}
	if err := lifecycle.SaveEndBeforeRefill(directory, MustReplaceLog(directory.State())); err != nil {
		return err
	}
	return install()
}

// MustReplaceLog reports whether the node with state has a log that no storage can continue (T4, T6).
func MustReplaceLog(state shard.DurableState) bool { return state.Errant || state.SnapshotFrom != 0 }

// prepareInstallation returns the function that installs the staged storage, with the staged log if that supersedes the kept one.
// A kept log that is damaged or unreadable stays, so that the next start handles its damage.
func prepareInstallation(directory *datadir.Directory, epochs []gtid.EpochRange) (install func() error, err error) {
	if state := directory.State(); MustReplaceLog(state) {
		return func() error { return directory.InstallStaging(state.Errant) }, saveReplacedFrames(directory, 0, epochs)
	}
	install = directory.InstallStagedStorage
	err = compareLogs(directory, func(kept, staged *wal.Log) error {
		own, history := kept.History(), staged.History()
		commonSequence, isErrant := history.MaxCommonPrefix(own), false
		switch isSuperseded := history.MayContain(own.Last()) || commonSequence >= kept.Base() && isSuffixUncommitted(own, history); {
		case history.Last().Compare(own.Last()) <= 0, kept.Damaged() && !isSuperseded:
			return nil
		case kept.Damaged():
		case isSuperseded:
			install = directory.InstallStagedSuccessor // Every other node may have purged the spooled frames.
		case commonSequence < staged.Base(): // The log cannot continue the storage, and may hold writes that a recovery has lost (T4).
			install, isErrant = func() error { return directory.InstallStaging(true) }, true
		default:
			return nil
		}
		return saveFork(kept, findFork(directory, kept, staged, 0, epochs), history, isErrant)
	})
	return install, err
}

// isSuffixUncommitted reports whether the frames of kept that committed lacks were never committed, and never
// will be: a later epoch has committed without them, and neither history has a recovery after their fork (F6).
func isSuffixUncommitted(kept, committed gtid.Set) bool {
	commonEpoch, lastEpoch := kept.EpochAt(kept.CommonPrefix(committed)), kept.Last().Epoch
	hasRecovery := kept.HasRecoveryAfter(commonEpoch) || committed.HasRecoveryAfter(commonEpoch) || committed.HasRecoveryAfter(lastEpoch)
	return committed.Last().Epoch > lastEpoch && !hasRecovery
}
