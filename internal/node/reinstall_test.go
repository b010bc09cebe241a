package node

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/rebuild"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

// newNodeWithoutStorage returns a node without storage whose log ends at last and has no earlier frame.
func newNodeWithoutStorage(t *testing.T, donor *snapshottest.Replica, frames ...frame.Frame) *Host {
	r := openRuntime(t, sizedFS{vfs.NewMem()}, "/", "node", nil)
	checkpoint := r.log.Checkpoint()
	for _, next := range frames {
		checkpoint = next.Extend(checkpoint)
	}
	requireNoError(t, r.log.Reset(checkpoint))
	r.stop(nil)
	requireNoError(t, r.close())
	requireNoError(t, r.host.directory.RemoveStorage())
	r.host.Cluster.ID = snapshottest.ClusterID
	r.host.view.Store(&topology.ShardView{})
	r.host.view.Load().Nodes = map[string]topology.NodeSpec{"donor": {ID: "donor", AdminAddress: strings.TrimPrefix(donor.URL, "http://")}}
	return r.host
}

// newKeptLogClient returns the client with which n would ask for a snapshot.
func newKeptLogClient(h *Host) *http.Client {
	return rebuild.ReadKeptLog(h.directory).WrapClient(h.newDonorClient())
}

func TestReinstallFinishesAnInterruptedRemoval(t *testing.T) {
	donor := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	h := newNodeWithoutStorage(t, donor, donor.Commit(1, 2000))
	requireNoError(t, fsutil.CreateDirectory(h.FS, h.directory.StoragePath()))
	requireNoError(t, fsutil.WriteFile(h.FS, h.directory.StoragePath()+"/00000001.records", make([]byte, testDiskSize-1<<20)))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := h.rebuilder.ReinstallStorage(ctx); err != nil || h.directory.IsStorageRemoved() {
		t.Fatalf("ReinstallStorage() = %v with is_storage_removed=%t, expected new storage", err, h.directory.IsStorageRemoved())
	}
}

func TestReinstallRefusesSnapshotFromBeforeItsLog(t *testing.T) {
	donor, primary := snapshottest.NewReplica(t, snapshot.DonorOptions{}), snapshottest.NewReplica(t, snapshot.DonorOptions{})
	first, second := primary.Commit(1, 10), primary.Commit(1, 10)
	donor.Replicate(first)
	h := newNodeWithoutStorage(t, donor, first, second)
	var sessionCount atomic.Int32
	donor.Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/sessions") && sessionCount.Add(1) == 2 {
			donor.Replicate(second)
		}
		next.ServeHTTP(writer, request)
	})
	requireNoError(t, h.rebuilder.ReinstallStorage(t.Context()))
	reinstalled, err := h.openDisk()
	requireNoError(t, err)
	requireNoError(t, reinstalled.close())
}

func TestAbandonedSnapshotIsRemovedOnceTheNodeIsCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startDiskTasks(t, vfs.NewMem(), "node", (*ReplicaRuntime).runMaintenance)
		requireNoError(t, fsutil.CreateDirectory(r.host.FS, r.host.directory.StagingPath()+"/storage"))
		for _, isCurrent := range []bool{false, true} {
			for range 30 {
				progress := shard.Progress{Readable: true}
				if isCurrent {
					progress.CurrentAt = time.Now()
				}
				appendFrame(t, r, 10, progress)
				time.Sleep(time.Second)
			}
			if exists, err := fsutil.Exists(r.host.FS, r.host.directory.StagingPath()); err != nil || exists == isCurrent {
				t.Errorf("staging exists=%t with is_current=%t: %v", exists, isCurrent, err)
			}
		}
	})
}

func TestPromotedVoterKeepsItsStorageWhileAnotherIsDown(t *testing.T) {
	donor := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	donor.Commit(1, 10)
	r := startDiskTasks(t, vfs.NewMem(), "node")
	r.host.Cluster.ID, r.host.spec.Role = snapshottest.ClusterID, shard.RoleReader
	r.host.view.Store(&topology.ShardView{})
	// The donor answers no request for its status.
	r.host.view.Load().Nodes = map[string]topology.NodeSpec{
		"node":  {ID: "node", Role: shard.RoleVoter},
		"donor": {ID: "donor", Role: shard.RoleVoter, AdminAddress: strings.TrimPrefix(donor.URL, "http://")},
	}
	r.host.diskReport.update(func(status *nodeapi.DiskStatus) { status.TotalBytes = testDiskSize })
	requireNoError(t, fsutil.WriteFile(r.host.FS, "/filler", make([]byte, testDiskSize-1<<20)))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	go func() {
		for r.host.diskReport.get().RebuildError == "" && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		cancel()
	}()
	if err := r.repairs.StageStorage(ctx); !errors.Is(err, rebuild.ErrNoRoom) || !strings.Contains(err.Error(), "voter=donor") {
		t.Errorf("StageStorage() = %v, expected it to wait for the other voter", err)
	}
}

