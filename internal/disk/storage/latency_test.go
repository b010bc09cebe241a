package storage

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/cascade/internal/model/writeset"
)

func TestReadLatencyCoversBothReadsOfARecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readDelay = 15 * time.Millisecond
		var isSlow atomic.Bool
		engine := openEngine(t, newTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && isSlow.Load() {
				time.Sleep(readDelay)
			}
			return nil
		})), 0))
		newWorkload(0, 1).applyToKeys(t, engine, writeset.PutRecord, 0, 1, []byte("record"))
		waitUntilCompacted(t, engine)
		isSlow.Store(true)
		go func() { _, _, _ = engine.Get(formatKey(0), nil) }()
		for _, expected := range []time.Duration{14 * time.Millisecond, 28 * time.Millisecond, 0} {
			if time.Sleep(14 * time.Millisecond); engine.GetReadLatency() != expected {
				t.Errorf("read_latency=%s, expected %s", engine.GetReadLatency(), expected)
			}
		}
		requireNoError(t, engine.Close())
	})
}
