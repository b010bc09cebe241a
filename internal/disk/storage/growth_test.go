package storage

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/frame"
)

var (
	growthScale   = flag.Int64("scale", 128, "divisor of the budget, the accounts and all file sizes in BenchmarkGrowth")
	stepCount     = flag.Int("steps", 10, "reports in BenchmarkGrowth")
	expiresAtStep = flag.Bool("expire", false, "make each step of BenchmarkGrowth one retention period")
)

// coldFS evicts the pages of each short read first, as if the data were far larger than the page cache.
type coldFS struct {
	vfs.FS
	readCount atomic.Int64
}

type coldFile struct {
	vfs.File
	fs *coldFS
}

func (fs *coldFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil || !isDataFile(path) {
		return file, err
	}
	return coldFile{file, fs}, nil
}

func (f coldFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) <= sectorSize {
		f.fs.readCount.Add(1)
		fsutil.DropPageCache(f.File)
	}
	return f.File.ReadAt(buffer, offset)
}

// BenchmarkGrowth is a scale model of a node with the default budget of 4 GiB. Its trees
// have the shape, the files and the share of filters in memory that -scale times
// b.N payments give. Each payment is looked up and applied, and 1 in 200 is followed by a
// lookup of an earlier one. A shard of 2 TB is -benchtime 72000000x.
func BenchmarkGrowth(b *testing.B) {
	if b.N == 1 {
		return // The testing package's trial run.
	}
	const duplicateInterval = 200
	fs, full, scale := &coldFS{FS: vfs.Default}, Options{MemoryBudget: 4 << 30}.withDefaults(), *growthScale
	options := newBenchmarkOptions(b, full.MemoryBudget/scale)
	options.FS, options.tuning = fs, tuning{
		memtableSize: full.tuning.memtableSize / int(scale), splitSize: full.tuning.splitSize / scale, recordFileSize: full.tuning.recordFileSize / scale,
	}
	engine, log := openEngine(b, options), &paymentLog{accountCount: *accountCount / int(scale)}
	log.createAccounts(b, engine)
	stepSize := b.N / *stepCount
	if *expiresAtStep {
		log.retainedCount = stepSize
	}
	var key, buffer []byte
	for step := 1; step <= *stepCount; step++ {
		var peak struct{ diskSize, memorySize, fileCount uint64 }
		before, readCount, start := engine.Metrics(), fs.readCount.Load(), time.Now()
		cpu, _ := measureCPU(b, stepSize, func() {
			log.generatePayments(stepSize, func(frames []frame.Frame, keys [][]byte) {
				readKeys(b, engine, keys)
				requireNoError(b, engine.Apply(frames))
				if log.paymentCount%duplicateInterval == 0 {
					key = formatPaymentKey(key, log.paymentCount-1-rand.N(log.paymentCount-log.expiredCount))
					value, found, err := engine.Get(key, buffer[:0])
					if buffer = value; !found {
						b.Fatalf("Get(%q) found no earlier payment: %v", key, err)
					}
				}
				if log.paymentCount%(stepSize/20) == 0 {
					metrics, disk := engine.Metrics(), engine.current.Load().disk
					peak.diskSize, peak.memorySize = max(peak.diskSize, metrics.DiskBytes), max(peak.memorySize, metrics.MemoryBytes)
					peak.fileCount = max(peak.fileCount, uint64(len(disk.runs)+len(disk.recordFiles)))
				}
			})
		})
		after := engine.Metrics()
		fmt.Printf("step=%d payments/s=%.0f cpu_ns=%.0f reads=%.3f written_B=%d missing_filter_percent=%d peak_disk_MB=%d peak_memory_KB=%d peak_files=%d\n",
			step, float64(stepSize)/time.Since(start).Seconds(), cpu, float64(fs.readCount.Load()-readCount)/float64(stepSize),
			(after.WrittenBytes-before.WrittenBytes)/uint64(stepSize), 100*after.UnloadedFilterBytes/max(after.FilterBytes, 1), peak.diskSize/1e6, peak.memorySize/1e3, peak.fileCount)
	}
	requireNoError(b, engine.Close())
}
