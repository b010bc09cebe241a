package backup

import (
	"bytes"
	"context"
	"fmt"
	"path"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"example.com/cascade/internal/base/objectstore"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

const (
	chunkNameFormat = "%020d-%020d.zst"
	// maxChunkSize is the size of frames at which a chunk is stored.
	maxChunkSize = 16 << 20
)

// All repositories share one compressor and one decompressor, which use every core.
var (
	getEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
		return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	})
	getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
		return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxObjectSize), zstd.WithDecoderConcurrency(0))
	})
)

// chunk is a stored run of frames. Chunks overlap if an archiver died after
// storing one and before recording it in its generation.
type chunk struct {
	objectstore.Object
	generation  int
	first, last gtid.Sequence
	// isRewritten is set if the object was modified after the next chunk.
	isRewritten bool
}

// listChunks returns a generation's chunks that start at firstSequence or later, in that order.
func (r Repository) listChunks(ctx context.Context, generation int, firstSequence gtid.Sequence) (chunks []chunk, err error) {
	objects, err := r.Store.List(ctx, r.formatLogName(generation), r.formatLogName(generation, fmt.Sprintf(chunkNameFormat, firstSequence, 0)))
	for index, object := range objects {
		found := chunk{Object: object, generation: generation, isRewritten: index+1 < len(objects) && object.ModifiedAt.After(objects[index+1].ModifiedAt)}
		if _, err := fmt.Sscanf(path.Base(object.Name), chunkNameFormat, &found.first, &found.last); err == nil {
			chunks = append(chunks, found)
		}
	}
	return chunks, err
}

// describeChunk returns the name and the range of the chunk that holds frames.
func (r Repository) describeChunk(generation int, frames []frame.Frame) chunk {
	described := chunk{generation: generation, first: frames[0].FirstSequence(), last: frames[len(frames)-1].Position().Sequence}
	described.Name = r.formatLogName(generation, fmt.Sprintf(chunkNameFormat, described.first, described.last))
	return described
}

// writeChunk stores frames, if there are any.
func (r Repository) writeChunk(ctx context.Context, generation int, frames []frame.Frame) error {
	encoder, err := getEncoder()
	if err != nil || len(frames) == 0 {
		return err
	}
	compressed := encoder.EncodeAll(slices.Concat(frames...), nil)
	return r.Store.Put(ctx, r.describeChunk(generation, frames).Name, int64(len(compressed)), bytes.NewReader(compressed))
}

// selectContiguous returns the chunks that continue the log from sequence
// without a gap, and the sequence that they reach.
func selectContiguous(chunks []chunk, sequence gtid.Sequence) (selected []chunk, reached gtid.Sequence) {
	for _, next := range chunks {
		if next.first <= sequence+1 && next.last > sequence {
			selected, sequence = append(selected, next), next.last
		}
	}
	return selected, sequence
}

// readChunk returns the validated frames of a chunk, at least one.
func (r Repository) readChunk(ctx context.Context, stored chunk) (frames []frame.Frame, err error) {
	decoder, err := getDecoder()
	if err != nil {
		return nil, err
	}
	compressed, err := r.readBytes(ctx, stored.Name)
	if err != nil {
		return nil, err
	}
	encoded, err := decoder.DecodeAll(compressed, nil)
	for sequence := stored.first - 1; err == nil && (sequence < stored.last || len(frames) == 0); {
		var next frame.Frame
		if next, err = frame.Parse(encoded); err != nil {
			break
		}
		if next.FirstSequence() != sequence+1 {
			err = fmt.Errorf("frame has first_sequence=%d, expected %d", next.FirstSequence(), sequence+1)
		}
		frames, encoded, sequence = append(frames, next), encoded[len(next):], next.Position().Sequence
	}
	if err != nil {
		return nil, fmt.Errorf("read backup object=%s: %w: %w", stored.Name, ErrDamaged, err)
	}
	return frames, nil
}
