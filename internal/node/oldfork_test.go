package node

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/disk/audit"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/rebuild"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

// oldFork is a node without storage, whose log continues with the replaced frames where that of donor has later epochs.
type oldFork struct {
	*Host
	donor            *snapshottest.Replica
	common, replaced []frame.Frame
}

// newOldFork gives the node replacedCount frames of 3 transactions, and the donor epochCount epochs of one each.
func newOldFork(t *testing.T, replacedCount int, epochCount gtid.Epoch) *oldFork {
	deposed := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	f := &oldFork{donor: snapshottest.NewReplica(t, snapshot.DonorOptions{})}
	for _, epoch := range []gtid.Epoch{1, 2, 2, 2} {
		f.common = append(f.common, f.donor.Commit(epoch, 10))
		deposed.Replicate(f.common[len(f.common)-1])
	}
	for range replacedCount {
		f.replaced = append(f.replaced, deposed.Commit(2, 3))
	}
	for offset := range epochCount {
		f.donor.Replicate(frame.Build(f.donor.Log.Last(), frame.Header{Kind: frame.KindConfiguration, Epoch: 3 + offset, Count: 1, Time: time.Now()}, []byte("{}")))
	}
	f.Host = newNodeWithoutStorage(t, f.donor, f.common[0])
	log, err := wal.Open(wal.Options{FS: f.FS, Directory: f.directory.LogPath()})
	requireNoError(t, err)
	for _, next := range slices.Concat(f.common[1:], f.replaced) {
		requireNoError(t, log.Append(next))
	}
	requireNoError(t, errors.Join(log.Sync(), log.Close()))
	return f
}

// requireListed checks what a node with replaced data would send to inspect.
func (f *oldFork) requireListed(t *testing.T, replaced disk, expectedExcluded, expectedUndecided []frame.Frame) {
	t.Helper()
	log, listed := replaced.log, map[bool][]frame.Frame{}
	log.SetVerified(true)
	epochs, err := replaced.engine.ReadEpochRanges()
	requireNoError(t, errors.Join(err, log.FinalizeDiscards(log.Last().Sequence)))
	requireNoError(t, audit.VisitExcluded(f.directory.Layout, audit.NewHistory(log, epochs), func(next frame.Frame, isUndecided bool) error {
		listed[isUndecided] = append(listed[isUndecided], next)
		return nil
	}))
	if incarnation := f.directory.State().Incarnation; log.Last() != f.donor.Log.Last() || incarnation == "" {
		t.Errorf("last=%s incarnation=%q, expected last=%s and the original incarnation", log.Last(), incarnation, f.donor.Log.Last())
	}
	if !slices.EqualFunc(listed[false], expectedExcluded, slices.Equal) || !slices.EqualFunc(listed[true], expectedUndecided, slices.Equal) {
		t.Errorf("excluded_count=%d undecided_count=%d, expected exactly %d and %d", len(listed[false]), len(listed[true]), len(expectedExcluded), len(expectedUndecided))
	}
}

// The summary hides none of the replaced frames, all of them, or the first ones. No donor has the hashes.
func TestReinstallKeepsReplacedSuffixOfPurgedFork(t *testing.T) {
	for _, epochCount := range []gtid.Epoch{10, 2 * gtid.RecentEpochCount} {
		for _, replacedCount := range []int{0, 1, 5, 15, 30} {
			f := newOldFork(t, replacedCount, epochCount)
			f.donor.Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
				if after, err := gtid.Parse(request.URL.Query().Get("after")); err == nil && after.Sequence < f.donor.Log.Last().Sequence {
					writer.WriteHeader(http.StatusGone)
				} else {
					next.ServeHTTP(writer, request)
				}
			})
			f.requireListed(t, reinstallAndOpen(t, f.Host), f.replaced, nil)
		}
	}
}

func TestRebuildKeepsReplacedSuffixOfPurgedFork(t *testing.T) {
	for _, epochCount := range []gtid.Epoch{10, 2 * gtid.RecentEpochCount} {
		for _, replacedCount := range []int{0, 5, 30} {
			f := newOldFork(t, replacedCount, epochCount)
			requireNoError(t, f.directory.SaveState(shard.DurableState{Incarnation: "original", SnapshotFrom: 1000}))
			epochs, err := f.rebuilder.StageStorage(t.Context())
			requireNoError(t, err)
			last := slices.Concat(f.common, f.replaced)[len(f.common)+replacedCount-1].Position()
			requireNoError(t, lifecycle.FindRestart(rebuild.RestartWithSnapshot(last.GTID, 10, epochs)).Change(f.directory))
			rebuilt, err := f.openDisk()
			requireNoError(t, err)
			f.requireListed(t, rebuilt, f.replaced, nil)
			requireNoError(t, rebuilt.close())
		}
	}
}
