package storage

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

var (
	accountCount = flag.Int("accounts", 1_000_000, "accounts in BenchmarkPayments")
	budgetMiB    = flag.Int64("budget-mib", DefaultMemoryBudget>>20, "MemoryBudget in BenchmarkPayments")
	frameSize    = flag.Int("frame-payments", 100, "payments per frame in BenchmarkPayments")
	prefetchSize = flag.Int("prefetch-payments", 0, "payments per Prefetch in BenchmarkPayments; 0 calls only Get")
	probesSync   = flag.Bool("probe-sync", false, "time a log's fdatasync beside BenchmarkPayments; inflates apply-cpu-ns")
	paymentRate  = flag.Int("rate", 0, "payments per second in BenchmarkPayments; 0 is unlimited")
)

// payment holds the keys of one payment: a random 128-bit id, a uniform source
// and a destination that approximates Zipf 0.99.
type payment struct{ key, from, to []byte }

func formatAccountKey(buffer []byte, index int) []byte {
	return strconv.AppendInt(append(buffer[:0], "{0}a:"...), int64(index), 10)
}

func (p *payment) generate(random *rand.Rand) {
	p.key = binary.LittleEndian.AppendUint64(append(p.key[:0], "{0}p:"...), random.Uint64())
	p.key = binary.LittleEndian.AppendUint64(p.key, random.Uint64())
	p.from = formatAccountKey(p.from, random.IntN(*accountCount))
	p.to = formatAccountKey(p.to, int(math.Pow(1+random.Float64()*(math.Pow(float64(*accountCount), 0.01)-1), 100))-1)
}

// paymentLog builds frames without retaining them.
type paymentLog struct {
	builder  writeset.Builder
	position gtid.Position
}

func (l *paymentLog) cutFrame() []frame.Frame {
	next := frame.Build(l.position, frame.Header{Kind: frame.KindTransactions, Epoch: 1, Count: l.builder.Count()}, l.builder.Bytes())
	l.position = next.Position()
	l.builder.Reset()
	return []frame.Frame{next}
}

func (l *paymentLog) generatePayments(paymentCount int, emit func([]frame.Frame)) {
	start := time.Now()
	source := rand.NewChaCha8([32]byte{})
	random, record, balance := rand.New(source), make([]byte, 149), []byte(nil)
	var next payment
	for index := range paymentCount {
		next.generate(random)
		_, _ = source.Read(record) // Never fails.
		balance = strconv.AppendInt(balance[:0], 1e9+random.Int64N(1e6), 10)
		l.builder.Put(next.from, balance)
		l.builder.Put(next.to, balance)
		l.builder.PutRecord(next.key, record)
		l.builder.EndTransaction()
		if l.builder.Count() == *frameSize || index == paymentCount-1 {
			if *paymentRate > 0 {
				time.Sleep(time.Until(start.Add(time.Duration(index) * time.Second / time.Duration(*paymentRate))))
			}
			emit(l.cutFrame())
		}
	}
}

// measureCPU returns the CPU time of the whole process during run, in
// nanoseconds per operation, and the process's peak resident size in MiB.
func measureCPU(b *testing.B, operationCount int, run func()) (nanoseconds, peakMiB float64) {
	var before, after syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	run()
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	elapsed := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	return float64(elapsed) / float64(operationCount), float64(after.Maxrss) / 1024
}

// readPayments makes the three reads of paymentCount new payments on four
// goroutines, or only generates their keys if engine is nil.
func readPayments(b *testing.B, engine *Engine, paymentCount int) {
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			random, buffer := rand.New(rand.NewPCG(rand.Uint64(), 0)), make([]byte, 0, 256)
			group, keys := make([]payment, max(*prefetchSize, 1)), [][]byte(nil)
			for range paymentCount / 4 / len(group) {
				keys = keys[:0]
				for index := range group {
					group[index].generate(random)
					keys = append(keys, group[index].key, group[index].from, group[index].to)
				}
				if engine == nil {
					continue
				}
				if *prefetchSize > 0 {
					engine.GetResident(keys, func(int, []byte, bool) {})
				}
				for index, key := range keys {
					if _, found, err := engine.Get(key, buffer); err != nil || found != (index%3 > 0) {
						b.Errorf("Get(%q) = %t, %v; expected found=%t", key, found, err, index%3 > 0)
						return
					}
				}
			}
		})
	}
	readers.Wait()
}

