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
		r := openRuntime(t, sizedFS{vfs.NewMem()}, "/", "voter", nil)
		defer func() {
			r.stop(nil)
			requireNoError(t, r.close())
			requireNoError(t, r.host.directory.Close())
		}()
		var builder writeset.Builder
		builder.PutRecord([]byte("payment"), []byte("record"))
		builder.EndTransaction()
		old := frame.Build(r.log.Last(), frame.Header{Kind: frame.KindTransactions, Epoch: 1, Count: 1, Time: time.Now().Add(-time.Hour)}, builder.Bytes())
		requireNoError(t, r.log.Append(old))
		requireNoError(t, r.log.Sync())
		if err := r.apply([]frame.Frame{old, old}, false); err == nil || r.engine.AppliedSequence() != 1 {
			t.Fatalf("error=%v and applied_sequence=%d; expected the batch to stop after one frame", err, r.engine.AppliedSequence())
		}
		if lag := r.getLag(shard.Status{}); lag < time.Hour {
			t.Errorf("lag=%v, expected the age of the applied frame", lag)
		}
	})
}

func TestLagAfterRestartIsAgeOfLastFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := sizedFS{vfs.NewMem()}
		closeRuntime := func(r *ReplicaRuntime) {
			r.stop(nil)
			requireNoError(t, r.close())
			requireNoError(t, r.host.directory.Close())
		}
		r := openRuntime(t, fs, "/", "voter", nil)
		applyRecord(t, r, "payment", time.Now().Add(-time.Hour))
		requireNoError(t, r.engine.Flush())
		closeRuntime(r)

		r = openRuntime(t, fs, "/", "voter", nil)
		defer closeRuntime(r)
		if lag := r.getLag(shard.Status{}); lag < time.Hour {
			t.Errorf("lag=%v, expected the age of the stored frame", lag)
		}
	})
}
