package wal

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/gtid"
)

func newSealingOptions(fileSystem vfs.FS) Options {
	options := newOptions(fileSystem)
	options.OnUnsealed = func(gtid.Sequence, bool) error { return nil }
	return options
}

func requireVerifiedCommit(t *testing.T, log *Log, expected gtid.GTID) {
	t.Helper()
	if actual := log.GetVerifiedCommit(); actual != expected {
		t.Fatalf("verified_commit=%s, expected %s", actual, expected)
	}
}

func TestVerifiedCommitSurvivesPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	reopen := func() *Log { return openLog(t, newSealingOptions(disk.CrashClone(vfs.CrashCloneCfg{}))) }
	log := openLog(t, newSealingOptions(disk))
	frames := appendFrames(t, log, 1, 2)
	log.SetVerifiedCommit(frames[1].Position().GTID)
	frames = append(frames, appendFrames(t, log, 1, 2)...)
	requireVerifiedCommit(t, reopen(), frames[1].Position().GTID)

	// A flush of storage needs a sync although no frame does.
	log.SetVerifiedCommit(frames[2].Position().GTID)
	requireNoError(t, log.SyncThrough(frames[2].Position().Sequence))
	requireVerifiedCommit(t, reopen(), frames[2].Position().GTID)

	last := frames[3].Position()
	log.SetVerifiedCommit(last.GTID)
	requireNoError(t, errors.Join(log.Close(), log.SyncThrough(last.Sequence)))
	requireVerifiedCommit(t, reopen(), last.GTID)

	options := newSealingOptions(disk)
	for _, options.DropsVerifiedCommit = range []bool{true, false} {
		requireVerifiedCommit(t, openLog(t, options), gtid.GTID{})
	}
}

func TestSealedCommitStaysWithinSyncedFrames(t *testing.T) {
	log := openLog(t, newSealingOptions(vfs.NewMem()))
	synced := appendFrames(t, log, 1, 1)[0].Position()
	requireNoError(t, log.Append(buildFrame(synced, 1, 100)))
	log.SetVerifiedCommit(log.Last().GTID)
	requireNoError(t, log.writeSyncPoint()) // As if the frame had arrived during a sync.
	requireVerifiedCommit(t, log, synced.GTID)
}

func TestOneDamagedSyncRecordCostsNothing(t *testing.T) {
	for _, recordOffset := range syncRecordOffsets {
		for offset := range int64(syncRecordSize + 1) {
			disk := &badSectorFS{FS: vfs.NewMem()}
			log := openLog(t, newSealingOptions(disk))
			last := appendFrames(t, log, 7, 3)[2].Position().GTID
			if offset == syncRecordSize {
				disk.path, disk.offset = log.getSyncPointPath(), recordOffset
			} else {
				flipBit(t, disk, log.getSyncPointPath(), int(recordOffset+offset))
			}
			log = openLog(t, newSealingOptions(disk))
			if end, isKnown := log.GetSealedEnd(); log.Damaged() || !isKnown || end != last || disk.path != "" {
				t.Fatalf("offset=%d: damaged=%t sealed_end=%s is_known=%t unreadable_path=%q, expected an intact log with sealed_end=%s",
					recordOffset+offset, log.Damaged(), end, isKnown, disk.path, last)
			}
		}
	}
}

func TestOnDamageGetsSealedEnd(t *testing.T) {
	for _, isOwnLog := range []bool{true, false} {
		options := newSealingOptions(vfs.NewMem())
		frames := appendFrames(t, openLog(t, options), 7, 3)
		if !isOwnLog {
			frames = append(frames, appendFrames(t, openLog(t, newOptions(options.FS)), 7, 2)...)
		}
		last := frames[len(frames)-1]
		corruptFrame(t, options.FS, last)
		options.OnDamage = func(end gtid.GTID, isKnown bool) error {
			if isKnown != isOwnLog || isKnown && end != last.Position().GTID {
				t.Errorf("sealed_end=%s is_known=%t with is_own_log=%t and last=%s", end, isKnown, isOwnLog, last.Position())
			}
			return nil
		}
		if !openLog(t, options).Damaged() {
			t.Error("Damaged() = false after the loss of the last frame")
		}
	}
}

// Release 0.4.0 updates only the first record.
func TestOutdatedCopyOfSyncPointIsNotUsed(t *testing.T) {
	options := newSealingOptions(vfs.NewMem())
	log := openLog(t, options)
	frames := appendFrames(t, log, 1, 2)
	outdated, err := fsutil.ReadFile(options.FS, log.getSyncPointPath())
	requireNoError(t, err)
	frames = append(frames, appendFrames(t, openLog(t, options), 1, 2)...)
	clear(outdated[:syncRecordSize])
	requireNoError(t, fsutil.WriteFile(options.FS, log.getSyncPointPath(), outdated))
	log = openLog(t, options)
	if _, isKnown := log.GetSealedEnd(); isKnown || !log.Damaged() {
		t.Fatalf("is_known=%t damaged=%t, expected damage with an unknown end", isKnown, log.Damaged())
	}
	requireContents(t, log, frames)
}
