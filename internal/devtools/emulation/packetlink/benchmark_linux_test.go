package packetlink

import (
	"cmp"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/cascade/internal/base/datagram"
)

const (
	megabyte       = 1_000_000
	batchInterval  = 4 * time.Millisecond
	bulkBatchSize  = 16 << 10
	warmupDuration = 10 * time.Second
	runDuration    = 15 * time.Second
)

// meter collects the batches that arrive after the warm-up.
type meter struct {
	startsAt time.Time
	mutex    sync.Mutex
	size     int
	delays   []time.Duration
}

// transfer sends a batch every interval, or without a pause if that is zero, until the run ends.
func (m *meter) transfer(sender, receiver net.Conn, batchSize int, interval time.Duration) {
	defer sender.Close()
	defer receiver.Close()
	go func() {
		for batch, dueAt := make([]byte, batchSize), time.Now(); ; dueAt = dueAt.Add(interval) {
			time.Sleep(time.Until(dueAt))
			binary.LittleEndian.PutUint64(batch, uint64(dueAt.UnixNano()))
			if _, err := sender.Write(batch); err != nil {
				return
			}
		}
	}()
	_ = receiver.SetDeadline(m.startsAt.Add(runDuration))
	for batch := make([]byte, batchSize); ; {
		if _, err := io.ReadFull(receiver, batch); err != nil {
			return
		}
		if time.Now().After(m.startsAt) {
			m.mutex.Lock()
			m.size, m.delays = m.size+batchSize, append(m.delays, time.Since(time.Unix(0, int64(binary.LittleEndian.Uint64(batch)))))
			m.mutex.Unlock()
		}
	}
}

// BenchmarkDatagramStreams runs the datagram transport over real sockets and a round trip of 140 ms,
// alone or beside the kernel's CUBIC. It needs root. A rate of zero stands for bulk transfers.
func BenchmarkDatagramStreams(b *testing.B) {
	for _, scenario := range []struct {
		name                         string
		streamCount                  int
		rate, bandwidth, lossPercent float64
		queueMs                      int
		hasTCP                       bool
	}{
		{"peak", 1, 9.5, 50, 0.1, 50, false},
		{"peak_lossy", 1, 9.5, 50, 1, 50, false},
		{"slow", 1, 1, 50, 0.1, 50, false},
		{"catch_up", 1, 0, 50, 0.1, 50, false},
		{"snapshot", 3, 0, 25, 0.1, 50, false},
		{"snapshot_short_queue", 3, 0, 25, 0.1, 5, false},
		{"shared_32", 32, 6.4, 8, 0.1, 50, false},
		{"shared_128", 128, 6.4, 8, 0.1, 50, false},
		{"tcp_live", 32, 6.4, 8, 0, 5, true},
		{"tcp_bulk", 1, 0, 8, 0, 5, true},
	} {
		b.Run(scenario.name, func(b *testing.B) {
			const delay = 70 * time.Millisecond
			link, err := Open(Conditions{
				Delay: delay, LossPercent: scenario.lossPercent, BytesPerSecond: int64(scenario.bandwidth * megabyte), QueueDuration: time.Duration(scenario.queueMs) * time.Millisecond,
			})
			if err != nil {
				b.Skipf("this benchmark needs root and the ip command: %v", err)
			}
			defer link.Close()
			batchSize, interval := bulkBatchSize, time.Duration(0)
			if scenario.rate > 0 {
				batchSize, interval = int(scenario.rate*megabyte*batchInterval.Seconds())/scenario.streamCount, batchInterval
			}
			startsAt := time.Now().Add(warmupDuration)
			streams, tcp := &meter{startsAt: startsAt}, &meter{startsAt: startsAt}
			var transfers sync.WaitGroup
			for index := range scenario.streamCount {
				transfers.Go(func() {
					sender, receiver := connectDatagrams(b, link, uint16(7000+index))
					sender.(*datagram.Conn).SetMinRate(2 * scenario.rate * megabyte / float64(scenario.streamCount))
					streams.transfer(sender, receiver, batchSize, interval)
				})
				time.Sleep(batchInterval + batchInterval/time.Duration(scenario.streamCount))
			}
			if scenario.hasTCP {
				sender, receiver := connectTCP(link)
				tcp.transfer(sender, receiver, bulkBatchSize, 0)
			}
			transfers.Wait()
			b.ReportMetric(float64(streams.size)/megabyte/runDuration.Seconds(), "stream_MB/s")
			b.ReportMetric(float64(tcp.size)/megabyte/runDuration.Seconds(), "tcp_MB/s")
			if slices.Sort(streams.delays); scenario.rate > 0 {
				b.ReportMetric((streams.delays[len(streams.delays)*99/100]-delay).Seconds()*1000, "lag_p99_ms")
			}
		})
	}
}

// createOn returns the result of create in host's namespace. It panics on an error, since any goroutine may call it.
func createOn[Value any](host *Host, create func() (Value, error)) (value Value) {
	if err := host.Run(func() (err error) { value, err = create(); return err }); err != nil {
		panic(err)
	}
	return value
}

func connectDatagrams(b *testing.B, link *Link, port uint16) (sender, receiver net.Conn) {
	address := netip.AddrPortFrom(netip.MustParseAddr(link.Near.GetAddress(0)), port)
	listener := createOn(link.Near, func() (*datagram.Listener, error) { return datagram.Listen(address) })
	b.Cleanup(func() { _ = listener.Close() })
	socket := createOn(link.Far, func() (net.Conn, error) { return datagram.DialUDP(b.Context(), address.String()) })
	receiver, connectErr := datagram.Connect(b.Context(), socket)
	sender, acceptErr := listener.Accept()
	if err := cmp.Or(connectErr, acceptErr); err != nil {
		panic(err)
	}
	return sender, receiver
}

func connectTCP(link *Link) (sender, receiver net.Conn) {
	listener := createOn(link.Near, func() (net.Listener, error) { return net.Listen("tcp", link.Near.GetAddress(0)+":0") })
	defer listener.Close()
	receiver = createOn(link.Far, func() (net.Conn, error) { return net.Dial("tcp", listener.Addr().String()) })
	return createOn(link.Near, listener.Accept), receiver
}
