package command

import (
	"sort"

	"example.com/cascade/internal/model/channel"
)

// maxCachedChunkCount covers the frames of most of a second.
const maxCachedChunkCount = 256

// chunkCache holds the indexes of a channel's newest chunks, without their sequences. A settlement
// would otherwise start two iterations over the overlay and storage, which cost more than all its other work.
type chunkCache struct {
	// chunks has every chunk that ends after the entry number after, while the channel has displacementCount.
	chunks                   []chunkIndex
	after, displacementCount uint64
}

// add takes the chunk that follows the entry number previous, and drops those up to the number settled.
func (c *chunkCache) add(previous uint64, index chunkIndex, displacementCount, settled uint64) {
	if len(c.chunks) == 0 || c.chunks[len(c.chunks)-1].end.Number != previous || c.displacementCount != displacementCount {
		*c = chunkCache{after: previous, displacementCount: displacementCount}
	}
	for len(c.chunks) >= maxCachedChunkCount || len(c.chunks) > 0 && c.chunks[0].end.Number <= settled {
		c.after, c.chunks = c.chunks[0].end.Number, c.chunks[1:]
	}
	index.sequences = nil
	c.chunks = append(c.chunks, index)
}

// listUnsettledChunks is listChunks in ascending order, for an after that is not below the channel's settled number. It may omit sequences.
func (e *execution) listUnsettledChunks(id channel.ID, after uint64, visit func(chunkIndex) bool) error {
	end := e.primary.outbound[id.Destination]
	if end == nil || end.ID != id || len(end.recentChunks.chunks) == 0 || after < end.recentChunks.after || end.recentChunks.displacementCount != end.DisplacementCount {
		return listChunks(e.reader, id, after, false, visit)
	}
	chunks := end.recentChunks.chunks
	for _, index := range chunks[sort.Search(len(chunks), func(index int) bool { return chunks[index].end.Number > after }):] {
		if !visit(index) {
			break
		}
	}
	return nil
}
