package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/writeset"
)

func TestTimedRecordWithoutKeyTimeHasNoEffect(t *testing.T) {
	engine, load := openEngine(t, newTestOptions(vfs.NewMem(), 0)), newWorkload(0, 1)
	var builder writeset.Builder
	builder.PutTimedRecord([]byte("untimed"), []byte("\x06\x01\x01\x02"))
	builder.Put([]byte("next"), []byte("value"))
	builder.EndTransaction()
	committed := load.appendFrame(frame.Header{Kind: frame.KindTransactions, Epoch: 1, Count: 1}, builder.Bytes())
	requireNoError(t, engine.Apply([]frame.Frame{committed}))
	for key, isExpected := range map[string]bool{"untimed": false, "next": true} {
		if _, found, err := engine.Get([]byte(key), nil); err != nil || found != isExpected {
			t.Errorf("Get(%q) = %t, %v; expected %t", key, found, err, isExpected)
		}
	}
	requireNoError(t, engine.Close())
}
