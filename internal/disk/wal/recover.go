package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

// readOnlyAttemptCount bounds how often OpenReadOnly reads a log that is changing.
const readOnlyAttemptCount = 4

// Open opens the log in options.Directory, or creates an empty one. It drops a
// torn tail and syncs the frames that it keeps.
func Open(options Options) (*Log, error) {
	l := &Log{options: options.applyDefaults(), hasProvisionalDiscards: true}
	if err := l.open(); err != nil {
		return nil, fmt.Errorf("open log in directory=%s: %w", options.Directory, errors.Join(err, l.closeFiles()))
	}
	return l, nil
}

// Create durably replaces the contents of directory with a log that continues
// after checkpoint and has no frames.
func Create(fileSystem vfs.FS, directory string, checkpoint gtid.Checkpoint) error {
	if err := fileSystem.RemoveAll(directory); err != nil {
		return err
	}
	l, err := Open(Options{FS: fileSystem, Directory: directory})
	if err != nil {
		return err
	}
	return errors.Join(l.Reset(checkpoint), l.Close())
}

// OpenReadOnly returns the log as it is now, and changes no file. Another
// process may be writing it; cursors then fail if their segment is purged.
func OpenReadOnly(options Options) (*Log, error) {
	for attempt := 1; ; attempt++ {
		l := &Log{options: options.applyDefaults(), err: ErrReadOnly}
		// A concurrent writer can look like damage, or remove a listed file.
		_, err := l.recover()
		if (l.damaged || errors.Is(err, fs.ErrNotExist)) && attempt < readOnlyAttemptCount {
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("read log in directory=%s: %w", options.Directory, err)
		}
		return l, nil
	}
}

func (l *Log) open() error {
	if err := fsutil.CreateDirectory(l.options.FS, l.options.Directory); err != nil {
		return err
	}
	if err := l.options.FS.RemoveAll(l.options.FS.PathJoin(l.options.Directory, spareName)); err != nil {
		return err
	}
	found, err := l.recover()
	if err != nil {
		return err
	}
	if l.damaged && l.options.OnDamage != nil {
		if err := l.options.OnDamage(l.GetSealedEnd()); err != nil {
			return err
		}
	}
	if l.tornEnd.Sequence > 0 && l.options.OnTornBatch != nil {
		if err := l.options.OnTornBatch(l.tornEnd); err != nil {
			return err
		}
	}
	if err := l.SaveGap(); err != nil {
		return err
	}
	if l.hasCorruptPrefix && l.options.OnCorruptPrefix != nil {
		if err := l.options.OnCorruptPrefix(); err != nil {
			return err
		}
	}
	if err := l.ReportUnsealedFrames(); err != nil {
		return err
	}
	if err := l.openSyncFile(found); err != nil {
		return err
	}
	// A new segment cuts off the torn tail, in which valid records may follow
	// the first invalid one, and records that all frames before it are synced.
	return l.restart(l.last, true)
}

// recover finds the segments and the end of the log, without modifying them.
func (l *Log) recover() (syncFile, error) {
	// A concurrent writer's segments are never behind a sync point read before them.
	found, err := l.readSyncFile()
	if err != nil {
		return found, err
	}
	return found, l.recoverSegments(found)
}

func (l *Log) recoverSegments(found syncFile) error {
	numbers, valid, err := l.readHeaders()
	if err != nil {
		return err
	}
	newest, newestNumber := findNewest(numbers, valid, math.MaxUint64), segmentNumber(0)
	if newest != nil {
		newestNumber = newest.number
	}
	l.recovered = found.chooseRecord(newestNumber)
	isIntentLost, err := l.recoverIntent(valid[l.recovered.number])
	if err != nil {
		return err
	}
	synced, isSyncPointCorrupt := l.recovered.syncPoint, found.exists && !l.recovered.isValid() || isIntentLost
	l.nextNumber = synced.number + 1
	if len(numbers) > 0 {
		l.nextNumber = max(l.nextNumber, numbers[len(numbers)-1]+1)
	}
	l.damaged = synced.number > newestNumber || newest == nil && l.options.MustExist
	// Files above the newest header are spares, unless one was ever synced.
	for _, number := range numbers {
		if !l.damaged && number > newestNumber {
			data, isComplete, err := l.readSegment(number, 0)
			if err != nil {
				return err
			}
			l.damaged = !isComplete || (&location{number: number}).containsMarker(data)
		}
	}
	hasLostPrefix := l.linkSegments(newest, numbers, valid)
	if err := l.verifySegments(synced); err != nil {
		return err
	}
	l.hasDamagedSuffix = l.damaged
	// These two cost no frame at the end, but leave the log's extent unknown.
	l.damaged = l.damaged || isSyncPointCorrupt || hasLostPrefix
	if l.findTornBatch(synced.number == newestNumber); !l.options.DropsVerifiedCommit {
		l.verifiedCommit, l.syncedCommit = l.recovered.seal.verifiedCommit, l.recovered.seal.verifiedCommit
	}

	l.synced = l.last
	l.segments = l.segments[:l.countSegmentsBefore(l.last.Position().Sequence)]
	isKept := make(map[segmentNumber]bool, len(l.segments))
	for _, s := range l.segments {
		isKept[s.number] = true
	}
	l.obsolete = slices.DeleteFunc(numbers, func(number segmentNumber) bool { return isKept[number] })
	return nil
}

