package storage

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
)

// Before format version 3, values share their runs with the pointers to records.
// From then on each flush writes them to valueFamily as well, and a background job
// copies the older ones beneath those, one part of the hashes at a time. After the
// last part, reads and flushes use only valueFamily for them, and compactions drop
// the copies in recordFamily.
const (
	separationDepth     = 2
	separationPartCount = 1 << (separationDepth * prefixBitsPerLevel)
	// separationSampleShare sizes a part's run from that share of its hashes.
	separationSampleShare = 8
	// separationPostponed is the separatedPartCount, from format version 4, until the disk has room
	// for the copy. Flushes meanwhile write values only to recordFamily.
	separationPostponed = -1
)

func (d directoryFormat) areValuesSeparate() bool { return d.separatedPartCount == separationPartCount }

func (d directoryFormat) hasSeparationStarted() bool {
	return d.version >= shard.FormatVersion3 && d.separatedPartCount != separationPostponed
}

// hasRoomToSeparate reports whether the remaining parts take at most half of the free space.
func (e *Engine) hasRoomToSeparate(disk *diskState) bool {
	var size int64
	for _, live := range disk.runs {
		if live.Family == recordFamily {
			size += live.getFileSize()
		}
	}
	return size/separationPartCount*int64(separationPartCount-max(disk.separatedPartCount, 0)) <= e.options.GetAvailableSize()/2
}

// chooseSeparatedPartCount returns the progress that a flush of version records for disk, whose separation has not started.
func (e *Engine) chooseSeparatedPartCount(disk *diskState, version shard.FormatVersion) int {
	switch {
	case version >= shard.FormatVersion3 && len(disk.runs) == 0:
		return separationPartCount
	case version >= shard.FormatVersion4 && !e.hasRoomToSeparate(disk):
		return separationPostponed
	default:
		return 0
	}
}

// awaitsOlderRuns reports whether the tree of owner must keep its deletions, and stay
// within separationDepth, because older runs will be added there.
func (d directoryFormat) awaitsOlderRuns(owner family) bool {
	return owner == valueFamily && !d.areValuesSeparate()
}

// getMaxDepth returns the depth at which the runs of owner are not split.
func (d directoryFormat) getMaxDepth(owner family) int {
	if d.awaitsOlderRuns(owner) {
		return separationDepth
	}
	return maxDepth
}

// listValueFamilies returns the families to which a flush writes a value.
func (d directoryFormat) listValueFamilies() []family {
	switch {
	case !d.hasSeparationStarted():
		return []family{recordFamily}
	case !d.areValuesSeparate():
		return []family{recordFamily, valueFamily}
	default:
		return []family{valueFamily}
	}
}

// runSeparation copies the parts once format version 3 is in use, and returns when the engine stops.
func (e *Engine) runSeparation() error {
	return e.repeatOnChange(func() (hasCopied bool, err error) {
		disk := e.acquireDisk()
		defer disk.release()
		if !disk.hasSeparationStarted() || disk.areValuesSeparate() || e.Damage() != nil || !e.hasRoomToSeparate(disk) {
			return false, nil
		}
		if err := e.separateNextPart(disk); err != nil && !errors.Is(err, ErrCorrupt) { // Damage reports that.
			return false, fmt.Errorf("separate the values of storage part=%d: %w", disk.separatedPartCount, err)
		}
		return true, nil
	})
}

func (e *Engine) separateNextPart(disk *diskState) error {
	// The sequence of 0 makes the run older than any other in its node.
	writer := runWriter{store: e.files, pacer: e.newCompactionPacer()}
	writer.nodeID = nodeID{valueFamily, hashPrefix{separationDepth, uint64(disk.separatedPartCount) << (64 - separationDepth*prefixBitsPerLevel)}}
	part := writer.getRange()
	err := e.visitMixedValues(disk, hashRange{part.first, part.first + (part.last-part.first)/separationSampleShare}, func(value entry) error {
		writer.estimate.add(separationSampleShare, separationSampleShare*int64(len(value.encoded)))
		return nil
	})
	if err != nil {
		return err
	}
	copied, err := writer.finish(e.visitMixedValues(disk, part, func(value entry) error {
		var write writeset.Write
		value.decodeWrite(&write)
		writer.keys.add(newKeyBounds(write.Key))
		return writer.add(value)
	}))
	if err != nil {
		return err
	}
	if copied != nil {
		defer copied.release()
	}
	return e.changeDisk(func(next *diskContents, _ *pebble.Batch) error {
		if next.separatedPartCount++; copied != nil {
			next.runs = append(next.runs, copied)
		}
		return nil
	})
}

// visitMixedValues visits the current values in recordFamily, at the pace of background work.
func (e *Engine) visitMixedValues(disk *diskState, hashes hashRange, visit func(entry) error) error {
	flushed, pacer := view{hasher: e.options.tuning.keyHasher, disk: disk}, e.newScanPacer()
	return flushed.mergeFamily(recordFamily, hashes, nil, func(next entry) error {
		if err := pacer.waitAfterTransfer(len(next.encoded)); err != nil || !next.hasKind(writeset.Put) {
			return err
		}
		return visit(next)
	})
}
