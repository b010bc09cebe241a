package node

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

// The tests in this file show the README's known issues, and are expected to fail.

// The donor has matched no primary's log since its start, so isWithinReaderLog decides whether it exports its storage.
func TestRestartedNodeDonatesToVoterWithShorterLog(t *testing.T) {
	i := startDiskTasks(t, vfs.NewMem(), "node")
	applied := snapshottest.NewReplica(t, snapshot.DonorOptions{}).Commit(2, 10)
	requireNoError(t, errors.Join(i.log.Append(applied), i.log.Sync(), i.engine.Apply([]frame.Frame{applied})))
	canDonateTo := func(lastSequence int) bool {
		return i.isWithinReaderLog(&http.Request{Header: http.Header{logRangeHeader: {fmt.Sprintf(logRangeFormat, 0, lastSequence, 2)}}})
	}
	if !canDonateTo(10) {
		t.Fatal("the node refuses a voter whose log covers its storage")
	}
	canDonate := canDonateTo(9)
	knownissuetest.ExpectFailure(t, !canDonate, "can_donate=%t for a voter that lacks one transaction", canDonate)
}

func TestRefillKeepsReplacedSuffixOfOldFork(t *testing.T) {
	countDiscards := func(epochCount gtid.Epoch) int {
		deposed, donor := snapshottest.NewReplica(t, snapshot.DonorOptions{}), snapshottest.NewReplica(t, snapshot.DonorOptions{})
		first, common := donor.Commit(1, 10), donor.Commit(2, 10)
		deposed.Replicate(first)
		deposed.Replicate(common)
		for offset := range epochCount {
			donor.Replicate(frame.Build(donor.Log.Last(), frame.Header{Kind: frame.KindConfiguration, Epoch: 3 + offset, Count: 1, Time: time.Now()}, []byte("{}")))
		}
		n := newRefillingNode(t, donor, first, common)
		log, err := wal.Open(wal.Options{FS: n.FS, Directory: n.directory.LogPath()})
		requireNoError(t, err)
		requireNoError(t, errors.Join(log.Append(deposed.Commit(2, 5)), log.Sync(), log.Close()))
		refillAndOpen(t, n)
		names, _ := n.FS.List(n.directory.DiscardPath()) // Only a discard creates the directory.
		return len(names)
	}
	if countDiscards(10) == 0 {
		t.Fatal("a recent fork has left no discard")
	}
	discardCount := countDiscards(2 * gtid.RecentEpochCount)
	knownissuetest.ExpectFailure(t, discardCount == 0, "discard_count=%d, expected 1", discardCount)
}
