package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/rebuild"
	"example.com/cascade/internal/replication/snapshot"
)

const (
	rebuildRetryDelay = 5 * time.Second
	// At peak load, a byte of log is spooled for about every spoolRatio bytes of a snapshot.
	spoolRatio = 16
)

var (
	errNoRoom = errors.New("the disk has no room for a snapshot")
	// errRemoveStorage leads to refillStorage.
	errRemoveStorage = &lifecycle.RestartError{Reason: "remove the storage to make room for a snapshot", Change: (*datadir.Directory).RemoveStorage}
	// errAbandonRefill makes the node an empty one, which a forced failover can count on. No donor may exist until then.
	errAbandonRefill = &lifecycle.RestartError{Reason: "start empty for a recovery", Change: func(directory *datadir.Directory) error {
		return directory.Quarantine("a recovery has fenced the node while it had no storage")
	}}
)

// fetchSnapshot fills the staging directory, and returns the epochs of its storage. While checkRoom returns errNoRoom,
// it says so in the status and waits.
func (n *node) fetchSnapshot(ctx context.Context, client *http.Client, listDonors func() []string, checkRoom func(missingSize int64) error,
	validateCheckpoint func(gtid.Checkpoint) error,
) ([]gtid.EpochRange, error) {
	n.isFetchingSnapshot.Store(true)
	defer n.isFetchingSnapshot.Store(false)
	listDonorURLs := func() []string { return n.listAdminURLs(listDonors()) }
	isDistant := func(url string) bool {
		return n.getRole() == shard.RoleReader && slices.ContainsFunc(n.listOtherMembers(), func(member topology.NodeSpec) bool {
			return n.Network.URL(member.AdminAddress) == url && member.Region != n.spec.Region
		})
	}
	report := func(err error) error {
		n.diskReport.update(func(status *nodeapi.DiskStatus) { status.RebuildError = formatError(err) })
		return err
	}
	defer func() { _ = report(nil) }()
	for {
		usage, err := n.spaceMeter.measure()
		if err != nil {
			return nil, err
		}
		err = snapshot.Fetch(ctx, snapshot.FetchOptions{
			FS: n.FS, Directory: n.directory.StagingPath(), HTTPClient: client, DonorURLs: listDonorURLs, IsDistant: isDistant,
			ClusterID: n.Cluster.ID, Shard: n.spec.Shard, Logger: n.Logger, ValidateCheckpoint: validateCheckpoint,
			OpenStorage: func(directory string) (*storage.Engine, error) {
				return storage.Open(n.newStorageOptions(directory, usage, n.getMemoryBudget(readMemoryLimits())))
			},
			ReserveSize: int64(getReserveSize(usage.GetSize())),
			MakeRoom:    func(missingSize int64) error { return report(checkRoom(missingSize)) },
		})
		if err == nil {
			n.snapshotCount.Add(1)
			return storage.ReadEpochRanges(n.FS, datadir.Layout{FS: n.FS, Path: n.directory.StagingPath()}.StoragePath())
		}
		if !errors.Is(err, errNoRoom) || !wakeup.Sleep(ctx, rebuildRetryDelay) {
			return nil, fmt.Errorf("fetch a snapshot: %w", err)
		}
	}
}

// listAdminURLs returns the URLs of those of ids that are members.
func (n *node) listAdminURLs(ids []string) (urls []string) {
	for _, id := range ids {
		if spec, found := n.getMembers()[id]; found {
			urls = append(urls, n.Network.URL(spec.AdminAddress))
		}
	}
	return urls
}

// listDonors returns the other members. The primary, which has the most to do, comes last.
func (n *node) listDonors() (ids []string) {
	var primary []string
	for _, member := range n.listOtherMembers() {
		if member.ID == n.view.Load().Record.Primary {
			primary = []string{member.ID}
		} else {
			ids = append(ids, member.ID)
		}
	}
	return append(ids, primary...)
}

