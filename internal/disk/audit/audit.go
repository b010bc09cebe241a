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

// VisitExcluded visits the final discards and the errant frames, apart from those that are back in the
// history of current, the node's present log. A recovery from a node that had missed an earlier one brings them back.
func VisitExcluded(layout datadir.Layout, current *wal.Log, visit func(frame.Frame) error) error {
	visitIfExcluded := func(f frame.Frame) error {
		if history := current.History(); history.MayContain(f.Position().GTID) && history.HasRecoveryAfter(f.Epoch()) {
			isContained, err := current.Contains(f.Position())
			if isContained || errors.Is(err, wal.ErrPurged) && history.Contains(f.Position().GTID) {
				return nil
			}
		}
		return visit(f)
	}
	return errors.Join(wal.ReadFinalDiscards(layout.FS, layout.DiscardPath(), visitIfExcluded), VisitErrant(layout, current, visitIfExcluded))
}

// VisitErrant visits the frames of the kept errant logs that current, the node's
// present log, does not have (T4), and those of other quarantined logs that a recovery has lost.
// It then returns an error if damage or a purge may have removed some.
func VisitErrant(layout datadir.Layout, current *wal.Log, visit func(frame.Frame) error) error {
	paths, err := layout.ListErrantLogs()
	lostPaths, lostErr := listLostLogs(layout, current.History())
	err = errors.Join(err, lostErr, wal.CheckGaps(layout.FS, layout.DiscardPath(), current.History()))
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
func visitErrantLog(layout datadir.Layout, path string, current *wal.Log, visit func(frame.Frame) error) error {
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
	case current.History().MaxCommonPrefix(errant.History()) < base:
		return errPurged
	}
	return nil
}

// contradicts reports whether current excludes the last frame of errant that
// ends at or before sequence.
func contradicts(current, errant *wal.Log, sequence gtid.Sequence) (bool, error) {
	cursor, err := errant.NewCursorNear(sequence)
	if err != nil {
		return false, err
	}
	defer cursor.Close()
	isContained, err := current.Contains(cursor.Position())
	if errors.Is(err, wal.ErrPurged) {
		return false, nil
	}
	return !isContained, err
}
