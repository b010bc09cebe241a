package backup

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/objectstore"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

// Each fixture is a backup of a real cluster: a snapshot, and a log with a
// payment, a decline and a delete. The expected checksum is the one that
// `cascade verify` printed for that cluster. Never rewrite a released fixture.
func TestRestoreFromEachFormatVersion(t *testing.T) {
	for location, expectedHash := range map[string]string{
		"testdata/version1": "e795268de39370a7721a77dcd9d70076",
		"testdata/version2": "32d9ce594d54f8efbd8abd89cc84a55b",
	} {
		store, err := objectstore.Open(location)
		require(t, err)
		repositories, err := ListRepositories(t.Context(), store)
		require(t, err)
		plan, err := repositories[0].PlanRestore(t.Context(), Target{})
		require(t, err)
		result, err := plan.Restore(t.Context(), newNodeOptions(vfs.NewMem()), snapshottest.MemoryBudget)
		if err != nil || result.Hash != expectedHash || len(plan.chunks) == 0 {
			t.Errorf("location=%s with chunk_count=%d gave %+v, %v; expected hash=%s", location, len(plan.chunks), result, err, expectedHash)
		}
	}
}

func TestRestoreKeepsFormatVersionOfBackup(t *testing.T) {
	f := newFixture(t, t.TempDir())
	f.Commit(1, 10)
	f.backUp()
	for version := shard.FormatVersion1; version <= shard.MaxFormatVersion; version++ {
		_, err := f.newArchiver().confirmHistory(t.Context(), Donor{URL: f.URL, FormatVersion: version})
		require(t, err)
		options := newNodeOptions(vfs.NewMem())
		_, err = f.restore(options.FS, Target{})
		require(t, err)
		state, err := datadir.Layout{FS: options.FS, Path: options.Path}.ReadState()
		if expected := max(version, shard.MinFormatVersion); err != nil || state.FormatVersion != expected {
			t.Errorf("restored format_version=%d with error %v, expected %d", state.FormatVersion, err, expected)
		}
	}
}