// checkRoom returns errNoRoom unless size bytes are available, if need be
// without the storage in quarantine.
func (n *node) checkRoom(size int64) error {
	usage, err := n.spaceMeter.measure()
	if err != nil || int64(usage.AvailBytes) >= size {
		return err
	}
	if err := n.directory.RemoveQuarantinedStorage(); err != nil {
		return err
	}
	if usage, err = n.spaceMeter.measure(); err != nil || int64(usage.AvailBytes) >= size {
		return err
	}
	return fmt.Errorf("%w: free or add missing_bytes=%d", errNoRoom, size-int64(usage.AvailBytes))
}

// addSnapshotReserve returns missingSize plus the spooled log and the reserve of a disk of diskSize.
func addSnapshotReserve(missingSize int64, diskSize uint64) int64 {
	return missingSize + missingSize/spoolRatio + int64(getReserveSize(diskSize))
}

// checkRoomBeside returns errRemoveStorage if a snapshot and its spooled log fit only in place of the storage.
func (i *instance) checkRoomBeside(missingSize int64) error {
	if err := i.checkRoom(addSnapshotReserve(missingSize, i.diskReport.get().TotalBytes)); !errors.Is(err, errNoRoom) {
		return err
	}
	if err := i.checkRoom(missingSize - int64(i.engine.Metrics().DiskBytes)); err != nil {
		return err
	}
	return errRemoveStorage
}

// rebuild replaces the log and the storage of a node that is errant or too far behind (T4, T6).
func (i *instance) rebuild(ctx context.Context, donors []string) error {
	i.stagingMutex.Lock()
	defer i.stagingMutex.Unlock()
	epochs, err := i.fetchSnapshot(ctx, i.newDonorClient(), func() []string { return donors }, i.checkRoomBeside, i.validateRebuildCheckpoint)
	i.stop(cmp.Or(err, rebuild.RestartWithSnapshot(i.log.Last().GTID, i.engine.AppliedSequence(), epochs)))
	return nil
}

// validateRebuildCheckpoint rejects storage that the node's own log covers. A donor that has purged the next frame
// has later storage. A voter takes any, since its only donor may be a candidate that can commit nothing without it (T6).
func (i *instance) validateRebuildCheckpoint(checkpoint gtid.Checkpoint) error {
	position, last := checkpoint.Position(), i.log.Last()
	if i.directory.State().Errant || i.getProgress().IsVoter || position.Compare(last.GTID) > 0 {
		return nil
	}
	return fmt.Errorf("position=%s is no later than the log with last=%s", position, last)
}

// replaceStorage replaces damaged storage, and keeps the log. Unless ctx ends
// first, it stops the instance.
func (i *instance) replaceStorage(ctx context.Context) {
	i.transferLeadership()
	for ctx.Err() == nil {
		i.stagingMutex.Lock()
		err := i.stageStorage(ctx)
		if err == nil {
			err = &lifecycle.RestartError{Reason: "replace damaged storage", Change: (*datadir.Directory).InstallStagedStorage}
		}
		if restart, isRestart := errors.AsType[*lifecycle.RestartError](err); isRestart {
			i.transferLeadership()
			i.stop(restart)
		} else if i.heldSequence.Store(nil); ctx.Err() == nil {
			i.Logger.Warn("replacing the damaged storage failed; trying again", "error", err)
		}
		i.stagingMutex.Unlock()
		wakeup.Sleep(ctx, rebuildRetryDelay)
	}
}

