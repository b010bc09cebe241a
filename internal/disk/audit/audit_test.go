package audit

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

var recoveryEpoch = gtid.Epoch(1).NextGeneration()

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// appendFrames extends log to sequence last. The payload of each frame is "payment" and its sequence.
func appendFrames(t *testing.T, log *wal.Log, epoch gtid.Epoch, last gtid.Sequence) {
	t.Helper()
	header := frame.Header{Kind: frame.KindTransactions, Epoch: epoch, Count: 1, Time: time.Unix(1, 0)}
	for log.Last().Sequence < last {
		payload := fmt.Appendf(nil, "payment%d", log.Last().Sequence+1)
		requireNoError(t, errors.Join(log.Append(frame.Build(log.Last(), header, payload)), log.Sync()))
	}
}

// createCurrentLog returns a log that continues in epoch after sequence fork.
func createCurrentLog(t *testing.T, fork gtid.Sequence, epoch gtid.Epoch) *wal.Log {
	log, err := wal.Open(wal.Options{FS: vfs.NewMem(), Directory: "/log"})
	requireNoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	appendFrames(t, log, 1, fork)
	appendFrames(t, log, epoch, fork+1)
	return log
}

// flipBit damages text in each segment. An empty text damages the header.
func flipBit(t *testing.T, layout datadir.Layout, text string) {
	names, err := layout.FS.List(layout.LogPath())
	requireNoError(t, err)
	for _, name := range names {
		path := layout.FS.PathJoin(layout.LogPath(), name)
		contents, err := fsutil.ReadFile(layout.FS, path)
		requireNoError(t, err)
		if offset := bytes.Index(contents, []byte(text)); offset >= 0 && strings.HasSuffix(name, ".log") {
			contents[max(offset, 20)] ^= 1
			requireNoError(t, fsutil.WriteFile(layout.FS, path, contents))
		}
	}
}

func TestAuditFailsOnlyIfDamageMayHideLostFrames(t *testing.T) {
	const lastSequence = 8
	for name, test := range map[string]struct {
		damagedText          string
		applied, fork        gtid.Sequence
		epoch                gtid.Epoch
		isErrant, isRefilled bool
		expectedCount        int
		expectedError        string
	}{
		"intact":               {damagedText: "absent", fork: 4, epoch: recoveryEpoch, isErrant: true, expectedCount: 4},
		"lost frame":           {damagedText: "payment7", fork: 4, epoch: recoveryEpoch, isErrant: true, expectedCount: 2, expectedError: "damaged"},
		"applied lost frame":   {damagedText: "payment7", applied: 8, fork: 4, epoch: recoveryEpoch, isErrant: true, expectedError: "purged"},
		"frame before fork":    {damagedText: "payment2", fork: 7, epoch: recoveryEpoch, expectedError: "damaged"},
		"header":               {fork: 4, epoch: recoveryEpoch, expectedError: "damaged"},
		"refilled storage":     {damagedText: "payment5", fork: 4, epoch: recoveryEpoch, isRefilled: true, expectedError: "damaged"},
		"ordinary failover":    {damagedText: "payment2", fork: 4, epoch: 2},
		"recovery after frame": {damagedText: "payment2", fork: 8, epoch: recoveryEpoch},
	} {
		t.Run(name, func(t *testing.T) {
			directory, err := datadir.Open(datadir.Options{FS: vfs.NewMem(), Path: "/data"})
			requireNoError(t, err)
			defer func() { _ = directory.Close() }()
			log, err := lifecycle.OpenLog(directory, gtid.Checkpoint{}, wal.Options{}, nil)
			requireNoError(t, err)
			appendFrames(t, log, 1, test.applied)
			applied, current := log.Checkpoint(), createCurrentLog(t, test.fork, test.epoch)
			appendFrames(t, log, 1, lastSequence)
			requireNoError(t, log.Close())

			flipBit(t, directory.Layout, test.damagedText)
			if test.isRefilled {
				requireNoError(t, lifecycle.SaveEndBeforeRefill(directory, false))
				applied = current.Checkpoint()
			}
			log, err = lifecycle.OpenLog(directory, applied, wal.Options{}, func() {})
			requireNoError(t, err)
			requireNoError(t, log.Close())
			if test.isErrant {
				staging := datadir.Layout{FS: directory.FS, Path: directory.StagingPath()}
				requireNoError(t, errors.Join(staging.FS.MkdirAll(staging.LogPath(), 0o700), staging.FS.MkdirAll(staging.StoragePath(), 0o700), directory.InstallStaging(true)))
			}
			frameCount := 0
			err = VisitExcluded(directory.Layout, NewHistory(current, nil), func(frame.Frame, bool) error { frameCount++; return nil })
			if frameCount != test.expectedCount || (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
				t.Fatalf("frame_count=%d and error=%v, expected %d and %q", frameCount, err, test.expectedCount, test.expectedError)
			}
		})
	}
}

func TestAuditFailsForCorruptDiscardAfterRecovery(t *testing.T) {
	layout := datadir.Layout{FS: vfs.NewMem(), Path: "/data"}
	requireNoError(t, fsutil.CreateDirectory(layout.FS, layout.DiscardPath()))
	requireNoError(t, fsutil.WriteFile(layout.FS, layout.FS.PathJoin(layout.DiscardPath(), "5-0.provisional.corrupt"), nil))
	for _, epoch := range []gtid.Epoch{2, recoveryEpoch} {
		if err := VisitExcluded(layout, NewHistory(createCurrentLog(t, 4, epoch), nil), nil); (err != nil) != (epoch == recoveryEpoch) {
			t.Errorf("error=%v with epoch=%d, expected one only after a recovery", err, epoch)
		}
	}
}

// A copy of a directory loses its incarnation before its log is opened.
func TestAuditFailsForMissingLogOfNodeWithoutIncarnation(t *testing.T) {
	for _, isQuarantined := range []bool{false, true} {
		directory, err := datadir.Open(datadir.Options{FS: vfs.NewMem(), Path: "/data"})
		requireNoError(t, err)
		log, err := lifecycle.OpenLog(directory, gtid.Checkpoint{}, wal.Options{}, nil)
		requireNoError(t, err)
		appendFrames(t, log, 1, 8)
		requireNoError(t, log.Close())
		expectedCount := 0
		if isQuarantined {
			expectedCount, err = 4, directory.Quarantine("test")
		} else {
			err = directory.FS.RemoveAll(directory.LogPath())
		}
		requireNoError(t, err)
		log, err = lifecycle.OpenLog(directory, gtid.Checkpoint{}, wal.Options{}, func() {})
		requireNoError(t, err)
		requireNoError(t, errors.Join(log.Close(), directory.Close()))
		frameCount := 0
		err = VisitExcluded(directory.Layout, NewHistory(createCurrentLog(t, 4, recoveryEpoch), nil), func(frame.Frame, bool) error { frameCount++; return nil })
		if frameCount != expectedCount || (err == nil) != isQuarantined {
			t.Errorf("frame_count=%d and error=%v with is_quarantined=%t, expected %d, and an error only for the deleted log", frameCount, err, isQuarantined, expectedCount)
		}
	}
}
