package node

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/disk/audit"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

// oldFork is a node without storage, whose log continues with the replaced frames where that of donor has later epochs.
type oldFork struct {
	*node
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
	f.node = newRefillingNode(t, f.donor, f.common[0])
	log, err := wal.Open(wal.Options{FS: f.FS, Directory: f.directory.LogPath()})
	requireNoError(t, err)
	for _, next := range slices.Concat(f.common[1:], f.replaced) {
		requireNoError(t, log.Append(next))
	}
	requireNoError(t, errors.Join(log.Sync(), log.Close()))
	return f
}

func (f *oldFork) addDonor(id string, donor *snapshottest.Replica) {
	f.view.Load().Nodes[id] = topology.NodeSpec{ID: id, AdminAddress: strings.TrimPrefix(donor.URL, "http://")}
}

// listExcluded refills the node, and returns what it would send to inspect.
func (f *oldFork) listExcluded(t *testing.T) (actual []frame.Frame) {
	t.Helper()
	log := refillAndOpen(t, f.node).log
	log.SetVerified(true)
	requireNoError(t, errors.Join(log.FinalizeDiscards(log.Last().Sequence), audit.VisitExcluded(f.directory.Layout, log, func(next frame.Frame) error {
		actual = append(actual, next)
		return nil
	})))
	if incarnation := f.directory.State().Incarnation; log.Last() != f.donor.Log.Last() || incarnation == "" {
		t.Errorf("last=%s incarnation=%q, expected last=%s and the original incarnation", log.Last(), incarnation, f.donor.Log.Last())
	}
	return actual
}

func (f *oldFork) requireExcluded(t *testing.T, expected []frame.Frame) {
	t.Helper()
	if actual := f.listExcluded(t); !slices.EqualFunc(actual, expected, slices.Equal) {
		t.Errorf("excluded_frame_count=%d, expected exactly the %d replaced ones", len(actual), len(expected))
	}
}

// The summary hides none of the replaced frames, all of them, or the first ones.
func TestRefillKeepsReplacedSuffixOfOldFork(t *testing.T) {
	for _, epochCount := range []gtid.Epoch{10, 2 * gtid.RecentEpochCount} {
		for _, replacedCount := range []int{0, 1, 5, 15, 30} {
			f := newOldFork(t, replacedCount, epochCount)
			f.requireExcluded(t, f.replaced)
		}
	}
}

// refuseLogBefore makes donor answer as if it had purged the frames up to base.
func refuseLogBefore(donor *snapshottest.Replica, base gtid.Sequence) {
	donor.Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if after, err := gtid.Parse(request.URL.Query().Get("after")); err == nil && after.Sequence < base {
			writer.WriteHeader(http.StatusGone)
		} else {
			next.ServeHTTP(writer, request)
		}
	})
}

func TestRefillAsksNextDonorForPurgedFork(t *testing.T) {
	f, retaining := newOldFork(t, 5, 2*gtid.RecentEpochCount), snapshottest.NewReplica(t, snapshot.DonorOptions{})
	requireNoError(t, audit.VisitLog(f.donor.Log, 0, f.donor.Log.Last().Sequence, func(next frame.Frame) error {
		retaining.Replicate(next)
		return nil
	}))
	refuseLogBefore(f.donor, f.replaced[2].Position().Sequence)
	f.addDonor("retaining", retaining)
	f.view.Load().Record.Primary = "retaining" // The primary is the last donor.
	f.requireExcluded(t, f.replaced)
}

func TestRefillDiscardsNothingWithoutProof(t *testing.T) {
	f, other := newOldFork(t, 0, 2*gtid.RecentEpochCount), snapshottest.NewReplica(t, snapshot.DonorOptions{})
	other.Replicate(f.common[0])
	other.Commit(gtid.Epoch(1).NextGeneration(), 200)
	refuseLogBefore(f.donor, f.donor.Log.Last().Sequence)
	f.addDonor("other", other)
	f.view.Load().Record.Primary = "other"
	f.requireExcluded(t, nil)
}
