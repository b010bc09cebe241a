package health

import (
	"fmt"
	"strconv"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/planner"
)

// maxBackupAge is the threshold of the alert CascadeBackupStale.
const maxBackupAge = 5 * time.Minute

// describeBackup returns the newest progress that a node knows, or nil if none knows of a backup.
func describeBackup(view planner.Shard, now time.Time) (newest *adminapi.BackupStatus) {
	for _, observed := range view.Health {
		if progress := observed.Status.Backup; progress != nil && !progress.IsZero() && (newest == nil || progress.CurrentAt.After(newest.CurrentAt)) {
			newest = &adminapi.BackupStatus{BackupProgress: *progress, AgeMs: max(0, now.Sub(progress.CurrentAt).Milliseconds())}
		}
	}
	return newest
}

func listBackupWarnings(shards []adminapi.ShardStatus) []string {
	var staleIDs []string
	for _, shard := range shards {
		if shard.Backup != nil && shard.Backup.AgeMs > maxBackupAge.Milliseconds() {
			staleIDs = append(staleIDs, strconv.Itoa(shard.ID))
		}
	}
	if len(staleIDs) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the backup is more than %.0f minutes old for shard %s", maxBackupAge.Minutes(), joinNames(staleIDs))}
}