func TestFenceEndsAReinstallWithoutDonor(t *testing.T) {
	donor := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	h := newNodeWithoutStorage(t, donor, donor.Commit(1, 10))
	donor.Intercept(func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		_, _ = h.AdoptStore(ended, nodeapi.AdoptStoreRequest{StoreID: "recovered"}) // The test starts no runtime that could adopt it.
		writer.WriteHeader(http.StatusServiceUnavailable)
	})
	h.runtime.Store(nil)
	h.store = new(metadata.Store)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	restart := lifecycle.FindRestart(h.rebuilder.ReinstallStorage(ctx))
	if restart == nil {
		t.Fatal("ReinstallStorage() returned no restart after a fence")
	}
	if err := restart.Change(h.directory); err != nil || h.directory.IsStorageRemoved() {
		t.Errorf("is_storage_removed=%t with error %v, expected an empty node", h.directory.IsStorageRemoved(), err)
	}
}

// reinstallAndOpen returns the log and the storage after a reinstallation of n, which had an incarnation before.
func reinstallAndOpen(t *testing.T, h *Host) disk {
	t.Helper()
	state := h.directory.State()
	state.Incarnation = "original"
	requireNoError(t, h.directory.SaveState(state))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	requireNoError(t, errors.Join(h.rebuilder.ReinstallStorage(ctx), ctx.Err()))
	reinstalled, err := h.openDisk()
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, reinstalled.close()) })
	return reinstalled
}

func TestReinstallSkipsDonorFromLostBranch(t *testing.T) {
	for name, lostCount := range map[string]int{"shorter": 5, "longer": 50} {
		t.Run(name, func(t *testing.T) {
			lost, primary := snapshottest.NewReplica(t, snapshot.DonorOptions{}), snapshottest.NewReplica(t, snapshot.DonorOptions{})
			common := primary.Commit(1, 10)
			lost.Replicate(common)
			lost.Commit(1, lostCount)
			last := primary.Commit(gtid.Epoch(1).NextGeneration(), 20)
			h := newNodeWithoutStorage(t, lost, common)
			log, err := wal.Open(wal.Options{FS: h.FS, Directory: h.directory.LogPath()})
			requireNoError(t, err)
			requireNoError(t, errors.Join(log.Append(last), log.Sync(), log.Close()))
			view := h.view.Load()
			view.Record.Primary = "primary" // The primary is the last donor.
			view.Nodes["primary"] = topology.NodeSpec{ID: "primary", AdminAddress: strings.TrimPrefix(primary.URL, "http://")}
			if applied := reinstallAndOpen(t, h).engine.Applied().Position(); applied != last.Position() {
				t.Errorf("applied=%s, expected %s", applied, last.Position())
			}
		})
	}
}

// commitAfterExport makes donor commit a frame that a snapshot has only in its spooled log.
func commitAfterExport(donor *snapshottest.Replica) {
	var once sync.Once
	donor.Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if !strings.HasSuffix(request.URL.Path, "/sessions") {
			once.Do(func() { donor.Commit(1, 10) })
		}
		next.ServeHTTP(writer, request)
	})
}

func TestReinstallInstallsSpooledLogAndKeepsIncarnation(t *testing.T) {
	donor := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	h := newNodeWithoutStorage(t, donor, donor.Commit(1, 10))
	commitAfterExport(donor)
	last := reinstallAndOpen(t, h).log.Last()
	if incarnation := h.directory.State().Incarnation; last.Sequence != 20 || last != donor.Log.Last() || incarnation == "" {
		t.Errorf("last=%s incarnation=%q, expected last=%s and the original incarnation", last, incarnation, donor.Log.Last())
	}
}

