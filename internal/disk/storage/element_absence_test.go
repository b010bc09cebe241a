package storage

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/writeset"
)

func TestShortLivedElementsLeaveNoTombstones(t *testing.T) {
	t.Parallel()
	const keptCount, elementCount = 10, 2000
	synctest.Test(t, func(t *testing.T) {
		engine, load := openEngine(t, Options{FS: vfs.NewMem(), Directory: "storage"}), newWorkload(0, elementCount)
		apply := func(kind writeset.Kind, first, end int) {
			var builder writeset.Builder
			for index := first; index < end; index++ {
				write := writeset.Write{Kind: kind, Key: fmt.Appendf(nil, "%08d", index)}
				if kind == writeset.PutElement {
					write.Value = []byte("value")
				}
				builder.Add(write)
			}
			builder.EndTransaction()
			requireNoError(t, engine.Apply([]frame.Frame{load.appendTransactions(&builder)}))
			synctest.Wait()
		}
		apply(writeset.PutElement, 0, keptCount)
		requireNoError(t, engine.Flush())
		apply(writeset.PutElement, 0, elementCount)
		apply(writeset.DeleteElement, keptCount-1, elementCount)
		if count := engine.current.Load().active.elements.points.Len(); count != keptCount {
			t.Errorf("point_count=%d, expected %d: the kept elements, and the tombstone of the flushed one", count, keptCount)
		}
		requireNoError(t, engine.Flush())
		requireNoError(t, compareRange(engine, nil, nil, false, elementCount, replayModel(load.log, load.position.Sequence).elements))
		requireNoError(t, engine.Close())
	})
}

// The probes race with the flushes here, so the layers below are in every state.
func TestAbsentRangesHideNoElement(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			engine, load := openEngine(t, Options{FS: vfs.NewMem(), Directory: "storage", MemoryBudget: 16 << 20}), newWorkload(seed, 600)
			for range 60 {
				first := load.random.IntN(load.keyCount)
				end := min(first+1+load.random.IntN(200), load.keyCount)
				switch load.random.IntN(5) {
				case 0, 1:
					load.applyToKeys(t, engine, writeset.PutElement, first, end, fmt.Append(nil, load.position.Sequence))
				case 2, 3:
					load.applyToKeys(t, engine, writeset.DeleteElement, first, end, nil)
				default:
					engine.expireMemtable()
				}
				engine.probeAbsence(absenceProbe{engine.current.Load().active.table, encodeElementKey(formatKey(load.random.IntN(load.keyCount)))})
				expected := replayModel(load.log, load.position.Sequence).elements
				for index := range load.keyCount {
					key := formatKey(index)
					value, _, err := engine.GetElement(key, nil)
					if err != nil || string(value) != expected[string(key)] {
						t.Fatalf("key=%q: value=%q err=%v, expected %q", key, value, err, expected[string(key)])
					}
					if index%20 == 0 {
						requireNoError(t, compareRange(engine, key, append(formatKey(index), 0), seed%2 == 0, 2, expected))
					}
				}
				requireNoError(t, compareRange(engine, formatKey(first), formatKey(end), seed%2 == 0, load.keyCount, expected))
			}
			requireNoError(t, engine.Close())
		})
	}
}

// BenchmarkShortLivedElements applies frames like those of a primary with 63 channels: each puts a chunk and a head for
// every channel and 24 groups with their request records, and deletes the chunks and groups of an earlier frame.
func BenchmarkShortLivedElements(b *testing.B) {
	const channelCount, groupCount, lifetime = 63, 24, 8
	engine, load := openEngine(b, Options{Directory: b.TempDir()}), newWorkload(0, 1)
	value, index := make([]byte, 150), lifetime
	for b.Loop() {
		var builder writeset.Builder
		replace := func(prefix string, number int) {
			builder.Add(writeset.Write{Kind: writeset.PutElement, Key: fmt.Appendf(nil, "%s%09d", prefix, index*groupCount+number), Value: value})
			builder.Add(writeset.Write{Kind: writeset.DeleteElement, Key: fmt.Appendf(nil, "%s%09d", prefix, (index-lifetime)*groupCount+number)})
		}
		for channel := range channelCount {
			replace(fmt.Sprintf("chunk%02d", channel), 0)
			builder.Add(writeset.Write{Kind: writeset.PutElement, Key: fmt.Appendf(nil, "head%02d", channel), Value: value[:60]})
		}
		for group := range groupCount {
			replace("group", group)
			key := fmt.Appendf(nil, "request%09d%x", index, load.random.Uint64())
			if _, found, err := engine.GetElement(key, nil); found || err != nil {
				b.Fatalf("found=%t err=%v, expected a new request", found, err)
			}
			builder.Add(writeset.Write{Kind: writeset.PutElement, Key: key, Value: value})
		}
		builder.EndTransaction()
		requireNoError(b, engine.Apply([]frame.Frame{load.appendTransactions(&builder)}))
		index, load.log = index+1, nil
	}
	requireNoError(b, engine.Close())
}
