package backup

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/objectstore"
	"example.com/cascade/internal/base/objectstore/s3test"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

var require = snapshottest.Require

// fixture is a replica and a repository of its backups.
type fixture struct {
	*snapshottest.Replica
	t          *testing.T
	location   string
	repository Repository
	donorURLs  []string
	// donorEpoch is the Donor.LastEpoch of all donorURLs.
	donorEpoch gtid.Epoch
	reported   nodeapi.BackupProgress
}

func (f *fixture) ListDonors(context.Context) (donors []Donor, err error) {
	for _, url := range f.donorURLs {
		donors = append(donors, Donor{URL: url, CurrentAt: time.Now(), LastEpoch: f.donorEpoch})
	}
	return donors, nil
}

func (f *fixture) Report(_ context.Context, report nodeapi.BackupReport) error {
	f.reported = report.Progress
	return nil
}

func newFixture(t *testing.T, location string) *fixture {
	store, err := objectstore.Open(location)
	require(t, err)
	replica := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	return &fixture{Replica: replica, t: t, location: location, repository: Repository{Store: store, ClusterID: snapshottest.ClusterID}, donorURLs: []string{replica.URL}}
}

// newArchiver stands for a new process.
func (f *fixture) newArchiver() *Archiver {
	archiver, err := NewArchiver(f.t.Context(), Options{
		Repository: f.repository, ShardCount: 1, HTTPClient: http.DefaultClient, ArchiveInterval: time.Millisecond, SnapshotInterval: time.Hour,
		Source: f,
	})
	require(f.t, err)
	return archiver
}

func (f *fixture) backUp()      { require(f.t, f.newArchiver().BackUp(f.t.Context())) }
func (f *fixture) runInterval() { require(f.t, f.newArchiver().runInterval(f.t.Context())) }

// runInterval runs each step of Follow once, without its periodic audit.
func (a *Archiver) runInterval(ctx context.Context) error {
	if err := a.archiveAndReport(ctx); err != nil {
		return err
	}
	return a.addSnapshotIfDue(ctx)
}

func (f *fixture) prune(retention time.Duration) {
	catalog, err := f.repository.ReadCatalog(f.t.Context())
	require(f.t, err)
	require(f.t, f.repository.prune(f.t.Context(), catalog, retentionPolicy{retention, time.Hour}, 0))
}

func (f *fixture) listObjects(directory string) []objectstore.Object {
	objects, err := f.repository.Store.List(f.t.Context(), directory, "")
	require(f.t, err)
	return objects
}

// sizedFS reports a constant usage for a file system in memory, which has none.
type sizedFS struct {
	vfs.FS
	availableSize uint64
}

func (f sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: f.availableSize, AvailBytes: f.availableSize}, nil
}

func newNodeOptions(disk vfs.FS) datadir.Options {
	return datadir.Options{FS: sizedFS{disk, 1 << 40}, Path: "/data", ClusterID: "restored", NodeID: "node"}
}

// Restore stages and installs p.
func (p Plan) Restore(ctx context.Context, options datadir.Options, memoryBudget int64) (Result, error) {
	staged, err := p.Stage(ctx, options, memoryBudget)
	if err != nil {
		return Result{}, err
	}
	return staged.Result, errors.Join(staged.Install(), staged.Close())
}

func (f *fixture) restore(disk vfs.FS, target Target) (Result, error) {
	plan, err := f.repository.PlanRestore(f.t.Context(), target)
	if err != nil {
		return Result{}, err
	}
	return plan.Restore(f.t.Context(), newNodeOptions(disk), snapshottest.MemoryBudget)
}

// requireRestore checks the data directory that a restore leaves, after a crash.
func (f *fixture) requireRestore(target Target, expected gtid.GTID) Result {
	f.t.Helper()
	disk := vfs.NewCrashableMem()
	result, err := f.restore(disk, target)
	require(f.t, err)
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	directory, err := datadir.Open(newNodeOptions(disk))
	require(f.t, err)
	log, err := wal.Open(wal.Options{FS: disk, Directory: directory.LogPath()})
	require(f.t, err)
	engine, err := storage.Open(storage.Options{FS: disk, Directory: directory.StoragePath(), MemoryBudget: snapshottest.MemoryBudget})
	require(f.t, err)
	defer engine.Close()
	checksum := snapshottest.ComputeChecksum(f.t, engine)
	if result != (Result{expected, checksum.Hash, uint64(expected.Sequence)}) || log.Last() != engine.Applied().Position() ||
		directory.State().PromisedEpoch.Generation() != 1 {
		f.t.Fatalf("restore to %+v gave %+v with log at %s and state=%+v; expected gtid=%s", target, result, log.Last(), directory.State(), expected)
	}
	return result
}

