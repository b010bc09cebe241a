package wal

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

// buildFixtureFrames returns the frames of testdata/version2.
func buildFixtureFrames() []frame.Frame {
	header := frame.Header{Kind: frame.KindConfiguration, Epoch: 1, Count: 1, Time: time.Unix(1, 0)}
	frames := []frame.Frame{frame.Build(gtid.Position{}, header, []byte("configuration"))}
	for range 7 {
		frames = append(frames, buildFrame(frames[len(frames)-1].Position(), 2, 100))
	}
	return frames
}

// The fixture has a sync point, and a configuration in its second segment's
// header. Never rewrite a released fixture.
func TestOpenLogOfFormatVersion2(t *testing.T) {
	for _, isTailZeroed := range []bool{false, true} {
		options := newOptions(vfs.NewMem())
		_, err := vfs.Clone(vfs.Default, options.FS, "testdata/version2", options.Directory)
		requireNoError(t, err)
		if isTailZeroed {
			editFile(t, options.FS, listSegmentPaths(t, options.FS)[1], func(contents []byte) []byte { clear(contents[200:]); return contents })
		}
		log := openLog(t, options)
		if log.Damaged() != isTailZeroed || log.last.Configuration != "configuration" {
			t.Fatalf("with a zeroed tail=%t, the log has damaged=%t and last=%+v", isTailZeroed, log.Damaged(), log.last)
		}
		if !isTailZeroed {
			requireContents(t, log, buildFixtureFrames())
		}
	}
}
