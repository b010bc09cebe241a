package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// The tombstone of a sorted set's member is as large as the member, and frees it only in Pebble's last level. Pebble
// lets more of them gather above that level than a large, full disk has room for.
// So tombstones are compacted once they take 1/tombstoneShare of the free space.
const tombstoneShare = 8

// runTableReclaims compacts tables with tombstones, and updates ManifestSize, until the engine stops.
func (e *Engine) runTableReclaims() error {
	return e.repeatOnChange(func() (hasCompacted bool, err error) {
		levels, err := e.catalog.db.SSTables()
		if err != nil {
			return false, err
		}
		e.manifestSize.Store(estimateManifestSize(levels))
		table := chooseTableToCompact(levels, e.options.GetAvailableSize())
		if table == nil || e.Damage() != nil {
			return false, nil
		}
		err = markCorruption(e.catalog.db.Compact(e.ctx, table.Smallest.UserKey, slices.Concat(table.Largest.UserKey, []byte{0}), false))
		if err != nil && !errors.Is(err, pebble.ErrCancelledCompaction) {
			return false, fmt.Errorf("compact the tombstones of table=%s: %w", table.FileNum, err)
		}
		return true, nil
	})
}

// chooseTableToCompact returns a table with tombstones above the last level, or nil if all together have few.
// It is from the lowest such level, where its key range overlaps the fewest tables.
func chooseTableToCompact(levels [][]pebble.SSTableInfo, availableSize int64) (chosen *pebble.SSTableInfo) {
	var totalSize int64
	for _, level := range levels[:len(levels)-1] {
		var chosenSize int64
		for index, table := range level {
			size := int64(table.Size * table.TableStats.NumDeletions / max(table.TableStats.NumEntries, 1))
			if totalSize += size; size > chosenSize {
				chosen, chosenSize = &level[index], size
			}
		}
	}
	if totalSize <= availableSize/tombstoneShare {
		return nil
	}
	return chosen
}
