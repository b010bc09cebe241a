package wal

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

func requireError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("got error %v, expected %v", actual, expected)
	}
}

func TestAppendChecksTheChain(t *testing.T) {
	log := openLog(t, newOptions(vfs.NewMem()))
	previous := appendFrames(t, log, 1, 1)[0].Position()
	previous.Hash++
	requireError(t, log.Append(buildFrame(previous, 1, 0)), ErrNotSuccessor)
}

func TestContains(t *testing.T) {
	options := newOptions(vfs.NewMem())
	options.RetentionSize = 3000
	log := openLog(t, options)
	frames := appendFrames(t, log, 1, 30)
	requireNoError(t, log.Maintain(math.MaxUint64))
	baseIndex := countFramesUpTo(frames, log.Base()) - 1
	onDisk, inMemory := frames[baseIndex+2].Position(), log.Last()
	testCases := []struct {
		name          string
		position      gtid.Position
		expected      bool
		expectedError error
	}{
		{"empty log", gtid.Position{}, true, nil},
		{"purged", frames[baseIndex-1].Position(), false, ErrPurged},
		{"base", frames[baseIndex].Position(), true, nil},
		{"on disk", onDisk, true, nil},
		{"on disk with another hash", gtid.Position{GTID: onDisk.GTID}, false, nil},
		{"inside a frame", gtid.Position{GTID: gtid.GTID{Epoch: 1, Sequence: onDisk.Sequence + 1}}, false, nil},
		{"in memory", inMemory, true, nil},
		{"in memory with another hash", gtid.Position{GTID: inMemory.GTID}, false, nil},
		{"purged with another epoch", gtid.Position{GTID: gtid.GTID{Epoch: 2, Sequence: 2}}, false, nil},
		{"after the end", buildFrame(inMemory, 1, 0).Position(), false, nil},
	}
	for _, testCase := range testCases {
		if actual, err := log.Contains(testCase.position); actual != testCase.expected || !errors.Is(err, testCase.expectedError) {
			t.Errorf("%s: Contains = %t, %v; expected %t, %v", testCase.name, actual, err, testCase.expected, testCase.expectedError)
		}
	}
}

func TestCursorHonorsLimitAndSize(t *testing.T) {
	for _, cacheSize := range []int64{1, 1 << 20} {
		options := newOptions(vfs.NewMem())
		options.CacheSize = cacheSize
		log := openLog(t, options)
		frames := appendFrames(t, log, 1, 4)
		cursor, err := log.NewCursor(0)
		requireNoError(t, err)
		if cursor.IsLive() != (cacheSize > 1) {
			t.Fatalf("IsLive() = %t with cache_size=%d", cursor.IsLive(), cacheSize)
		}
		for _, step := range []struct {
			limit    gtid.Sequence
			maxSize  int
			expected []frame.Frame
		}{{1, 9999, nil}, {8, 1, frames[:1]}, {7, 9999, frames[1:3]}, {99, 9999, frames[3:]}, {99, 9999, nil}} {
			actual, err := cursor.Next(step.limit, step.maxSize)
			requireNoError(t, err)
			requireFrames(t, actual, step.expected)
		}
	}
}

func TestCursorDetectsTruncation(t *testing.T) {
	for _, replacementCount := range []int{0, 4, 5, 30} {
		log := openLog(t, newOptions(vfs.NewMem()))
		appendFrames(t, log, 1, 10)
		cursor, err := log.NewCursor(10)
		requireNoError(t, err)
		requireNoError(t, log.Truncate(2))
		appendFrames(t, log, 2, replacementCount)
		_, err = cursor.Next(math.MaxUint64, 1)
		requireError(t, err, ErrTruncated)
	}
}

func TestBatchNeedsOneRotation(t *testing.T) {
	options := newOptions(vfs.NewMem())
	log := openLog(t, options)
	frames := appendFrames(t, log, 1, 1)
	for range 5 {
		frames = append(frames, buildFrame(log.Last(), 1, int(options.SegmentSize)))
		requireNoError(t, log.Append(frames[len(frames)-1]))
	}
	requireNoError(t, log.Sync())
	requireContents(t, log, frames)
	if len(log.segments) != 2 {
		t.Errorf("segment_count=%d, expected 2", len(log.segments))
	}
}

func TestLargeFramesAndSeekPoints(t *testing.T) {
	log := openLog(t, Options{FS: vfs.Default, Directory: t.TempDir(), CacheSize: 1})
	var frames []frame.Frame
	for _, payloadSize := range []int{0, seekInterval, 10, maxReadSize + 1, 3 * seekInterval, 10, maxWriteSize} {
		frames = append(frames, buildFrame(log.Last(), 1, payloadSize))
		requireNoError(t, log.Append(frames[len(frames)-1]))
	}
	requireNoError(t, log.Sync())
	requireContents(t, log, frames)
	for _, f := range frames {
		if isContained, err := log.Contains(f.Position()); !isContained {
			t.Errorf("Contains(%s) = false, %v", f.Position(), err)
		}
	}
	requireNoError(t, log.Close())
}

