package backup

import (
	"fmt"
	"testing"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

// The archiver dies after it has stored sequences 11 to 30, and a forced failover loses them.
func TestUnrecordedChunkOfLostBranchIsIgnored(t *testing.T) {
	for _, chunkSizes := range [][]int{{2, 100}, {2, 18, 5}, {2, 18}, {50}, {2, 3}} {
		t.Run(fmt.Sprint(chunkSizes), func(t *testing.T) {
			f, survivor := newFixture(t, t.TempDir()), snapshottest.NewReplica(t, snapshot.DonorOptions{})
			survivor.Replicate(f.Commit(1, 10))
			f.runInterval()
			require(t, f.repository.writeChunk(t.Context(), 1, []frame.Frame{f.Commit(1, 20)}))
			f.donorURLs = []string{survivor.URL}
			var last gtid.GTID
			for _, size := range chunkSizes {
				last = survivor.Commit(2, size).Position().GTID
				f.runInterval()
			}
			if result := f.requireRestore(Target{}, last); result.Hash != snapshottest.ComputeChecksum(t, survivor.Engine).Hash {
				t.Fatal("restored state differs from the survivor's")
			}
			f.requireRestore(Target{GTID: newGTID(2, 14)}, newGTID(2, 14))
			f.requireNotCovered(Target{GTID: newGTID(1, 14)})
		})
	}
}

// Two restores of one backup draw random epochs of the same generation.
func TestBackupContinuesAfterSecondRestoreWithLowerEpoch(t *testing.T) {
	f, second := newFixture(t, t.TempDir()), snapshottest.NewReplica(t, snapshot.DonorOptions{})
	const secondEpoch gtid.Epoch = 1 << 30
	second.Replicate(f.Commit(1, 10))
	f.Commit(secondEpoch+1<<30, 100)
	f.backUp()
	last := second.Commit(secondEpoch, 5).Position().GTID
	f.donorURLs = []string{second.URL}
	f.backUp()
	f.requireRestore(Target{}, last)
}
