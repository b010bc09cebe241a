package backup

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/objectstore"
	"example.com/cascade/internal/base/objectstore/s3test"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

func (f *fixture) findLargestObject(directory string) string {
	return slices.MaxFunc(f.listObjects(directory), func(a, b objectstore.Object) int { return cmp.Compare(a.Size, b.Size) }).Name
}

func (f *fixture) deleteObject(name string) {
	require(f.t, f.repository.Store.Delete(f.t.Context(), name))
}

func (f *fixture) flipBit(name string) {
	contents, err := f.repository.readBytes(f.t.Context(), name)
	require(f.t, err)
	contents[len(contents)/2] ^= 1
	require(f.t, f.repository.Store.Put(f.t.Context(), name, int64(len(contents)), bytes.NewReader(contents)))
}

var objectFaults = map[string]func(*fixture, string){"deleted": (*fixture).deleteObject, "flipped": (*fixture).flipBit}

func TestDamagedDonorCostsNoGoodSnapshot(t *testing.T) {
	f, intact := newFixture(t, t.TempDir()), snapshottest.NewReplica(t, snapshot.DonorOptions{})
	intact.Replicate(f.Commit(1, 500))
	f.backUp()
	f.DamageStorage()
	archiver := f.newArchiver()
	archiver.options.Retention = time.Nanosecond
	if err := archiver.BackUp(t.Context()); err == nil {
		t.Fatal("the backup of a damaged donor succeeded")
	}
	f.requireRestore(Target{}, newGTID(1, 500))
	f.donorURLs = append(f.donorURLs, intact.URL)
	require(t, archiver.BackUp(t.Context()))
	f.requireRestore(Target{}, newGTID(1, 500))
}

func TestBackupAfterDamageToAnyObjectIsRestorable(t *testing.T) {
	for _, directory := range []string{filesDirectory, logDirectory, snapshotsDirectory, generationsDirectory} {
		for name, damage := range objectFaults {
			t.Run(directory+"/"+name, func(t *testing.T) {
				f := newFixture(t, s3test.Start(t))
				f.Commit(1, 500)
				f.backUp()
				f.Commit(1, 10)
				f.runInterval()
				damage(f, f.findLargestObject(directory))
				f.backUp()
				f.requireRestore(Target{}, newGTID(1, 510))
			})
		}
	}
}

func TestFollowReplacesMissingObjects(t *testing.T) {
	for _, directory := range []string{filesDirectory, logDirectory, snapshotsDirectory} {
		f := newFixture(t, t.TempDir())
		archiver := f.newArchiver()
		for range 3 {
			f.Commit(1, 20)
			require(t, archiver.runInterval(t.Context()))
		}
		f.deleteObject(f.listObjects(directory)[0].Name)
		f.requireNotCovered(Target{})
		f.Purge() // The log cannot be repaired.
		require(t, archiver.audit(t.Context()))
		// Nothing counts as archived until the new snapshot is stored.
		for _, expected := range []int{0, 60} {
			require(t, archiver.runInterval(t.Context()))
			if int(f.reported.Archived.Sequence) != expected || f.reported.IsZero() {
				t.Fatalf("without an object of %s, reported %+v, expected sequence=%d", directory, f.reported, expected)
			}
		}
		f.requireRestore(Target{}, newGTID(1, 60))
	}
}

func TestRestoreFallsBackToOlderSnapshot(t *testing.T) {
	for name, damage := range objectFaults {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, t.TempDir())
			f.Commit(1, 10)
			f.backUp()
			f.Commit(1, 500)
			f.backUp()
			damage(f, f.findLargestObject(filesDirectory))
			f.requireRestore(Target{}, newGTID(1, 510))
		})
	}
}

func TestPruneKeepsTheLastCompleteSnapshot(t *testing.T) {
	f := newFixture(t, t.TempDir())
	f.Commit(1, 10)
	f.backUp()
	f.Commit(1, 500)
	f.backUp()
	f.deleteObject(f.findLargestObject(filesDirectory))
	f.prune(0)
	f.requireRestore(Target{}, newGTID(1, 510))
}

// breakingStore counts the downloads of each object, and breaks those that isBroken selects.
type breakingStore struct {
	objectstore.Store
	isBroken func(name string, count int) bool
	mutex    sync.Mutex
	counts   map[string]int
}

func (s *breakingStore) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counts[name]++
	contents, err := s.Store.Get(ctx, name)
	if err != nil || !s.isBroken(name, s.counts[name]) {
		return contents, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.MultiReader(io.LimitReader(contents, 50), iotest.ErrReader(io.ErrUnexpectedEOF)), contents}, nil
}

func newBreakingFixture(t *testing.T, isBroken func(name string, count int) bool) (*fixture, *breakingStore) {
	f := newFixture(t, t.TempDir())
	for range 3 {
		f.Commit(1, 100)
		f.runInterval()
	}
	store := &breakingStore{Store: f.repository.Store, isBroken: isBroken, counts: map[string]int{}}
	f.repository.Store = store
	return f, store
}

func TestRestoreSurvivesBrokenConnections(t *testing.T) {
	f, _ := newBreakingFixture(t, func(_ string, count int) bool { return count == 1 })
	f.requireRestore(Target{}, newGTID(1, 300))
}

func TestInterruptedRestoreResumes(t *testing.T) {
	for _, interruptedSuffix := range []string{"-0", "300.zst"} {
		ctx, interrupt := context.WithCancel(t.Context())
		f, store := newBreakingFixture(t, func(name string, count int) bool {
			isBroken := strings.HasSuffix(name, interruptedSuffix) && ctx.Err() == nil
			if isBroken && count == 3 {
				interrupt()
			}
			return isBroken
		})
		plan, err := f.repository.PlanRestore(ctx, Target{})
		require(t, err)
		disk := vfs.NewCrashableMem()
		if _, err := plan.Restore(ctx, newNodeOptions(disk), snapshottest.MemoryBudget); err == nil {
			t.Fatal("the interrupted restore succeeded")
		}
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		for range 2 {
			if result, err := f.restore(disk, Target{}); err != nil || result.Hash != snapshottest.ComputeChecksum(t, f.Engine).Hash {
				t.Fatalf("the resumed restore gave %+v, %v", result, err)
			}
		}
		for name, count := range store.counts {
			if count > 1 && !strings.HasSuffix(name, ".json") && !strings.HasSuffix(name, interruptedSuffix) {
				t.Errorf("object=%s was downloaded %d times", name, count)
			}
		}
	}
}
