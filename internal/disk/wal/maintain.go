package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/gtid"
)

const (
	maxSpareCount = 6
	minSpareSize  = 1 << 20
	// spareName is the file being filled with zeros.
	spareName = "spare" + fsutil.TemporarySuffix
	// fillChunkSize bounds how much zero filling a commit can queue behind.
	fillChunkSize = 512 << 10
	// Filling a file with zeros writes each byte twice to save one file system
	// journal commit per sync. That pays only for frequent, small syncs; see
	// journal/log-format.md.
	minFillSyncCount = 20
	maxFillSyncSize  = 64 << 10
	// reserveIntervalCount is for how many calls of Maintain the prepared space must last.
	reserveIntervalCount = 6
	// cachedSegmentCount is how many of the newest segments stay in the page cache.
	cachedSegmentCount = 2
)

// spare is a file that is ready to become a segment: it is filled with zeros
// and its name is durable.
type spare struct {
	number segmentNumber
	size   int64
}

// activity describes the writes since the last Maintain.
type activity struct {
	syncCount   int64
	writtenSize int64
	// preparedSize is the unused part of the newest segment's file.
	preparedSize int64
}

// Maintain does the disk work that must stay off the commit path, and should be
// called one to ten times a second. It purges the oldest segments while the log
// exceeds RetentionSize, but no frame after limit, and prepares the next
// segments. An error leaves the log usable.
func (l *Log) Maintain(limit gtid.Sequence) error {
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	if err := l.getError(); err != nil {
		return err
	}
	if err := errors.Join(l.purge(limit), l.releasePageCache(), l.fillSpares()); err != nil {
		return fmt.Errorf("maintain log in directory=%s: %w", l.options.Directory, err)
	}
	return nil
}

// SetRetentionSize replaces Options.RetentionSize.
func (l *Log) SetRetentionSize(size int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.options.RetentionSize = size
}

func (l *Log) purge(limit gtid.Sequence) error {
	l.mutex.Lock()
	l.releaseConfigurations(limit)
	// A corrupt segment ends the readable log, so it goes with all older ones.
	excessSize, count := l.sumFileSizes()-l.options.RetentionSize, 0
	for index := 0; index+1 < len(l.segments) && l.segments[index+1].getBaseSequence() <= limit; index++ {
		if excessSize > 0 || l.segments[index].isCorrupt || l.segments[index].hasCorruptPrefix {
			count = index + 1
		}
		excessSize -= l.segments[index].fileSize
	}
	purged := slices.Clone(l.segments[:count])
	l.segments = slices.Delete(l.segments, 0, count)
	for base := l.getBase().Sequence; len(l.tail) > 0 && l.tail[0].FirstSequence() <= base; {
		l.tail, l.tailSize = l.tail[1:], l.tailSize-int64(len(l.tail[0]))
	}
	l.mutex.Unlock()

	// The files are not recycled, because recovery relies on unwritten sectors being zero.
	var err error
	for _, s := range purged {
		err = errors.Join(err, l.options.FS.Remove(l.getPath(s.number)))
	}
	return err
}

// releasePageCache evicts older segments, which are rarely read again, so that
// they do not displace the storage engine's files.
func (l *Log) releasePageCache() error {
	var numbers []segmentNumber
	l.mutex.Lock()
	for _, s := range l.segments[:max(len(l.segments)-cachedSegmentCount, 0)] {
		if s.isCached {
			s.isCached = false
			numbers = append(numbers, s.number)
		}
	}
	l.mutex.Unlock()
	for _, number := range numbers {
		file, err := l.options.FS.Open(l.getPath(number))
		if errors.Is(err, fs.ErrNotExist) {
			continue // Truncate or Reset has removed it.
		}
		if err != nil {
			return err
		}
		fsutil.DropPageCache(file)
		if err := file.Close(); err != nil {
			return err
		}
	}
	return nil
}

// fillSpares prepares zero-filled files for the expected writes. Their size
// grows with the log's, so that a small log takes little space.
func (l *Log) fillSpares() error {
	l.mutex.Lock()
	recent, spareCount := l.activity, len(l.spares)
	l.activity.syncCount, l.activity.writtenSize = 0, 0
	missingSize := reserveIntervalCount*recent.writtenSize - recent.preparedSize
	for _, s := range l.spares {
		missingSize -= s.size
	}
	size := min(max(l.sumFileSizes(), missingSize, minSpareSize)/pageSize*pageSize, l.options.SegmentSize)
	l.mutex.Unlock()
	if recent.syncCount < minFillSyncCount || recent.writtenSize > recent.syncCount*maxFillSyncSize {
		return nil
	}
	path := l.options.FS.PathJoin(l.options.Directory, spareName)
	for ; missingSize > 0 && spareCount < maxSpareCount; missingSize, spareCount = missingSize-size, spareCount+1 {
		if err := writeZeros(l.options.FS, path, size); err != nil {
			return errors.Join(err, l.options.FS.RemoveAll(path))
		}
		if err := l.addSpare(path, size); err != nil {
			return err
		}
	}
	return nil
}

func writeZeros(fileSystem vfs.FS, path string, size int64) error {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	zeros := make([]byte, min(size, fillChunkSize))
	for offset := int64(0); offset < size && err == nil; offset += fillChunkSize {
		if _, err = file.WriteAt(zeros[:min(size-offset, fillChunkSize)], offset); err == nil {
			err = file.SyncData()
			fsutil.DropPageCache(file)
		}
	}
	return errors.Join(err, file.Close())
}

// addSpare renames the file at path to the next segment number.
func (l *Log) addSpare(path string, size int64) error {
	l.mutex.Lock()
	number := l.allocateNumber()
	l.mutex.Unlock()
	if err := fsutil.Rename(l.options.FS, path, l.getPath(number)); err != nil {
		return err
	}
	l.mutex.Lock()
	// Segments must start in ascending order, and a higher one may have started.
	isUsable := l.nextNumber == number+1
	if isUsable {
		l.spares = append(l.spares, spare{number, size})
	}
	l.mutex.Unlock()
	if !isUsable {
		return l.options.FS.Remove(l.getPath(number))
	}
	return nil
}

// takeSpare returns the file for the next segment. Its size is 0 if it does not exist yet.
func (l *Log) takeSpare() spare {
	if len(l.spares) == 0 {
		return spare{number: l.allocateNumber()}
	}
	next := l.spares[0]
	l.spares = l.spares[1:]
	return next
}

func (l *Log) allocateNumber() segmentNumber {
	l.nextNumber++
	return l.nextNumber - 1
}

func (l *Log) removeSpares() error {
	l.mutex.Lock()
	for _, s := range l.spares {
		l.obsolete = append(l.obsolete, s.number)
	}
	l.spares = nil
	l.mutex.Unlock()
	return l.removeObsolete()
}
