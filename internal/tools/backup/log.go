package backup

import (
	"context"
	"errors"
	"math"
	"time"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/snapshot"
)

// extendGeneration archives the log up to now, or notes that no donor can ever continue it.
func (a *Archiver) extendGeneration(ctx context.Context) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err := a.startAtForkLocked(ctx); err != nil || a.state.generation.Number == 0 {
		return err
	}
	attemptCount, discontinuityCount := 0, 0
	err := a.tryDonors(ctx, func(donor Donor) error {
		err := a.archiveLogLocked(ctx, donor)
		if attemptCount++; snapshot.IsDiscontinuity(err) || err != nil && a.state.generation.End.History.SkipsOriginOf(donor.LastEpoch) {
			discontinuityCount++
		}
		return err
	})
	if a.state.isEnded = attemptCount > 0 && discontinuityCount == attemptCount && ctx.Err() == nil; !a.state.isEnded {
		return err
	}
	a.options.Logger.Warn("no node can continue the archived log; a new generation is needed", "error", err)
	return nil
}

// archiveLogLocked extends the generation with the frames that donor knows to be committed.
func (a *Archiver) archiveLogLocked(ctx context.Context, donor Donor) error {
	extended := a.state.generation
	extended.FormatVersion = max(extended.FormatVersion, donor.FormatVersion)
	return a.copyLog(ctx, donor, extended.Number, extended.End.Position(), math.MaxUint64, func(stored []frame.Frame, isComplete bool) error {
		for _, next := range stored {
			extended.End = next.Extend(extended.End)
			extended.CurrentAt = chooseLatestPast(extended.CurrentAt, next.Time())
		}
		if isComplete {
			extended.CurrentAt = chooseLatestPast(extended.CurrentAt, donor.CurrentAt)
		}
		return a.saveGenerationLocked(ctx, extended)
	})
}

// copyLog stores donor's committed frames from after up to last as chunks of a generation.
// It calls onStored after each chunk, and with isComplete, perhaps without frames, at the end.
func (a *Archiver) copyLog(ctx context.Context, donor Donor, generation int, after gtid.Position, last gtid.Sequence,
	onStored func(stored []frame.Frame, isComplete bool) error,
) error {
	var pending []frame.Frame
	var pendingSize int
	storePending := func(isComplete bool) error {
		frames := pending
		pending, pendingSize = nil, 0
		if err := a.options.Repository.writeChunk(ctx, generation, frames); err != nil {
			return err
		}
		return onStored(frames, isComplete)
	}
	errReachedLast := errors.New("reached the last sequence")
	err := a.newClient(donor).ReadLog(ctx, after, func(next frame.Frame) error {
		switch pending, pendingSize = append(pending, next), pendingSize+len(next); {
		case next.Position().Sequence >= last:
			return errReachedLast
		case pendingSize >= maxChunkSize:
			return storePending(false)
		}
		return nil
	})
	if err == nil || errors.Is(err, errReachedLast) {
		return storePending(true)
	}
	if len(pending) > 0 {
		return errors.Join(err, storePending(false))
	}
	return err
}

func (a *Archiver) saveGenerationLocked(ctx context.Context, generation Generation) error {
	repository := a.options.Repository
	if err := repository.writeDocument(ctx, repository.formatGenerationName(generation.Number), generation.FormatVersion, generation); err != nil {
		return err
	}
	a.state.generation, a.state.highestNumber = generation, generation.Number
	a.reportChildren(generation)
	return nil
}

// chooseLatestPast returns the latest of times that is not in the future, which only a wrong
// clock can have produced. It is never the zero time, which would mean that there is no backup.
func chooseLatestPast(times ...time.Time) time.Time {
	latest, now := time.Unix(0, 0), time.Now()
	for _, candidate := range times {
		if candidate.After(latest) && !candidate.After(now) {
			latest = candidate
		}
	}
	return latest.UTC()
}
