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

// describeBackup returns the newest progress that a reachable node knows, or nil if none knows of a backup.
// A time in the future proves nothing, so it counts as being that far in the past.
func describeBackup(view planner.Shard, now time.Time) (newest *adminapi.BackupStatus) {
	for _, observed := range view.Health {
		progress := observed.Status.Backup
		if !observed.Reachable || progress == nil || progress.IsZero() {
			continue
		}
		if ageMs := now.Sub(progress.CurrentAt).Abs().Milliseconds(); newest == nil || ageMs < newest.AgeMs {
			newest = &adminapi.BackupStatus{BackupProgress: *progress, AgeMs: ageMs}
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
