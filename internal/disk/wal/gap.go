package wal

import (
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/gtid"
)

// A gap file is an empty file among the discards. It records that damage has removed the end of the log.
// Its name has the epoch of the last frame that the log or the storage still had, and the last synced sequence.
const (
	gapSuffix     = ".gap"
	gapNameFormat = "%d-%d" + gapSuffix
)

// SaveGap writes a gap file if damage may have removed the end of the log. Open does so, and OpenReadOnly does not.
func (l *Log) SaveGap() error {
	if !l.hasDamagedSuffix && l.tornEnd.Sequence == 0 || l.options.DiscardDirectory == "" {
		return nil
	}
	sealed := l.recovered.seal.end.Sequence
	if !l.recovered.seal.isValid || l.recovered.seal.isForeign {
		sealed = math.MaxUint64
	}
	if err := fsutil.CreateDirectory(l.options.FS, l.options.DiscardDirectory); err != nil {
		return err
	}
	last, applied := l.last.Position(), l.options.Applied.Position()
	name := fmt.Sprintf(gapNameFormat, max(last.Epoch, applied.Epoch), max(last.Sequence, applied.Sequence, sealed))
	return fsutil.WriteFile(l.options.FS, l.options.FS.PathJoin(l.options.DiscardDirectory, name), nil)
}

// CheckGaps returns an error for each gap file and each corrupt discard in directory
// that may stand for frames which a recovery in history has lost.
func CheckGaps(fileSystem vfs.FS, directory string, history gtid.Set) error {
	gapPaths, gapErr := listDiscards(fileSystem, directory, gapSuffix)
	corruptPaths, corruptErr := listDiscards(fileSystem, directory, corruptSuffix)
	errs := []error{gapErr, corruptErr}
	for _, path := range gapPaths {
		var end gtid.GTID
		if _, err := fmt.Sscanf(fileSystem.PathBase(path), gapNameFormat, &end.Epoch, &end.Sequence); err != nil {
			errs = append(errs, fmt.Errorf("parse the name of path=%s: %w", path, err))
		} else if history.HasRecoveryBetween(end.Epoch, end.Sequence) {
			errs = append(errs, fmt.Errorf("the log was damaged, and lacks transactions that a recovery may have lost; recorded in path=%s", path))
		}
	}
	if history.HasRecoveryAfter(0) {
		for _, path := range corruptPaths {
			errs = append(errs, fmt.Errorf("the discarded transactions in path=%s are damaged", path))
		}
	}
	return errors.Join(errs...)
}
