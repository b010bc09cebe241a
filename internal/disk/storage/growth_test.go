package storage

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/frame"
)

var (
	directory     = flag.String("directory", "", "storage that BenchmarkGrowth fills and BenchmarkCapacity continues; temporary by default")
	growthScale   = flag.Int("scale", 256, "payments that each payment of BenchmarkGrowth stands for")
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

// newNodeOptions returns the options of a node with the default memory_budget.
func newNodeOptions(b *testing.B) Options {
	options := newBenchmarkOptions(b, 4<<30).withDefaults()
	options.Directory = cmp.Or(*directory, options.Directory)
	return options
}

// BenchmarkGrowth applies b.N payments to a scale model, and prints its size in ten
// steps. Its budget, accounts and files are -scale times smaller than a node's, so
// its trees have the shape and the number of files of -scale times as many payments.
func BenchmarkGrowth(b *testing.B) {
	if b.N == 1 {
		return // The testing package's trial run.
	}
	const stepCount, samplesPerStep = 10, 100
	options, scale, stepSize := newNodeOptions(b), *growthScale, b.N/stepCount
	options.MemoryBudget, options.tuning = options.MemoryBudget/int64(scale), tuning{
		memtableSize: options.tuning.memtableSize / scale, splitSize: options.tuning.splitSize / int64(scale), recordFileSize: options.tuning.recordFileSize / int64(scale),
	}
	engine, log := openEngine(b, options), &paymentLog{accountCount: *accountCount / scale}
	if log.createAccounts(b, engine); *expiresAtStep {
		log.retainedCount = stepSize
	}
	for step := 1; step <= stepCount; step++ {
		var diskSize, summarySize, fileCount int
		before := engine.files.writtenSize.Load() // The catalog's writes do not scale.
		for range samplesPerStep {
			log.generatePayments(stepSize/samplesPerStep, func(frames []frame.Frame, _ [][]byte) { requireNoError(b, engine.Apply(frames)) })
			disk := engine.current.Load().disk
			diskSize, fileCount = diskSize+int(engine.Metrics().DiskBytes), fileCount+len(disk.runs)+len(disk.recordFiles)
			for _, live := range disk.runs {
				summarySize += live.getSummarySize()
			}
		}
		fmt.Printf("step=%d written_B=%d mean_disk_MB=%d mean_filter_KB=%d mean_files=%d\n", step, int(engine.files.writtenSize.Load()-before)/stepSize,
			diskSize/samplesPerStep/1e6, summarySize/samplesPerStep/1e3, fileCount/samplesPerStep)
	}
	waitUntilCompacted(b, engine)
	requireNoError(b, engine.Close())
}

// BenchmarkCapacity looks up and applies b.N payments at full scale, on top of what
// BenchmarkGrowth has left in -directory. The same share of that data's filters is in
// memory as on a node. One payment in 200 is followed by a lookup of an earlier one.
func BenchmarkCapacity(b *testing.B) {
	if b.N == 1 {
		return
	}
	const duplicateInterval, accountSummarySize = 200, 10
	options, fs := newNodeOptions(b), &coldFS{FS: vfs.Default}
	summarySize := int(getSummaryCapacity(options.MemoryBudget))/(*growthScale) + 2*b.N + accountSummarySize*(*accountCount)
	// The cache reaches this size. Pebble's cache takes the spare memory, and leaves it unused.
	options.FS, options.tuning.cacheSize = fs, 96*(*accountCount)
	options.tuning.elementCacheSize += int64(options.getSharedSize() - options.tuning.cacheSize - summarySize)
	engine := openEngine(b, options)
	log := &paymentLog{accountCount: *accountCount, position: engine.Applied().Position(), paymentCount: int(engine.AppliedSequence())}
	log.createAccounts(b, engine)
	requireNoError(b, engine.Close())
	engine = openEngine(b, options)
	waitUntilWarm(engine)
	var foundCount atomic.Int64
	readCount, start := fs.readCount.Load(), time.Now()
	cpu, _ := measureCPU(b, b.N, func() {
		var duplicates sync.WaitGroup
		defer duplicates.Wait()
		for range b.N / duplicateInterval {
			log.generatePayments(duplicateInterval, func(frames []frame.Frame, keys [][]byte) {
				readKeys(b, engine, keys)
				requireNoError(b, engine.Apply(frames))
			})
			key := formatPaymentKey(nil, rand.N(log.paymentCount))
			duplicates.Go(func() {
				if _, found, _ := engine.Get(key, nil); found {
					foundCount.Add(1)
				}
			})
		}
	})
	b.ReportMetric(float64(b.N)/time.Since(start).Seconds(), "payments/s")
	b.ReportMetric(cpu, "cpu-ns")
	b.ReportMetric(float64(fs.readCount.Load()-readCount)/float64(b.N), "reads")
	// A few indexes are the sequences of transactions that created accounts.
	if expected := b.N / duplicateInterval * 99 / 100; int(foundCount.Load()) < expected {
		b.Errorf("found_count=%d earlier payments, expected at least %d", foundCount.Load(), expected)
	}
	requireNoError(b, engine.Close())
}
