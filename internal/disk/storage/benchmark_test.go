package storage

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
)

var (
	accountCount = flag.Int("accounts", 1_000_000, "accounts in the benchmarks")
	hasTimedIDs  = flag.Bool("uuidv7", false, "use time-ordered payment ids in the benchmarks")
	frameSize    = flag.Int("frame-payments", 100, "payments per frame in the benchmarks")
	budgetMiB    = flag.Int64("budget-mib", DefaultMemoryBudget>>20, "MemoryBudget in BenchmarkPayments")
	probesSync   = flag.Bool("probe-sync", false, "time a log's fdatasync beside BenchmarkPayments; inflates apply-cpu-ns")
	paymentRate  = flag.Int("rate", 0, "payments per second in BenchmarkPayments; 0 is unlimited")
)

const (
	// A payment has its own key, a source and a destination.
	keysPerPayment         = 3
	paymentsPerMillisecond = 40
)

func newBenchmarkOptions(b *testing.B, budget int64) Options {
	return Options{Directory: b.TempDir(), MemoryBudget: budget, GetFormatVersion: func() shard.FormatVersion { return shard.MaxFormatVersion }}
}

func formatAccountKey(buffer []byte, index int) []byte {
	return strconv.AppendInt(append(buffer[:0], "{0}a:"...), int64(index), 10)
}

// formatPaymentKey returns a key with 128 pseudorandom bits, or with a UUIDv7.
func formatPaymentKey(buffer []byte, index int) []byte {
	id := xxh3.Hash128Seed(nil, uint64(index)).Bytes()
	if buffer = append(buffer[:0], "{0}p:"...); !*hasTimedIDs {
		return append(buffer, id[:]...)
	}
	binary.BigEndian.PutUint64(id[:], uint64(index/paymentsPerMillisecond)<<16|0x7000)
	id[8] = 0x80
	for _, group := range [][]byte{id[:4], id[4:6], id[6:8], id[8:10]} {
		buffer = append(hex.AppendEncode(buffer, group), '-')
	}
	return hex.AppendEncode(buffer, id[10:])
}

// paymentLog builds frames without retaining them.
type paymentLog struct {
	accountCount int
	// retainedCount, unless 0, is the number of payments after which one expires.
	retainedCount              int
	paymentCount, expiredCount int
	builder                    writeset.Builder
	position                   gtid.Position
	keys                       [][]byte
}

func (l *paymentLog) cutFrame() []frame.Frame {
	next := frame.Build(l.position, frame.Header{Kind: frame.KindTransactions, Epoch: 1, Count: l.builder.Count()}, l.builder.Bytes())
	l.position = next.Position()
	l.builder.Reset()
	return []frame.Frame{next}
}

func (l *paymentLog) createAccounts(b *testing.B, engine *Engine) {
	configuration := frame.Build(l.position, frame.Header{Kind: frame.KindConfiguration, Epoch: 1, Count: 1}, []byte("{}"))
	l.position = configuration.Position()
	requireNoError(b, engine.Apply([]frame.Frame{configuration}))
	for index := range l.accountCount {
		l.builder.Put(formatAccountKey(nil, index), []byte("1000000000"))
		if index%1000 == 0 || index == l.accountCount-1 {
			l.builder.EndTransaction()
			requireNoError(b, engine.Apply(l.cutFrame()))
		}
	}
	requireNoError(b, engine.Flush())
}

// generateKeys returns the keys of count new payments, with a uniform source and a
// destination that approximates Zipf 0.99. They are valid until the next call.
func (l *paymentLog) generateKeys(count int) [][]byte {
	l.keys = slices.Grow(l.keys[:0], count*keysPerPayment)[:count*keysPerPayment]
	zipfRange := math.Pow(float64(l.accountCount), 0.01) - 1
	for keys := range slices.Chunk(l.keys, keysPerPayment) {
		keys[0] = formatPaymentKey(keys[0], l.paymentCount)
		keys[1] = formatAccountKey(keys[1], rand.N(l.accountCount))
		keys[2] = formatAccountKey(keys[2], int(math.Pow(1+rand.Float64()*zipfRange, 100))-1)
		l.paymentCount++
	}
	return l.keys
}

