package node

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"example.com/cascade/internal/disk/audit"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

// reinstallForkedLog reinstalls the storage of a node whose log ends in the returned frame of 5 transactions,
// from a donor that has transactionCount others of donorEpoch in their place.
func reinstallForkedLog(t *testing.T, ownEpoch, donorEpoch gtid.Epoch, transactionCount int) (*Host, disk, frame.Frame) {
	deposed, donor := snapshottest.NewReplica(t, snapshot.DonorOptions{}), snapshottest.NewReplica(t, snapshot.DonorOptions{})
	common := donor.Commit(1, 10)
	deposed.Replicate(common)
	donor.Commit(donorEpoch, transactionCount)
	h, replaced := newNodeWithoutStorage(t, donor, common), deposed.Commit(ownEpoch, 5)
	log, err := wal.Open(wal.Options{FS: h.FS, Directory: h.directory.LogPath()})
	requireNoError(t, err)
	requireNoError(t, errors.Join(log.Append(replaced), log.Sync(), log.Close()))
	reinstalled := reinstallAndOpen(t, h)
	if last := reinstalled.log.Last(); last != donor.Log.Last() {
		t.Fatalf("last=%s, expected %s", last, donor.Log.Last())
	}
	return h, reinstalled, replaced
}

func requireOnlyFrame(t *testing.T, expected frame.Frame, visitFrames func(visit func(frame.Frame) error) error) {
	t.Helper()
	var positions []gtid.Position
	requireNoError(t, visitFrames(func(next frame.Frame) error {
		positions = append(positions, next.Position())
		return nil
	}))
	if !slices.Equal(positions, []gtid.Position{expected.Position()}) {
		t.Fatalf("positions=%v, expected only %s", positions, expected.Position())
	}
}

func TestReinstallDiscardsReplacedSuffixAndKeepsIncarnation(t *testing.T) {
	for _, transactionCount := range []int{2, 5, 20} {
		h, reinstalled, replaced := reinstallForkedLog(t, 1, 2, transactionCount)
		if h.directory.State().Incarnation == "" {
			t.Errorf("the node has lost its incarnation with transaction_count=%d", transactionCount)
		}
		reinstalled.log.SetVerified(true)
		requireNoError(t, lifecycle.MaintainLog(reinstalled.log, shard.Progress{Verified: true, Commit: reinstalled.log.Last().Sequence}, 0))
		requireOnlyFrame(t, replaced, func(visit func(frame.Frame) error) error {
			return wal.ReadFinalDiscards(h.FS, h.directory.DiscardPath(), visit)
		})
	}
}

func TestReinstallKeepsLogOfLostBranchForAudit(t *testing.T) {
	recovered := gtid.Epoch(1).NextGeneration()
	for _, epochs := range [][2]gtid.Epoch{{1, recovered}, {1, 1 + gtid.RecoveryEpochGap}, {recovered, recovered + 1}} {
		h, reinstalled, lost := reinstallForkedLog(t, epochs[0], epochs[1], 20)
		if incarnation := h.directory.State().Incarnation; incarnation != "" {
			t.Errorf("incarnation=%q with epochs=%v, expected none", incarnation, epochs)
		}
		requireOnlyFrame(t, lost, func(visit func(frame.Frame) error) error {
			return audit.VisitErrant(h.directory.Layout, audit.NewHistory(reinstalled.log, nil), visit)
		})
	}
}

func TestReinstallSavesSealedEndOfKeptLog(t *testing.T) {
	for name, state := range map[string]shard.DurableState{"extended": {SealsLog: true}, "replaced": {SealsLog: true, SnapshotFrom: 21}} {
		t.Run(name, func(t *testing.T) {
			donor := snapshottest.NewReplica(t, snapshot.DonorOptions{})
			sealed := donor.Commit(1, 10)
			h := newNodeWithoutStorage(t, donor, sealed)
			log, err := wal.Open(wal.Options{FS: h.FS, Directory: h.directory.LogPath()})
			requireNoError(t, err)
			requireNoError(t, errors.Join(log.Append(donor.Commit(1, 10)), log.Sync(), log.Close(), h.directory.SaveState(state)))
			for range 2 { // No replica starts between the reinstallations.
				donor.Commit(2, 10)
				requireNoError(t, h.rebuilder.ReinstallStorage(t.Context()))
				saved, err := h.directory.ReadState()
				if end := saved.EndBeforeRefill; err != nil || end == nil || *end != sealed.Position().GTID {
					t.Fatalf("end_before_refill=%v, expected %s: %v", end, sealed.Position().GTID, err)
				}
			}
		})
	}
}

func TestReinstallOfEmptyLogSavesZeroEnd(t *testing.T) {
	donor := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	donor.Commit(1, 10)
	h := newNodeWithoutStorage(t, donor)
	requireNoError(t, h.rebuilder.ReinstallStorage(t.Context()))
	if saved, err := h.directory.ReadState(); err != nil || saved.EndBeforeRefill == nil || *saved.EndBeforeRefill != (gtid.GTID{}) {
		t.Fatalf("end_before_refill=%v, expected the zero GTID: %v", saved.EndBeforeRefill, err)
	}
}

func TestAuditListsLostFramesOfAbandonedReinstall(t *testing.T) {
	old, survivor := snapshottest.NewReplica(t, snapshot.DonorOptions{}), snapshottest.NewReplica(t, snapshot.DonorOptions{})
	common := old.Commit(1, 10)
	survivor.Replicate(common)
	h, lost := newNodeWithoutStorage(t, old, common), old.Commit(1, 5)
	log, err := wal.Open(wal.Options{FS: h.FS, Directory: h.directory.LogPath()})
	requireNoError(t, err)
	createQuarantinedStorage(t, h, 1)
	requireNoError(t, errors.Join(log.Append(lost), log.Sync(), log.Close(), h.directory.Quarantine("fenced")))
	for _, current := range []*wal.Log{old.Log, survivor.Log} {
		requireNoError(t, audit.VisitErrant(h.directory.Layout, audit.NewHistory(current, nil), func(next frame.Frame) error {
			return fmt.Errorf("position=%s is listed before any recovery", next.Position())
		}))
	}
	survivor.Commit(gtid.Epoch(1).NextGeneration(), 1)
	requireOnlyFrame(t, lost, func(visit func(frame.Frame) error) error {
		return audit.VisitErrant(h.directory.Layout, audit.NewHistory(survivor.Log, nil), visit)
	})
}
