package storage

import (
	"cmp"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/writeset"
)

// SCAN lists keys in hash order, so a client that writes each key of a scan fills a narrow range of hashes.
func TestWritesInScanOrderTakeShortProbes(t *testing.T) {
	t.Parallel()
	const storedCount, writtenCount, maxMeanProbeCount = 200_000, 10_000, 10
	keys := make([][]byte, storedCount)
	for index := range keys {
		keys[index] = formatKey(index)
	}
	slices.SortFunc(keys, func(a, b []byte) int { return cmp.Compare(xxh3.Hash(a), xxh3.Hash(b)) })
	table := newMemtable(8 << 20)
	defer table.freeMemory()
	defer table.populators.Wait()
	for _, key := range keys[:writtenCount] {
		table.insert(xxh3.Hash(key), key, writeset.Write{Kind: writeset.Delete, Key: key}.Append(nil))
	}
	slots, probeCount := *table.index.Load(), 0
	for _, key := range keys[:writtenCount] {
		slotIndex, _ := table.findSlot(xxh3.Hash(key), key)
		probeCount += 1 + slotIndex - slots.getHomeIndex(xxh3.Hash(key))
	}
	knownissuetest.ExpectFailure(t, probeCount > maxMeanProbeCount*writtenCount, "mean_probe_count=%d, expected at most %d", probeCount/writtenCount, maxMeanProbeCount)
}
