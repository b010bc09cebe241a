package simulator

import (
	"encoding/json"
	"errors"
	"io/fs"
	"path"
	"time"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/lineage"
	"example.com/cascade/internal/replication/rebuild"
)

const (
	checkpointName = "checkpoint"
	maxApplySize   = 4096
	// maxSnapshotDuration is the longest transfer of a snapshot, or wait for a donor.
	maxSnapshotDuration = 500 * time.Millisecond
)

// storage stands for the storage engine. Its whole state is the checkpoint of
// the applied frames, whose chain hash identifies their contents.
type storage struct {
	applied gtid.Checkpoint
	durable gtid.Sequence
	cursor  *wal.Cursor
}

func (s *storage) getApplied() gtid.Sequence { return s.applied.History.Last().Sequence }

func (p *process) applyCommitted() {
	frames, err := p.storage.cursor.Next(p.progress.Commit, maxApplySize)
	if err != nil {
		p.schedule(0, func() { p.stop(err) })
	}
	for _, f := range frames {
		p.checker.checkApply(p, f)
		p.storage.applied = f.Extend(p.storage.applied)
	}
	if len(frames) > 0 {
		p.applyCommitted()
	}
}

func readStorage(disk *fileSystem, directory string) (checkpoint gtid.Checkpoint, err error) {
	contents, err := fsutil.ReadFile(disk, path.Join(directory, checkpointName))
	if errors.Is(err, fs.ErrNotExist) {
		return checkpoint, nil
	}
	if err == nil {
		err = json.Unmarshal(contents, &checkpoint)
	}
	return checkpoint, err
}

func writeStorage(disk *fileSystem, directory string, checkpoint gtid.Checkpoint) error {
	if disk.find(directory) == nil {
		if err := fsutil.CreateDirectory(disk, directory); err != nil {
			return err
		}
	}
	contents, err := json.Marshal(checkpoint)
	if err != nil {
		return err
	}
	return fsutil.WriteFile(disk, path.Join(directory, checkpointName), contents)
}

// Rebuild implements protocol.Effects. The snapshot is of the first reachable
// donor that is fit, as of the end of the transfer (T6).
func (p *process) Rebuild(donors []string) {
	p.schedule(p.drawDuration(0, maxSnapshotDuration), func() {
		for _, id := range donors {
			donor := p.findParent(id).getRunningProcess()
			if !p.isSnapshotStalled && donor != nil && !donor.isPaused() && donor.progress.CanDonate && p.canFetchFrom(donor) {
				p.stageSnapshot(donor, rebuild.RestartWithSnapshot(p.log.Last().GTID, p.storage.getApplied(), donor.storage.applied.History.ListEpochRanges()))
				return
			}
		}
		p.Rebuild(donors)
	})
}

func (p *process) canFetchFrom(donor *process) bool {
	if p.isCutFrom(donor.node) || donor.isCutFrom(p.node) || rebuild.CheckFork(donor.storage.applied, p.directory.State()) != nil {
		return false
	}
	if donor.simulation == p.simulation {
		return lineage.MayFeed(donor.directory.State(), p.getOriginEpoch())
	}
	p.statistics["snapshot_of_source"]++
	return p.findSource() == donor.simulation
}

// CancelRebuild implements protocol.Effects.
func (p *process) CancelRebuild() {
	p.schedule(0, func() { p.stop(lifecycle.RestartUnchanged("cancel the rebuild")) })
}

// stageSnapshot copies the storage of donor, and then stops the replica with restart.
func (p *process) stageSnapshot(donor *process, restart error) {
	snapshot := donor.storage.applied
	p.tracef(p.id, "stage snapshot=%s of donor=%s", snapshot.Position(), donor.id)
	p.maintenanceWorker.submit(func() error {
		staging := datadir.Layout{FS: p.disk, Path: p.directory.StagingPath()}
		if err := errors.Join(writeStorage(p.disk, staging.StoragePath(), snapshot), wal.Create(p.disk, staging.LogPath(), snapshot)); err != nil {
			return err
		}
		return restart
	}, nil)
}
