package rebuild

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/disk/audit"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func buildFrame(previous gtid.Position, kind frame.Kind, epoch gtid.Epoch) frame.Frame {
	return frame.Build(previous, frame.Header{Kind: kind, Epoch: epoch, Count: 1, Time: time.Unix(1, 0)}, []byte("{}"))
}

// The node's log has sequences 1 to 10 of epoch 1, and is known to be committed up to 4. The history leaves it after 7.
func TestSnapshotOmitsNoReplacedFrameOfSummarizedEpoch(t *testing.T) {
	const commit, fork, last = 4, 7, 10
	replaced, afterCommit := []gtid.Sequence{8, 9, 10}, []gtid.Sequence{5, 6, 7, 8, 9, 10}
	for name, test := range map[string]struct {
		hasTable, hasRecovery, isErrant     bool
		expectedExcluded, expectedUndecided []gtid.Sequence
	}{
		"table":                   {hasTable: true, expectedExcluded: replaced},
		"table and recovery":      {hasTable: true, hasRecovery: true, expectedExcluded: replaced},
		"table and errant log":    {hasTable: true, hasRecovery: true, isErrant: true, expectedExcluded: replaced},
		"no table":                {expectedUndecided: afterCommit},
		"no table and recovery":   {hasRecovery: true, expectedUndecided: afterCommit},
		"no table and errant log": {hasRecovery: true, isErrant: true, expectedUndecided: afterCommit},
	} {
		t.Run(name, func(t *testing.T) {
			directory, err := datadir.Open(datadir.Options{FS: vfs.NewMem(), Path: "/data"})
			requireNoError(t, err)
			defer func() { _ = directory.Close() }()
			log, err := lifecycle.OpenLog(directory, gtid.Checkpoint{}, wal.Options{}, nil)
			requireNoError(t, err)
			var snapshot gtid.Checkpoint
			for log.Last().Sequence < last {
				if requireNoError(t, log.Append(buildFrame(log.Last(), frame.KindTransactions, 1))); log.Last().Sequence == fork {
					snapshot = log.Checkpoint()
				}
			}
			requireNoError(t, errors.Join(log.Close(), directory.SaveState(shard.DurableState{Errant: test.isErrant, SnapshotFrom: last + 1})))
			var epochs []gtid.EpochRange
			for index := range 3 * gtid.RecentEpochCount {
				previous, epoch := snapshot.History, snapshot.Position().Epoch+1
				if test.hasRecovery && index == 2*gtid.RecentEpochCount {
					epoch = epoch.NextGeneration()
				}
				if snapshot = buildFrame(snapshot.Position(), frame.KindConfiguration, epoch).Extend(snapshot); test.hasTable {
					epochs = append(epochs, snapshot.History.ListSummarizedSince(previous)...)
				}
			}
			staging := getStaging(directory)
			requireNoError(t, errors.Join(staging.FS.MkdirAll(staging.StoragePath(), 0o700), wal.Create(staging.FS, staging.LogPath(), snapshot)))

			requireNoError(t, lifecycle.FindRestart(RestartWithSnapshot(gtid.GTID{Epoch: 1, Sequence: last}, commit, epochs)).Change(directory))
			log, err = lifecycle.OpenLog(directory, snapshot, wal.Options{}, nil)
			requireNoError(t, err)
			defer func() { _ = log.Close() }()
			log.SetVerified(true)
			requireNoError(t, log.FinalizeDiscards(log.Last().Sequence))
			listed := map[bool][]gtid.Sequence{}
			requireNoError(t, audit.VisitExcluded(directory.Layout, audit.NewHistory(log, epochs), func(next frame.Frame, isUndecided bool) error {
				listed[isUndecided] = slices.Compact(slices.Sorted(slices.Values(append(listed[isUndecided], next.FirstSequence()))))
				return nil
			}))
			if !slices.Equal(listed[false], test.expectedExcluded) || !slices.Equal(listed[true], test.expectedUndecided) {
				t.Errorf("excluded=%v undecided=%v, expected %v and %v", listed[false], listed[true], test.expectedExcluded, test.expectedUndecided)
			}
		})
	}
}
