package storage

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/gtid"
)

// The epoch table has a record for each epoch that the checkpoint's GTID set has summarized. Every replica derives it
// from the frames that it applies, and snapshots carry it. Earlier builds leave gaps, so no checksum includes it.

var allEpochRanges = getPrefixRange(epochPrefix)

// recordEpochs adds the epochs that were summarized between previous and next.checkpoint to the epoch table.
func (a *activeMemtable) recordEpochs(previous gtid.Set, next *view) {
	for _, summarized := range next.checkpoint.History.ListSummarizedSince(previous) {
		value, _ := json.Marshal(summarized) // It holds only integers.
		a.ensureElements().points.Set(elementPoint{fmt.Sprintf("%s%016x", epochPrefix, summarized.Last.Sequence), value})
		a.elements.memorySize += elementOverheadSize + 2*len(value)
		next.active.elements = a.elements.clone()
	}
}

// ReadEpochRanges returns the epoch table and the checkpoint's exact epochs, for gtid.Set.Expand.
func (e *Engine) ReadEpochRanges() (ranges []gtid.EpochRange, err error) {
	current, err := e.acquireView()
	if err != nil {
		return nil, err
	}
	defer current.release()
	err = visitRecords(current.getElementReader(), allEpochRanges, false, func(next gtid.EpochRange) bool {
		ranges = append(ranges, next)
		return true
	})
	ranges = append(ranges, current.checkpoint.History.ListEpochRanges()...)
	slices.SortFunc(ranges, func(a, b gtid.EpochRange) int { return a.Last.Compare(b.Last) })
	return ranges, err
}

// ReadEpochRanges is that method for the closed storage or the export in directory.
func ReadEpochRanges(fs vfs.FS, directory string) (ranges []gtid.EpochRange, err error) {
	_, err = readExport(fs, directory, func(export *Engine) (err error) {
		ranges, err = export.ReadEpochRanges()
		return err
	})
	return ranges, err
}
