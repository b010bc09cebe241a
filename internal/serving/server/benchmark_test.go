package server

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/serving/executor"
	"example.com/cascade/internal/serving/executor/executortest"
)

// nullNode commits and then forgets every frame at once, and stores the same
// string under every account key. What remains is the cost of the serving path.
type nullNode struct {
	executortest.Engine
	executor  *executor.Executor
	value     []byte
	last      atomic.Uint64
	lastRound uint64
}

func (n *nullNode) Get(key, buffer []byte) ([]byte, bool, error) {
	if bytes.HasPrefix(key, []byte("{a}a")) {
		return append(buffer, n.value...), true, nil
	}
	return buffer, false, nil
}

func (n *nullNode) GetResident(keys [][]byte, visit func(int, []byte, bool)) {
	for index, key := range keys {
		visit(index, n.value, bytes.HasPrefix(key, []byte("{a}a")))
	}
}

func (n *nullNode) AppliedSequence() gtid.Sequence { return gtid.Sequence(n.last.Load()) }

func (n *nullNode) Propose(_ gtid.Epoch, _ gtid.Sequence, count int, _ []byte) error {
	last := gtid.Sequence(n.last.Add(uint64(count)))
	n.executor.Observe(shard.Progress{
		LeaderEpoch: 1, Accepting: true, Last: last, Synced: last, Commit: last, ConfirmedRound: n.lastRound})
	return nil
}

func (n *nullNode) ProposeFork(gtid.Epoch, gtid.Sequence, error) error { return shard.ErrNotPrimary }

func (n *nullNode) ProposeControlFrame(gtid.Epoch, gtid.Sequence) error { return shard.ErrNotPrimary }

func (n *nullNode) ReadPayloads(_, _ gtid.Sequence, _ int) ([][]byte, error) { return nil, nil }

func (n *nullNode) ProposeChecksum(gtid.Epoch, gtid.Sequence) error { return shard.ErrNotPrimary }

func (n *nullNode) RequestConfirmation(epoch gtid.Epoch) (uint64, error) {
	n.lastRound++
	return n.lastRound, n.Propose(epoch, 0, 0, nil)
}

// startNullServer returns the address of a primary whose accounts hold value.
func startNullServer(b *testing.B, value string) string {
	const kindString = "\x01" // The first byte of a stored value is its type.
	node, routes := &nullNode{value: []byte(kindString + value)}, newTestRoutes()
	node.executor = executor.New(executor.Options{Shard: 1, Engine: node, Replicator: node})
	server := New(Options{Shard: 1, AnonymousRole: config.RoleReadWrite, Executor: node.executor, Engine: node, Routes: func() *topology.Routes { return routes }})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil || node.Propose(1, 1, 1, nil) != nil {
		b.Fatal(err)
	}
	startServices(b, node.executor, server, listener)
	return listener.Addr().String()
}

// BenchmarkServe includes the clients, which run in the same process. Each reply
// of a workload has lineCount lines.
func BenchmarkServe(b *testing.B) {
	memo, large := strings.Repeat("m", 100), strings.Repeat("v", 1<<20)
	payment := "TRANSFER {a}p%032d {a}a%d {a}a%d 1 MEMO " + memo
	for _, workload := range []struct {
		name, format, value               string
		lineCount, connectionCount, depth int
	}{
		{"payment/pipelined", payment, "1000000000000", 5, 8, 256},
		{"payment/unpipelined", payment, "1000000000000", 5, 1000, 1},
		{"get/small", "GET {a}a%[2]d", memo, 2, 8, 256},
		{"get/large", "GET {a}a%[2]d", large, 2, 8, 4},
		{"set/small", "SET {a}a%[2]d " + memo, memo, 1, 8, 256},
		{"set/large", "SET {a}a%[2]d " + large, large, 1, 8, 4},
	} {
		b.Run(workload.name, func(b *testing.B) {
			address := startNullServer(b, workload.value)
			var sentCount atomic.Int64
			var ready, clients sync.WaitGroup
			start := make(chan struct{})
			for range workload.connectionCount {
				ready.Add(1)
				clients.Go(func() {
					// The pipelines repeat only after the overlay has forgotten them.
					pipelines := make([][]byte, 1+(16<<20)/(workload.connectionCount*workload.depth*len(workload.format)))
					for index := range pipelines {
						for range workload.depth {
							request := fmt.Sprintf(workload.format, rand.Uint64(), rand.IntN(1e6), 1e6+rand.IntN(1e6))
							pipelines[index] = append(pipelines[index], encodeRequests(request)...)
						}
					}
					socket, err := net.DialTimeout("tcp", address, time.Minute)
					ready.Done()
					<-start
					buffer := make([]byte, 16<<10)
					for index := 0; err == nil && sentCount.Add(int64(workload.depth)) <= int64(b.N); index++ {
						err = exchangePipeline(socket, pipelines[index%len(pipelines)], workload.lineCount*workload.depth, buffer)
					}
					if err != nil {
						b.Error(err)
						return
					}
					socket.Close()
				})
			}
			ready.Wait()
			b.ReportAllocs()
			b.ResetTimer()
			close(start)
			clients.Wait()
		})
	}
}

func exchangePipeline(socket net.Conn, pipeline []byte, lineCount int, buffer []byte) error {
	_, err := socket.Write(pipeline)
	for isFirst := true; err == nil && lineCount > 0; isFirst = false {
		var count int
		count, err = socket.Read(buffer)
		if isFirst && bytes.HasPrefix(buffer[:count], []byte("-")) {
			return fmt.Errorf("unexpected reply %.100q", buffer[:count])
		}
		lineCount -= bytes.Count(buffer[:count], []byte("\n"))
	}
	return err
}
