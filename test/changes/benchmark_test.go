package changes_test

import (
	"bufio"
	"crypto/rand"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
)

const (
	benchmarkPaymentCount = 1_200_000
	// The live load is three times the peak of 40,000 payments/s.
	benchmarkBatchSize, benchmarkBatchInterval = 600, 5 * time.Millisecond
)

// BenchmarkFeed reads payments with binary memos of 100 bytes from a reader,
// over TLS, through each interface: first while they are sent at 120,000 a
// second, and then again as a backlog.
func BenchmarkFeed(b *testing.B) {
	f := startFixture(b, devcluster.Options{IsSecure: true})
	for name, countChanges := range map[string]func(*testing.B) int{"iterator": f.countByIterator, "resp": f.countByRESP, "command": f.countByCommand} {
		b.Run(name, func(b *testing.B) {
			measureRate := func(unit string) time.Time {
				startedAt := time.Now()
				if count := countChanges(b); count != benchmarkPaymentCount {
					b.Fatalf("read change_count=%d, expected %d", count, benchmarkPaymentCount)
				}
				b.ReportMetric(benchmarkPaymentCount/time.Since(startedAt).Seconds(), unit)
				return time.Now()
			}
			for b.Loop() {
				f.opened = f.write("SETNX", rand.Text(), "")
				sentAt := make(chan time.Time)
				go func() { f.sendLiveLoad(); sentAt <- time.Now() }()
				receivedAt := measureRate("live-payments/s")
				b.ReportMetric(float64(receivedAt.Sub(<-sentAt).Milliseconds()), "final-lag-ms")
				measureRate("backlog-payments/s")
			}
		})
	}
}

func (f *fixture) sendLiveLoad() {
	var senders sync.WaitGroup
	memo, startedAt := make([]byte, 100), time.Now()
	rand.Read(memo)
	for index := range benchmarkPaymentCount / benchmarkBatchSize {
		time.Sleep(time.Until(startedAt.Add(time.Duration(index) * benchmarkBatchInterval)))
		first := int(f.opened.Sequence) + index*benchmarkBatchSize
		senders.Go(func() { f.sendPayments(first, first+benchmarkBatchSize, string(memo)) })
	}
	senders.Wait()
}

func (f *fixture) countByIterator(b *testing.B) (count int) {
	for change, err := range f.client.Changes(b.Context(), 0, client.ChangeOptions{After: &f.opened, Follow: true}) {
		if err != nil {
			b.Fatal(err)
		}
		if count += len(change.Payments); count == benchmarkPaymentCount {
			break
		}
	}
	return count
}

func (f *fixture) countByRESP(b *testing.B) (count int) {
	reader, err := f.Config.FindNode("s0-reader1")
	requireNoError(b, err)
	connection, err := redis.Dial("tcp", reader.Client.Address, redis.DialUseTLS(true), redis.DialTLSConfig(f.NewClientTLS()),
		redis.DialUsername(config.DefaultUser), redis.DialPassword(f.ReadPassword(config.DefaultUser)))
	requireNoError(b, err)
	defer connection.Close()
	for next := f.opened.String(); count < benchmarkPaymentCount; {
		reply, err := redis.Values(connection.Do("CASCADE.CHANGES", 0, "AFTER", next, "BLOCK", 1000))
		requireNoError(b, err)
		var lines []any
		_, err = redis.Scan(reply, &next, nil, &lines)
		requireNoError(b, err)
		count += len(lines)
	}
	return count
}

func (f *fixture) countByCommand(b *testing.B) (count int) {
	command := f.newCommand("--after", f.opened.String(), "--region", "east", "--follow")
	output, err := command.StdoutPipe()
	requireNoError(b, err)
	requireNoError(b, command.Start())
	lines := bufio.NewScanner(output)
	for lines.Buffer(make([]byte, 1<<16), 1<<16); count < benchmarkPaymentCount && lines.Scan(); {
		count++
	}
	requireNoError(b, command.Process.Signal(os.Interrupt))
	requireNoError(b, command.Wait())
	return count
}
