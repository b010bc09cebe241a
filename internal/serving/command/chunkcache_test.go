package command

import (
	"errors"
	"slices"
	"testing"

	"example.com/cascade/internal/model/channel"
)

var errUncached = errors.New("the chunks are read from storage")

type uncachedReader struct{ Reader }

func (uncachedReader) IterateElements(_, _ []byte, _ bool, _ func(_, _ []byte) bool) error {
	return errUncached
}

func TestChunkCacheAnswersOnlyWhatItHasWhole(t *testing.T) {
	end := new(outboundEnd)
	e := &execution{reader: uncachedReader{}, primary: &primaryState{outbound: map[int]*outboundEnd{0: end}}}
	add := func(previous, last uint64) {
		end.recentChunks.add(previous, chunkIndex{end: channel.Position{Number: last}}, end.DisplacementCount, end.Settled.Number)
	}
	// No expected number stands for a read of storage.
	expectChunks := func(after uint64, expected ...uint64) {
		t.Helper()
		var actual []uint64
		err := e.listUnsettledChunks(end.ID, after, func(index chunkIndex) bool {
			actual = append(actual, index.end.Number)
			return true
		})
		if !slices.Equal(actual, expected) || errors.Is(err, errUncached) != (expected == nil) {
			t.Errorf("after=%d has chunks=%v and error=%v, expected %v", after, actual, err, expected)
		}
	}
	expectChunks(0)
	add(3, 5)
	add(5, 9)
	expectChunks(2)
	expectChunks(3, 5, 9)
	expectChunks(5, 9)
	end.DisplacementCount++
	expectChunks(5)
	add(5, 7)
	expectChunks(5, 7)
	for last := uint64(8); last < 8+maxCachedChunkCount; last++ {
		add(last-1, last)
	}
	expectChunks(6)
	expectChunks(6+maxCachedChunkCount, 7+maxCachedChunkCount)
}
