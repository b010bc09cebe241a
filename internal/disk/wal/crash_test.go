package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/base/fsutil/crashtest"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

// crashTest runs random operations, and checks the recovery from a crash before
// each file system operation against a model.
type crashTest struct {
	t      *testing.T
	random *rand.Rand
	disk   *vfs.MemFS
	log    *Log
	epoch  gtid.Epoch
	// frames is the model of the whole history, of which syncedCount are durable.
	frames      []frame.Frame
	syncedCount int
	// purgeLimit is the highest base that the log may have.
	purgeLimit gtid.Sequence
	// alternative is the history that a Truncate or Reset in progress may leave.
	alternative    []frame.Frame
	hasAlternative bool
	// newOptions returns the options for a file system.
	newOptions func(vfs.FS) Options
}

func newCrashOptions(fileSystem vfs.FS) Options {
	options := newOptions(fileSystem)
	options.SegmentSize, options.RetentionSize, options.CacheSize = 20_000, 50_000, 5000
	return options
}

func getEnd(frames []frame.Frame) (end gtid.Checkpoint) {
	for _, f := range frames {
		end = f.Extend(end)
	}
	return end
}

func countFramesUpTo(frames []frame.Frame, sequence gtid.Sequence) int {
	return min(int(sequence/2), len(frames))
}

func (c *crashTest) checkRecovery(crashed *vfs.MemFS) {
	log := openLog(c.t, c.newOptions(crashed))
	expected := c.frames[:countFramesUpTo(c.frames, log.Last().Sequence)]
	if c.hasAlternative && log.Last() == getEnd(c.alternative).Position() {
		expected = c.alternative
	} else if len(expected) < c.syncedCount {
		c.t.Fatalf("recovered %d frames, expected at least synced_count=%d", len(expected), c.syncedCount)
	}
	end := getEnd(expected)
	if log.Damaged() || log.Last() != end.Position() || !log.History().Equal(end.History) || log.Base() > c.purgeLimit {
		c.t.Fatalf("recovered damaged=%t last=%s base=%d, expected last=%s and base <= %d",
			log.Damaged(), log.Last(), log.Base(), end.Position(), c.purgeLimit)
	}
	requireContents(c.t, log, expected[countFramesUpTo(expected, log.Base()):])
}

func (c *crashTest) open() {
	c.log = openLog(c.t, c.newOptions(crashtest.Wrap(c.disk, c.random, c.checkRecovery)))
	c.frames = c.frames[:countFramesUpTo(c.frames, c.log.Last().Sequence)]
	c.syncedCount = len(c.frames)
}

// appendFrame often rebuilds a frame that was removed, which would let a stale
// successor on the disk pass the chain check.
func (c *crashTest) appendFrame() {
	next := buildFrame(c.log.Last(), c.epoch, int(c.log.Last().Hash%6000))
	requireNoError(c.t, c.log.Append(next))
	c.frames = append(c.frames, next)
}

func (c *crashTest) replaceHistory(frames []frame.Frame, replace func() error) {
	c.alternative, c.hasAlternative = slices.Clone(frames), true
	requireNoError(c.t, replace())
	c.frames, c.syncedCount, c.hasAlternative = c.alternative, len(frames), false
}

func (c *crashTest) step() {
	switch choice := c.random.IntN(100); {
	case choice < 45:
		c.appendFrame()
	case choice < 72:
		requireNoError(c.t, c.log.Sync())
		c.syncedCount = len(c.frames)
	case choice < 75:
		c.epoch++
	case choice < 85:
		c.log.activity.syncCount += int64(c.random.IntN(2) * minFillSyncCount)
		limit := gtid.Sequence(c.random.IntN(2*c.syncedCount + 1))
		c.purgeLimit = max(c.purgeLimit, limit)
		requireNoError(c.t, c.log.Maintain(limit))
	case choice < 92:
		kept := c.frames[:max(len(c.frames)-c.random.IntN(8), countFramesUpTo(c.frames, c.log.Base()))]
		c.replaceHistory(kept, func() error { return c.log.Truncate(getEnd(kept).Position().Sequence) })
	case choice < 94:
		kept := c.frames[:c.random.IntN(len(c.frames)+1)]
		c.purgeLimit = max(c.purgeLimit, getEnd(kept).Position().Sequence)
		c.replaceHistory(kept, func() error { return c.log.Reset(getEnd(kept)) })
	case choice < 96:
		requireNoError(c.t, c.log.Close())
		c.syncedCount = len(c.frames)
		c.open()
	default:
		c.crashDuringSync()
	}
}

// crashDuringSync continues the test on a disk with a torn tail.
func (c *crashTest) crashDuringSync() {
	for range 4 {
		c.appendFrame()
	}
	disks := []*vfs.MemFS{}
	c.log.writer.file = recordingFile{c.log.writer.file, func() {
		disks = append(disks, c.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 70, RNG: c.random}))
	}}
	requireNoError(c.t, c.log.Sync())
	c.disk = append(disks, c.disk)[0]
	c.open()
}

type recordingFile struct {
	vfs.File
	beforeSync func()
}

func (f recordingFile) SyncData() error {
	f.beforeSync()
	return f.File.SyncData()
}

func TestCrashAtEveryOperation(t *testing.T) { runCrashTests(t, newCrashOptions) }

