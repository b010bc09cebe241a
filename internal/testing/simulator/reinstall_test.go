package simulator

import (
	"errors"
	"testing"
	"time"

	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/rebuild"
)

// startWithReinstallation starts a stopped node that first replaces its log and its storage with a snapshot of donor.
func (n *node) startWithReinstallation(donor *node) {
	snapshot := donor.process.storage.applied
	source := rebuild.Donor{State: donor.process.directory.State(), Log: donor.process.log, Applied: snapshot.History.Last()}
	n.isDead, n.isPoweredOff = false, false
	n.process = startProcess(n, &lifecycle.RestartError{Change: func(directory *datadir.Directory) error {
		// The donor is taken for one that no primary has verified since its start.
		if err := rebuild.ValidateForReinstall(snapshot, directory); err != nil || !source.MayServe(rebuild.ReadKeptLog(directory)) {
			n.failf("T4", "node=%s gets no snapshot of donor=%s: %v", n.id, donor.id, err)
		}
		staging := datadir.Layout{FS: n.disk, Path: directory.StagingPath()}
		return errors.Join(writeStorage(n.disk, staging.StoragePath(), snapshot), wal.Create(n.disk, staging.LogPath(), snapshot),
			rebuild.InstallSnapshot(directory, nil))
	}})
}

func TestReinstallationHidesNoRollback(t *testing.T) {
	t.Parallel()
	for name, isRolledBack := range map[string]bool{"intact": false, "rolled_back": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				voter, donor := s.others[0], s.others[1]
				s.captureImage(voter)
				s.runFor(3 * time.Second)
				voter.powerOffIndefinitely()
				s.runFor(100 * time.Millisecond) // The donor passes every mark of the voter.
				s.primary.powerOffIndefinitely()
				if isRolledBack {
					voter.disk.replaceContents(voter.image.root)
					voter.destroyIncarnation()
					s.interruptAtEvent(shard.EventNewIncarnation, func() { voter.startWithReinstallation(donor) }, func(*node) { s.primary.restorePower() })
				} else {
					voter.startWithReinstallation(donor)
				}
				s.expectWriteWithin(30 * time.Second)
			}, useThreeVoters)
		})
	}
}