func TestMaintainPurgesUpToLimit(t *testing.T) {
	options := newOptions(vfs.NewMem())
	options.RetentionSize = 2000
	log := openLog(t, options)
	frames := appendFrames(t, log, 1, 40)
	cursor, err := log.NewCursor(0)
	requireNoError(t, err)
	requireNoError(t, log.Maintain(21))
	if log.Base() == 0 || log.Base() > 21 {
		t.Fatalf("Base() = %d after Maintain(21)", log.Base())
	}
	_, err = cursor.Next(math.MaxUint64, 1)
	requireError(t, err, ErrPurged)
	requireNoError(t, log.Maintain(math.MaxUint64))
	if log.Size() > options.RetentionSize || !log.History().Equal(getEnd(frames).History) {
		t.Fatalf("log has size=%d and history=%s after purging", log.Size(), log.History())
	}
}

func TestOnlyBusyLogPreparesSpares(t *testing.T) {
	log := openLog(t, Options{FS: vfs.NewMem(), Directory: "/log"})
	appendFrames(t, log, 1, minFillSyncCount-1)
	requireNoError(t, log.Maintain(0))
	if paths := listSegmentPaths(t, log.options.FS); len(paths) != 1 || log.Size() > pageSize {
		t.Fatalf("idle log has files=%v and size=%d", paths, log.Size())
	}
	appendFrames(t, log, 1, minFillSyncCount)
	requireNoError(t, log.Maintain(0))
	if appendFrames(t, log, 1, 1); !log.writer.isPrepared {
		t.Fatal("busy log is not writing to a prepared segment")
	}
}

func TestSyncErrorIsSticky(t *testing.T) {
	var isFailing atomic.Bool
	log := openLog(t, newOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	}))))
	requireNoError(t, log.Append(buildFrame(log.Last(), 1, 0)))
	isFailing.Store(true)
	requireError(t, log.Sync(), errorfs.ErrInjected)
	isFailing.Store(false)
	requireError(t, log.Sync(), errorfs.ErrInjected)
	requireNoError(t, log.Append(buildFrame(log.Last(), 1, 0)))
	requireError(t, log.Sync(), errorfs.ErrInjected)
	if log.Synced() != 0 {
		t.Fatalf("Synced() = %d after a failed sync", log.Synced())
	}
}

func TestAlign(t *testing.T) {
	log := openLog(t, newOptions(vfs.NewMem()))
	frames := appendFrames(t, log, 1, 3)
	requireNoError(t, log.Align(getEnd(frames[:1])))
	requireContents(t, log, frames)
	requireError(t, log.Align(getEnd([]frame.Frame{buildFrame(gtid.Position{}, 2, 0)})), ErrCorrupt)
	ahead := getEnd(append(frames, buildFrame(log.Last(), 2, 0)))
	requireNoError(t, log.Align(ahead))
	if log.Last() != ahead.Position() {
		t.Fatalf("Last() = %s, expected %s", log.Last(), ahead.Position())
	}
	requireError(t, log.Align(gtid.Checkpoint{}), ErrPurged)
}

func TestOnlyExcludedDiscardsBecomeFinal(t *testing.T) {
	log := openLog(t, newOptions(vfs.NewMem()))
	log.SetVerified(true)
	requireFinal := func(committed gtid.Sequence, expected []frame.Frame) {
		t.Helper()
		requireNoError(t, log.FinalizeDiscards(committed))
		var actual []frame.Frame
		requireNoError(t, ReadFinalDiscards(log.options.FS, "/discard", func(f frame.Frame) error {
			actual = append(actual, f)
			return nil
		}))
		requireFrames(t, actual, expected)
	}
	frames := appendFrames(t, log, 1, 4)
	// A candidate of epoch 2 truncates three frames, but is never published.
	requireNoError(t, log.Truncate(2))
	unpublished := appendFrames(t, log, 2, 1)
	requireFinal(2, nil)
	// The primary of epoch 3 has the first of them.
	requireNoError(t, log.Truncate(2))
	requireNoError(t, log.Append(frames[1]))
	appendFrames(t, log, 3, 1)
	requireFinal(4, unpublished)
	requireFinal(6, append(unpublished, frames[2:]...))
}

func TestConcurrentUse(t *testing.T) {
	const frameCount = 3000
	options := Options{FS: vfs.NewMem(), Directory: "/log", SegmentSize: 5000, CacheSize: 2000, RetentionSize: 1}
	log := openLog(t, options)
	var group errgroup.Group
	var readSequence atomic.Uint64
	runUntilRead := func(step func() error) {
		group.Go(func() error {
			for ; readSequence.Load() < 2*frameCount; runtime.Gosched() {
				if err := step(); err != nil {
					readSequence.Store(math.MaxUint64)
					return err
				}
			}
			return nil
		})
	}
	cursor, err := log.NewCursor(0)
	requireNoError(t, err)
	runUntilRead(log.Sync)
	runUntilRead(func() error { return log.Maintain(gtid.Sequence(readSequence.Load())) })
	runUntilRead(func() error {
		if log.Last().Sequence == 2*frameCount {
			return nil
		}
		return log.Append(buildFrame(log.Last(), 1, 100))
	})
	runUntilRead(func() error {
		previous := cursor.Position()
		frames, err := cursor.Next(math.MaxUint64, 400)
		if len(frames) > 0 && frames[0].Previous() != previous {
			return fmt.Errorf("frame at %s does not follow %s", frames[0].Position(), previous)
		}
		readSequence.Add(uint64(2 * len(frames)))
		return err
	})
	requireNoError(t, group.Wait())
	requireNoError(t, log.Close())
	if reopened := openLog(t, options); reopened.Damaged() || reopened.Last() != log.Last() {
		t.Fatalf("reopened log has damaged=%t last=%s, expected %s", reopened.Damaged(), reopened.Last(), log.Last())
	}
}