// readHeaders returns all file numbers in order, and the files with a valid header.
func (l *Log) readHeaders() ([]segmentNumber, map[segmentNumber]*segment, error) {
	names, err := l.options.FS.List(l.options.Directory)
	if err != nil {
		return nil, nil, err
	}
	var numbers []segmentNumber
	for _, name := range names {
		if number, ok := parseSegmentName(name); ok {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	valid := make(map[segmentNumber]*segment, len(numbers))
	for _, number := range numbers {
		if s, err := l.loadSegment(number); err == nil {
			valid[number] = s
		} else if !errors.Is(err, ErrCorrupt) {
			return nil, nil, fmt.Errorf("read segment=%s: %w", number.formatName(), err)
		}
	}
	return numbers, valid, nil
}

func (l *Log) loadSegment(number segmentNumber) (*segment, error) {
	file, err := l.options.FS.Open(l.getPath(number))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	parsed, size, err := readHeader(file, number)
	start := location{number: number, offset: size, position: parsed.base.Position()}
	return &segment{header: parsed, seekPoints: []location{start}, fileSize: info.Size()}, err
}

// readSegment returns the contents of a file from offset, up to its next unreadable sector.
func (l *Log) readSegment(number segmentNumber, offset int64) (data []byte, isComplete bool, err error) {
	data, err = markUnreadable(fsutil.ReadFileFrom(l.options.FS, l.getPath(number), offset))
	if errors.Is(err, ErrCorrupt) {
		return data, false, nil
	}
	return data, true, err
}

// findNewest returns the valid segment with the highest number below limit, or nil.
func findNewest(numbers []segmentNumber, valid map[segmentNumber]*segment, limit segmentNumber) *segment {
	for _, number := range slices.Backward(numbers) {
		if number < limit && valid[number] != nil {
			return valid[number]
		}
	}
	return nil
}

// linkSegments follows the headers back from newest until a segment is purged.
// If a needed header is corrupt, the chain restarts before it. It reports
// whether a corrupt header ends the chain among the applied segments.
func (l *Log) linkSegments(newest *segment, numbers []segmentNumber, valid map[segmentNumber]*segment) (hasLostPrefix bool) {
	for s := newest; s != nil; {
		l.segments = append(l.segments, s)
		previous := valid[s.previous]
		_, exists := slices.BinarySearch(numbers, s.previous)
		switch {
		case !exists || s.previous >= s.number:
			s = nil
		case previous != nil && previous.getBaseSequence() < s.getBaseSequence():
			s = previous
		case s.getBaseSequence() <= l.options.VerifyAfter:
			s, hasLostPrefix = nil, true
		default:
			l.damaged, l.segments = true, nil
			s = findNewest(numbers, valid, s.previous)
		}
	}
	slices.Reverse(l.segments)
	return hasLostPrefix
}

// verifySegments sets last to the end of the last frame before any invalid record.
func (l *Log) verifySegments(synced syncPoint) error {
	firstIndex := 0
	defer func() { l.segments = l.segments[firstIndex:] }()
	for index, s := range l.segments {
		end := gtid.Position{GTID: gtid.GTID{Sequence: math.MaxUint64}}
		isNewest := index+1 == len(l.segments)
		switch {
		case isNewest && l.damaged:
			// The corrupt header may have truncated any of this segment's frames.
			l.last = s.base
			return nil
		case isNewest:
			if err := l.syncSegment(s); err != nil {
				return err
			}
		default:
			if end = l.segments[index+1].base.Position(); end.Sequence <= l.options.VerifyAfter {
				continue
			}
		}
		isIntact, err := l.verifyFrames(s, end, synced)
		if err == nil && !isIntact {
			if isIntact, err = l.skipAppliedFrames(s, end, synced); isIntact {
				firstIndex, l.hasCorruptPrefix = index, true
			}
		}
		if err != nil {
			return err
		}
		if !isIntact {
			l.damaged, l.segments = true, l.segments[:index+1]
			return nil
		}
	}
	return nil
}

// verifyFrames sets last to the end of the valid frames of s, and reports whether they reach
// end, or in the newest segment a torn tail. end is then at the highest sequence.
func (l *Log) verifyFrames(s *segment, end gtid.Position, synced syncPoint) (isIntact bool, err error) {
	next := s.seekPoints[0]
	data, isComplete, err := l.readSegment(s.number, next.offset)
	if err != nil {
		return false, err
	}
	for l.last = s.base; next.position.Sequence < end.Sequence; {
		var f frame.Frame
		if f, data, err = next.parseFrame(data); err != nil {
			break
		}
		l.extend(f)
	}
	if end.Sequence == math.MaxUint64 {
		return isComplete && l.isTornTail(next, data, synced), nil
	}
	return next.position == end, nil
}

// syncSegment makes what the last process wrote to s durable. It then evicts s
// from the page cache, which after a failed fsync holds data that the disk lacks.
func (l *Log) syncSegment(s *segment) error {
	if errors.Is(l.err, ErrReadOnly) {
		return nil
	}
	file, err := l.options.FS.Open(l.getPath(s.number))
	if err != nil {
		return err
	}
	err = file.SyncData()
	fsutil.DropPageCache(file)
	return errors.Join(err, file.Close())
}
