package snapshot_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

// A crash during a flush leaves bytes after those that the catalog has committed.
func TestDonorWithUncommittedTailsServesSnapshot(t *testing.T) {
	donor := newRecordDonors(t, 1)[0]
	_, err := donor.Engine.Export("/sealed")
	require(t, err)
	names, err := fsutil.ListSorted(donor.FS, "/storage")
	require(t, err)
	tailCount := 0
	for _, name := range names {
		if !strings.HasSuffix(name, ".records") {
			continue
		}
		file, err := donor.FS.OpenReadWrite("/storage/"+name, vfs.WriteCategoryUnspecified)
		require(t, err)
		info, err := file.Stat()
		require(t, err)
		_, err = file.WriteAt([]byte("the start of a record"), info.Size())
		require(t, err)
		require(t, file.Close())
		tailCount++
	}
	disk := vfs.NewMem()
	require(t, fetch(t.Context(), disk, donor.URL))
	copied, err := storage.Open(storage.Options{FS: disk, Directory: "/staging/storage", MemoryBudget: snapshottest.MemoryBudget})
	require(t, err)
	defer copied.Close()
	if actual, expected := snapshottest.ComputeChecksum(t, copied), snapshottest.ComputeChecksum(t, donor.Engine); actual != expected || tailCount == 0 {
		t.Errorf("checksum=%+v with tail_count=%d, expected %+v", actual, tailCount, expected)
	}
}
