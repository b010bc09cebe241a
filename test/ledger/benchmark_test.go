package ledger_test

import (
	"bufio"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/tools/exporter"
	"example.com/cascade/internal/tools/importer"
	"example.com/cascade/internal/tools/ledgerfile"
)

// Run these with -benchtime 1x.
var benchmarkRowCount = flag.Int("rows", 2_000_000, "payments that BenchmarkHistory imports, and twice the holds of BenchmarkHoldTimeouts")

func startBenchmarkCluster(b *testing.B) (*devcluster.Cluster, func(context.Context) (*client.Client, error)) {
	cluster := devtest.Start(b, devcluster.Options{Topology: "../../bench/topologies/voters.yaml", Configure: func(cluster *config.Cluster) {
		cluster.Settings.MemoryBudget = 1 << 30
	}})
	return cluster, func(ctx context.Context) (*client.Client, error) {
		return client.Connect(ctx, client.Options{Addresses: cluster.ListClientAddresses(), ConnectionCount: 8})
	}
}

func writeRows(b *testing.B, header string, count int, formatRow func(index int) string) string {
	file, err := os.CreateTemp(b.TempDir(), "")
	requireNoError(b, err)
	defer file.Close()
	output := bufio.NewWriter(file)
	fmt.Fprintln(output, header)
	for index := range count {
		fmt.Fprintln(output, formatRow(index))
	}
	requireNoError(b, output.Flush())
	return file.Name()
}

func evictFiles(directory string) {
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error { // Files come and go.
		if err == nil && entry.Type().IsRegular() {
			if file, err := os.Open(path); err == nil {
				_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
				_ = file.Close()
			}
		}
		return nil
	})
}

func reportLatencies(b *testing.B, name string, latencies []time.Duration) {
	slices.Sort(latencies)
	for suffix, index := range map[string]int{"p50": len(latencies) / 2, "p99": len(latencies) * 99 / 100, "max": len(latencies) - 1} {
		b.ReportMetric(latencies[index].Seconds()*1000, name+"-"+suffix+"-ms")
	}
}

// BenchmarkHistory imports payments in PostgreSQL's form, exports them, and reads statements whose files are evicted from the page cache
// before each request. Account 0 is the payee of half of the payments, and the others have about 100 lines each.
func BenchmarkHistory(b *testing.B) {
	const sampleCount = 300
	cluster, connect := startBenchmarkCluster(b)
	rowCount, accountCount, start := *benchmarkRowCount, *benchmarkRowCount/66, time.Now().AddDate(0, 0, -30)
	getTime := func(index int) time.Time { return start.Add(time.Duration(index) * 100 * time.Millisecond) }
	options := importer.Options{AccountKeyTemplate: "{$id}", PaymentKeyTemplate: "{$from}:payment:$id", Connect: connect, OnProgress: func(string, int64, int64) {}}
	options.OnRejection = func(rejection importer.Rejection) { b.Error(rejection) }
	options.AccountsPath = writeRows(b, "id,currency,balance", accountCount, func(index int) string { return fmt.Sprint(index, ",EUR,1000000") })
	options.PaymentsPath = writeRows(b, "id,from_account,to_account,amount,created_at,memo", rowCount, func(index int) string {
		from := 1 + mathrand.IntN(accountCount-1)
		to := (from + 1 + mathrand.IntN(accountCount-1)) % accountCount * (index % 2)
		return fmt.Sprintf("%s,%d,%d,25,%s,%.100s", client.NewPaymentID(), from, to, getTime(index).Format("2006-01-02 15:04:05.000000-07"), rand.Text()+rand.Text()+rand.Text()+rand.Text())
	})
	startedAt := time.Now()
	_, err := importer.Run(b.Context(), options)
	requireNoError(b, err)
	b.ReportMetric(float64(rowCount+accountCount)/time.Since(startedAt).Seconds(), "imported-rows/s")

	startedAt = time.Now()
	manifest, err := exporter.Run(b.Context(), exporter.Options{Directory: b.TempDir(), Format: ledgerfile.FormatCSV, Connect: connect, OnProgress: options.OnProgress})
	if err != nil || manifest.PaymentCount != int64(rowCount) {
		b.Fatalf("manifest=%+v error=%v, expected payment_count=%d", manifest, err, rowCount)
	}
	b.ReportMetric(float64(rowCount+accountCount)/time.Since(startedAt).Seconds(), "exported-rows/s")

	connected := connectClient(b, cluster)
	primary, err := cluster.WaitForPrimary(b.Context(), 0)
	requireNoError(b, err)
	for name, read := range map[string]func() (int, error){
		"page": func() (int, error) {
			page, err := connected.GetStatement(b.Context(), fmt.Sprintf("{%d}", 1+mathrand.IntN(accountCount-1)), client.StatementOptions{})
			return len(page.Lines), err
		},
		"deep-page": func() (int, error) { // A cursor is the number of a stored page, times 256.
			page, err := connected.GetStatement(b.Context(), "{0}", client.StatementOptions{Before: fmt.Sprint((100 + mathrand.IntN(rowCount/10)) << 8)})
			return len(page.Lines), err
		},
		"balance-at": func() (int, error) {
			_, err := connected.GetBalanceAt(b.Context(), "{0}", getTime(mathrand.IntN(rowCount)), nil)
			return 50, err
		},
	} {
		var latencies []time.Duration
		for range sampleCount {
			evictFiles(filepath.Join(cluster.Directory, "data", primary.ID, "storage"))
			startedAt = time.Now()
			if lineCount, err := read(); err != nil || lineCount != 50 {
				b.Fatalf("read=%s has line_count=%d error=%v", name, lineCount, err)
			}
			latencies = append(latencies, time.Since(startedAt))
		}
		reportLatencies(b, name, latencies)
	}
}

