package backup

import (
	"bytes"
	"cmp"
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
// storing one and before recording it in its generation. A forced failover may have lost the frames of such a chunk.
type chunk struct {
	objectstore.Object
	generation  int
	first, last gtid.Sequence
	// isRewritten is set if the object was modified after the next chunk.
	isRewritten bool
}

// listChunks returns, in order, a generation's recorded chunks that start at firstSequence or later.
// If firstSequence is 0, it returns all unrecorded ones too.
func (r Repository) listChunks(ctx context.Context, generation Generation, firstSequence gtid.Sequence) (chunks []chunk, err error) {
	var objects []objectstore.Object
	for _, prefix := range listSequencePrefixes(firstSequence, generation.getSequence()) {
		listed, err := r.listOwnObjects(ctx, r.formatLogName(generation.Number), prefix, chunkNamePattern)
		if err != nil {
			return nil, err
		}
		objects = append(objects, listed...)
	}
	for index, object := range objects {
		found := chunk{Object: object, generation: generation.Number, isRewritten: index+1 < len(objects) && object.ModifiedAt.After(objects[index+1].ModifiedAt)}
		if _, err := fmt.Sscanf(path.Base(object.Name), chunkNameFormat, &found.first, &found.last); err == nil && found.first >= firstSequence {
			chunks = append(chunks, found)
		}
	}
	return chunks, nil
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
	return r.writeObject(ctx, r.describeChunk(generation, frames).Name, int64(len(compressed)), bytes.NewReader(compressed))
}

// selectRecorded omits those of a generation's chunks that it has not recorded. A recorded chunk ends at end,
// or just before another recorded one. Inside a gap there is no such evidence, and a chunk stays.
func selectRecorded(chunks []chunk, end gtid.Sequence) []chunk {
	isBoundary, lowest := map[gtid.Sequence]bool{end: true}, end
	for _, stored := range slices.SortedFunc(slices.Values(chunks), func(a, b chunk) int { return cmp.Compare(b.last, a.last) }) {
		if isBoundary[stored.last] || stored.last < lowest {
			isBoundary[stored.last], isBoundary[stored.first-1], lowest = true, true, min(lowest, stored.first-1)
		}
	}
	return slices.DeleteFunc(slices.Clone(chunks), func(stored chunk) bool { return !isBoundary[stored.last] })
}

// selectContiguous returns the chunks that continue the log from sequence without a gap, and the sequence that
// they reach. An unrecorded chunk may span exactly the range of several recorded ones, so of
// overlapping chunks it takes the one that starts last, and then the shortest.
func selectContiguous(chunks []chunk, sequence gtid.Sequence) (selected []chunk, reached gtid.Sequence) {
	var candidates []chunk // They start by sequence+1, and the best is the last.
	for {
		for ; len(chunks) > 0 && chunks[0].first <= sequence+1; chunks = chunks[1:] {
			index := len(candidates)
			for index > 0 && candidates[index-1].first == chunks[0].first {
				index--
			}
			candidates = slices.Insert(candidates, index, chunks[0])
		}
		for len(candidates) > 0 && candidates[len(candidates)-1].last <= sequence {
			candidates = candidates[:len(candidates)-1]
		}
		if len(candidates) == 0 {
			return selected, sequence
		}
		next := candidates[len(candidates)-1]
		selected, sequence = append(selected, next), next.last
	}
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
		return nil, objectError{stored.Name, fmt.Errorf("%w: %w", ErrDamaged, err)}
	}
	return frames, nil
}
