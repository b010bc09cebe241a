package node

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

const (
	maintainInterval = 250 * time.Millisecond
	// Whatever log_retention says, a log takes at most 1/logAvailableShare of the space that
	// is still available, or 1/logTotalShare of the file system if that is more. Any
	// number of logs thus converge on equal shares, and shrink as the data grows.
	logAvailableShare = 3
	logTotalShare     = 32
	// maxSegmentSize is the most that a log chooses by itself.
	maxSegmentSize = 32 << 20
)

// disk is a replica's open data.
type disk struct {
	engine *storage.Engine
	log    *wal.Log
	*diskUse
	// memoryBudget is the node's, of which engine and log have their parts.
	memoryBudget int64
}

// diskUse coordinates the tasks that use a disk.
type diskUse struct {
	isDiskFull, areVotersFull atomic.Bool
	// The next two imply those.
	isDiskExhausted, areVotersExhausted atomic.Bool
	logFS                               fsutil.SpaceWaiter
}

// openDirectory opens and locks the data directory at path.
func (h *Host) openDirectory(path string) (err error) {
	h.spaceMeter.layout = datadir.Layout{FS: h.FS, Path: path}
	h.stateWaiter.FS, h.stateWaiter.Logger, h.stateWaiter.ObserveFailure = h.FS, h.Logger, h.spaceMeter.observeFailure
	if err := h.releaseStartSpace(); err != nil {
		return err
	}
	h.directory, err = datadir.Open(datadir.Options{
		FS: stateFS{h.FS, &h.stateWaiter}, Path: path, ClusterID: h.Cluster.ID, Shard: h.spec.Shard, NodeID: h.NodeID, Logger: h.Logger,
		StoppedMachineIDs: h.StoppedMachineIDs,
	})
	if err != nil {
		return err
	}
	h.rebuilder = h.newRebuilder()
	if err := h.directory.RaiseFormatVersion(shard.MinFormatVersion); err != nil {
		return errors.Join(err, h.directory.Close())
	}
	return nil
}

// openDisk opens the storage engine and a log that contains what it has applied.
func (h *Host) openDisk() (disk, error) {
	if err := h.releaseStartSpace(); err != nil {
		return disk{}, err
	}
	usage, err := h.spaceMeter.measure()
	if err != nil {
		return disk{}, err
	}
	budget := h.getMemoryBudget(readMemoryLimits())
	var log *wal.Log // The engine flushes nothing before a frame of the log is applied.
	storageOptions := h.newStorageOptions(h.directory.StoragePath(), usage, budget)
	storageOptions.SyncLog = func(sequence gtid.Sequence) error { return log.SyncThrough(sequence) }
	engine, err := storage.Open(storageOptions)
	if err != nil {
		return disk{}, err
	}
	use := &diskUse{logFS: fsutil.SpaceWaiter{FS: h.FS, Logger: h.Logger, MustYield: engine.IsReclaimUrgent, ObserveFailure: h.spaceMeter.observeFailure}}
	logOptions := wal.Options{FS: &use.logFS, CacheSize: getLogTailSize(budget), RetentionSize: h.getLogRetention(usage.TotalBytes, usage.AvailBytes)}
	logOptions.UsesSingleSync = func() bool { return h.Cluster.Settings.SingleFsync }
	// A segment's first batch may exceed its size.
	if limit := fsutil.GetMaxFileSize() / 4; limit < min(logOptions.RetentionSize, maxSegmentSize) {
		logOptions.SegmentSize = limit
	}
	log, err = lifecycle.OpenLog(h.directory, engine.Applied(), logOptions, func() {
		h.Logger.Error("a synced frame of the log is damaged; the node votes only for logs that have it, if its seal is intact, and otherwise not until a primary adds it again")
	})
	if err != nil {
		return disk{}, errors.Join(err, engine.Close())
	}
	return disk{engine, log, use, budget}, nil
}

// newStorageOptions returns the options of an engine in directory, on a disk with usage, for the node's memory budget.
func (h *Host) newStorageOptions(directory string, usage fsutil.Space, budget int64) storage.Options {
	return storage.Options{
		FS: h.FS, Directory: directory, MemoryBudget: budget - getHeapReserve(budget), Logger: h.Logger,
		DiskSize: int64(usage.GetSize()), GetAvailableSize: h.measureAvailableSize,
		ObserveOutOfSpace: h.spaceMeter.observeFailure, GetFormatVersion: h.FormatVersion,
	}
}

// getLogRetention returns how many bytes of log to keep on a file system of these sizes.
func (h *Host) getLogRetention(totalSize, availableSize uint64) int64 {
	return min(int64(h.Cluster.Settings.LogRetention), int64(max(availableSize/logAvailableShare, totalSize/logTotalShare)))
}

func (d disk) close() error { return errors.Join(d.log.Close(), d.engine.Close()) }

// runMaintenance starts the disk's monitors. It
// purges the log to its retention (T6) and settles discards (F6).
func (r *ReplicaRuntime) runMaintenance(ctx context.Context) error {
	for _, task := range []func(context.Context) error{
		r.runRetention, r.runScrubs, r.runBudgetForecasts, r.repairs.RunRepairs, r.runSpaceMonitor, r.runVoterSpaceMonitor, r.runVoterLinkMonitor, r.waitForLogSpace,
		r.repairs.RunStagingCleanup, r.runCleanup,
	} {
		r.spawn(task)
	}
	ticker := time.NewTicker(maintainInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		if err := lifecycle.CheckUnappliedLog(r.log, r.engine.AppliedSequence()); err != nil {
			return err
		}
		forwardedSequence := r.host.rebuilder.GetForwarder().GetRetainedSequence(r.log)
		purgeLimit := min(r.engine.Durable(), r.donor.RetainedSequence(), forwardedSequence, r.repairs.GetPurgeLimit())
		if report := r.host.diskReport.get(); report.TotalBytes > 0 {
			r.log.SetRetentionSize(r.host.getLogRetention(report.TotalBytes, report.AvailableBytes))
		}
		if err := lifecycle.MaintainLog(r.log, r.getMaintenanceProgress(), purgeLimit); err != nil {
			r.host.Logger.Warn("maintain the log", "error", err)
		}
	}
}
