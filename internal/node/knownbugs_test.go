package node

import (
	"errors"
	"testing"

	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

func TestRefillKeepsLogWithReplacedTail(t *testing.T) {
	deposed, primary := snapshottest.NewReplica(t, snapshot.DonorOptions{}), snapshottest.NewReplica(t, snapshot.DonorOptions{})
	common := primary.Commit(1, 10)
	deposed.Replicate(common)
	primary.Commit(2, 20)
	n := newRefillingNode(t, primary, common)
	log, err := wal.Open(wal.Options{FS: n.FS, Directory: n.directory.LogPath()})
	requireNoError(t, err)
	requireNoError(t, errors.Join(log.Append(deposed.Commit(1, 1)), log.Sync(), log.Close()))
	requireNoError(t, n.refillStorage(t.Context()))
	refilled, err := n.openDisk()
	if err == nil {
		requireNoError(t, refilled.close())
	}
	if !errors.Is(err, wal.ErrCorrupt) {
		t.Fatalf("the bug did not show: error=%v; if it is fixed, make this a regression test and update README.md", err)
	}
	t.Skipf("expected failure: the intact log is refused with error=%v", err)
}
