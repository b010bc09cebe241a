//go:build unix

package delivery_test

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/delivery"
	"example.com/cascade/internal/serving/executor"
)

var (
	peerCount       = flag.Int("peer-count", 63, "number of shards with which the measured primary exchanges payments")
	paymentRate     = flag.Int("payment-rate", 40_000, "payments per second that the measured primary debits")
	crossShardShare = flag.Float64("cross-shard-share", 0.8, "share of the payments that leave the shard; as many arrive")
	peerInterval    = flag.Duration("peer-interval", 8*time.Millisecond, "mean time between the deliveries of a peer, which its own 63 channels would determine")
	commitDelay     = flag.Duration("commit-delay", 2*time.Millisecond, "time from the proposal of a frame to its commit")
)

const (
	hubAddressVariable   = "CASCADE_BENCHMARK_HUB_ADDRESS"
	tlsDirectoryVariable = "CASCADE_BENCHMARK_TLS_DIRECTORY"
	accountCount         = 256
)

// BenchmarkChannels measures one primary that has the traffic of a large cluster: it pays, and is paid by, each of
// its peers. Those run in a second process. All have real executors, storage and TLS, but no log, replicas or
// client connections. An operation is one payment that the measured primary debits. Use -benchtime=400000x.
func BenchmarkChannels(b *testing.B) {
	if address := os.Getenv(hubAddressVariable); address != "" {
		runPeers(b, address)
	}
	if b.N == 1 {
		return
	}
	directory := b.TempDir()
	authority, err := network.OpenAuthority(directory, "benchmark")
	requireNoError(b, err)
	requireNoError(b, authority.Issue("hub", []string{"127.0.0.1"}))
	requireNoError(b, authority.Issue("peers", []string{"127.0.0.1"}))
	endpoint, listener := listen(b, directory, "hub")
	peers := exec.CommandContext(b.Context(), os.Args[0], slices.DeleteFunc(slices.Clone(os.Args[1:]), func(argument string) bool { return strings.Contains(argument, "profile") })...)
	peers.Env, peers.Stderr = append(os.Environ(), hubAddressVariable+"="+listener.Addr().String(), tlsDirectoryVariable+"="+directory), os.Stderr
	input, _ := peers.StdinPipe() // These fail only after Start.
	output, _ := peers.StdoutPipe()
	requireNoError(b, peers.Start())
	defer func() { _, _ = input.Close(), peers.Wait() }()
	peersAddress, err := bufio.NewReader(output).ReadString('\n')
	requireNoError(b, err)

	ctx, cancel := context.WithCancel(b.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	routes := topology.NewRoutes(*peerCount + 1)
	var destinations []int
	for index := 1; index <= *peerCount; index++ {
		setPrimary(routes, index, "peers", strings.TrimSpace(peersAddress))
		destinations = append(destinations, index)
	}
	hub := startPrimary(ctx, b, &tasks, 0, routes, endpoint, directory)
	go func() { _ = http.Serve(listener, hub.service) }()
	time.Sleep(2 * time.Second)
	_, _ = io.WriteString(input, "\n")
	hub.sendPayments(destinations, *paymentRate, *crossShardShare, *paymentRate, time.Millisecond)
	time.Sleep(50 * time.Millisecond)

	hub.takeLatencies()
	hub.frameCount.Store(0)
	hub.payloadSize.Store(0)
	b.ReportAllocs()
	b.ResetTimer()
	before := readProcessorTime()
	hub.sendPayments(destinations, *paymentRate, *crossShardShare, b.N, time.Millisecond)
	b.StopTimer()
	b.ReportMetric(float64((readProcessorTime()-before).Nanoseconds())/1000/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(hub.payloadSize.Load())/float64(b.N), "log-B/op")
	b.ReportMetric(float64(hub.frameCount.Load())/b.Elapsed().Seconds(), "frames/s")
	latencies := hub.takeLatencies()
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(hub.failureCount.Load()), "failures")
}

// runPeers exits when its standard input ends.
func runPeers(b *testing.B, hubAddress string) {
	debug.SetGCPercent(800)
	directory := os.Getenv(tlsDirectoryVariable)
	endpoint, listener := listen(b, directory, "peers")
	routes := topology.NewRoutes(*peerCount + 1)
	setPrimary(routes, 0, "hub", hubAddress)
	var peers []*primary
	for index := 1; index <= *peerCount; index++ {
		peers = append(peers, startPrimary(b.Context(), b, new(sync.WaitGroup), index, routes, endpoint, directory))
	}
	go func() {
		_ = http.Serve(listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			destination, _ := strconv.Atoi(request.FormValue("destination"))
			peers[destination-1].service.ServeHTTP(writer, request)
		}))
	}()
	fmt.Println(listener.Addr())
	input := bufio.NewReader(os.Stdin)
	_, _ = input.ReadString('\n')
	for _, peer := range peers {
		if rate := int(float64(*paymentRate) * *crossShardShare / float64(*peerCount)); rate > 0 {
			go peer.sendPayments([]int{0}, rate, 1, 1<<40, *peerInterval)
		}
	}
	_, _ = io.Copy(io.Discard, input)
	os.Exit(0)
}

