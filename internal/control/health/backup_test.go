package health

import (
	"testing"
	"time"

	"example.com/cascade/internal/control/nodeapi"
)

func TestBackupFromTheFutureIsStale(t *testing.T) {
	status := scenario{edit: func(_ string, status *nodeapi.NodeStatus) {
		status.Backup = &nodeapi.BackupProgress{CurrentAt: time.Unix(86_400, 0)}
	}}.buildStatus()
	if warnings := listBackupWarnings(status.Shards); len(warnings) != 1 {
		t.Errorf("warnings=%q, expected one about the backup", warnings)
	}
}
