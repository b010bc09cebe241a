package wal

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

// A discard file is a segment with number 0 and no sync markers. It is
// provisional while a later primary may still publish its frames (F6).
const (
	provisionalSuffix = ".provisional"
	finalSuffix       = ".final"
	corruptSuffix     = ".corrupt"
	// unacknowledgedSuffix marks a final discard that no recovery caused, so that
	// none of its writes was ever acknowledged.
	unacknowledgedSuffix = ".unacknowledged" + finalSuffix
	// undecidedSuffix marks frames that the log can no longer be compared with.
	// Each is either in the history or was never acknowledged, because no summary spans a recovery.
	undecidedSuffix = ".undecided"
	// maxRoutineDiscardCount limits the files with each of the last two suffixes.
	// No other file is deleted, because it may be the only record of a lost write.
	maxRoutineDiscardCount = 1000
)

// discard is the contents of a discard file: at least one frame after base.
type discard struct {
	base   gtid.Checkpoint
	frames []frame.Frame
}

func (d discard) write(fileSystem vfs.FS, directory, suffix string) error {
	encoded := header{base: d.base}.encode()
	end := location{offset: int64(len(encoded))}
	for _, f := range d.frames {
		encoded = end.appendFrame(encoded, f)
	}
	name := fmt.Sprintf("%020d-%016x%s", d.frames[0].FirstSequence(), end.position.Hash, suffix)
	return fsutil.WriteFile(fileSystem, fileSystem.PathJoin(directory, name), encoded)
}

func readDiscard(fileSystem vfs.FS, path string) (discard, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return discard{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return discard{}, err
	}
	parsed, size, err := readHeader(file, 0)
	result, next := discard{base: parsed.base}, location{offset: size, position: parsed.base.Position()}
	for err == nil && (next.offset < info.Size() || len(result.frames) == 0) {
		var frames []frame.Frame
		frames, err = next.readFrames(file, math.MaxUint64, int(info.Size()))
		result.frames = append(result.frames, frames...)
	}
	if err != nil {
		return discard{}, fmt.Errorf("read discard file path=%s: %w", path, err)
	}
	return result, nil
}

// saveDiscard writes the cursor's remaining frames, which follow base, to a
// discard file with nameSuffix. They were uncommitted, so they fit in memory.
func (l *Log) saveDiscard(base gtid.Checkpoint, cursor *Cursor, nameSuffix string) error {
	suffix := discard{base: base}
	for last := l.Last().Sequence; cursor.Position().Sequence < last; {
		frames, err := cursor.Next(last, maxReadSize)
		if err != nil {
			return err
		}
		suffix.frames = append(suffix.frames, frames...)
	}
	if err := fsutil.CreateDirectory(l.options.FS, l.options.DiscardDirectory); err != nil {
		return err
	}
	err := suffix.write(l.options.FS, l.options.DiscardDirectory, nameSuffix)
	l.setHasProvisionalDiscards(true)
	return err
}

// SetVerified records whether the log has matched a primary's history (D4). An opened log has not.
func (l *Log) SetVerified(isVerified bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isVerified = isVerified
}

func (l *Log) checkVerified() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isVerified {
		return ErrUnverified
	}
	return nil
}

// FinalizeDiscards settles the provisional discards that the log's history up
// to the committed sequence decides (F6): frames that it excludes become final,
// and frames that it includes are forgotten. It does no I/O if none is pending.
// An unverified log returns ErrUnverified, since an errant one makes committed frames look replaced.
func (l *Log) FinalizeDiscards(committed gtid.Sequence) error {
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	if err := cmp.Or(l.getError(), l.checkVerified()); err != nil || !l.setHasProvisionalDiscards(false) {
		return err
	}
	history := l.History().Prefix(committed)
	paths, err := listDiscards(l.options.FS, l.options.DiscardDirectory, provisionalSuffix)
	for _, path := range paths {
		err = errors.Join(err, l.finalizeDiscard(path, history))
	}
	err = errors.Join(err, l.pruneDiscards(unacknowledgedSuffix), l.pruneDiscards(undecidedSuffix))
	if err != nil {
		l.setHasProvisionalDiscards(true)
		return fmt.Errorf("finalize discards at committed=%d: %w", committed, err)
	}
	return nil
}

