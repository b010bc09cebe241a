package wal

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/frame"
)

// newAppliedOptions returns options for one large segment, of which storage holds applied.
func newAppliedOptions(disk vfs.FS, applied []frame.Frame) Options {
	options := newOptions(disk)
	for _, next := range applied {
		options.Applied = next.Extend(options.Applied)
	}
	options.SegmentSize, options.VerifyAfter = 1<<20, options.Applied.Position().Sequence
	return options
}

func TestOnlyDamageAfterTheAppliedFramesCounts(t *testing.T) {
	const frameCount = 8
	disk := vfs.NewCrashableMem()
	frames := appendFrames(t, openLog(t, newAppliedOptions(disk, nil)), 1, frameCount)
	path := listSegmentPaths(t, disk)[0]
	contents, err := fsutil.ReadFile(disk, path)
	requireNoError(t, err)
	for _, appliedCount := range []int{4, frameCount} {
		firstOffset, lastAppliedOffset := bytes.Index(contents, frames[0]), bytes.Index(contents, frames[appliedCount-1])-tagSize
		for offset := range bytes.Index(contents, frames[frameCount-1]) + len(frames[0]) {
			options := newAppliedOptions(disk.CrashClone(vfs.CrashCloneCfg{}), frames[:appliedCount])
			flipBit(t, options.FS, path, offset)
			log := openLog(t, options)
			if log.Damaged() {
				if offset >= firstOffset && offset < lastAppliedOffset {
					t.Fatalf("applied_count=%d offset=%d: Damaged() = true, but storage has that frame", appliedCount, offset)
				}
				continue
			}
			requireContents(t, log, frames[appliedCount:])
			if log = openLog(t, options); log.Damaged() || log.Last() != frames[frameCount-1].Position() {
				t.Fatalf("applied_count=%d offset=%d: the second start has damaged=%t last=%s", appliedCount, offset, log.Damaged(), log.Last())
			}
		}
	}
}

func TestDamagedAppliedFrameHidesNoLaterDamage(t *testing.T) {
	for index := 4; index < 8; index++ {
		disk := vfs.NewMem()
		frames := appendFrames(t, openLog(t, newAppliedOptions(disk, nil)), 1, 8)
		corruptFrame(t, disk, frames[1])
		corruptFrame(t, disk, frames[index])
		if log := openLog(t, newAppliedOptions(disk, frames[:4])); !log.Damaged() || log.Last() != frames[0].Position() {
			t.Errorf("index=%d: damaged=%t last=%s, expected damage after the first frame", index, log.Damaged(), log.Last())
		}
	}
}

func TestUnreadableAppliedFrameIsPurgedAtOpen(t *testing.T) {
	disk := &badSectorFS{FS: vfs.NewMem()}
	frames := appendFrames(t, openLog(t, newAppliedOptions(disk, nil)), 1, 20)
	disk.failFrame(t, frames[2])
	log := openLog(t, newAppliedOptions(disk, frames[:10]))
	if log.Damaged() {
		t.Fatal("Damaged() = true, but storage has the unreadable frame")
	}
	requireContents(t, log, frames[10:])
	expected := appendFrames(t, log, 1, 2)
	requireNoError(t, errors.Join(log.Maintain(frames[19].Position().Sequence), log.Close()))
	requireContents(t, openLog(t, newAppliedOptions(disk, nil)), expected)
}
