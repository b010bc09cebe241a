package backup

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/cascade/internal/base/objectstore"
)

// limitedStore refuses an object that would take its contents beyond capacity bytes.
type limitedStore struct {
	objectstore.Store
	mutex    sync.Mutex
	capacity int64
}

func (s *limitedStore) measureSize(ctx context.Context) (size int64, err error) {
	objects, err := s.List(ctx, ".", "")
	for _, object := range objects {
		size += object.Size
	}
	return size, err
}

func (s *limitedStore) Put(ctx context.Context, name string, size int64, contents io.Reader) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if usedSize, err := s.measureSize(ctx); err != nil || usedSize+size > s.capacity {
		return errors.Join(err, syscall.ENOSPC)
	}
	return s.Store.Put(ctx, name, size, contents)
}

func (f *fixture) limitLocation(availableSize int64) {
	store := &limitedStore{Store: f.repository.Store}
	usedSize, err := store.measureSize(f.t.Context())
	require(f.t, err)
	store.capacity, f.repository.Store = usedSize+availableSize, store
}

// newFullFixture returns a full location with eight snapshots, which lacks the last 10 of 90 transactions.
func newFullFixture(t *testing.T) *fixture {
	f := newFixture(t, t.TempDir())
	for range 8 {
		f.Commit(1, 10)
		f.backUp()
	}
	f.Commit(1, 10)
	f.limitLocation(0)
	return f
}

func TestFullLocationIsPruned(t *testing.T) {
	const retention = 100 * time.Millisecond
	f := newFullFixture(t)
	time.Sleep(2 * retention)
	archiver := f.newArchiver()
	archiver.options.Retention = retention
	require(t, archiver.BackUp(t.Context()))
	f.requireRestore(Target{}, newGTID(1, 90))
}

func TestFullLocationIsPrunedWhileFollowing(t *testing.T) {
	f := newFullFixture(t)
	archiver := f.newArchiver()
	archiver.options.Retention = time.Second
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var follower sync.WaitGroup
	follower.Go(func() { archiver.Follow(ctx) })
	for archiver.getState().generation.getSequence() < 90 && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	cancel()
	follower.Wait()
	f.requireRestore(Target{}, newGTID(1, 90))
}

func TestFullLocationKeepsItsRetention(t *testing.T) {
	f := newFullFixture(t)
	archiver := f.newArchiver()
	archiver.options.Retention = time.Hour
	if err := archiver.BackUp(t.Context()); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("BackUp returned %v, expected ENOSPC", err)
	}
	f.requireRestore(Target{GTID: newGTID(1, 11)}, newGTID(1, 11))
	f.requireRestore(Target{}, newGTID(1, 80))
}

func TestSnapshotThatDoesNotFitLeavesNoParts(t *testing.T) {
	f := newFixture(t, t.TempDir())
	f.Commit(1, 10)
	f.backUp()
	f.Commit(1, 5000)
	f.runInterval()
	partCount := len(f.listObjects(filesDirectory))
	f.repository.Store = hookedStore{Store: f.repository.Store, beforePut: func(name string) error {
		if strings.HasPrefix(name, snapshotsDirectory) {
			return syscall.ENOSPC
		}
		return nil
	}}
	if err := f.newArchiver().BackUp(t.Context()); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("BackUp returned %v, expected ENOSPC", err)
	}
	if actual := len(f.listObjects(filesDirectory)); actual != partCount {
		t.Errorf("part_count=%d after the failed snapshot, expected %d", actual, partCount)
	}
	f.requireRestore(Target{}, newGTID(1, 5010))
}

// newInterruptedFixture returns a location in which the parts of an interrupted upload leave no room for a snapshot.
func newInterruptedFixture(t *testing.T) *fixture {
	f := newFixture(t, t.TempDir())
	f.Commit(1, 10)
	f.backUp()
	f.Commit(1, 5000)
	f.runInterval()
	f.limitLocation(8 << 20) // One snapshot of 5 MB fits, and two do not.

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	store := f.repository.Store
	f.repository.Store = hookedStore{Store: store, beforePut: func(name string) error {
		if strings.HasPrefix(name, snapshotsDirectory) {
			cancel()
		}
		return ctx.Err()
	}}
	if err := f.newArchiver().BackUp(ctx); err == nil || ctx.Err() == nil {
		t.Fatalf("BackUp returned %v, expected its cancellation", err)
	}
	f.repository.Store = store
	return f
}

func TestFullLocationIsPrunedOfInterruptedUpload(t *testing.T) {
	for _, retention := range []time.Duration{0, time.Hour} {
		f := newInterruptedFixture(t)
		restarted := f.newArchiver()
		restarted.options.Retention = retention
		require(t, restarted.BackUp(t.Context()))
		f.requireRestore(Target{GTID: newGTID(1, 10)}, newGTID(1, 10))
		f.requireRestore(Target{}, newGTID(1, 5010))
	}
}

func TestInterruptedUploadDoesNotBlockLog(t *testing.T) {
	f := newInterruptedFixture(t)
	f.Commit(1, 5000)
	archiver := f.newArchiver()
	archiver.options.SnapshotInterval = time.Hour
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var follower sync.WaitGroup
	follower.Go(func() { archiver.Follow(ctx) })
	for archiver.getState().generation.getSequence() < 10010 && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	cancel()
	follower.Wait()
	f.requireRestore(Target{}, newGTID(1, 10010))
}

func TestUnfinishedFilesOfKilledBackupAreDeleted(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		root := t.TempDir()
		f := newFixture(t, root)
		f.Commit(1, 10)
		f.backUp()
		f.Commit(1, 10)
		path, killedAt := filepath.Join(root, f.repository.formatName(filesDirectory, "killed-0.tmp")), time.Now().Add(-time.Hour)
		require(t, errors.Join(os.WriteFile(path, nil, 0o600), os.Chtimes(path, killedAt, killedAt)))
		f.repository.Store = hookedStore{Store: f.repository.Store, beforePut: func(string) error {
			if _, err := os.Stat(path); isFull && err == nil {
				return syscall.ENOSPC
			}
			return nil
		}}
		f.backUp()
		if _, err := os.Stat(path); !os.IsNotExist(err) {
			t.Errorf("path=%s remains with is_full=%t: %v", path, isFull, err)
		}
	}
}

func TestFullLocationKeepsPartsOfUploadInProgress(t *testing.T) {
	f := newFixture(t, t.TempDir())
	f.Commit(1, 10)
	var archiver *Archiver
	var partCounts []int
	f.repository.Store = hookedStore{Store: f.repository.Store, beforePut: func(name string) error {
		if strings.HasPrefix(name, f.repository.formatName(snapshotsDirectory)) && partCounts == nil {
			partCounts = append(partCounts, len(f.listObjects(filesDirectory)))
			archiver.wasFull.Store(true)
			archiver.freeSpace(t.Context())
			partCounts = append(partCounts, len(f.listObjects(filesDirectory)))
		}
		return nil
	}}
	archiver = f.newArchiver()
	require(t, archiver.BackUp(t.Context()))
	if len(partCounts) != 2 || partCounts[0] == 0 || partCounts[1] != partCounts[0] {
		t.Errorf("part_counts=%v before and after freeSpace, expected no deletion", partCounts)
	}
	f.requireRestore(Target{}, newGTID(1, 10))
}
