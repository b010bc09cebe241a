package backup

import (
	"context"
	"fmt"
	"slices"

	"example.com/cascade/internal/model/frame"
)

// repairLog fills the gaps in the newest generation's log from the nodes, and updates catalog.
// A gap that no node can fill stays, and ends restores there up to the next snapshot.
func (a *Archiver) repairLog(ctx context.Context, catalog *Catalog) {
	generation, _ := catalog.FindGeneration(catalog.highestNumber)
	end := generation.getSequence()
	for _, s := range slices.Backward(catalog.Snapshots) {
		for s.Generation == generation.Number && catalog.findReach(s) < end {
			reached := catalog.findReach(s)
			if err := a.fillGap(ctx, catalog, s); err != nil || catalog.findReach(s) == reached {
				a.options.Logger.Error("cannot repair the archived log", "after_sequence", catalog.findReach(s), "error", err)
				return // The nodes purge older frames first.
			}
		}
	}
}

// fillGap copies the frames that follow the contiguous log after s, up to the start of the next
// chunk. That may be a damaged one too, so each damaged object is replaced under its own name.
func (a *Archiver) fillGap(ctx context.Context, catalog *Catalog, s Snapshot) error {
	repository, after := a.options.Repository, s.Checkpoint.Position()
	if contiguous, _ := selectContiguous(catalog.chunks[s.Generation], after.Sequence); len(contiguous) > 0 {
		frames, err := repository.readChunk(ctx, contiguous[len(contiguous)-1])
		if err != nil {
			return err
		}
		after = frames[len(frames)-1].Position()
	}
	generation, _ := catalog.FindGeneration(s.Generation)
	last := generation.getSequence()
	for _, next := range catalog.listRecordedChunks(generation) {
		if next.first-1 > after.Sequence {
			last = min(last, next.first-1)
		}
	}
	return a.tryDonors(ctx, func(donor Donor) error {
		return a.copyLog(ctx, donor, s.Generation, after, last, func(stored []frame.Frame, isComplete bool) error {
			if len(stored) == 0 || isComplete && stored[len(stored)-1].Position().Sequence < last {
				return fmt.Errorf("donor=%s has not committed sequence=%d", donor.URL, last)
			}
			repaired := repository.describeChunk(s.Generation, stored)
			if _, err := repository.readChunk(ctx, repaired); err != nil {
				return locationError{err} // A write need not make an object readable.
			}
			catalog.addChunk(repaired)
			a.options.Logger.Info("repaired the archived log", "object", repaired.Name, "donor", donor.URL)
			return nil
		})
	})
}
