package node

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

// unflushedReinstall is a receiver without storage, and a restarted donor whose storage precedes the receiver's log.
type unflushedReinstall struct {
	receiver *Host
	donor    *ReplicaRuntime
	url      string
	// The donor has applied frames[0], and has all frames in its log. The receiver's log starts after frames[2].
	frames []frame.Frame
	// baseChecksum is that of the state after frames[2].
	baseChecksum storage.Checksum
	// intercept, unless nil, returns true if it has answered a request in place of the donor.
	intercept atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
}

// newUnflushedReinstall gives the donor a saved verified commit at frames[verifiedIndex].
func newUnflushedReinstall(t *testing.T, verifiedIndex int) *unflushedReinstall {
	source := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	// The second frame fills a batch.
	r := &unflushedReinstall{frames: []frame.Frame{source.Commit(2, 10), source.Commit(2, 1100), source.Commit(2, 10)}}
	r.baseChecksum = snapshottest.ComputeChecksum(t, source.Engine)
	r.receiver, r.donor = newNodeWithoutStorage(t, source, r.frames...), startDiskTasks(t, vfs.NewMem(), "donor")
	r.frames = append(r.frames, source.Commit(2, 10), source.Commit(2, 10))
	log, err := wal.Open(wal.Options{FS: r.receiver.FS, Directory: r.receiver.directory.LogPath()})
	requireNoError(t, err)
	requireNoError(t, errors.Join(log.Append(r.frames[3]), log.Sync(), log.Close()))
	for _, next := range r.frames {
		requireNoError(t, r.donor.log.Append(next))
	}
	requireNoError(t, errors.Join(r.donor.log.Sync(), r.donor.engine.Apply(r.frames[:1])))
	newState := func(verified gtid.GTID) shard.DurableState {
		return shard.DurableState{Incarnation: "original", Election: &shard.ElectionState{Origin: shard.Origin{Epoch: 1}, VerifiedCommit: verified}}
	}
	requireNoError(t, r.receiver.directory.SaveState(newState(gtid.GTID{})))
	requireNoError(t, r.donor.host.directory.SaveState(newState(r.frames[verifiedIndex].Position().GTID)))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if intercept := r.intercept.Load(); intercept == nil || !(*intercept)(writer, request) {
			r.donor.host.serveDonor(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	r.url, r.receiver.Cluster.ID = server.URL, r.donor.host.Cluster.ID
	r.receiver.view.Load().Nodes["donor"] = topology.NodeSpec{ID: "donor", AdminAddress: strings.TrimPrefix(server.URL, "http://")}
	return r
}

// requireReinstall checks that a reinstallation gives the receiver the state at its log's base, and changes nothing that either node votes with.
func (r *unflushedReinstall) requireReinstall(t *testing.T) {
	t.Helper()
	reinstalled, base, last := reinstallAndOpen(t, r.receiver), r.frames[2].Position(), r.frames[3].Position()
	if applied, checksum := reinstalled.engine.Applied().Position(), snapshottest.ComputeChecksum(t, reinstalled.engine); applied != base || checksum != r.baseChecksum {
		t.Errorf("applied=%s checksum=%+v, expected %s and %+v", applied, checksum, base, r.baseChecksum)
	}
	if state := r.receiver.directory.State(); reinstalled.log.Last() != last || state.Incarnation != "original" || state.UnsealedFrom != 0 {
		t.Errorf("last=%s state=%+v, expected last=%s, the original incarnation and a sealed log", reinstalled.log.Last(), state, last)
	}
	if applied := r.donor.engine.Applied().Position(); applied != r.frames[0].Position() {
		t.Errorf("the donor has applied=%s, expected %s", applied, r.frames[0].Position())
	}
}

// runFirstSession returns once the receiver has asked for a second session. It reports whether the first one has transferred any file.
func (r *unflushedReinstall) runFirstSession(t *testing.T) (hasTransfer bool) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var sessionCount, partCount atomic.Int32
	r.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
		if strings.HasSuffix(request.URL.Path, "/part") {
			partCount.Add(1)
		}
		if strings.HasSuffix(request.URL.Path, "/sessions") && sessionCount.Add(1) == 2 {
			cancel()
		}
		return ctx.Err() != nil
	}))
	requireNoError(t, r.receiver.rebuilder.ReinstallStorage(ctx))
	return partCount.Load() > 0
}