func (l *paymentLog) generatePayments(count int, emit func(frames []frame.Frame, keys [][]byte)) {
	start, terms := time.Now(), make([]byte, 142)
	var record, balance []byte
	for doneCount := 0; doneCount < count; doneCount += *frameSize {
		frameKeys := l.generateKeys(min(*frameSize, count-doneCount))
		l.advanceHorizon()
		for keys := range slices.Chunk(frameKeys, keysPerPayment) {
			balance = strconv.AppendInt(balance[:0], 1e9+rand.Int64N(1e6), 10)
			record = append(binary.AppendUvarint(append(record[:0], 2, 0, 1), uint64(l.position.Sequence)+uint64(l.builder.Count())+1), terms...)
			l.builder.Put(keys[1], balance)
			if l.builder.Put(keys[2], balance); *hasTimedIDs {
				l.builder.PutTimedRecord(keys[0], record)
			} else {
				l.builder.PutRecord(keys[0], record)
			}
			l.builder.EndTransaction()
		}
		if *paymentRate > 0 {
			time.Sleep(time.Until(start.Add(time.Duration(doneCount) * time.Second / time.Duration(*paymentRate))))
		}
		emit(l.cutFrame(), frameKeys)
	}
}

func (l *paymentLog) advanceHorizon() {
	if l.retainedCount == 0 || l.paymentCount <= l.retainedCount+*frameSize {
		return
	}
	if l.expiredCount = l.paymentCount - l.retainedCount; *hasTimedIDs {
		l.builder.AdvanceTimeHorizon(writeset.KeyTime(l.expiredCount / paymentsPerMillisecond))
	} else {
		l.builder.AdvanceHorizon(l.position.Sequence - gtid.Sequence(l.retainedCount))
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

// readKeys reads the keys of new payments as a primary does, and returns how many needed a file.
func readKeys(b *testing.B, engine *Engine, keys [][]byte) (missCount int) {
	isResident := make([]bool, len(keys))
	check := func(index int, found bool, err error) {
		if isExpected := index%keysPerPayment > 0; err != nil || found != isExpected {
			b.Errorf("key=%q has found=%t err=%v, expected found=%t", keys[index], found, err, isExpected)
		}
	}
	engine.GetResident(keys, func(index int, _ []byte, found bool) {
		isResident[index] = true
		check(index, found, nil)
	})
	for index, key := range keys {
		if !isResident[index] {
			_, found, err := engine.Get(key, nil)
			check(index, found, err)
			missCount++
		}
	}
	return missCount
}

func waitUntilWarm(engine *Engine) {
	for !engine.IsWarm() {
		time.Sleep(time.Millisecond)
	}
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
	options := newBenchmarkOptions(b, *budgetMiB<<20)
	engine, log := openEngine(b, options), &paymentLog{accountCount: *accountCount}
	log.createAccounts(b, engine)

	sampleCount, sample := b.N/5, &paymentLog{accountCount: *accountCount}
	inputCPU, _ := measureCPU(b, sampleCount, func() { sample.generatePayments(sampleCount, func([]frame.Frame, [][]byte) {}) })
	stopProbe := func() {}
	if *probesSync {
		stopProbe = startSyncProbe(b)
	}
	before, start := engine.Metrics(), time.Now()
	applyMicroseconds := hdrhistogram.New(1, time.Minute.Microseconds(), 2)
	applyCPU, _ := measureCPU(b, b.N, func() {
		log.generatePayments(b.N, func(frames []frame.Frame, _ [][]byte) {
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

	const groupSize, groupCount = 10, 100_000
	missCount := 0
	inputCPU, _ = measureCPU(b, groupCount*groupSize, func() {
		for range groupCount {
			sample.generateKeys(groupSize)
		}
	})
	readCPU, peakMiB := measureCPU(b, groupCount*groupSize, func() {
		for range groupCount {
			missCount += readKeys(b, engine, log.generateKeys(groupSize))
		}
	})
	b.ReportMetric(float64(missCount)/(groupCount*groupSize), "misses")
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
	waitUntilWarm(engine)
	b.ReportMetric(time.Since(start).Seconds()*1000, "warm-ms")
	b.ReportMetric(float64(readKeys(b, engine, log.generateKeys(groupCount)))/groupCount, "restart-misses")
	b.ReportMetric(0, "ns/op")
	requireNoError(b, engine.Close())
}