func (l *Log) finalizeDiscard(path string, committed gtid.Set) error {
	suffix, err := readDiscard(l.options.FS, path)
	if errors.Is(err, ErrCorrupt) {
		return errors.Join(err, l.options.FS.Rename(path, path+corruptSuffix))
	}
	if err != nil {
		return err
	}
	for ; len(suffix.frames) > 0; suffix = (discard{suffix.frames[0].Extend(suffix.base), suffix.frames[1:]}) {
		// Each frame is chained to the first, so excluding that excludes them all.
		switch nameSuffix := l.classifyDiscard(suffix.frames[0], committed); nameSuffix {
		case "":
		case provisionalSuffix:
			l.setHasProvisionalDiscards(true)
			return nil
		default:
			if err := suffix.write(l.options.FS, l.options.DiscardDirectory, nameSuffix); err != nil {
				return err
			}
			return l.options.FS.Remove(path)
		}
	}
	return l.options.FS.Remove(path)
}

// classifyDiscard returns the suffix of the file that keeps f, or "" if committed includes f.
func (l *Log) classifyDiscard(f frame.Frame, committed gtid.Set) string {
	id, last := f.Position().GTID, committed.Last()
	isIncluded := committed.Contains(id)
	if !isIncluded && committed.MayContain(id) {
		var err error
		if isIncluded, err = l.Contains(f.Position()); err != nil {
			return undecidedSuffix
		}
	}
	switch {
	case isIncluded:
		return ""
	case last.Sequence < f.FirstSequence() && last.Epoch <= id.Epoch:
		return provisionalSuffix
	case last.Epoch > id.Epoch && !l.History().HasRecoveryAfter(id.Epoch):
		return unacknowledgedSuffix
	}
	return finalSuffix
}

func (l *Log) pruneDiscards(suffix string) error {
	paths, err := listDiscards(l.options.FS, l.options.DiscardDirectory, suffix)
	for _, path := range paths[:max(0, len(paths)-maxRoutineDiscardCount)] {
		err = errors.Join(err, l.options.FS.Remove(path))
	}
	return err
}

func (l *Log) setHasProvisionalDiscards(value bool) (oldValue bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	oldValue, l.hasProvisionalDiscards = l.hasProvisionalDiscards, value
	return oldValue
}

// ReadFinalDiscards calls visit once for each frame in directory that a
// committed history has excluded.
func ReadFinalDiscards(fileSystem vfs.FS, directory string, visit func(frame.Frame) error) error {
	return readDiscards(fileSystem, directory, finalSuffix, visit)
}

// ReadUndecidedDiscards is ReadFinalDiscards for the frames that the log could not compare with its history.
func ReadUndecidedDiscards(fileSystem vfs.FS, directory string, visit func(frame.Frame) error) error {
	return readDiscards(fileSystem, directory, undecidedSuffix, visit)
}

func readDiscards(fileSystem vfs.FS, directory, nameSuffix string, visit func(frame.Frame) error) error {
	paths, err := listDiscards(fileSystem, directory, nameSuffix)
	if err != nil {
		return err
	}
	// A frame that returned to the log between two truncations is in two files.
	isVisited := map[gtid.Position]bool{}
	for _, path := range paths {
		suffix, err := readDiscard(fileSystem, path)
		if err != nil {
			return err
		}
		for _, f := range suffix.frames {
			if !isVisited[f.Position()] {
				isVisited[f.Position()] = true
				if err := visit(f); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func listDiscards(fileSystem vfs.FS, directory, suffix string) (paths []string, err error) {
	names, err := fsutil.ListSorted(fileSystem, directory)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, fileSystem.PathJoin(directory, name))
		}
	}
	return paths, err
}
