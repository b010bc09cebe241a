package bench

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/devtools/bench/load"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
)

// FloodKind is the request that the overloading account sends.
type FloodKind string

// The kinds. Reads and retries name earlier payments, chosen uniformly.
const (
	FloodWrites  FloodKind = "writes"
	FloodReads   FloodKind = "reads"
	FloodRetries FloodKind = "retries"
)

const (
	// floodAccountCount is the number of payers, and of payees.
	floodAccountCount = 10_000
	// floodWindow is the number of requests in flight in a closed loop, over all connections.
	floodWindow       = 16_384
	maxFloodBatchSize = 128
	// An open loop writes once per floodWriteInterval, over all connections, and at most once per millisecond on each.
	floodWriteInterval = 20 * time.Microsecond
	// floodReplyTimeout bounds the wait for the last replies.
	floodReplyTimeout = time.Minute
)

// flood sends requests of one account on plain sockets, and repeats none. A library would cost more than the node that it overloads.
type flood struct {
	hashTag     string
	connections []*floodConnection
	// paymentCount numbers the payments. The first oldCount have been acknowledged.
	paymentCount atomic.Uint64
	oldCount     uint64
	// paidCount counts the acknowledged payments, each of which has moved an amount of 1.
	paidCount atomic.Int64
}

type floodConnection struct {
	socket net.Conn
	reader *resp.Reader
}

// floodCounts is the outcome of one call of flood.run. served counts only the replies that arrived within its duration.
type floodCounts struct {
	sent, served, refused, failed atomic.Int64
	lastError                     atomic.Pointer[string]
}

func (f *flood) connect(ctx context.Context, address string, tlsConfig *tls.Config, overload *Overload) error {
	dial := new(net.Dialer).DialContext
	if tlsConfig != nil {
		dial = (&tls.Dialer{Config: tlsConfig}).DialContext
	}
	for range overload.ConnectionCount {
		socket, err := dial(ctx, "tcp", address)
		if err != nil {
			return err
		}
		connection := &floodConnection{socket, resp.NewReader(socket)}
		if f.connections = append(f.connections, connection); overload.Password == "" {
			continue
		}
		var request resp.Writer
		writeCommand(&request, "AUTH", overload.User, overload.Password)
		_, writeErr := socket.Write(request.Buffer)
		reply, readErr := connection.reader.ReadReply(nil)
		if err := cmp.Or(writeErr, readErr); err != nil || reply[0] == '-' {
			return errors.Join(fmt.Errorf("authenticate user=%s: reply=%q", overload.User, reply), err)
		}
	}
	return nil
}

func writeCommand(request *resp.Writer, arguments ...string) {
	request.WriteArray(len(arguments))
	for _, argument := range arguments {
		request.WriteBulkString(argument)
	}
}

func (f *flood) close() {
	for _, connection := range f.connections {
		_ = connection.socket.Close() // Nothing can be done about an error.
	}
}

// appendKey appends prefix, the hash tag and number.
func (f *flood) appendKey(buffer []byte, prefix string, number uint64) []byte {
	return strconv.AppendUint(append(append(buffer, prefix...), f.hashTag...), number, 10)
}

// writeRequest adds one request of kind. random chooses the old payment of a read or a retry.
func (f *flood) writeRequest(request *resp.Writer, kind FloodKind, random uint64) {
	var key [64]byte
	var index uint64
	if kind == FloodWrites {
		index = f.paymentCount.Add(1) - 1
	} else {
		index = random % f.oldCount
	}
	id := load.Hash(index, 0)
	if kind == FloodReads {
		request.WriteArray(2)
		request.WriteBulkString("HGETALL")
		request.WriteBulk(f.appendKey(key[:0], "p:", id))
		return
	}
	request.WriteArray(5)
	request.WriteBulkString("TRANSFER")
	request.WriteBulk(f.appendKey(key[:0], "p:", id))
	request.WriteBulk(f.appendKey(key[:0], "payer:", id%floodAccountCount))
	request.WriteBulk(f.appendKey(key[:0], "payee:", id/floodAccountCount%floodAccountCount))
	request.WriteBulkString("1")
}

// run sends requests for duration, at rate per second or with rate 0 in a closed loop, and waits for their replies.
func (f *flood) run(ctx context.Context, kind FloodKind, rate float64, duration time.Duration) (*floodCounts, error) {
	group, ctx := errgroup.WithContext(ctx)
	counts, start, connectionCount := new(floodCounts), time.Now(), len(f.connections)
	end, interval := start.Add(duration), max(time.Millisecond, time.Duration(connectionCount)*floodWriteInterval)
	closedBatchSize := min(maxFloodBatchSize, max(1, floodWindow/connectionCount))
	for index, connection := range f.connections {
		// batches has the size of each write. Its capacity bounds those in flight, beside the one whose replies are being read.
		batches := make(chan int, max(1, floodWindow/connectionCount/closedBatchSize-1))
		if rate > 0 {
			batches = make(chan int, int(duration/interval)+int(rate*duration.Seconds())/connectionCount/maxFloodBatchSize+2)
		}
		group.Go(func() error { return f.readReplies(connection, kind, batches, end, counts) })
		group.Go(func() error {
			defer close(batches)
			defer context.AfterFunc(ctx, func() { _ = connection.socket.SetWriteDeadline(time.Now()) })()
			if err := connection.socket.SetDeadline(end.Add(floodReplyTimeout)); err != nil {
				return err
			}
			var request resp.Writer
			wakeup.Sleep(ctx, interval*time.Duration(index)/time.Duration(connectionCount))
			for sentCount := 0; time.Now().Before(end); {
				size := closedBatchSize
				if rate > 0 {
					size = min(maxFloodBatchSize, int(time.Since(start).Seconds()*rate)/connectionCount-sentCount)
				}
				select {
				case batches <- size:
				case <-ctx.Done():
					return ctx.Err()
				}
				request.Buffer = request.Buffer[:0]
				for offset := range size {
					f.writeRequest(&request, kind, load.Hash(uint64(start.UnixNano())+uint64(index), uint64(sentCount+offset)))
				}
				if _, err := connection.socket.Write(request.Buffer); err != nil {
					return err
				}
				counts.sent.Add(int64(size))
				if sentCount += size; rate > 0 && size < maxFloodBatchSize {
					time.Sleep(interval)
				}
			}
			return nil
		})
	}
	return counts, group.Wait()
}

func (f *flood) readReplies(connection *floodConnection, kind FloodKind, batches <-chan int, end time.Time, counts *floodCounts) (err error) {
	expected := []byte(map[FloodKind]string{FloodWrites: "ok\r\n", FloodRetries: "duplicate\r\n", FloodReads: "\r\npayer:"}[kind])
	var reply []byte
	for batchSize := range batches {
		var servedCount, refusedCount int64
		for range batchSize {
			if reply, err = connection.reader.ReadReply(reply[:0]); err != nil {
				return err
			}
			switch {
			case reply[0] != '-' && bytes.Contains(reply, expected):
				servedCount++
			case reply[0] != '-':
				return fmt.Errorf("%w: one of the %s has reply=%q, expected %q in it", ErrMismatch, kind, reply, expected)
			case errorcode.IsOverload(string(reply[1:min(len(reply), 32)])):
				refusedCount++
			default:
				counts.failed.Add(1)
				counts.lastError.Store(new(string(bytes.TrimSpace(reply[1:]))))
			}
		}
		if counts.refused.Add(refusedCount); time.Now().Before(end) {
			counts.served.Add(servedCount)
		}
		if kind == FloodWrites {
			f.paidCount.Add(servedCount)
		}
	}
	return nil
}