// BenchmarkHoldTimeouts places holds that all time out at one moment, half of them on one account. From 3 s
// before it to 5 s after it, 64 clients pay from those accounts, and after 2 s each payment needs the amounts that were held.
func BenchmarkHoldTimeouts(b *testing.B) {
	const batchSize, placerCount, payerCount = 1000, 32, 64
	cluster, _ := startBenchmarkCluster(b)
	connected, holdCount := connectClient(b, cluster), *benchmarkRowCount/2
	accountCount := holdCount / 2
	runBatches := func(count int, buildCommand func(index int) []string) {
		var (
			senders   sync.WaitGroup
			nextIndex atomic.Int64
		)
		for range placerCount {
			senders.Go(func() {
				for end := int(nextIndex.Add(batchSize)); end <= count; end = int(nextIndex.Add(batchSize)) {
					commands := make([][]string, batchSize)
					for offset := range commands {
						commands[offset] = buildCommand(end - batchSize + offset)
					}
					for _, reply := range connected.ReadBatch(b.Context(), commands) { // They are safe to repeat.
						if err := reply.Error(); err != nil {
							b.Error(err)
							return
						}
					}
				}
			})
		}
		senders.Wait()
	}
	formatKey := func(index int) string { return fmt.Sprintf("{%d}", index) }
	runBatches(accountCount, func(index int) []string {
		return client.Account{Key: formatKey(index), Currency: "EUR", Floor: -int64(1000 * (1 + max(1-index, 0)*accountCount))}.Command()
	})
	startedAt := time.Now()
	deadline := startedAt.Add(5*time.Second + time.Duration(holdCount)*20*time.Microsecond)
	runBatches(holdCount, func(index int) []string {
		from := formatKey(index / 2 * (index % 2))
		return client.Hold{Key: fmt.Sprint(from, "hold", index), From: from, Amount: 900, Timeout: time.Until(deadline)}.Command()
	})
	b.ReportMetric(float64(holdCount)/time.Since(startedAt).Seconds(), "holds/s")
	time.Sleep(time.Until(deadline.Add(-3 * time.Second)))
	var (
		payers    sync.WaitGroup
		mutex     sync.Mutex
		nextPayer atomic.Int64
		latencies = map[string][]time.Duration{}
	)
	for range payerCount {
		payers.Go(func() {
			for sentAt := time.Now(); sentAt.Before(deadline.Add(5 * time.Second)); sentAt = time.Now() {
				from, phase := formatKey(int(nextPayer.Add(1))%accountCount), "before"
				payment := client.Payment{Key: from + rand.Text(), From: from, To: "{0}", Amount: 1}
				if sentAt.After(deadline) {
					phase = "after"
				}
				if sentAt.After(deadline.Add(2 * time.Second)) {
					payment.Amount = 101
				}
				if _, err := connected.Transfer(b.Context(), payment); err != nil && from != "{0}" {
					b.Error(err)
					return
				}
				mutex.Lock()
				latencies[phase] = append(latencies[phase], time.Since(sentAt))
				mutex.Unlock()
			}
		})
	}
	payers.Wait()
	if state, err := connected.GetAccount(b.Context(), "{0}", nil); err != nil || state.Held != 0 {
		b.Errorf("state=%+v error=%v, expected nothing held", state, err)
	}
	for phase, durations := range latencies {
		reportLatencies(b, phase, durations)
	}
}
