package backup

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"

	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

// applyBatchSize is the size of the frames that are applied together.
const applyBatchSize = 1 << 20

// replay applies archived frames to an engine, up to a plan's target.
type replay struct {
	plan   Plan
	engine *storage.Engine
	// position is the end of the last accepted frame.
	position gtid.Position
}

func (p Plan) replayLog(ctx context.Context, engine *storage.Engine) error {
	chunks, err := p.Repository.listChunks(ctx, p.Generation.Number)
	if err != nil {
		return err
	}
	decoder, err := zstd.NewReader(nil)
	if err != nil {
		return err
	}
	defer decoder.Close()
	r := &replay{plan: p, engine: engine, position: engine.Applied().Position()}
	for _, chunk := range chunks {
		if r.isDone() || chunk.first > r.position.Sequence+1 {
			break
		}
		if chunk.last <= r.position.Sequence {
			continue
		}
		err := p.Repository.readObject(ctx, chunk.name, func(contents io.Reader) error {
			return errors.Join(ctx.Err(), decoder.Reset(contents), r.applyChunk(decoder))
		})
		if err != nil {
			return err
		}
	}
	if !r.isDone() {
		return fmt.Errorf("archived log of generation=%d has a gap after gtid=%s", p.Generation.Number, r.position.GTID)
	}
	if end := p.Generation.End.Position(); r.position.Sequence == end.Sequence && r.position != end {
		return fmt.Errorf("archived log of generation=%d ends at position=%s, expected %s", p.Generation.Number, r.position, end)
	}
	return nil
}

func (r *replay) isDone() bool { return r.position.Sequence >= r.plan.last }

func (r *replay) applyChunk(contents io.Reader) error {
	for {
		batch, err := r.readBatch(contents)
		if err != nil || len(batch) == 0 {
			return err
		}
		if err := r.engine.Apply(batch); err != nil {
			return err
		}
	}
}

// readBatch returns the next frames to apply, and none at the end of the chunk or the target.
func (r *replay) readBatch(contents io.Reader) (batch []frame.Frame, err error) {
	for size := 0; size < applyBatchSize && !r.isDone(); {
		next, err := frame.Read(contents)
		switch {
		case errors.Is(err, io.EOF):
			return batch, nil
		case err != nil:
			return nil, err
		case next.Position().Sequence <= r.position.Sequence:
			continue
		case next.Previous() != r.position:
			return nil, fmt.Errorf("frame with previous=%s does not follow position=%s", next.Previous(), r.position)
		case r.position.Sequence < r.plan.target.Sequence && r.plan.target.Sequence <= next.Position().Sequence && next.Epoch() != r.plan.target.Epoch:
			return nil, fmt.Errorf("%w: the sequence of gtid=%s has epoch=%d", ErrNotCovered, r.plan.target, next.Epoch())
		case !r.plan.lastTime.IsZero() && next.Time().After(r.plan.lastTime):
			r.plan.last = r.position.Sequence
			return batch, nil
		case next.Position().Sequence > r.plan.last:
			if next, err = truncateFrame(next, int(r.plan.last-r.position.Sequence)); err != nil {
				return nil, err
			}
		}
		batch, size, r.position = append(batch, next), size+len(next), next.Position()
	}
	return batch, nil
}

// truncateFrame returns a frame with only the first count transactions of whole.
// It has another hash, which is harmless: a restore starts a new cluster.
func truncateFrame(whole frame.Frame, count int) (frame.Frame, error) {
	var builder writeset.Builder
	writes := writeset.NewIterator(whole.Payload())
	for builder.Count() < count && writes.Next() {
		builder.Add(writes.Write)
	}
	if builder.Count() < count {
		return nil, errors.Join(fmt.Errorf("frame at position=%s has only transaction_count=%d", whole.Position(), builder.Count()), writes.Err())
	}
	header := frame.Header{Kind: whole.Kind(), Epoch: whole.Epoch(), Count: count, Time: whole.Time()}
	return frame.Build(whole.Previous(), header, builder.Bytes()), nil
}
