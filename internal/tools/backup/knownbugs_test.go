package backup

import (
	"context"
	"strings"
	"testing"
	"time"
)

// The tests in this file show the README's known issues, and are expected to fail.

func TestFullLocationIsPrunedOfInterruptedUpload(t *testing.T) {
	const retention = 100 * time.Millisecond
	f := newFixture(t, t.TempDir())
	f.Commit(1, 10)
	f.backUp()
	expectedCount := len(f.listObjects(filesDirectory))
	time.Sleep(retention) // The next parts get a later modification time.
	f.Commit(1, 5000)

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
	time.Sleep(6 * retention)
	restarted := f.newArchiver()
	restarted.options.Retention, restarted.options.SnapshotInterval = retention, retention
	restarted.freeSpace(t.Context())
	partCount := len(f.listObjects(filesDirectory))
	if partCount <= expectedCount {
		t.Fatalf("the bug did not show: part_count=%d; if it is fixed, make this a regression test and update README.md", partCount)
	}
	t.Skipf("expected failure: part_count=%d after pruning, expected %d", partCount, expectedCount)
}
