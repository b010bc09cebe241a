package backup

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/cascade/internal/base/objectstore"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

// hookedStore fails a request if its hook, which may be nil, returns an error.
type hookedStore struct {
	objectstore.Store
	beforeGet, beforePut func(name string) error
}

func (s hookedStore) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if s.beforeGet != nil {
		if err := s.beforeGet(name); err != nil {
			return nil, err
		}
	}
	return s.Store.Get(ctx, name)
}

func (s hookedStore) Put(ctx context.Context, name string, size int64, contents io.Reader) error {
	if s.beforePut != nil {
		if err := s.beforePut(name); err != nil {
			return err
		}
	}
	return s.Store.Put(ctx, name, size, contents)
}

func failWithPrefix(prefix string) func(string) error {
	return func(name string) error {
		if strings.HasPrefix(name, prefix) {
			return syscall.EIO
		}
		return nil
	}
}

func (f *fixture) failReads(prefix string) {
	originalDelay := firstRetryDelay
	firstRetryDelay = time.Microsecond
	f.t.Cleanup(func() { firstRetryDelay = originalDelay })
	f.repository.Store = hookedStore{Store: f.repository.Store, beforeGet: failWithPrefix(prefix)}
}

func TestUnreadableObjectCountsAsDamaged(t *testing.T) {
	for _, directory := range []string{filesDirectory, logDirectory, snapshotsDirectory, generationsDirectory} {
		t.Run(directory, func(t *testing.T) {
			f := newLogFixture(t, t.TempDir())
			f.failReads(f.findLargestObject(directory))
			if directory == filesDirectory { // An audit reads an object that has changed.
				now := time.Now()
				require(t, os.Chtimes(filepath.Join(f.location, f.findLargestObject(directory)), now, now))
			}
			f.runInterval()
			f.requireRestore(Target{}, newGTID(1, 80))
		})
	}
}

func TestRestoreReadsObjectsThatAnAuditCouldNotRead(t *testing.T) {
	for _, directory := range []string{filesDirectory, logDirectory} {
		t.Run(directory, func(t *testing.T) {
			f := newLogFixture(t, t.TempDir())
			store, name, now := f.repository.Store, f.findLargestObject(directory), time.Now()
			require(t, os.Chtimes(filepath.Join(f.location, name), now, now)) // An audit reads an object that has changed.
			f.Purge()
			f.failReads(name)
			archiver := f.newArchiver()
			require(t, archiver.audit(t.Context()))
			if names := archiver.getState().generation.Audit.DamagedNames; !slices.Contains(names, name) {
				t.Fatalf("the audit found damaged_names=%v, expected %s", names, name)
			}
			f.requireNotCovered(Target{})
			f.repository.Store = store
			f.requireRestore(Target{}, newGTID(1, 80))
		})
	}
}

func TestRestoreFallsBackFromUnreadablePart(t *testing.T) {
	f := newFixture(t, t.TempDir())
	f.Commit(1, 10)
	f.backUp()
	f.Commit(1, 500)
	f.backUp()
	f.failReads(f.findLargestObject(filesDirectory))
	f.requireRestore(Target{}, newGTID(1, 510))
}

func TestUnreadableLocationIsNotDamage(t *testing.T) {
	f := newLogFixture(t, t.TempDir())
	f.failReads("")
	if _, err := f.repository.ReadCatalog(t.Context()); !errors.Is(err, syscall.EIO) || errors.Is(err, ErrDamaged) {
		t.Fatalf("ReadCatalog returned %v, expected EIO without ErrDamaged", err)
	}
}

func TestUnwritableLocationCostsNoOtherDonorAnExport(t *testing.T) {
	for _, directory := range []string{filesDirectory, snapshotsDirectory, generationsDirectory} {
		f, primary := newFixture(t, t.TempDir()), snapshottest.NewReplica(t, snapshot.DonorOptions{})
		primary.Replicate(f.Commit(1, 10))
		var requestCount atomic.Int64
		primary.Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			requestCount.Add(1)
			next.ServeHTTP(writer, request)
		})
		f.donorURLs = append(f.donorURLs, primary.URL)
		f.repository.Store = hookedStore{Store: f.repository.Store, beforePut: failWithPrefix(directory)}
		if err := f.newArchiver().BackUp(t.Context()); !errors.Is(err, syscall.EIO) || requestCount.Load() > 0 {
			t.Errorf("with unwritable %s, BackUp returned %v after %d requests to the next donor, expected EIO and none", directory, err, requestCount.Load())
		}
	}
}

// damageSilently flips a bit of an object, and gives it a modification time before any audit.
func (f *fixture) damageSilently(name string) {
	f.flipBit(name)
	storedAt := time.Now().Add(-2 * scrubPeriod)
	require(f.t, os.Chtimes(filepath.Join(f.location, name), storedAt, storedAt))
}

func TestAuditReadsPartsFromBeforeAnAuditDuringTheUpload(t *testing.T) {
	f := newFixture(t, t.TempDir())
	f.Commit(1, 10)
	f.backUp()
	f.Commit(1, 500)
	var damagedName string
	f.repository.Store = hookedStore{Store: f.repository.Store, beforePut: func(name string) error {
		if strings.HasPrefix(name, snapshotsDirectory) {
			damagedName = f.findLargestObject(filesDirectory)
			f.damageSilently(damagedName)
		}
		return nil
	}}
	archiver := f.newArchiver()
	require(t, archiver.BackUp(t.Context())) // The older snapshot is intact.
	if names := archiver.getState().generation.Audit.DamagedNames; len(names) != 1 || names[0] != damagedName {
		t.Fatalf("the audit found damaged_names=%v, expected %s", names, damagedName)
	}
}

func TestScrubReadsOlderSnapshots(t *testing.T) {
	f := newFixture(t, t.TempDir())
	f.Commit(1, 500)
	f.backUp()
	olderPart := f.findLargestObject(filesDirectory)
	f.deleteObject(olderPart) // The next snapshot does not share it.
	f.Commit(1, 10)
	f.backUp()
	catalog, err := f.repository.ReadCatalog(t.Context())
	require(t, err)
	for _, part := range catalog.listedSnapshots[0].Parts {
		if strings.HasSuffix(olderPart, "/"+part.Object) {
			require(t, f.repository.Store.Put(t.Context(), olderPart, part.Size, strings.NewReader(strings.Repeat("x", int(part.Size)))))
		}
	}
	f.damageSilently(olderPart)

	// A scrub period has passed in which all audits covered only the newest snapshot.
	archiver := f.newArchiver()
	archiver.state.generation.Audit.FullStoreTime = time.Now().Add(-scrubPeriod - time.Hour)
	require(t, archiver.audit(t.Context()))
	if names := archiver.getState().generation.Audit.DamagedNames; len(names) != 1 || names[0] != olderPart {
		t.Fatalf("the audit found damaged_names=%v, expected %s", names, olderPart)
	}
}

func TestPruneKeepsPartsOfUnreadableSnapshot(t *testing.T) {
	f := newFixture(t, t.TempDir())
	f.Commit(1, 10)
	f.backUp()
	f.Commit(1, 500)
	f.backUp()
	catalog, err := f.repository.ReadCatalog(t.Context())
	require(t, err)
	partCount := len(f.listObjects(filesDirectory))
	f.failReads(f.repository.formatSnapshotName(catalog.getLastSnapshot().ID))
	f.prune(0)
	if actual := len(f.listObjects(filesDirectory)); actual != partCount {
		t.Fatalf("pruning left part_count=%d, expected %d", actual, partCount)
	}
}
