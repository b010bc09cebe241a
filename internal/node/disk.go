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
}

// diskUse coordinates the tasks that use a disk.
type diskUse struct {
	isDiskFull, areVotersFull atomic.Bool
	// The next two imply those.
	isDiskExhausted, areVotersExhausted atomic.Bool
	logFS                               fsutil.SpaceWaiter
}

// openDirectory opens and locks the data directory at path.
func (n *node) openDirectory(path string) (err error) {
	n.spaceMeter.layout = datadir.Layout{FS: n.FS, Path: path}
	n.stateWaiter.FS, n.stateWaiter.Logger, n.stateWaiter.ObserveFailure = n.FS, n.Logger, n.spaceMeter.observeFailure
	if err := n.releaseStartSpace(); err != nil {
		return err
	}
	n.directory, err = datadir.Open(datadir.Options{
		FS: stateFS{n.FS, &n.stateWaiter}, Path: path, ClusterID: n.Cluster.ID, Shard: n.spec.Shard, NodeID: n.NodeID, Logger: n.Logger,
	})
	if err != nil {
		return err
	}
	n.rebuilder = n.newRebuilder()
	if err := n.directory.RaiseFormatVersion(shard.MinFormatVersion); err != nil {
		return errors.Join(err, n.directory.Close())
	}
	return nil
}

// openDisk opens the storage engine and a log that contains what it has applied.
func (n *node) openDisk() (disk, error) {
	if err := n.releaseStartSpace(); err != nil {
		return disk{}, err
	}
	usage, err := n.spaceMeter.measure()
	if err != nil {
		return disk{}, err
	}
	budget := n.getMemoryBudget(readMemoryLimits())
	var log *wal.Log // The engine flushes nothing before a frame of the log is applied.
	storageOptions := n.newStorageOptions(n.directory.StoragePath(), usage, budget)
	storageOptions.SyncLog = func(sequence gtid.Sequence) error { return log.SyncThrough(sequence) }
	engine, err := storage.Open(storageOptions)
	if err != nil {
		return disk{}, err
	}
	use := &diskUse{logFS: fsutil.SpaceWaiter{FS: n.FS, Logger: n.Logger, MustYield: engine.IsReclaimUrgent, ObserveFailure: n.spaceMeter.observeFailure}}
	logOptions := wal.Options{FS: &use.logFS, CacheSize: getLogTailSize(budget), RetentionSize: n.getLogRetention(usage.TotalBytes, usage.AvailBytes)}
	// A segment's first batch may exceed its size.
	if limit := fsutil.GetMaxFileSize() / 4; limit < min(logOptions.RetentionSize, maxSegmentSize) {
		logOptions.SegmentSize = limit
	}
	log, err = lifecycle.OpenLog(n.directory, engine.Applied(), logOptions, func() {
		n.Logger.Error("a synced frame of the log is damaged; the node votes only for logs that have it, if its seal is intact, and otherwise not until a primary adds it again")
	})
	if err != nil {
		return disk{}, errors.Join(err, engine.Close())
	}
	return disk{engine, log, use}, nil
}

// newStorageOptions returns the options of an engine in directory, on a disk with usage, for the node's memory budget.
func (n *node) newStorageOptions(directory string, usage fsutil.Space, budget int64) storage.Options {
	return storage.Options{
		FS: n.FS, Directory: directory, MemoryBudget: budget - getHeapReserve(budget), Logger: n.Logger,
		DiskSize: int64(usage.GetSize()), GetAvailableSize: n.measureAvailableSize,
		ObserveOutOfSpace: n.spaceMeter.observeFailure, GetFormatVersion: n.FormatVersion,
	}
}

// getLogRetention returns how many bytes of log to keep on a file system of these sizes.
func (n *node) getLogRetention(totalSize, availableSize uint64) int64 {
	return min(int64(n.Cluster.Settings.LogRetention), int64(max(availableSize/logAvailableShare, totalSize/logTotalShare)))
}

func (d disk) close() error { return errors.Join(d.log.Close(), d.engine.Close()) }

// runMaintenance starts the disk's monitors. It
// purges the log to its retention (T6) and settles discards (F6).
func (i *instance) runMaintenance(ctx context.Context) error {
	for _, task := range []func(context.Context) error{
		i.runRetention, i.runScrubs, i.runBudgetForecasts, i.repairs.RunRepairs, i.runSpaceMonitor, i.runVoterSpaceMonitor, i.waitForLogSpace,
		i.repairs.RunStagingCleanup,
	} {
		i.spawn(task)
	}
	ticker := time.NewTicker(maintainInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		if err := lifecycle.CheckUnappliedLog(i.log, i.engine.AppliedSequence()); err != nil {
			return err
		}
		purgeLimit := min(i.engine.Durable(), i.donor.RetainedSequence(), i.repairs.GetPurgeLimit())
		if report := i.diskReport.get(); report.TotalBytes > 0 {
			i.log.SetRetentionSize(i.getLogRetention(report.TotalBytes, report.AvailableBytes))
		}
		if err := lifecycle.MaintainLog(i.log, i.getProgress(), purgeLimit); err != nil {
			i.Logger.Warn("maintain the log", "error", err)
		}
	}
}
