package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/gtid"
)

// applyBatchSize is the size of the spooled frames that are applied together.
const applyBatchSize = 1 << 20

// BehindError is the result of ValidateCheckpoint for storage from before the receiver's own log.
// If the donor has committed LogBase, Fetch accepts that storage, and applies the spooled log to it up to LogBase.
type BehindError struct {
	Position, LogBase gtid.Position
}

func (e *BehindError) Error() string {
	return fmt.Sprintf("position=%s precedes the log with base=%s", e.Position, e.LogBase)
}

// validateSession returns the position to which the storage of session must be advanced, or zero if it is usable as it is.
func (o FetchOptions) validateSession(ctx context.Context, session *Session) (target gtid.Position, err error) {
	if o.ValidateCheckpoint == nil {
		return gtid.Position{}, nil
	}
	err = o.ValidateCheckpoint(session.Checkpoint)
	behind, isBehind := errors.AsType[*BehindError](err)
	if !isBehind {
		return gtid.Position{}, err
	}
	if isCommitted, err := session.client.Contains(ctx, behind.LogBase); !isCommitted {
		return gtid.Position{}, fmt.Errorf("%w: %w", behind, cmp.Or(err, errors.New("the donor has another history")))
	}
	return behind.LogBase, nil
}

// advanceStorage applies the spooled log to the staged storage up to target, whose chain hash proves those frames.
// A later session compares the changed files with the donor's, as after an interrupted transfer.
func (r *receiver) advanceStorage(ctx context.Context, target gtid.Position, openStorage func(directory string) (*storage.Engine, error)) (err error) {
	spool, err := wal.OpenReadOnly(wal.Options{FS: r.FS, Directory: r.LogPath(), VerifyAfter: math.MaxUint64})
	if err != nil {
		return err
	}
	defer func() { _ = spool.Close() }() // The log is read-only.
	if isContained, err := spool.Contains(target); !isContained {
		return errors.Join(fmt.Errorf("the spooled log with last=%s lacks that position", spool.Last()), err)
	}
	if err := r.makeRoom(spool.Size()); err != nil {
		return err
	}
	engine, err := openStorage(r.StoragePath())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, engine.Close()) }() // Close flushes.
	cursor, err := spool.NewCursor(engine.AppliedSequence())
	if err != nil {
		return err
	}
	defer cursor.Close()
	for {
		frames, err := cursor.Next(target.Sequence, applyBatchSize)
		if err := cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		if len(frames) == 0 {
			break
		}
		if err := engine.Apply(frames); err != nil {
			return err
		}
	}
	if applied := engine.Applied().Position(); applied != target {
		return fmt.Errorf("the spooled log leads to position=%s", applied)
	}
	return nil
}
