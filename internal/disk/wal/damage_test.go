package wal

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/frame"
)

const testSectorSize = 512

func editFile(t *testing.T, disk vfs.FS, path string, edit func(contents []byte) []byte) {
	t.Helper()
	contents, err := fsutil.ReadFile(disk, path)
	requireNoError(t, err)
	requireNoError(t, fsutil.WriteFile(disk, path, edit(contents)))
}

func TestLossOfSyncedTailIsDamage(t *testing.T) {
	// Each stop reports whether the unsynced data survives it.
	stops := map[string]func(*Log) (bool, error){
		"close":                     func(log *Log) (bool, error) { return false, log.Close() },
		"power loss":                func(*Log) (bool, error) { return false, nil },
		"process crash":             func(*Log) (bool, error) { return true, nil },
		"power loss after Maintain": func(log *Log) (bool, error) { return false, log.Maintain(0) },
	}
	edits := map[string]func([]byte) []byte{
		"last page zeroed":  func(contents []byte) []byte { clear(contents[len(contents)-pageSize:]); return contents },
		"last page cut off": func(contents []byte) []byte { return contents[:len(contents)-pageSize] },
		"file zeroed":       func(contents []byte) []byte { clear(contents); return contents },
		"file emptied":      func([]byte) []byte { return nil },
	}
	for stopName, stop := range stops {
		for editName, edit := range edits {
			t.Run(stopName+"/"+editName, func(t *testing.T) {
				disk := vfs.NewCrashableMem()
				log := openLog(t, newCrashOptions(disk))
				appendFrames(t, log, 1, 140)
				path := log.getPath(log.writer.segment.number)
				isUnsyncedKept, err := stop(log)
				requireNoError(t, err)
				if !isUnsyncedKept {
					disk = disk.CrashClone(vfs.CrashCloneCfg{})
				}
				editFile(t, disk, path, edit)
				if reopened := openLog(t, newCrashOptions(disk)); !reopened.Damaged() {
					t.Fatalf("the log went from last=%s to last=%s without reporting damage", log.Last(), reopened.Last())
				}
			})
		}
	}
}

func TestMissingFilesAreDamage(t *testing.T) {
	for _, path := range []string{"/log/000000000002.log", "/log"} {
		disk := vfs.NewCrashableMem()
		appendFrames(t, openLog(t, newOptions(disk)), 1, 6)
		options := newOptions(disk.CrashClone(vfs.CrashCloneCfg{}))
		options.MustExist = path == options.Directory
		requireNoError(t, options.FS.RemoveAll(path))
		for _, expected := range []bool{true, false} {
			if actual := openLog(t, options).Damaged(); actual != expected {
				t.Fatalf("without path=%s, Damaged() = %t, expected %t", path, actual, expected)
			}
		}
	}
}

func TestLossOfBothSyncPointsIsDamageButKeepsFrames(t *testing.T) {
	options := newOptions(vfs.NewMem())
	log := openLog(t, options)
	frames := appendFrames(t, log, 1, 3)
	flipBit(t, options.FS, log.getSyncPointPath(), 9)
	flipBit(t, options.FS, log.getSyncPointPath(), syncRecordCopyOffset+9)
	if log = openLog(t, options); !log.Damaged() {
		t.Fatal("Damaged() = false although the extent of the synced log is unknown")
	}
	requireContents(t, log, frames)
}

// losePowerAfterSync returns a disk on which only the frame itself shows that
// last, whose payload ends in zeros, was synced.
func losePowerAfterSync(t *testing.T, payloadSize int) (crashed *vfs.MemFS, path string, last frame.Frame) {
	t.Helper()
	disk := vfs.NewCrashableMem()
	log := openLog(t, newCrashOptions(disk))
	appendFrames(t, log, 1, 2)
	payload := append(bytes.Repeat([]byte("x"), payloadSize), make([]byte, 100)...)
	last = frame.Build(log.Last(), frame.Header{Kind: frame.KindTransactions, Epoch: 1, Count: 2, Time: time.Unix(1, 0)}, payload)
	requireNoError(t, log.Append(last))
	oldSyncPoint, err := fsutil.ReadFile(disk, log.getSyncPointPath())
	requireNoError(t, errors.Join(err, log.Sync()))
	crashed = disk.CrashClone(vfs.CrashCloneCfg{})
	requireNoError(t, fsutil.WriteFile(crashed, log.getSyncPointPath(), oldSyncPoint)) // The power failed between the two fsyncs.
	return crashed, log.getPath(log.writer.segment.number), last
}

func TestBitFlipAfterPowerLossIsNotATornTail(t *testing.T) {
	for payloadSize := 500; payloadSize < 500+testSectorSize; payloadSize += 90 {
		disk, path, last := losePowerAfterSync(t, payloadSize)
		for offset := range 4 * testSectorSize {
			flipped := disk.CrashClone(vfs.CrashCloneCfg{})
			flipBit(t, flipped, path, offset)
			if log := openLog(t, newCrashOptions(flipped)); !log.Damaged() && log.Last() != last.Position() {
				t.Fatalf("payload_size=%d offset=%d: dropped a synced frame without reporting damage", payloadSize, offset)
			}
		}
	}
}

