package backup

import (
	"context"
	"fmt"
	"path"
	"sync"

	"github.com/klauspost/compress/zstd"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

const (
	chunkNameFormat = "%020d-%020d.zst"
	// maxChunkSize is the size of frames at which a chunk is stored.
	maxChunkSize = 16 << 20
)

// All repositories share one compressor and one decompressor.
var (
	getEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
		return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(4))
	})
	getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) { return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxObjectSize)) })
)

// chunk is a stored run of frames. Chunks overlap if an archiver died after
// storing one and before recording it in its generation.
type chunk struct {
	name        string
	first, last gtid.Sequence
}

// listChunks returns a generation's chunks in order of their first sequence.
func (r Repository) listChunks(ctx context.Context, generation int) (chunks []chunk, err error) {
	objects, err := r.Store.List(ctx, r.formatLogName(generation))
	for _, object := range objects {
		found := chunk{name: object.Name}
		if _, err := fmt.Sscanf(path.Base(object.Name), chunkNameFormat, &found.first, &found.last); err == nil {
			chunks = append(chunks, found)
		}
	}
	return chunks, err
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
	compressed, err := r.readBytes(ctx, stored.name)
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
		return nil, fmt.Errorf("read backup object=%s: %w: %w", stored.name, ErrDamaged, err)
	}
	return frames, nil
}