func (f *fixture) requireNotCovered(target Target) {
	f.t.Helper()
	if _, err := f.restore(vfs.NewMem(), target); !errors.Is(err, ErrNotCovered) {
		f.t.Fatalf("restore to %+v returned %v, expected ErrNotCovered", target, err)
	}
}

func newGTID(epoch gtid.Epoch, sequence gtid.Sequence) gtid.GTID {
	return gtid.GTID{Epoch: epoch, Sequence: sequence}
}

func TestRestoreToGTIDOrTime(t *testing.T) {
	for kind, location := range map[string]string{"directory": t.TempDir(), "bucket": s3test.Start(t)} {
		t.Run(kind, func(t *testing.T) {
			f := newFixture(t, location)
			first := f.Commit(1, 10)
			f.backUp()
			second := f.Commit(1, 10)
			f.runInterval()
			third := f.Commit(3, 10)
			f.backUp()
			f.Commit(3, 10)
			idleTime := time.Now()
			f.runInterval()

			if result := f.requireRestore(Target{}, newGTID(3, 40)); result.Hash != snapshottest.ComputeChecksum(t, f.Engine).Hash {
				t.Fatal("restored state differs from the replica's")
			}
			for _, id := range []gtid.GTID{newGTID(1, 10), newGTID(1, 11), newGTID(1, 20), newGTID(3, 25), newGTID(3, 39)} {
				f.requireRestore(Target{GTID: id}, id)
			}
			f.requireRestore(Target{GTID: newGTID(3, 21), IsExclusive: true}, newGTID(1, 20))
			f.requireRestore(Target{Time: second.Time()}, newGTID(1, 20))
			f.requireRestore(Target{Time: third.Time().Add(-time.Nanosecond)}, newGTID(1, 20))
			f.requireRestore(Target{Time: idleTime}, newGTID(3, 40))
			for _, target := range []Target{
				{GTID: newGTID(1, 9)}, {GTID: newGTID(1, 10), IsExclusive: true}, {GTID: newGTID(1, 25)}, {GTID: newGTID(3, 41)},
				{Time: first.Time()}, {Time: time.Now()},
			} {
				f.requireNotCovered(target)
			}
		})
	}
}

func TestBackupOmitsUncommittedFrames(t *testing.T) {
	f := newFixture(t, t.TempDir())
	last := f.Commit(1, 10).Position()
	require(t, f.Log.Append(frame.Build(last, frame.Header{Kind: frame.KindChecksum, Epoch: 1, Count: 1}, nil)))
	require(t, f.Log.Sync())
	f.backUp()
	f.requireRestore(Target{}, last.GTID)
}

func TestSnapshotsShareFiles(t *testing.T) {
	f := newFixture(t, t.TempDir())
	f.Commit(1, 2000)
	f.backUp()
	f.Commit(1, 1)
	f.backUp()
	var storedSize int64
	for _, object := range f.listObjects(filesDirectory) {
		storedSize += object.Size
	}
	if storedSize > 3_000_000 {
		t.Fatalf("two snapshots of 2 MB take size=%d", storedSize)
	}
	f.requireRestore(Target{}, newGTID(1, 2001))
}

func TestArchiverChangesDonorBeforeGeneration(t *testing.T) {
	f := newFixture(t, t.TempDir())
	other := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	f.donorURLs = append(f.donorURLs, other.URL)
	commitAndPurge := func() {
		for range 3 {
			other.Replicate(f.Commit(1, 20))
		}
		f.Purge()
	}
	commitAndPurge()
	f.runInterval()
	commitAndPurge()
	other.Intercept(func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) })
	if err := f.newArchiver().runInterval(t.Context()); err == nil {
		t.Fatal("archiving succeeded although the only donor with the log is down")
	}
	other.Intercept(nil)
	f.runInterval()
	f.requireRestore(Target{GTID: newGTID(1, 70)}, newGTID(1, 70))

	commitAndPurge()
	other.Purge()
	f.runInterval()
	f.requireNotCovered(Target{GTID: newGTID(1, 130)})
	f.requireRestore(Target{GTID: newGTID(1, 120)}, newGTID(1, 120))
	f.requireRestore(Target{}, newGTID(1, 180))
}