// startSyncProbe overwrites and syncs part of a file every millisecond, as the
// log does. The function that it returns stops it and reports the latency.
func startSyncProbe(b *testing.B) (stop func()) {
	const writeSize, writeCount = 8 << 10, 1024
	file, err := vfs.Default.OpenReadWrite(filepath.Join(b.TempDir(), "log"), vfs.WriteCategoryUnspecified)
	requireNoError(b, err)
	microseconds, data := hdrhistogram.New(1, time.Minute.Microseconds(), 2), make([]byte, writeSize)
	for range writeCount {
		_, err = file.Write(data)
		requireNoError(b, err)
	}
	requireNoError(b, file.Sync())
	var isStopped atomic.Bool
	var prober errgroup.Group
	prober.Go(func() (err error) {
		for index := 0; err == nil && !isStopped.Load(); index++ {
			time.Sleep(time.Millisecond)
			start := time.Now()
			_, err = file.WriteAt(data, int64(index%writeCount*writeSize))
			err = errors.Join(err, file.SyncData(), microseconds.RecordCorrectedValue(time.Since(start).Microseconds(), 1000))
		}
		return errors.Join(err, file.Close())
	})
	return func() {
		isStopped.Store(true)
		requireNoError(b, prober.Wait())
		for _, percentile := range []float64{50, 99, 99.9} {
			b.ReportMetric(float64(microseconds.ValueAtPercentile(percentile))/1000, fmt.Sprintf("p%g-sync-ms", percentile))
		}
	}
}

// BenchmarkPayments applies b.N payments, reads, takes a checksum and restarts.
// CPU figures are per payment, include background work, and exclude generating the input. Run
// it with a fixed count, such as -benchtime 10000000x.
func BenchmarkPayments(b *testing.B) {
	if b.N == 1 {
		return // The testing package's trial run.
	}
	options := Options{Directory: b.TempDir(), MemoryBudget: *budgetMiB << 20}
	engine := openEngine(b, options)
	var log paymentLog
	for index := range *accountCount {
		log.builder.Put(formatAccountKey(nil, index), []byte("1000000000"))
		if log.builder.EndTransaction(); log.builder.Count() == 1000 || index == *accountCount-1 {
			requireNoError(b, engine.Apply(log.cutFrame()))
		}
	}
	requireNoError(b, engine.Flush())

	sampleCount := b.N / 5
	inputCPU, _ := measureCPU(b, sampleCount, func() { new(paymentLog).generatePayments(sampleCount, func([]frame.Frame) {}) })
	stopProbe := func() {}
	if *probesSync {
		stopProbe = startSyncProbe(b)
	}
	before, start := engine.Metrics(), time.Now()
	applyMicroseconds := hdrhistogram.New(1, time.Minute.Microseconds(), 2)
	applyCPU, _ := measureCPU(b, b.N, func() {
		log.generatePayments(b.N, func(frames []frame.Frame) {
			applyStart := time.Now()
			requireNoError(b, engine.Apply(frames))
			requireNoError(b, applyMicroseconds.RecordValue(time.Since(applyStart).Microseconds()))
		})
	})
	b.ReportMetric(float64(b.N)/time.Since(start).Seconds(), "payments/s")
	stopProbe()
	flushCPU, _ := measureCPU(b, b.N, func() { requireNoError(b, engine.Flush()) })
	after := engine.Metrics()
	b.ReportMetric(applyCPU+flushCPU-inputCPU, "apply-cpu-ns")
	b.ReportMetric(float64(applyMicroseconds.ValueAtPercentile(99.9))/1000, "p99.9-apply-ms")
	b.ReportMetric(float64(applyMicroseconds.Max())/1000, "max-apply-ms")
	b.ReportMetric(after.StallSeconds-before.StallSeconds, "stall-s")
	b.ReportMetric(float64(after.WrittenBytes-before.WrittenBytes)/float64(b.N), "written-B")
	b.ReportMetric(float64(after.DiskBytes)/float64(b.N), "disk-B")
	b.ReportMetric(float64(after.FilterBytes)/(1<<20), "filter-MiB")
	b.ReportMetric(float64(after.RunCount), "runs")

	sampleCount = min(b.N, 2_000_000)
	inputCPU, _ = measureCPU(b, sampleCount, func() { readPayments(b, nil, sampleCount) })
	readCPU, peakMiB := measureCPU(b, sampleCount, func() { readPayments(b, engine, sampleCount) })
	b.ReportMetric(readCPU-inputCPU, "read-cpu-ns")
	b.ReportMetric(peakMiB, "peak-rss-MiB")

	snapshot, err := engine.NewSnapshot()
	requireNoError(b, err)
	start = time.Now()
	checksum, err := snapshot.Checksum(b.Context())
	requireNoError(b, errors.Join(err, snapshot.Close()))
	b.ReportMetric(time.Since(start).Seconds(), "checksum-s")
	if expected := uint64(b.N + *accountCount); checksum.KeyCount != expected {
		b.Errorf("key_count=%d, expected %d", checksum.KeyCount, expected)
	}

	requireNoError(b, engine.Close())
	start = time.Now()
	engine = openEngine(b, options)
	b.ReportMetric(time.Since(start).Seconds()*1000, "open-ms")
	b.ReportMetric(0, "ns/op")
	requireNoError(b, engine.Close())
}
