// Package audit reads the frames in a node's data directory: its log, and those
// that it keeps after the shard's history has excluded them. It takes no lock
// and changes nothing.
package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sort"

	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

const readSize = 1 << 20

var errPurged = errors.New("earlier errant transactions were purged from the log")

// OpenLog opens the log in directory for reading.
func OpenLog(layout datadir.Layout, directory string) (*wal.Log, error) {
	return wal.OpenReadOnly(wal.Options{FS: layout.FS, Directory: directory, VerifyAfter: math.MaxUint64})
}

// VisitLog visits the retained frames that have a sequence in (after, last].
func VisitLog(log *wal.Log, after, last gtid.Sequence, visit func(frame.Frame) error) error {
	cursor, err := log.NewCursorNear(max(after, log.Base()))
	if err != nil {
		return err
	}
	defer cursor.Close()
	for cursor.Position().Sequence < min(last, log.Last().Sequence) {
		frames, err := cursor.Next(math.MaxUint64, readSize)
		if err != nil {
			return err
		}
		for _, f := range frames {
			if err := visit(f); err != nil {
				return err
			}
		}
	}
	return nil
}

// History is a node's present log.
type History struct {
	log *wal.Log
	// expanded is the log's GTID set, with the epochs that the epoch table knows.
	expanded gtid.Set
}

// NewHistory returns the history of log. epochs are those of the node's storage, and may be nil.
func NewHistory(log *wal.Log, epochs []gtid.EpochRange) History {
	return History{log, log.History().Expand(epochs)}
}

// contains reports whether the history has the frame that ends at position. It returns wal.ErrPurged
// if only the hash could tell. A GTID identifies a frame, except for one of another program.
func (h History) contains(position gtid.Position) (bool, error) {
	if !h.expanded.MayContain(position.GTID) {
		return false, nil
	}
	isContained, err := h.log.Contains(position)
	if errors.Is(err, wal.ErrPurged) && h.expanded.Contains(position.GTID) {
		return true, nil
	}
	return isContained, err
}

// VisitExcluded visits the discards and the errant frames that current does not have. isUndecided
// is true for one that current may have. Such a frame is either committed, or was never acknowledged.
func VisitExcluded(layout datadir.Layout, current History, visit func(f frame.Frame, isUndecided bool) error) error {
	visitUnlessContained := func(f frame.Frame) error {
		if isContained, err := current.contains(f.Position()); !isContained {
			return visit(f, err != nil)
		}
		return nil
	}
	// A recovery from a node that had missed an earlier one brings excluded frames back.
	visitFinal := func(f frame.Frame) error {
		if current.expanded.HasRecoveryAfter(f.Epoch()) {
			return visitUnlessContained(f)
		}
		return visit(f, false)
	}
	return errors.Join(
		wal.ReadFinalDiscards(layout.FS, layout.DiscardPath(), visitFinal),
		VisitErrant(layout, current, visitFinal),
		wal.ReadUndecidedDiscards(layout.FS, layout.DiscardPath(), visitUnlessContained))
}

// VisitErrant visits the frames of the kept errant logs that current
// does not have (T4), and those of other quarantined logs that a recovery has lost.
// It then returns an error if damage or a purge may have removed some.
func VisitErrant(layout datadir.Layout, current History, visit func(frame.Frame) error) error {
	paths, err := layout.ListErrantLogs()
	lostPaths, lostErr := listLostLogs(layout, current.expanded)
	err = errors.Join(err, lostErr, wal.CheckGaps(layout.FS, layout.DiscardPath(), current.expanded))
	for _, path := range append(paths, lostPaths...) {
		if visitErr := visitErrantLog(layout, path, current, visit); visitErr != nil {
			err = errors.Join(err, fmt.Errorf("read errant log in directory=%s: %w", path, visitErr))
		}
	}
	return err
}

// listLostLogs returns the logs that were quarantined as corrupt, and whose ends a later recovery has excluded from history.
func listLostLogs(layout datadir.Layout, history gtid.Set) (lostPaths []string, err error) {
	paths, err := layout.ListCorruptLogs()
	for _, path := range paths {
		switch log, openErr := OpenLog(layout, path); {
		case errors.Is(openErr, fs.ErrNotExist):
		case openErr != nil:
			err = errors.Join(err, openErr)
		case !history.HasRecoveryAfter(log.Last().Epoch):
		case !history.MayContain(log.Last().GTID):
			lostPaths = append(lostPaths, path)
		case log.Damaged():
			err = errors.Join(err, fmt.Errorf("the frames after sequence=%d in directory=%s are damaged", log.Last().Sequence, path))
		}
	}
	return lostPaths, err
}

// visitErrantLog visits the frames of a kept log from the first that provably
// differs from the current log. If both logs have the same GTIDs and the
// current one no longer has the hashes, only the last frame is known to differ.
func visitErrantLog(layout datadir.Layout, path string, current History, visit func(frame.Frame) error) error {
	errant, err := OpenLog(layout, path)
	if err != nil {
		return err
	}
	base, last := errant.Base(), errant.Last().Sequence
	// The hash chain makes every frame after an errant one errant too.
	sharedCount := sort.Search(max(int(last-base)-1, 0), func(index int) bool {
		isExcluded, searchErr := contradicts(current, errant, base+gtid.Sequence(index)+1)
		err = errors.Join(err, searchErr)
		return isExcluded
	})
	if err == nil && base < last {
		err = VisitLog(errant, base+gtid.Sequence(sharedCount), last, visit)
	}
	switch {
	case err != nil:
		return err
	case errant.Damaged():
		return fmt.Errorf("the frames after sequence=%d are damaged", last)
	case current.expanded.MaxCommonPrefix(errant.History()) < base:
		return errPurged
	}
	return nil
}

// contradicts reports whether current excludes the last frame of errant that
// ends at or before sequence.
func contradicts(current History, errant *wal.Log, sequence gtid.Sequence) (bool, error) {
	cursor, err := errant.NewCursorNear(sequence)
	if err != nil {
		return false, err
	}
	defer cursor.Close()
	isContained, err := current.contains(cursor.Position())
	if errors.Is(err, wal.ErrPurged) {
		return false, nil
	}
	return !isContained, err
}