// After a forced failover, the archive may hold transactions that the shard lost.
func TestForkedHistoryKeepsBothBranches(t *testing.T) {
	f := newFixture(t, t.TempDir())
	survivor := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	survivor.Replicate(f.Commit(1, 10))
	f.runInterval()
	f.Commit(1, 10)
	f.runInterval()
	survivor.Commit(2, 5)
	f.donorURLs = []string{survivor.URL}
	f.runInterval()
	f.requireRestore(Target{GTID: newGTID(1, 15)}, newGTID(1, 15))
	f.requireRestore(Target{}, newGTID(2, 15))
}

func TestRestoreAcceptsOverlappingChunks(t *testing.T) {
	f := newFixture(t, t.TempDir())
	f.Commit(1, 10)
	f.runInterval()
	stale := f.newArchiver()
	f.Commit(1, 10)
	f.runInterval()
	f.Commit(1, 10)
	require(t, stale.runInterval(t.Context()))
	f.requireRestore(Target{}, newGTID(1, 30))
}

func TestRestoreDetectsEveryDamagedOrMissingObject(t *testing.T) {
	f := newFixture(t, t.TempDir())
	for range 3 {
		f.Commit(1, 10)
		f.runInterval()
	}
	store, disk := f.repository.Store, vfs.NewMem()
	for _, object := range slices.Concat(f.listObjects(filesDirectory), f.listObjects(logDirectory)) {
		contents, err := f.repository.readBytes(t.Context(), object.Name)
		require(t, err)
		requireFailure := func(fault string) {
			if _, err := f.restore(vfs.NewMem(), Target{}); err == nil {
				t.Fatalf("restore succeeded with %s object=%s", fault, object.Name)
			}
		}
		if damaged := slices.Clone(contents); len(damaged) > 0 {
			damaged[len(damaged)/2] ^= 1
			require(t, store.Put(t.Context(), object.Name, object.Size, bytes.NewReader(damaged)))
			requireFailure("damaged")
		}
		require(t, store.Delete(t.Context(), object.Name))
		requireFailure("missing")
		require(t, store.Put(t.Context(), object.Name, object.Size, bytes.NewReader(contents)))
	}
	_, err := f.restore(disk, Target{})
	require(t, err)
	if _, err := f.restore(disk, Target{GTID: newGTID(1, 20)}); err == nil {
		t.Fatal("restore overwrote a data directory")
	}
}

func TestPruneKeepsTheRetentionWindow(t *testing.T) {
	f := newFixture(t, t.TempDir())
	var cutoff time.Time
	for index := range 4 {
		if f.Commit(1, 10); index == 2 {
			cutoff = time.Now()
		}
		f.backUp()
	}
	fileCount := len(f.listObjects(filesDirectory))
	catalog, err := f.repository.ReadCatalog(t.Context())
	require(t, err)
	for index, s := range catalog.Snapshots {
		catalog.Snapshots[index].storedAt = s.Time // File times are coarser than these intervals.
	}
	require(t, f.repository.prune(t.Context(), catalog, retentionPolicy{catalog.getLastSnapshot().Time.Sub(cutoff), time.Hour}, 0))
	f.requireRestore(Target{Time: cutoff}, newGTID(1, 30))
	f.requireRestore(Target{GTID: newGTID(1, 21)}, newGTID(1, 21))
	f.requireNotCovered(Target{GTID: newGTID(1, 19)})

	f.prune(0)
	f.requireRestore(Target{}, newGTID(1, 40))
	if chunks, files := f.listObjects(logDirectory), f.listObjects(filesDirectory); len(chunks) > 0 || len(files) >= fileCount {
		t.Fatalf("pruning left chunk_count=%d and file_count=%d of %d", len(chunks), len(files), fileCount)
	}
}

func TestRankDonors(t *testing.T) {
	var actual []string
	for _, node := range RankDonors([]adminapi.NodeStatus{
		{ID: "primary", Role: shard.RolePrimary, State: shard.StateLeading},
		{ID: "distant", Role: shard.RoleReader, State: shard.StateStreaming, Region: "far"},
		{ID: "errant", Role: shard.RoleReader, State: shard.StateErrant},
		{ID: "a-voter", Role: shard.RoleVoter, State: shard.StateStreaming},
		{ID: "reader", Role: shard.RoleReader, State: shard.StateStreaming},
	}) {
		actual = append(actual, node.ID)
	}
	if expected := []string{"reader", "a-voter", "distant", "primary"}; !slices.Equal(actual, expected) {
		t.Fatalf("RankDonors = %v, expected %v", actual, expected)
	}
}
