package wal

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/frame"
)

// BenchmarkSync appends and syncs one frame at a time in the temporary
// directory. Without maintenance the log grows its files; with it, the log
// overwrites zero-filled files and, beyond its retention, also deletes old ones.
func BenchmarkSync(b *testing.B) {
	for _, payloadSize := range []int{512, 4 << 10, 15 << 10, 64 << 10} {
		for _, mode := range []string{"growing", "filled", "purging"} {
			b.Run(fmt.Sprintf("payload_size=%d/%s", payloadSize, mode), func(b *testing.B) {
				options := Options{FS: vfs.Default, Directory: b.TempDir()}
				if mode == "purging" {
					options.RetentionSize, options.SegmentSize = 1, maxDefaultSegmentSize
				}
				log := openLog(b, options)
				ctx, stop := context.WithCancel(b.Context())
				var maintenance sync.WaitGroup
				maintenance.Go(func() {
					for ticks := time.Tick(250 * time.Millisecond); mode != "growing" && ctx.Err() == nil; <-ticks {
						if err := log.Maintain(math.MaxUint64); err != nil {
							b.Error(err)
						}
					}
				})
				measureSyncs(b, log, make([]byte, payloadSize))
				stop()
				maintenance.Wait()
				requireNoError(b, log.Close())
			})
		}
	}
}

func measureSyncs(b *testing.B, log *Log, payload []byte) {
	var durations []time.Duration
	b.SetBytes(int64(len(payload)))
	for b.Loop() {
		start := time.Now()
		requireNoError(b, log.Append(frame.Build(log.Last(), frame.Header{Kind: frame.KindTransactions, Epoch: 1, Count: 1}, payload)))
		requireNoError(b, log.Sync())
		durations = append(durations, time.Since(start))
	}
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "p99-us")
}

// BenchmarkOpen recovers a log of 256 segments, none in the page cache, of
// which the storage engine has applied all but the last.
func BenchmarkOpen(b *testing.B) {
	options := Options{FS: vfs.Default, Directory: b.TempDir(), SegmentSize: 16 << 20}
	log, payload := openLog(b, options), make([]byte, 4000)
	for range 256 * 4096 {
		requireNoError(b, log.Append(frame.Build(log.Last(), frame.Header{Kind: frame.KindTransactions, Epoch: 1, Count: 1}, payload)))
		if log.UnsyncedSize() > maxWriteSize {
			requireNoError(b, log.Sync())
			requireNoError(b, log.Maintain(0))
		}
	}
	options.VerifyAfter = log.Last().Sequence - 4096
	for b.Loop() {
		b.StopTimer()
		requireNoError(b, log.Close())
		for _, s := range log.segments {
			file, err := options.FS.Open(log.getPath(s.number))
			requireNoError(b, err)
			fsutil.DropPageCache(file)
			requireNoError(b, file.Close())
		}
		b.StartTimer()
		log = openLog(b, options)
	}
	requireNoError(b, log.Close())
}