func runCrashTests(t *testing.T, newOptions func(vfs.FS) Options) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			test := &crashTest{t: t, random: rand.New(rand.NewPCG(seed, 0)), disk: vfs.NewCrashableMem(), epoch: 1, newOptions: newOptions}
			test.open()
			for range 250 {
				test.step()
				requireContents(t, test.log, test.frames[countFramesUpTo(test.frames, test.log.Base()):])
			}
		})
	}
}

// A flipped bit either is harmless, or is reported and leaves a prefix of the log.
func TestBitFlipAtEveryOffset(t *testing.T) {
	disk := vfs.NewCrashableMem()
	log := openLog(t, newOptions(disk))
	frames := appendFrames(t, log, 1, 8)
	requireNoError(t, log.Truncate(frames[5].Position().Sequence))
	frames = append(frames[:6], appendFrames(t, log, 2, 3)...)
	requireNoError(t, log.Close())

	for _, path := range listSegmentPaths(t, disk) {
		contents, err := fsutil.ReadFile(disk, path)
		requireNoError(t, err)
		for offset := range contents {
			flipped := disk.CrashClone(vfs.CrashCloneCfg{})
			flipBit(t, flipped, path, offset)
			log := openLog(t, newOptions(flipped))
			expected := frames
			if log.Damaged() {
				expected = frames[:countFramesUpTo(frames, log.Last().Sequence)]
			}
			if actual, err := readAll(log); err != nil || !slices.EqualFunc(actual, expected, slices.Equal) {
				t.Fatalf("path=%s offset=%d: damaged=%t frame_count=%d error=%v", path, offset, log.Damaged(), len(actual), err)
			}
		}
	}
}

func TestTruncationSurvivesPowerLossAndDamagedHeader(t *testing.T) {
	disk := vfs.NewCrashableMem()
	log := openLog(t, newOptions(disk))
	appendFrames(t, log, 1, 3)
	requireNoError(t, log.Truncate(2))
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	flipBit(t, crashed, log.getPath(log.writer.segment.number), numberOffset)
	if log = openLog(t, newOptions(crashed)); !log.Damaged() || log.Last().Sequence > 2 {
		t.Fatalf("recovered damaged=%t last=%s after truncating to sequence 2", log.Damaged(), log.Last())
	}
}

// corruptFrame flips a bit in the payload of target.
func corruptFrame(t *testing.T, disk vfs.FS, target frame.Frame) {
	t.Helper()
	for _, path := range listSegmentPaths(t, disk) {
		contents, err := fsutil.ReadFile(disk, path)
		requireNoError(t, err)
		if offset := bytes.Index(contents, target); offset >= 0 {
			flipBit(t, disk, path, offset+frame.HeaderSize)
			return
		}
	}
	t.Fatalf("no segment holds the frame at %s", target.Position())
}

func TestDamageIsKeptUntilOnDamageSucceeds(t *testing.T) {
	options := newOptions(vfs.NewMem())
	frames := appendFrames(t, openLog(t, options), 1, 3)
	corruptFrame(t, options.FS, frames[2])

	errSave := errors.New("cannot save the state")
	options.OnDamage = func(gtid.GTID, bool) error { return errSave }
	if _, err := Open(options); !errors.Is(err, errSave) {
		t.Fatalf("Open returned %v, expected the error of OnDamage", err)
	}
	options.OnDamage = nil
	for _, expectedDamaged := range []bool{true, false} {
		log := openLog(t, options)
		if log.Damaged() != expectedDamaged {
			t.Fatalf("Damaged() = %t, expected %t", log.Damaged(), expectedDamaged)
		}
		requireContents(t, log, frames[:2])
	}
}

func TestCorruptAppliedSegmentIsPurged(t *testing.T) {
	options := newOptions(vfs.NewMem())
	frames := appendFrames(t, openLog(t, options), 1, 20)
	corruptFrame(t, options.FS, frames[6])
	options.VerifyAfter = frames[15].Position().Sequence
	log := openLog(t, options)
	if log.Damaged() {
		t.Fatal("Open verified a segment before VerifyAfter")
	}
	actual, err := readAll(log)
	if !errors.Is(err, ErrCorrupt) || !errors.Is(err, ErrPurged) {
		t.Fatalf("cursor returned %v, expected ErrCorrupt and ErrPurged", err)
	}
	requireFrames(t, actual, frames[:6])
	requireNoError(t, log.Maintain(options.VerifyAfter))
	requireContents(t, log, frames[countFramesUpTo(frames, log.Base()):])
}

func FuzzOpen(f *testing.F) {
	disk := vfs.NewCrashableMem()
	log := openLog(f, newOptions(disk))
	frames := appendFrames(f, log, 1, 10)
	requireNoError(f, log.Close())
	paths := listSegmentPaths(f, disk)
	for index, path := range paths {
		contents, err := fsutil.ReadFile(disk, path)
		requireNoError(f, err)
		f.Add(uint8(index), contents)
	}
	f.Fuzz(func(t *testing.T, index uint8, contents []byte) {
		mutated, path := disk.CrashClone(vfs.CrashCloneCfg{}), paths[int(index)%len(paths)]
		requireNoError(t, fsutil.WriteFile(mutated, path, contents))
		if _, err := readDiscard(mutated, path); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("reading a segment as a discard file returned %v, expected ErrCorrupt", err)
		}
		log := openLog(t, newOptions(mutated))
		requireContents(t, log, frames[countFramesUpTo(frames, log.Base()):countFramesUpTo(frames, log.Last().Sequence)])
	})
}