func requireNoError(b *testing.B, err error) {
	if b.Helper(); err != nil {
		b.Fatal(err)
	}
}

func readProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func listen(b *testing.B, directory, identity string) (*network.Network, net.Listener) {
	endpoint, err := network.New(network.Options{TLSDirectory: directory, Identity: identity, ClusterID: "benchmark", Logger: slog.Default()})
	requireNoError(b, err)
	endpoint.ExpectServers(func(string) []string { return []string{"hub", "peers"} })
	listener, err := endpoint.ListenAdmin("127.0.0.1:0")
	requireNoError(b, err)
	return endpoint, listener
}

func setPrimary(routes *topology.Routes, shardID int, id, address string) {
	route := &routes.Shards[shardID]
	route.Primary, route.Nodes = id, []topology.NodeSpec{{ID: id, Role: shard.RoleVoter, AdminAddress: address}}
}

// primary implements executor.Replicator with a timer.
type primary struct {
	executor *executor.Executor
	service  *delivery.Service
	shardID  int
	// tags holds the hash tags of each shard's accounts.
	tags                                  [][]string
	commits                               chan pendingCommit
	frameCount, payloadSize, failureCount atomic.Int64

	mutex     sync.Mutex
	position  gtid.Position
	progress  shard.Progress
	lastRound uint64
	unapplied []frame.Frame
	latencies []time.Duration
}

type pendingCommit struct {
	at    time.Time
	frame frame.Frame
	round uint64
}

func startPrimary(ctx context.Context, b *testing.B, tasks *sync.WaitGroup, shardID int, routes *topology.Routes, endpoint *network.Network, directory string) *primary {
	memoryBudget, applyInterval := int64(128<<20), 100*time.Millisecond
	if shardID == 0 {
		memoryBudget, applyInterval = 1<<30, 8*time.Millisecond
	}
	engine, err := storage.Open(storage.Options{Directory: fmt.Sprint(directory, "/", shardID), MemoryBudget: memoryBudget})
	requireNoError(b, err)
	p := &primary{shardID: shardID, commits: make(chan pendingCommit, 1<<16), tags: make([][]string, len(routes.Shards))}
	for index := range 2 * accountCount * len(routes.Shards) {
		tag := fmt.Sprintf("{%d}", index)
		owner := routes.Slots.GetKeyOwner(tag)
		p.tags[owner] = append(p.tags[owner], tag)
	}
	clock := shardclock.New(time.Now, time.Time{})
	p.executor = executor.New(executor.Options{
		Shard: shardID, Engine: engine, Replicator: p, ShardClock: clock, GetSlots: func() *hashslot.Map { return routes.Slots },
		OnEntries: func(epoch gtid.Epoch, entries []channel.Queued) { p.service.HandleEntries(epoch, entries) },
	})
	p.service = delivery.New(ctx, delivery.Options{
		ClusterID: "benchmark", Shard: shardID, Executor: p.executor, Clock: clock, GetRoutes: func() *topology.Routes { return routes }, Dial: endpoint.Dial, Logger: slog.Default(),
	})
	p.progress = shard.Progress{FormatVersion: shard.MaxFormatVersion, LeaderEpoch: 1, PrimaryEpoch: 1, LastEpoch: 1, Accepting: true, Readable: true}
	requireNoError(b, p.Propose(1, 1, 1, nil))
	p.executor.Observe(p.progress)
	tasks.Go(func() { _ = p.executor.Run(ctx) })
	tasks.Go(func() { _ = p.service.Run(ctx) })
	tasks.Go(func() { p.commitFrames(ctx) })
	tasks.Go(func() { p.applyFrames(ctx, engine, applyInterval) })
	requireNoError(b, p.executor.ExecuteCall(ctx, command.NewBarrierCall()))
	group, done := newGroup(executor.NewOwnStream()), make(chan struct{})
	for _, tag := range p.tags[shardID] {
		p.addRequest(group, "SET", "a:"+tag, "1000000000")
		p.addRequest(group, "SET", "b:"+tag, "0")
	}
	group.OnComplete = func() { close(done) }
	p.executor.Submit(group)
	<-done
	return p
}

func (p *primary) Propose(epoch gtid.Epoch, _ gtid.Sequence, count int, payload []byte) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	built := frame.Build(p.position, frame.Header{Kind: frame.KindTransactions, Epoch: epoch, Count: count, Time: time.Now()}, payload)
	p.position, p.progress.Last = built.Position(), built.Position().Sequence
	p.frameCount.Add(1)
	p.payloadSize.Add(int64(len(payload)))
	p.commits <- pendingCommit{at: time.Now().Add(*commitDelay), frame: built}
	return nil
}

