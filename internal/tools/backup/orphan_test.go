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

func TestBackupContinuesAfterRestoreToBeforeForcedFailover(t *testing.T) {
	const secondEpoch gtid.Epoch = 1 << 30
	for name, abandonedEpochs := range map[string][]gtid.Epoch{
		"no earlier frame": {secondEpoch.NextGeneration()},
		"lower origin":     {secondEpoch / 2, secondEpoch.NextGeneration()},
		"higher origin":    {secondEpoch * 2, secondEpoch.NextGeneration()},
	} {
		t.Run(name, func(t *testing.T) {
			f, second := newFixture(t, t.TempDir()), snapshottest.NewReplica(t, snapshot.DonorOptions{})
			second.Replicate(f.Commit(1, 10))
			for _, epoch := range abandonedEpochs {
				f.Commit(epoch, 100)
			}
			f.backUp()
			last := second.Commit(secondEpoch, 5).Position().GTID
			f.donorURLs, f.donorEpoch = []string{second.URL}, secondEpoch
			f.backUp()
			catalog, err := f.repository.ReadCatalog(t.Context())
			require(t, err)
			plan, err := f.repository.PlanRestore(t.Context(), Target{})
			require(t, err)
			if windows := catalog.ListWindows(); plan.Last != last || len(windows) != 2 || windows[0].LastGTID != f.Log.Last().GTID {
				t.Fatalf("last=%s windows=%v, expected last=%s and the abandoned history too", plan.Last, windows, last)
			}
		})
	}
}

func TestOldVoterStartsNoGenerationAfterArchivedForcedFailover(t *testing.T) {
	const originEpoch gtid.Epoch = 1 << 30
	f, old := newFixture(t, t.TempDir()), snapshottest.NewReplica(t, snapshot.DonorOptions{})
	old.Replicate(f.Commit(originEpoch, 10))
	f.Commit(originEpoch.NextGeneration(), 100)
	f.backUp()
	f.donorURLs, f.donorEpoch = []string{old.URL}, old.Commit(originEpoch+500, 5).Epoch()
	err := f.newArchiver().BackUp(t.Context())
	plan, planErr := f.repository.PlanRestore(t.Context(), Target{})
	if err == nil || planErr != nil || plan.Last != f.Log.Last().GTID {
		t.Fatalf("error=%v and last=%s, expected an error and last=%s: %v", err, plan.Last, f.Log.Last().GTID, planErr)
	}
}
