package wal

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

func newSingleSyncOptions(fileSystem vfs.FS) Options {
	options := newCrashOptions(fileSystem)
	options.OnUnsealed = func(gtid.Sequence, bool) error { return nil }
	options.UsesSingleSync = func() bool { return true }
	return options
}

func TestCrashAtEveryOperationWithSingleSync(t *testing.T) { runCrashTests(t, newSingleSyncOptions) }

// writeSingleSyncLog returns a log with three batches of one frame, and the path of their segment.
func writeSingleSyncLog(t *testing.T) (disk *vfs.MemFS, log *Log, frames []frame.Frame, path string) {
	t.Helper()
	disk = vfs.NewCrashableMem()
	log = openLog(t, newSingleSyncOptions(disk))
	return disk, log, appendFrames(t, log, 7, 3), log.getPath(log.writer.segment.number)
}

// reopenZeroedFrom opens the log after a power loss, and after zeroing its segment from the record of first on.
func reopenZeroedFrom(t *testing.T, disk *vfs.MemFS, path string, first frame.Frame) *Log {
	t.Helper()
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	editFile(t, crashed, path, func(contents []byte) []byte {
		clear(contents[bytes.Index(contents, first)-tagSize:])
		return contents
	})
	return openLog(t, newSingleSyncOptions(crashed))
}

func TestBatchTakesOneSync(t *testing.T) {
	_, log, _, _ := writeSingleSyncLog(t)
	syncCount := 0
	log.writer.file = recordingFile{log.writer.file, func() { syncCount++ }}
	log.syncPointFile = recordingFile{log.syncPointFile, func() { syncCount++ }}
	if appendFrames(t, log, 7, 5); syncCount != 5 {
		t.Errorf("sync_count=%d for 5 batches", syncCount)
	}
}

func TestLossOfLastBatchIsInDoubt(t *testing.T) {
	disk, _, frames, path := writeSingleSyncLog(t)
	log := reopenZeroedFrom(t, disk, path, frames[2])
	if expected := frames[2].Position().GTID; log.Damaged() || log.GetTornEnd() != expected {
		t.Errorf("damaged=%t torn_end=%s, expected only torn_end=%s", log.Damaged(), log.GetTornEnd(), expected)
	}
	requireContents(t, log, frames[:2])
}

func TestLossOfEarlierBatchIsDamage(t *testing.T) {
	disk, _, frames, path := writeSingleSyncLog(t)
	log := reopenZeroedFrom(t, disk, path, frames[1])
	if end, isKnown := log.GetSealedEnd(); !log.Damaged() || !isKnown || end != frames[2].Position().GTID {
		t.Errorf("damaged=%t sealed_end=%s is_known=%t, expected damage up to the last frame", log.Damaged(), end, isKnown)
	}
}

func TestLossOfLastBatchAfterCloseIsDamage(t *testing.T) {
	disk, log, frames, path := writeSingleSyncLog(t)
	requireNoError(t, log.Close())
	if log = reopenZeroedFrom(t, disk, path, frames[2]); !log.Damaged() {
		t.Errorf("Damaged() = false with torn_end=%s", log.GetTornEnd())
	}
}

// The sync point file has no seal for such a segment, since that would be the one from before its frames.
func TestLossOfIntentRecordLeavesEndUnknown(t *testing.T) {
	for _, keptSize := range []int{0, pageSize} {
		disk, _, _, path := writeSingleSyncLog(t)
		editFile(t, disk, path, func(contents []byte) []byte { return contents[:keptSize] })
		log := openLog(t, newSingleSyncOptions(disk))
		if end, isKnown := log.GetSealedEnd(); !log.Damaged() || isKnown {
			t.Errorf("kept_size=%d: damaged=%t sealed_end=%s is_known=%t, expected damage with an unknown end", keptSize, log.Damaged(), end, isKnown)
		}
	}
}

// After a power loss the last marker is gone, so only the intent record and the frames themselves show what was synced.
func TestBitFlipWithSingleSyncIsHarmlessOrDamage(t *testing.T) {
	disk, log, frames, path := writeSingleSyncLog(t)
	for offset := range log.writer.end.offset {
		isInIntent := offset >= pageSize && offset < 3*pageSize
		if offset < 3*pageSize && offset%pageSize > 2*intentSize {
			continue // Nothing reads the rest of these blocks.
		}
		flipped := disk.CrashClone(vfs.CrashCloneCfg{})
		flipBit(t, flipped, path, int(offset))
		reopened := openLog(t, newSingleSyncOptions(flipped))
		actual, err := readAll(reopened)
		requireNoError(t, err)
		if reopened.GetTornEnd().Sequence > 0 || reopened.Damaged() && isInIntent || !reopened.Damaged() && !slices.EqualFunc(actual, frames, slices.Equal) {
			t.Fatalf("offset=%d: damaged=%t torn_end=%s frame_count=%d", offset, reopened.Damaged(), reopened.GetTornEnd(), len(actual))
		}
	}
}

func TestTornBatchLeavesVerifiedCommitWithinLog(t *testing.T) {
	disk, log, frames, path := writeSingleSyncLog(t)
	for range 2 {
		frames = append(frames, buildFrame(log.Last(), 7, 100))
		requireNoError(t, log.Append(frames[len(frames)-1]))
		log.SetVerifiedCommit(log.Last().GTID)
		requireNoError(t, log.Sync())
	}
	requireVerifiedCommit(t, openLog(t, newSingleSyncOptions(disk.CrashClone(vfs.CrashCloneCfg{}))), frames[4].Position().GTID)
	requireVerifiedCommit(t, reopenZeroedFrom(t, disk, path, frames[4]), frames[3].Position().GTID)
}

func TestOtherProgramKeepsSealOfIntentRecord(t *testing.T) {
	disk, _, frames, _ := writeSingleSyncLog(t)
	appendFrames(t, openLog(t, newCrashOptions(disk)), 7, 2)
	options := newSingleSyncOptions(disk)
	var actual gtid.Sequence
	options.OnUnsealed = func(sealed gtid.Sequence, _ bool) error { actual = sealed; return nil }
	if openLog(t, options); actual != frames[2].Position().Sequence {
		t.Errorf("sealed=%d, expected %d", actual, frames[2].Position().Sequence)
	}
}

func TestLogChangesBetweenOneAndTwoSyncs(t *testing.T) {
	options, isEnabled := newSingleSyncOptions(vfs.NewMem()), false
	options.UsesSingleSync = func() bool { return isEnabled }
	log := openLog(t, options)
	var frames []frame.Frame
	for _, isEnabled = range []bool{false, true, false, true} {
		if frames = append(frames, appendFrames(t, log, 7, 2)...); log.writer.segment.hasIntent() != isEnabled {
			t.Fatalf("has_intent=%t with is_enabled=%t", !isEnabled, isEnabled)
		}
		reopened, err := OpenReadOnly(options)
		requireNoError(t, err)
		if end, isKnown := reopened.GetSealedEnd(); reopened.Damaged() || !isKnown || end != log.Last().GTID {
			t.Fatalf("is_enabled=%t: damaged=%t sealed_end=%s is_known=%t", isEnabled, reopened.Damaged(), end, isKnown)
		}
		requireContents(t, reopened, frames)
	}
}