func (p *primary) RequestConfirmation(gtid.Epoch) (uint64, error) {
	p.lastRound++
	p.commits <- pendingCommit{at: time.Now().Add(*commitDelay), round: p.lastRound}
	return p.lastRound, nil
}

func (*primary) ProposeChecksum(gtid.Epoch, gtid.Sequence) error     { return shard.ErrNotPrimary }
func (*primary) ProposeControlFrame(gtid.Epoch, gtid.Sequence) error { return shard.ErrNotPrimary }
func (*primary) ProposeFork(gtid.Epoch, gtid.Sequence, error) error  { return shard.ErrNotPrimary }

func (*primary) ReadPayloads(_, _ gtid.Sequence, _ int) ([][]byte, error) { return nil, nil }

func (p *primary) commitFrames(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case next := <-p.commits:
			time.Sleep(time.Until(next.at))
			p.mutex.Lock()
			if p.progress.ConfirmedRound = max(p.progress.ConfirmedRound, next.round); next.frame != nil {
				p.progress.Commit, p.unapplied = next.frame.Position().Sequence, append(p.unapplied, next.frame)
			}
			p.executor.Observe(p.progress)
			p.mutex.Unlock()
		}
	}
}

func (p *primary) applyFrames(ctx context.Context, engine *storage.Engine, interval time.Duration) {
	defer func() { _ = engine.Close() }()
	for ; ctx.Err() == nil; time.Sleep(interval) {
		p.mutex.Lock()
		frames := p.unapplied
		p.unapplied = nil
		p.mutex.Unlock()
		if err := engine.Apply(frames); err != nil {
			panic(err)
		}
		p.executor.ObserveApplied()
	}
	time.Sleep(100 * time.Millisecond) // The executor may still be reading.
}

var (
	clientBudget = memorybudget.NewBudget(1 << 40)
	unusedCalls  = sync.Pool{New: func() any { return new(command.Call) }}
)

func newGroup(stream *executor.Stream) *executor.Group {
	group := &executor.Group{Stream: stream}
	group.Memory.Account = clientBudget.NewAccount()
	return group
}

func (p *primary) addRequest(group *executor.Group, arguments ...string) {
	call, _ := unusedCalls.Get().(*command.Call)
	call.Request.Reset()
	for _, argument := range arguments {
		call.AppendArgument([]byte(argument))
	}
	if reply := new(resp.Writer); !new(command.Session).Prepare(call, reply) {
		panic(string(reply.Buffer))
	}
	_, _ = p.executor.Add(group, call) // It accepts every write.
}

// sendPayments is an open loop. It records the latency of each payment that leaves the shard, or of each group if none does.
func (p *primary) sendPayments(destinations []int, rate int, crossShardShare float64, count int, interval time.Duration) {
	stream, memo, startedAt := executor.NewOwnStream(), strings.Repeat("m", 100), time.Now()
	drawTag := func(shardID int) string { return p.tags[shardID][rand.IntN(len(p.tags[shardID]))] }
	for sentCount := 0; sentCount < count; time.Sleep(interval/2 + rand.N(interval)) {
		for dueCount := min(int(time.Since(startedAt).Seconds()*float64(rate)), count); sentCount < dueCount; {
			group, sentAt := newGroup(stream), time.Now()
			for ; sentCount < dueCount && !group.IsFull(); sentCount++ {
				payer, destination := drawTag(p.shardID), p.shardID
				if rand.Float64() < crossShardShare {
					destination = destinations[rand.IntN(len(destinations))]
				}
				p.addRequest(group, "TRANSFER", "p:"+payer+strconv.FormatUint(rand.Uint64(), 16)+strconv.FormatUint(rand.Uint64(), 16), "a:"+payer, "b:"+drawTag(destination), "1", "MEMO", memo)
			}
			group.OnComplete = func() { p.awaitTickets(group, sentAt, crossShardShare == 0) }
			if !p.executor.TryPrefetch(group) {
				p.executor.WaitAndPrefetch(group)
			}
			stream.BeginBurst()
			p.executor.Submit(group)
		}
	}
}

func (p *primary) awaitTickets(group *executor.Group, sentAt time.Time, isLocal bool) {
	group.Memory.Resize(0)
	if p.failureCount.Add(int64(len(group.Failures) + strings.Count(string(group.Replies.Buffer), "\n-"))); isLocal {
		p.recordLatency(sentAt)
	}
	for call := range group.Calls() {
		call.Reset()
		unusedCalls.Put(call)
	}
	for index := range group.Tickets {
		p.service.Await(group.Tickets[index:index+1], func() {
			if ticket := &group.Tickets[index]; !ticket.IsDecided || ticket.Outcome.Reason != 0 {
				p.failureCount.Add(1)
			}
			p.recordLatency(sentAt)
		})
	}
}

func (p *primary) recordLatency(sentAt time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.latencies = append(p.latencies, time.Since(sentAt))
}

func (p *primary) takeLatencies() (latencies []time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	latencies, p.latencies = p.latencies, nil
	return latencies
}
