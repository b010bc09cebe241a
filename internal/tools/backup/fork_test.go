package backup

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

func newFork(source, child int, last gtid.GTID) split.Fork {
	slots := hashslot.Ranges{{First: 1000 * child, Last: 9000}}
	return split.Fork{Split: split.Split{ID: "split", Source: source, Child: child, Slots: slots, ChildEpoch: last.Epoch.DrawForkEpoch()}, Last: last}
}

// newForkFixture has snapshots at the sequences 10, 30 and 50.
func newForkFixture(t *testing.T) *fixture {
	f := newFixture(t, t.TempDir())
	for _, transactionCount := range []int{10, 20, 20} {
		f.Commit(1, transactionCount)
		f.backUp()
		time.Sleep(20 * time.Millisecond) // A file's time is coarser than the clock.
	}
	return f
}

// copyToShard gives shard the objects of shard 0 that are in directories.
func (f *fixture) copyToShard(shard int, directories ...string) Repository {
	target := Repository{f.repository.Store, snapshottest.ClusterID, shard}
	for _, directory := range directories {
		for _, object := range f.listObjects(f.repository.formatName(directory)) {
			contents, err := f.repository.readBytes(f.t.Context(), object.Name)
			require(f.t, err)
			name := strings.Replace(object.Name, f.repository.formatName(directory), target.formatName(directory), 1)
			require(f.t, target.Store.Put(f.t.Context(), name, int64(len(contents)), bytes.NewReader(contents)))
			time.Sleep(20 * time.Millisecond)
		}
	}
	return target
}

// recordForks makes the archive of repository end with forks in its configuration.
func (f *fixture) recordForks(repository Repository, forks ...split.Fork) {
	catalog, err := repository.ReadCatalog(f.t.Context())
	require(f.t, err)
	generation := catalog.Generations[0]
	membership := durability.Membership{Epoch: 1, Current: durability.Configuration{Rule: durability.Majority}, Ownership: split.NewOwnership(repository.Shard, 1, forks)}
	generation.End.Configuration = string(membership.Encode("identity"))
	if len(generation.listForks(repository.Shard)) == 0 {
		f.t.Fatalf("configuration=%q has no fork", generation.End.Configuration)
	}
	require(f.t, repository.writeDocument(f.t.Context(), repository.formatGenerationName(1), generation.FormatVersion, generation))
}

func TestRetentionKeepsBaseOfChildWithoutSnapshot(t *testing.T) {
	f, fork := newForkFixture(t), newFork(0, 1, newGTID(1, 40))
	f.recordForks(f.repository, fork)
	f.prune(0)
	f.requireNotCovered(Target{GTID: newGTID(1, 20)})
	f.requireRestore(Target{GTID: fork.Last}, fork.Last)
}

func TestRetentionKeepsBaseUntilSnapshotOfChildIsOlder(t *testing.T) {
	f, fork := newForkFixture(t), newFork(0, 1, newGTID(1, 20))
	f.recordForks(f.repository, fork)
	child := f.copyToShard(1, filesDirectory, logDirectory, generationsDirectory, snapshotsDirectory)
	catalog, err := child.ReadCatalog(t.Context())
	require(t, err)
	for _, later := range catalog.Snapshots[1:] {
		require(t, child.Store.Delete(t.Context(), child.formatSnapshotName(later.ID)))
	}
	f.prune(time.Nanosecond)
	f.requireRestore(Target{GTID: fork.Last}, fork.Last)
	f.prune(0)
	f.requireNotCovered(Target{GTID: fork.Last})
}

func TestRetentionKeepsBaseOfGrandchild(t *testing.T) {
	f, fork, nextFork := newForkFixture(t), newFork(0, 1, newGTID(1, 10)), newFork(1, 2, newGTID(1, 20))
	f.recordForks(f.repository, fork)
	child := f.copyToShard(1, filesDirectory, logDirectory, generationsDirectory, snapshotsDirectory)
	catalog, err := child.ReadCatalog(t.Context())
	require(t, err)
	generation := catalog.Generations[0]
	generation.Fork = &fork
	require(t, child.writeDocument(t.Context(), child.formatGenerationName(1), generation.FormatVersion, generation))
	require(t, child.Store.Delete(t.Context(), child.formatSnapshotName(catalog.Snapshots[0].ID)))
	f.recordForks(child, fork, nextFork)
	for _, repository := range []Repository{child, f.repository} {
		catalog, err := repository.ReadCatalog(t.Context())
		require(t, err)
		require(t, repository.prune(t.Context(), catalog, retentionPolicy{0, time.Hour}, 0))
	}
	if plans, err := f.repository.PlanShards(t.Context(), 1, nil); err != nil || plans[2].Last != nextFork.Last {
		t.Errorf("the grandchild has last=%s and error=%v, expected %s", plans[2].Last, err, nextFork.Last)
	}
}

func TestChildIsRestoredFromItsSourceOnlyIfNothingOfItIsArchived(t *testing.T) {
	for _, directories := range [][]string{nil, {snapshotsDirectory, filesDirectory}, {logDirectory}} {
		f, fork := newForkFixture(t), newFork(0, 1, newGTID(1, 20))
		f.recordForks(f.repository, fork)
		f.copyToShard(1, directories...)
		plans, err := f.repository.PlanShards(t.Context(), 1, nil)
		if isRefused := len(directories) > 0; isRefused != (err != nil) || !isRefused && plans[1].Last != fork.Last {
			t.Errorf("a child with directories=%q and no generation has last=%s and error=%v", directories, plans[1].Last, err)
		}
		repositories, err := ListRepositories(t.Context(), f.repository.Store)
		if hasSnapshots := len(directories) == 2; err != nil || hasSnapshots != (len(repositories) == 2) {
			t.Errorf("a child with directories=%q gives repositories=%v and error=%v", directories, repositories, err)
		}
	}
}

func TestLastTimeOfSingleSnapshotIsATarget(t *testing.T) {
	f := newFixture(t, t.TempDir())
	last := f.Commit(1, 10)
	f.backUp()
	catalog, err := f.repository.ReadCatalog(t.Context())
	require(t, err)
	generation := catalog.Generations[0]
	generation.CurrentAt = last.Time() // It precedes the export.
	require(t, f.repository.writeDocument(t.Context(), f.repository.formatGenerationName(1), generation.FormatVersion, generation))
	f.requireRestore(Target{Time: generation.CurrentAt}, last.Position().GTID)
}
