package node

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

const (
	// backupSaveInterval is by how much the saved progress may trail the reported one.
	backupSaveInterval = time.Minute
	backupQueryTimeout = time.Second
	// backupQueryInterval is how often a node that knows of no backup asks the voters again.
	backupQueryInterval = 30 * time.Second
)

// backupState is what the node knows about its shard's backup.
type backupState struct {
	// progress is nil while it is unknown whether the shard is backed up.
	progress atomic.Pointer[nodeapi.BackupProgress]
	// mutex serializes changes, and guards saved.
	mutex sync.Mutex
	// saved is what this process last wrote, or nil before its first write.
	saved *nodeapi.BackupProgress
}

// getArchivedSequence returns the last sequence that needs no further backup:
// the highest possible one if the shard is not backed up, and 0 in case of doubt.
func (r *ReplicaRuntime) getArchivedSequence() gtid.Sequence {
	switch progress := r.host.backup.progress.Load(); {
	case progress == nil || !r.log.History().MayContain(progress.Archived):
		return 0
	case progress.IsZero():
		return math.MaxUint64
	default:
		return progress.Archived.Sequence
	}
}

func (h *Host) handleBackupReport(request *http.Request) (struct{}, error) {
	report, err := jsonhttp.Decode[nodeapi.BackupReport](request)
	if err != nil {
		return struct{}{}, err
	}
	if report.ClusterID != h.Cluster.ID || report.Shard != h.spec.Shard {
		return struct{}{}, jsonhttp.Errorf(http.StatusMisdirectedRequest, "report has cluster_id=%.64q shard=%d, but the node has cluster_id=%q shard=%d",
			report.ClusterID, report.Shard, h.Cluster.ID, h.spec.Shard)
	}
	h.backup.progress.Store(&report.Progress)
	return struct{}{}, h.saveBackupProgress()
}

func (h *Host) handleRequireBackup(*http.Request) (struct{}, error) {
	for known := h.backup.progress.Load(); known == nil || known.IsZero(); known = h.backup.progress.Load() {
		h.backup.progress.CompareAndSwap(known, new(nodeapi.NewPendingBackup()))
	}
	return struct{}{}, h.saveBackupProgress()
}

// saveBackupProgress skips the write if progress has only advanced a little.
func (h *Host) saveBackupProgress() error {
	h.backup.mutex.Lock()
	defer h.backup.mutex.Unlock()
	progress, saved := *h.backup.progress.Load(), h.backup.saved
	if saved != nil && progress.CurrentAt.Sub(saved.CurrentAt).Abs() < backupSaveInterval && progress.SnapshotAt.Equal(saved.SnapshotAt) &&
		progress.Archived.Sequence >= saved.Archived.Sequence {
		return nil
	}
	err := h.directory.WriteMetadata(datadir.BackupFile, nodeapi.BackupReport{ClusterID: h.Cluster.ID, Shard: h.spec.Shard, Progress: progress})
	if err == nil {
		h.backup.saved = &progress
	}
	return err
}

// loadBackupProgress reads the saved progress.
func (h *Host) loadBackupProgress() {
	var saved nodeapi.BackupReport
	if err := h.directory.ReadMetadata(datadir.BackupFile, &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		h.Logger.Warn("cannot read the backup's progress; asking the voters", "error", err)
	}
	if saved.ClusterID == h.Cluster.ID && saved.Shard == h.spec.Shard && !saved.Progress.IsZero() {
		h.backup.progress.CompareAndSwap(nil, &saved.Progress)
	}
}

// trackBackupProgress asks the voters while the node knows of no backup. It may have missed
// a report, or have been added or wiped while the backup was stopped.
func (h *Host) trackBackupProgress(ctx context.Context) {
	h.loadBackupProgress()
	for interval := backupQueryTimeout; wakeup.Sleep(ctx, interval); {
		if h.confirmBackupProgress(ctx) {
			interval = backupQueryInterval
		}
	}
}

// confirmBackupProgress reports whether the node's progress may decide what expires. A backup succeeds only
// if a majority of the voters has saved its report, so only a majority can show that there is none.
func (h *Host) confirmBackupProgress(ctx context.Context) bool {
	previous := h.backup.progress.Load()
	if previous != nil && !previous.IsZero() {
		return true
	}
	progress, isKnown := h.queryBackupProgress(ctx, previous == nil)
	if isNews := !progress.IsZero() || isKnown && previous == nil; isNews && h.backup.progress.CompareAndSwap(previous, &progress) {
		if err := h.saveBackupProgress(); err != nil {
			h.Logger.Warn("cannot save the backup's progress", "error", err)
		}
	}
	return isKnown
}

// queryBackupProgress returns the latest progress that a voter knows, and whether more than half of the
// voters answered. One that does not know counts only if countsUnknown is set, as a new shard needs.
func (h *Host) queryBackupProgress(ctx context.Context, countsUnknown bool) (latest nodeapi.BackupProgress, isKnown bool) {
	ctx, cancel := context.WithTimeout(ctx, backupQueryTimeout)
	defer cancel()
	statuses := h.pollOtherVoters(ctx)
	voterCount, failureCount := len(statuses), 0
	if h.getMembers()[h.NodeID].Role == shard.RoleVoter {
		voterCount++
	}
	for _, status := range statuses {
		if isSilent := status.StartedAt.IsZero(); isSilent || status.Backup == nil && !countsUnknown {
			failureCount++
		} else if status.Backup != nil && status.Backup.CurrentAt.After(latest.CurrentAt) {
			latest = *status.Backup
		}
	}
	return latest, 2*failureCount < voterCount
}