func TestReinstallDoesNotHideLostLog(t *testing.T) {
	donor := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	h := newNodeWithoutStorage(t, donor, donor.Commit(1, 10))
	commitAfterExport(donor)
	requireNoError(t, errors.Join(h.FS.RemoveAll(h.directory.LogPath()), fsutil.CreateDirectory(h.FS, h.directory.LogPath())))
	reinstallAndOpen(t, h)
	if incarnation := h.directory.State().Incarnation; incarnation != "" {
		t.Errorf("incarnation=%q, expected none after the loss of the log", incarnation)
	}
}

// createQuarantinedStorage returns the path of a new file of size bytes in quarantined storage.
func createQuarantinedStorage(t *testing.T, h *Host, size uint64) string {
	directory := h.FS.PathJoin(h.directory.Path, "quarantine", "1-corrupt", "storage")
	path := h.FS.PathJoin(directory, "00000001.records")
	requireNoError(t, errors.Join(fsutil.CreateDirectory(h.FS, directory), fsutil.WriteFile(h.FS, path, make([]byte, size))))
	return path
}

func TestReinstallKeepsQuarantinedStorageOnlyBesideReserve(t *testing.T) {
	for availableSize, isExpected := range map[uint64]bool{getReserveSize(testDiskSize) / 2: false, testDiskSize / 2: true} {
		donor := snapshottest.NewReplica(t, snapshot.DonorOptions{})
		h := newNodeWithoutStorage(t, donor, donor.Commit(1, 10))
		usage, err := h.FS.GetDiskUsage("/")
		requireNoError(t, err)
		path := createQuarantinedStorage(t, h, usage.AvailBytes-availableSize)
		reinstallAndOpen(t, h)
		if exists, err := fsutil.Exists(h.FS, path); err != nil || exists != isExpected {
			t.Errorf("quarantined storage exists=%t with available_size=%d: %v", exists, availableSize, err)
		}
	}
}

func TestOnlyCurrentNodeOnFullDiskRemovesQuarantinedStorage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startDiskTasks(t, vfs.NewMem(), "node")
		r.spawn(r.repairs.RunStagingCleanup)
		path := createQuarantinedStorage(t, r.host, 1)
		for _, step := range []struct{ isCurrent, isFull bool }{{false, true}, {true, false}, {true, true}} {
			synctest.Wait()
			r.isDiskFull.Store(step.isFull)
			for range 10 {
				progress := shard.Progress{Readable: true}
				if step.isCurrent {
					progress.CurrentAt = time.Now()
				}
				appendFrame(t, r, 10, progress)
				time.Sleep(time.Second)
			}
			if exists, err := fsutil.Exists(r.host.FS, path); err != nil || exists == (step.isCurrent && step.isFull) {
				t.Errorf("quarantined storage exists=%t after step=%+v: %v", exists, step, err)
			}
		}
	})
}

// fillDisk leaves availableSize bytes of n's disk free.
func fillDisk(t *testing.T, h *Host, availableSize uint64) {
	usage, err := h.FS.GetDiskUsage("/")
	requireNoError(t, errors.Join(err, fsutil.WriteFile(h.FS, "/filler", make([]byte, usage.AvailBytes-availableSize))))
}

func TestReinstallLeavesRoomToApplySpooledLog(t *testing.T) {
	donor := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	h := newNodeWithoutStorage(t, donor, donor.Commit(1, 10))
	fillDisk(t, h, 9<<20)
	// These frames take 8 MiB of the log, and nothing of the storage.
	commitOnce := sync.OnceFunc(func() {
		for range 32 {
			header := frame.Header{Kind: frame.KindEpochStart, Epoch: donor.Log.Last().Epoch + 1, Count: 1, Time: time.Now()}
			donor.Replicate(frame.Build(donor.Log.Last(), header, make([]byte, 256<<10)))
		}
	})
	donor.Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if !strings.HasSuffix(request.URL.Path, "/sessions") {
			commitOnce()
		}
		next.ServeHTTP(writer, request)
	})
	last := reinstallAndOpen(t, h).log.Last()
	if usage, err := h.FS.GetDiskUsage("/"); err != nil || usage.AvailBytes < getReserveSize(testDiskSize) || last != donor.Log.Last() {
		t.Errorf("available_size=%d last=%s, expected the reserve and last=%s: %v", usage.AvailBytes, last, donor.Log.Last(), err)
	}
}
