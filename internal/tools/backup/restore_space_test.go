package backup

import (
	"crypto/rand"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

func flushTransactions(t *testing.T, engine *storage.Engine, builder *writeset.Builder) {
	header := frame.Header{Kind: frame.KindTransactions, Epoch: 1, Count: builder.Count(), Time: time.Now()}
	require(t, engine.Apply([]frame.Frame{frame.Build(engine.Applied().Position(), header, builder.Bytes())}))
	require(t, engine.Flush())
}

func TestRestoreKeepsSeparationPostponed(t *testing.T) {
	const valueCount, valueSize, availableSize = 1000, 1000, 1 << 20
	synctest.Test(t, func(t *testing.T) {
		staging := datadir.Layout{FS: sizedFS{vfs.NewMem(), availableSize}, Path: "/staging"}
		for _, version := range []shard.FormatVersion{shard.FormatVersion2, shard.FormatVersion4} {
			engine, err := storage.Open(storage.Options{
				FS: staging.FS, Directory: staging.StoragePath(), MemoryBudget: snapshottest.MemoryBudget,
				GetAvailableSize: func() int64 { return availableSize }, GetFormatVersion: func() shard.FormatVersion { return version },
			})
			require(t, err)
			var builder writeset.Builder
			value := make([]byte, valueSize)
			for index := range valueCount {
				rand.Read(value)
				builder.Put(fmt.Appendf(nil, "key-%d-%d", version, index), value)
				builder.EndTransaction()
			}
			if version == shard.FormatVersion4 { // A timed write lets the flush raise the directory's version.
				builder.AdvanceTimeHorizon(1)
				builder.EndTransaction()
			}
			flushTransactions(t, engine, &builder)
			require(t, engine.Close())
		}
		measureStorage := func() (size int64) {
			names, err := staging.FS.List(staging.StoragePath())
			require(t, err)
			for _, name := range names {
				info, err := staging.FS.Stat(staging.FS.PathJoin(staging.StoragePath(), name))
				require(t, err)
				size += info.Size()
			}
			return size
		}
		initialSize := measureStorage()
		engine, err := (&restorer{staging: staging, memoryBudget: snapshottest.MemoryBudget}).openStorage()
		require(t, err)
		var builder writeset.Builder
		builder.Put([]byte("replayed"), []byte("1"))
		builder.EndTransaction()
		flushTransactions(t, engine, &builder)
		time.Sleep(time.Minute)
		require(t, engine.Close())
		if growth := measureStorage() - initialSize; growth > availableSize {
			t.Errorf("storage grew by size=%d, expected at most available_size=%d", growth, availableSize)
		}
	})
}
