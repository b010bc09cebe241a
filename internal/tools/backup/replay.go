package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/command"
)

// applyBatchSize is the size of the frames that are applied together.
const applyBatchSize = 1 << 20

// replayLog applies the archived frames after engine's own, up to the target.
func (p Plan) replayLog(ctx context.Context, engine *storage.Engine) error {
	if p.base != nil && engine.AppliedSequence() < p.base.Last.Sequence {
		if err := p.base.replayLog(ctx, engine); err != nil {
			return err
		}
	}
	chunks, _ := selectContiguous(p.chunks, engine.AppliedSequence())
	for ; len(chunks) > 0 && engine.AppliedSequence() < p.Last.Sequence; chunks = chunks[1:] {
		frames, err := p.Repository.readChunk(ctx, chunks[0])
		if err := cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		if err := p.applyFrames(engine, frames); err != nil {
			return fmt.Errorf("apply backup object=%s: %w", chunks[0].Name, err)
		}
	}
	actual, end := engine.Applied().Position(), p.Generation.End.Position()
	if actual.GTID != p.Last || actual.Sequence == end.Sequence && actual != end {
		return fmt.Errorf("archived log of generation=%d, which ends at position=%s, leads to position=%s, expected gtid=%s", p.Generation.Number, end, actual, p.Last)
	}
	return nil
}

func (p Plan) applyFrames(engine *storage.Engine, frames []frame.Frame) (err error) {
	var batch []frame.Frame
	position, batchSize := engine.Applied().Position(), 0
	for index, next := range frames {
		switch {
		case next.Position().Sequence <= position.Sequence || position.Sequence == p.Last.Sequence:
			continue
		case next.Previous() != position:
			return fmt.Errorf("frame with previous=%s does not follow position=%s", next.Previous(), position)
		case next.Position().Sequence > p.Last.Sequence:
			if next, err = truncateFrame(next, int(p.Last.Sequence-position.Sequence)); err != nil {
				return err
			}
		}
		batch, batchSize, position = append(batch, next), batchSize+len(next), next.Position()
		if batchSize >= applyBatchSize || index+1 == len(frames) || position.Sequence == p.Last.Sequence {
			if err := engine.Apply(batch); err != nil {
				return err
			}
			batch, batchSize = nil, 0
		}
	}
	return nil
}

// truncateFrame returns a frame with only the first count transactions of whole.
// It has another hash, which is harmless: a restore starts a new cluster.
func truncateFrame(whole frame.Frame, count int) (frame.Frame, error) {
	// The frame's last transaction holds the outbox entries of the earlier ones.
	chunks, err := command.CutChunks(whole.Payload(), whole.FirstSequence()+gtid.Sequence(count)-1)
	if err != nil {
		return nil, err
	}
	var builder writeset.Builder
	writes := writeset.NewIterator(whole.Payload())
	for builder.Count() < count && writes.Next() {
		if writes.Kind == writeset.EndTransaction && builder.Count() == count-1 {
			for _, write := range chunks {
				builder.Add(write)
			}
		}
		builder.Add(writes.Write)
	}
	if builder.Count() < count {
		return nil, errors.Join(fmt.Errorf("frame at position=%s has only transaction_count=%d", whole.Position(), builder.Count()), writes.Err())
	}
	header := frame.Header{Kind: whole.Kind(), Epoch: whole.Epoch(), Count: count, Time: whole.Time()}
	return frame.Build(whole.Previous(), header, builder.Bytes()), nil
}