func TestReinstallAcceptsDonorWhoseFlushPrecedesItsLog(t *testing.T) {
	for name, verifiedIndex := range map[string]int{"verified at the base": 2, "verified beyond the receiver's log": 4} {
		t.Run(name, func(t *testing.T) { newUnflushedReinstall(t, verifiedIndex).requireReinstall(t) })
	}
}

// The last read of a session's log may fail without failing the snapshot.
func TestReinstallRepeatsSessionWhoseSpoolEndsBeforeItsLog(t *testing.T) {
	r := newUnflushedReinstall(t, 4)
	var sessionCount atomic.Int32
	r.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
		if strings.HasSuffix(request.URL.Path, "/sessions") {
			sessionCount.Add(1)
		}
		return request.URL.Query().Get("session") != "" && sessionCount.Load() == 1 // The response has no frame.
	}))
	r.requireReinstall(t)
	if sessionCount.Load() < 2 {
		t.Errorf("session_count=%d, expected a second session", sessionCount.Load())
	}
}

// A crash after the staged storage was advanced leaves files that no donor has.
func TestReinstallResumesAfterAdvancingStagedStorage(t *testing.T) {
	r := newUnflushedReinstall(t, 4)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := r.receiver.rebuilder.StageStorage(ctx)
	requireNoError(t, err)
	r.requireReinstall(t)
}

func TestReinstallSkipsUnflushedDonorWithOtherHashAtItsBase(t *testing.T) {
	r := newUnflushedReinstall(t, 4)
	requireNoError(t, r.donor.log.Truncate(r.frames[1].Position().Sequence))
	for _, replaced := range r.frames[2:] {
		header := frame.Header{Kind: replaced.Kind(), Epoch: replaced.Epoch(), Count: 10, Time: replaced.Time().Add(time.Second)}
		requireNoError(t, r.donor.log.Append(frame.Build(r.donor.log.Last(), header, replaced.Payload())))
	}
	if hasTransfer := r.runFirstSession(t); hasTransfer || !r.receiver.directory.IsStorageRemoved() {
		t.Errorf("has_transfer=%t is_storage_removed=%t, expected no use of that donor", hasTransfer, r.receiver.directory.IsStorageRemoved())
	}
}

// Only committed frames may reach storage (C4), and damage can move a log's base beyond them.
func TestRestartedDonorServesNoLogBeyondVerifiedCommitOrReaderBase(t *testing.T) {
	for verifiedIndex, expectedIndex := range map[int]int{1: 0, 2: 2, 4: 2} {
		r := newUnflushedReinstall(t, verifiedIndex)
		last := r.frames[0].Position()
		client := snapshot.Client{HTTPClient: newKeptLogClient(r.receiver), URL: r.url, ClusterID: r.donor.host.Cluster.ID}
		requireNoError(t, client.ReadLog(t.Context(), last, func(next frame.Frame) error {
			last = next.Position()
			return nil
		}))
		if expected := r.frames[expectedIndex].Position(); last != expected {
			t.Errorf("the donor with verified_index=%d serves its log up to position=%s, expected %s", verifiedIndex, last, expected)
		}
	}
}

// The commit in the donor's state precedes the receiver's log, or a crash has left it beyond the donor's own.
func TestReinstallAcceptsDonorBySealedCommit(t *testing.T) {
	for _, addedSequenceCount := range []gtid.Sequence{0, 1000} {
		r := newUnflushedReinstall(t, 1)
		state, sealed := r.donor.host.directory.State(), r.frames[3].Position()
		state.Election.VerifiedCommit.Sequence += addedSequenceCount
		r.donor.log.SetVerifiedCommit(sealed.GTID)
		requireNoError(t, errors.Join(r.donor.host.directory.SaveState(state), r.donor.log.SyncThrough(sealed.Sequence)))
		r.requireReinstall(t)
	}
}
