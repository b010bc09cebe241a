package wal

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

func newOptions(fileSystem vfs.FS) Options {
	return Options{FS: fileSystem, Directory: "/log", DiscardDirectory: "/discard", SegmentSize: 1000, CacheSize: 300}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openLog(t testing.TB, options Options) *Log {
	t.Helper()
	log, err := Open(options)
	requireNoError(t, err)
	return log
}

// buildFrame returns a frame of two transactions with a random payload.
func buildFrame(previous gtid.Position, epoch gtid.Epoch, payloadSize int) frame.Frame {
	payload := make([]byte, payloadSize)
	random := rand.NewPCG(previous.Hash, uint64(epoch))
	for index := range payload {
		payload[index] = byte(random.Uint64())
	}
	return frame.Build(previous, frame.Header{Kind: frame.KindTransactions, Epoch: epoch, Count: 2, Time: time.Unix(1, 0)}, payload)
}

// appendFrames appends and syncs frameCount frames, one at a time.
func appendFrames(t testing.TB, log *Log, epoch gtid.Epoch, frameCount int) (frames []frame.Frame) {
	t.Helper()
	for range frameCount {
		next := buildFrame(log.Last(), epoch, 100)
		requireNoError(t, log.Append(next))
		requireNoError(t, log.Sync())
		frames = append(frames, next)
	}
	return frames
}

func readAll(log *Log) (frames []frame.Frame, err error) {
	cursor, err := log.NewCursor(log.Base())
	if err != nil {
		return nil, err
	}
	defer cursor.Close()
	for {
		batch, err := cursor.Next(math.MaxUint64, 5000)
		if err != nil || len(batch) == 0 {
			return frames, err
		}
		frames = append(frames, batch...)
	}
}

func requireFrames(t testing.TB, actual, expected []frame.Frame) {
	t.Helper()
	if !slices.EqualFunc(actual, expected, slices.Equal) {
		t.Fatalf("got %d frames, which differ from the expected %d", len(actual), len(expected))
	}
}

func requireContents(t testing.TB, log *Log, expected []frame.Frame) {
	t.Helper()
	actual, err := readAll(log)
	requireNoError(t, err)
	requireFrames(t, actual, expected)
}

func listSegmentPaths(t testing.TB, fileSystem vfs.FS) (paths []string) {
	t.Helper()
	names, err := fsutil.ListSorted(fileSystem, "/log")
	requireNoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, segmentSuffix) {
			paths = append(paths, "/log/"+name)
		}
	}
	return paths
}

func flipBit(t testing.TB, fileSystem vfs.FS, path string, offset int) {
	t.Helper()
	contents, err := fsutil.ReadFile(fileSystem, path)
	requireNoError(t, err)
	contents[offset] ^= 1 << (offset % 8)
	requireNoError(t, fsutil.WriteFile(fileSystem, path, contents))
}