func TestAnySubsetOfUnwrittenSectorsIsATornTail(t *testing.T) {
	const sectorCount = 6
	disk, path, last := losePowerAfterSync(t, (sectorCount-2)*testSectorSize)
	for subset := range 1 << sectorCount {
		torn := disk.CrashClone(vfs.CrashCloneCfg{})
		editFile(t, torn, path, func(contents []byte) []byte {
			// The unsynced bytes start with the tag of the previous marker.
			start := bytes.Index(contents, last) - 2*tagSize
			for sector := range sectorCount {
				if subset>>sector&1 == 1 {
					clear(contents[max(sector*testSectorSize, start) : (sector+1)*testSectorSize])
				}
			}
			return contents
		})
		if log := openLog(t, newCrashOptions(torn)); log.Damaged() || log.Last().Sequence < last.Previous().Sequence {
			t.Fatalf("unwritten sectors=%06b: damaged=%t last=%s", subset, log.Damaged(), log.Last())
		}
	}
}

// The first release ignores the sync point, and leaves stale bytes after a segment's end.
func TestRecycledSegmentOfFirstReleaseIsNotDamage(t *testing.T) {
	options := newOptions(vfs.NewMem())
	log := openLog(t, options)
	frames := appendFrames(t, log, 1, 2)
	staleSyncPoint, err := fsutil.ReadFile(options.FS, log.getSyncPointPath())
	requireNoError(t, err)
	log = openLog(t, options)
	frames = append(frames, appendFrames(t, log, 1, 2)...)
	editFile(t, options.FS, log.getPath(log.writer.segment.number), func(contents []byte) []byte {
		return slices.Concat(contents[:log.writer.end.offset], bytes.Repeat([]byte("stale"), 500))
	})
	requireNoError(t, fsutil.WriteFile(options.FS, log.getSyncPointPath(), staleSyncPoint))
	if log = openLog(t, options); log.Damaged() {
		t.Fatal("Damaged() = true after a rollback to the first release")
	}
	requireContents(t, log, frames)
}

func TestScrubFindsDamageThatNoCursorReads(t *testing.T) {
	options := newOptions(vfs.NewMem())
	options.CacheSize = 1 << 20
	log := openLog(t, options)
	frames := appendFrames(t, log, 1, 20)
	if readSize, err := log.Scrub(t.Context(), nil); err != nil || readSize < int64(20*len(frames[0])) {
		t.Fatalf("Scrub of an intact log = %d, %v", readSize, err)
	}
	corruptFrame(t, options.FS, frames[6])
	if _, err := log.Scrub(t.Context(), nil); !errors.Is(err, ErrCorrupt) || !log.IsCorruptAfter(0) || log.IsCorruptAfter(frames[15].Position().Sequence) {
		t.Fatalf("Scrub returned %v, expected ErrCorrupt and one marked segment", err)
	}
}

func TestCorruptHeaderOfAppliedSegmentIsNotAPurge(t *testing.T) {
	options := newOptions(vfs.NewMem())
	frames := appendFrames(t, openLog(t, options), 1, 20)
	flipBit(t, options.FS, listSegmentPaths(t, options.FS)[0], numberOffset)
	options.VerifyAfter = frames[15].Position().Sequence
	if log := openLog(t, options); !log.Damaged() || log.Last() != frames[19].Position() {
		t.Fatalf("recovered damaged=%t last=%s, expected damage and every later frame", log.Damaged(), log.Last())
	}
}

type unsyncableFile struct{ vfs.File }

func (unsyncableFile) SyncData() error { return syscall.EIO }

func TestFrameIsNotSyncedWithoutItsSyncPoint(t *testing.T) {
	log := openLog(t, newOptions(vfs.NewMem()))
	synced := appendFrames(t, log, 1, 1)[0].Position()
	file := log.syncPointFile
	log.syncPointFile = unsyncableFile{file}
	requireNoError(t, log.Append(buildFrame(synced, 1, 100)))
	requireError(t, log.Sync(), syscall.EIO)
	log.syncPointFile = file // A second fsync would succeed, although the kernel has dropped the page.
	requireError(t, log.Sync(), syscall.EIO)
	if log.Synced() != synced.Sequence {
		t.Errorf("synced=%d, expected %d", log.Synced(), synced.Sequence)
	}
}

func TestDamagedNewestSegmentIsPurgedWithoutLoss(t *testing.T) {
	options := newOptions(vfs.NewMem())
	options.SegmentSize, options.CacheSize = 1<<20, 1<<20
	log := openLog(t, options)
	frames := appendFrames(t, log, 1, 10)
	corruptFrame(t, options.FS, frames[2])
	_, err := log.Scrub(t.Context(), nil)
	requireError(t, err, ErrCorrupt)
	if applied := frames[8].Position().Sequence; log.HasLostFramesAfter(applied) {
		t.Errorf("the frames after sequence=%d count as lost, but are in memory", applied)
	}
	expected := appendFrames(t, log, 1, 3)
	requireNoError(t, errors.Join(log.Maintain(frames[9].Position().Sequence), log.Close()))
	if log = openLog(t, options); log.Damaged() {
		t.Fatal("Damaged() = true although storage had flushed the damaged segment")
	}
	requireContents(t, log, expected)
}
