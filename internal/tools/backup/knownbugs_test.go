package backup

import (
	"strings"
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

// The tests in this file show the README's known issues, and are expected to fail.

// TestBackupContinuesAfterSecondRestoreWithLowerEpoch is the same case without the forced failover.
func TestBackupContinuesAfterRestoreToBeforeForcedFailover(t *testing.T) {
	f, second := newFixture(t, t.TempDir()), snapshottest.NewReplica(t, snapshot.DonorOptions{})
	const secondEpoch gtid.Epoch = 1 << 30
	second.Replicate(f.Commit(1, 10))
	f.Commit(secondEpoch.NextGeneration(), 100)
	f.backUp()
	second.Commit(secondEpoch, 5)
	f.donorURLs = []string{second.URL}
	err := f.newArchiver().BackUp(t.Context())
	knownissuetest.ExpectFailure(t, err != nil && strings.Contains(err.Error(), "behind"), "BackUp returned error=%v", err)
}
