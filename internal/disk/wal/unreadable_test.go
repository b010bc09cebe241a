package wal

import (
	"bytes"
	"errors"
	"math"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/frame"
)

// badSectorFS fails each read that includes offset of the file at path, until that file is replaced.
type badSectorFS struct {
	vfs.FS
	path   string
	offset int64
}

func (f *badSectorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err == nil && path == f.path {
		file = badSectorFile{file, f.offset}
	}
	return file, err
}

func (f *badSectorFS) Rename(oldPath, newPath string) error {
	if newPath == f.path {
		f.path = ""
	}
	return f.FS.Rename(oldPath, newPath)
}

// failFrame moves the bad sector into target.
func (f *badSectorFS) failFrame(t *testing.T, target frame.Frame) {
	for _, path := range listSegmentPaths(t, f.FS) {
		contents, err := fsutil.ReadFile(f.FS, path)
		requireNoError(t, err)
		if offset := bytes.Index(contents, target); offset >= 0 {
			f.path, f.offset = path, int64(offset)
		}
	}
}

type badSectorFile struct {
	vfs.File
	offset int64
}

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.offset < offset || f.offset >= offset+int64(len(buffer)) {
		return f.File.ReadAt(buffer, offset)
	}
	size, _ := f.File.ReadAt(buffer[:f.offset-offset], offset)
	return size, syscall.EIO
}

func TestUnreadableAppliedSegmentIsPurged(t *testing.T) {
	disk := &badSectorFS{FS: vfs.NewMem()}
	log := openLog(t, newOptions(disk))
	frames := appendFrames(t, log, 1, 20)
	corruptFrame(t, disk, frames[10])
	disk.failFrame(t, frames[1])
	if _, err := log.Scrub(t.Context(), nil); !errors.Is(err, syscall.EIO) || !log.IsCorruptAfter(frames[9].Position().Sequence) {
		t.Errorf("Scrub returned %v, expected it to find both damaged segments", err)
	}
	_, err := readAll(log)
	requireError(t, err, ErrPurged)
	requireNoError(t, log.Maintain(math.MaxUint64))
	requireContents(t, log, frames[12:])
}

func TestUnreadableSectorIsDamageAtOpen(t *testing.T) {
	const frameCount, appliedCount = 19, 10
	for name, testCase := range map[string]struct {
		fail          func(*badSectorFS, []frame.Frame)
		expectedCount int
	}{
		"applied header":  {func(f *badSectorFS, frames []frame.Frame) { f.failFrame(t, frames[1]); f.offset = 0 }, frameCount},
		"unapplied frame": {func(f *badSectorFS, frames []frame.Frame) { f.failFrame(t, frames[13]) }, 13},
		"last frame":      {func(f *badSectorFS, frames []frame.Frame) { f.failFrame(t, frames[18]) }, 18},
		"last header":     {func(f *badSectorFS, frames []frame.Frame) { f.failFrame(t, frames[18]); f.offset = 0 }, 12},
	} {
		t.Run(name, func(t *testing.T) {
			disk := &badSectorFS{FS: vfs.NewMem()}
			options := newOptions(disk)
			frames := appendFrames(t, openLog(t, options), 1, frameCount)
			testCase.fail(disk, frames)
			options.VerifyAfter = frames[appliedCount-1].Position().Sequence
			for _, isDamaged := range []bool{true, false} {
				if log, expected := openLog(t, options), frames[testCase.expectedCount-1].Position(); log.Damaged() != isDamaged || log.Last() != expected {
					t.Fatalf("recovered damaged=%t last=%s, expected %t and %s", log.Damaged(), log.Last(), isDamaged, expected)
				}
			}
		})
	}
}
