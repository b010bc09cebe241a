package storage

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/writeset"
)

// listKeysInScanOrder returns the first count of storedCount keys in hash order.
func listKeysInScanOrder(count, storedCount int) [][]byte {
	var entries []entry
	for index := range storedCount {
		key := formatKey(index)
		entries = append(entries, entry{xxh3.Hash(key), key})
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.hash, b.hash) })
	keys := make([][]byte, count)
	for index := range keys {
		keys[index] = entries[index].encoded
	}
	return keys
}

func shuffleKeys(keys [][]byte) {
	rand.New(rand.NewPCG(1, 0)).Shuffle(len(keys), func(a, b int) { keys[a], keys[b] = keys[b], keys[a] })
}

// SCAN lists keys in hash order, so a client that writes each key of a scan fills a narrow range of hashes.
func TestWritesInScanOrderTakeShortProbes(t *testing.T) {
	t.Parallel()
	const storedCount, writtenCount = 100_000, 10_000
	scanned := listKeysInScanOrder(storedCount, storedCount)
	for name, arrange := range map[string]func() [][]byte{
		"ascending": func() [][]byte { return scanned[:writtenCount] },
		"descending from the last hash": func() [][]byte {
			keys := slices.Clone(scanned[storedCount-writtenCount:])
			slices.Reverse(keys)
			return keys
		},
		"among other writes, which grow the index": func() [][]byte {
			keys := slices.Clone(scanned[storedCount-writtenCount:])
			for index := 0; index < storedCount-writtenCount; index += 4 {
				keys = append(keys, scanned[index])
			}
			shuffleKeys(keys)
			return keys
		},
	} {
		t.Run(name, func(t *testing.T) {
			keys, table := arrange(), newMemtable(8<<20)
			defer table.freeMemory()
			defer table.populators.Wait()
			var views [2]memtableView
			for version := range views {
				for _, key := range keys {
					table.insert(xxh3.Hash(key), key, writeset.Write{Kind: writeset.Put, Key: key, Value: []byte{byte(version)}}.Append(nil))
				}
				views[version] = memtableView{table: table, arenaSize: table.arenaSize}
			}
			if probeLimit := table.getProbeLimit(); probeLimit > 2*maxProbeCount {
				t.Errorf("probe_limit=%d, expected at most %d", probeLimit, 2*maxProbeCount)
			}
			for version := range views {
				checkMemtableView(t, &views[version], keys, byte(version))
			}
		})
	}
}

// checkMemtableView expects each of keys with value, from a lookup and from a cursor with short batches.
func checkMemtableView(t *testing.T, view *memtableView, keys [][]byte, value byte) {
	t.Helper()
	var write writeset.Write
	var expected, actual []uint64
	for _, key := range keys {
		if found, _ := view.get(xxh3.Hash(key), key, &write); !found || write.Value[0] != value {
			t.Fatalf("key=%s has found=%t value=%v, expected %d", key, found, write.Value, value)
		}
		expected = append(expected, xxh3.Hash(key))
	}
	source := &memtableCursor{view: view, hasher: keyHasher(allHashes.last), remaining: allHashes}
	requireNoError(t, visitCursor(source, func(next entry) error {
		if next.decodeWrite(&write); write.Value[0] != value || len(source.slots) > 3*maxProbeCount {
			t.Fatalf("key=%s has value=%v in a batch of slot_count=%d, expected %d and at most %d", write.Key, write.Value, len(source.slots), value, 3*maxProbeCount)
		}
		actual = append(actual, next.hash)
		return nil
	}))
	if slices.Sort(expected); !slices.Equal(actual, expected) {
		t.Errorf("the cursor visited key_count=%d, expected each of %d once and in hash order", len(actual), len(expected))
	}
}

func TestViewsStayCompleteBesideWritesInScanOrder(t *testing.T) {
	t.Parallel()
	const keyCount, batchSize = 4000, 500
	keys := listKeysInScanOrder(keyCount, 10*keyCount)
	engine, load := openEngine(t, Options{FS: vfs.NewMem(), Directory: "storage", MemoryBudget: MinMemoryBudget}), newWorkload(0, 0)
	checkKeys := func(minCount int) {
		if err := engine.View(func(reader Reader) (err error) {
			var scanned [][]byte
			for cursor, isFirst := uint64(0), true; err == nil && (isFirst || cursor != 0); isFirst = false {
				cursor, err = reader.ScanKeys(cursor, 100, func(key, _ []byte) { scanned = append(scanned, slices.Clone(key)) })
			}
			if len(scanned) < minCount || len(scanned)%batchSize != 0 || !slices.EqualFunc(scanned, keys[:len(scanned)], slices.Equal) {
				t.Errorf("scanned key_count=%d, expected whole batches from the first on, with at least %d keys", len(scanned), minCount)
			}
			for index, key := range keys {
				if _, found, err := reader.Get(key, nil); err != nil || found != (index < len(scanned)) {
					t.Errorf("key index=%d has found=%t in a view of key_count=%d: %v", index, found, len(scanned), err)
					break
				}
			}
			return err
		}); err != nil {
			t.Error(err)
		}
	}
	var readers sync.WaitGroup
	hasOverflowed := false
	for start := 0; start < keyCount; start += batchSize {
		readers.Go(func() { checkKeys(start) })
		var builder writeset.Builder
		for _, key := range keys[start : start+batchSize] {
			builder.Put(key, make([]byte, cacheSetSize)) // No cache holds such a value.
		}
		builder.EndTransaction()
		requireNoError(t, engine.Apply([]frame.Frame{load.appendTransactions(&builder)}))
		hasOverflowed = hasOverflowed || engine.current.Load().active.table.overflow.isUsed.Load()
	}
	if readers.Wait(); !hasOverflowed {
		t.Error("expected keys in the overflow index")
	}
	requireNoError(t, engine.Flush())
	checkKeys(keyCount)
	requireNoError(t, engine.Close())
}

// BenchmarkWriteOrder inserts 200,000 of two million keys into a memtable.
func BenchmarkWriteOrder(b *testing.B) {
	const keyCount = 200_000
	spread, shuffled := listKeysInScanOrder(keyCount, keyCount), listKeysInScanOrder(keyCount, 10*keyCount)
	scanned := slices.Clone(shuffled)
	shuffleKeys(spread)
	shuffleKeys(shuffled)
	for name, keys := range map[string][][]byte{"even": spread, "scan": scanned, "shuffled-scan": shuffled} {
		b.Run(name, func(b *testing.B) {
			var encoded []byte
			for b.Loop() {
				table := newMemtable(16 << 20)
				for _, key := range keys {
					encoded = writeset.Write{Kind: writeset.Delete, Key: key}.Append(encoded[:0])
					table.insert(xxh3.Hash(key), key, encoded)
				}
				table.populators.Wait()
				table.freeMemory()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*keyCount), "ns/key")
		})
	}
}
