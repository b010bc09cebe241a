package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
)

func TestLagIncludesAgeOfPartlyAppliedFirstBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		i := openInstance(t, sizedFS{vfs.NewMem()}, "/", "voter", nil)
		defer func() {
			i.stop(nil)
			requireNoError(t, i.close())
			requireNoError(t, i.directory.Close())
		}()
		var builder writeset.Builder
		builder.PutRecord([]byte("payment"), []byte("record"))
		builder.EndTransaction()
		old := frame.Build(i.log.Last(), frame.Header{Kind: frame.KindTransactions, Epoch: 1, Count: 1, Time: time.Now().Add(-time.Hour)}, builder.Bytes())
		requireNoError(t, i.log.Append(old))
		requireNoError(t, i.log.Sync())
		if err := i.apply([]frame.Frame{old, old}, false); err == nil || i.engine.AppliedSequence() != 1 {
			t.Fatalf("error=%v and applied_sequence=%d; expected the batch to stop after one frame", err, i.engine.AppliedSequence())
		}
		if lag := i.getLag(shard.Status{}); lag < time.Hour {
			t.Errorf("lag=%v, expected the age of the applied frame", lag)
		}
	})
}