// stageStorage fetches a snapshot from which the node's own log continues.
func (i *instance) stageStorage(ctx context.Context) error {
	_, err := i.fetchSnapshot(ctx, i.newDonorClient(), i.listDonors, func(missingSize int64) error {
		err := i.checkRoomBeside(missingSize)
		if err == nil {
			i.heldSequence.Store(new(i.log.Base()))
		}
		if errors.Is(err, errRemoveStorage) && (i.getRole() == shard.RoleVoter || i.getProgress().IsVoter) {
			return cmp.Or(i.checkOtherVoters(ctx), err)
		}
		return err
	}, nil)
	if err != nil {
		return err
	}
	checkpoint, err := storage.ReadCheckpoint(i.FS, datadir.Layout{FS: i.FS, Path: i.directory.StagingPath()}.StoragePath())
	if err != nil {
		return err
	}
	position := checkpoint.Position()
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	if err := i.waitUntil(ctx, func() bool { return i.getCommit() >= position.Sequence }); err != nil {
		return fmt.Errorf("wait for the snapshot's position=%s: %w", position, err)
	}
	if isContained, err := i.log.Contains(position); !isContained {
		return errors.Join(fmt.Errorf("the log lacks the snapshot's position=%s", position), err)
	}
	return nil
}

// checkOtherVoters lets one voter at a time stop voting for the duration of a snapshot.
func (n *node) checkOtherVoters(ctx context.Context) error {
	for _, voter := range n.pollOtherVoters(ctx) {
		isCurrent := voter.State == shard.StateStreaming || voter.State == shard.StateLeading
		if !isCurrent || voter.Disk.Damage != "" && voter.ID < n.NodeID {
			return fmt.Errorf("%w beside the storage, which stays until voter=%s is healthy", errNoRoom, voter.ID)
		}
	}
	return nil
}

// refillStorage installs a snapshot after RemoveStorage, while no instance runs.
func (n *node) refillStorage(ctx context.Context) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	n.stopRefill.Store(&stop)
	if err := n.directory.RemoveStorage(); err != nil { // A crash may have interrupted it.
		return err
	}
	epochs, err := n.fetchSnapshot(ctx, n.newRefillClient(), n.listDonors, n.checkRefillRoom, n.validateRefillCheckpoint)
	switch {
	case errors.Is(context.Cause(ctx), errAbandonRefill):
		return errAbandonRefill
	case ctx.Err() != nil:
		return nil //nolint:nilerr // The next start continues.
	case err != nil:
		return err
	}
	return rebuild.InstallSnapshot(n.directory, epochs)
}

// checkRefillRoom is checkRoom, but keeps the storage in quarantine only if the reserve stays available too.
// The snapshot of a full shard may take the reserve, since deletions may need this vote, but not the space for a start and the log.
func (n *node) checkRefillRoom(missingSize int64) error {
	usage, err := n.spaceMeter.measure()
	if err != nil {
		return err
	}
	if err := n.checkRoom(addSnapshotReserve(missingSize, usage.GetSize())); !errors.Is(err, errNoRoom) {
		return err
	}
	return n.checkRoom(missingSize + getBallastSize(usage))
}

func (n *node) mustReplaceLog() bool { return rebuild.MustReplaceLog(n.directory.State()) }

// runStagingCleanup removes the files of an abandoned snapshot. They stay while the node may want to resume it.
// If the disk is full, it also removes the corrupt storage in quarantine, which current storage has replaced.
func (i *instance) runStagingCleanup(ctx context.Context) error {
	for wakeup.Sleep(ctx, rebuildRetryDelay) {
		progress := i.getProgress()
		if !progress.Readable || time.Since(progress.CurrentAt) > rebuildRetryDelay || i.engine.Damage() != nil || !i.stagingMutex.TryLock() {
			continue
		}
		// A complete snapshot stops the instance before it unlocks the mutex.
		if i.ctx.Err() == nil {
			if err := i.directory.RemoveStaging(); err != nil {
				i.Logger.Warn("remove an abandoned snapshot", "error", err)
			}
			if i.isDiskFull.Load() {
				if err := i.directory.RemoveQuarantinedStorage(); err != nil {
					i.Logger.Warn("remove quarantined storage from a full disk", "error", err)
				}
			}
		}
		i.stagingMutex.Unlock()
	}
	return nil
}
