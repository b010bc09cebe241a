package checker

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/hashslot"
)

const (
	// DefaultRate is the default of Options.Rate.
	DefaultRate = 1000

	routedClientCount  = 4
	routedInterval     = 5 * time.Millisecond
	routedTimeout      = 2 * time.Second
	counterClientCount = 2
	counterInterval    = 10 * time.Millisecond
	// An attached client outlasts a pause or partition, and keeps sending during
	// it, so that a deposed primary finds requests from after the failover.
	attachedInterval        = 50 * time.Millisecond
	attachedTimeout         = time.Minute
	maxAttachedPendingCount = 1024
	// A relayed client outlasts the timeout of a gateway or a forwarding node.
	relayedTimeout   = 10 * time.Second
	abandonTimeout   = 15 * time.Millisecond
	pipelineInterval = time.Second
	pipelineDepth    = 100
	chunkSize        = 4096
	pollInterval     = 10 * time.Millisecond
)

// Node names one node of the shard and its RESP address.
type Node struct{ ID, Address string }

// Options configures a Recorder.
type Options struct {
	Shard, ShardCount int
	// SlotsByShard, unless nil, replaces the even shares of ShardCount as the slots from which each shard's keys are chosen.
	SlotsByShard map[int]hashslot.Ranges
	// FollowsSplits lets a split move the keys to a new shard, whose nodes need not be in Nodes.
	FollowsSplits bool
	// HasSpareNodes says that Nodes also lists the nodes of that new shard.
	HasSpareNodes bool
	// Nodes lists every node of the shard.
	Nodes []Node
	// TLS, Username and Password are optional.
	TLS                *tls.Config
	Username, Password string
	// Seed chooses the operations. Their interleaving is not reproducible.
	Seed uint64
	// Rate is the number of operations per second for the primary. Each node
	// gets another 120 per second from its attached clients, and the primary 200 on the counters.
	Rate int
	// MemoSize is the size of each payment's memo in bytes.
	MemoSize int
	// HasStockClients adds clients that allow forwarding, and go-redis cluster clients.
	HasStockClients bool
	// Gateways holds the addresses of gateways without TLS, each of which gets further clients.
	Gateways []string
	// PayeeShards, unless empty, adds payments between slots to accounts of these shards. They need format version 5, and no expiry.
	PayeeShards []int
	// PaymentRetention is the least age at which a payment may expire, or 0 if none may.
	PaymentRetention time.Duration
}

func (o Options) listSlots(shard int) hashslot.Ranges {
	if o.SlotsByShard != nil || o.ShardCount < 1 {
		return o.SlotsByShard[shard]
	}
	return hashslot.NewEvenMap(o.ShardCount).ListRanges(shard)
}

// drawHashTag returns a new hash tag, with its braces, in the slots of shard.
func (o Options) drawHashTag(shard int) string {
	for slots := o.listSlots(shard); ; {
		if tag := "{check-" + strings.ToLower(rand.Text()[:10]) + "}"; slots.Contains(hashslot.Compute([]byte(tag))) {
			return tag
		}
	}
}

// Recorder sends load to one shard and records it. It is safe for concurrent use.
type Recorder struct {
	options         Options
	workload        *workload
	stopClients     context.CancelFunc
	clients         sync.WaitGroup
	consumers       []*consumer
	connectionCount atomic.Int64

	mutex  sync.Mutex
	record Record
	// chunks holds the operations that record lacks so far. Growing one slice
	// instead would stall every client for long enough to look like a write gap.
	chunks [][]Operation
}

// StartRecorder creates accounts under a new hash tag and starts the load, which
// runs until StopLoad or Finish. ctx bounds only the start.
func StartRecorder(ctx context.Context, options Options) (*Recorder, error) {
	if len(options.Nodes) == 0 || len(options.listSlots(options.Shard)) == 0 || options.Rate < 0 || options.MemoSize < 0 {
		return nil, fmt.Errorf("record shard=%d of shard_count=%d with node_count=%d rate=%d memo_size=%d: expected an existing shard and no negative value",
			options.Shard, options.ShardCount, len(options.Nodes), options.Rate, options.MemoSize)
	}
	r := &Recorder{
		options:  options,
		workload: newWorkload(options),
		record: Record{
			Version: formatVersion, Shard: options.Shard, Seed: options.Seed, StartedAt: time.Now(),
			Gateways: options.Gateways, PaymentRetention: options.PaymentRetention, FollowsSplits: options.FollowsSplits,
		},
	}
	r.consumers = r.newConsumers()
	if err := r.createAccounts(ctx); err != nil {
		return nil, fmt.Errorf("create accounts in shard=%d: %w", options.Shard, err)
	}
	var crossShard *crossShardLoad
	if len(options.PayeeShards) > 0 && r.workload.hasAtomic && !r.workload.hasExpiry {
		crossShard = newCrossShardLoad(r)
		if err := crossShard.openAccounts(ctx); err != nil {
			return nil, fmt.Errorf("create the payees of shard=%d: %w", options.Shard, err)
		}
		r.record.CrossShard = crossShard.record
	}
	r.record.Load.Start = r.Elapsed()
	ctx, r.stopClients = context.WithCancel(context.WithoutCancel(ctx))
	for _, client := range append(r.newClients(), r.newRelayedClients()...) {
		r.clients.Go(func() { client.run(ctx) })
	}
	for name, library := range r.newLibraries() {
		r.clients.Go(func() { r.runLibrary(ctx, name, library) })
	}
	if crossShard != nil {
		for _, library := range r.newLibraries() {
			r.clients.Go(func() { crossShard.run(ctx, library) })
		}
	}
	for _, consumer := range r.consumers {
		r.clients.Go(func() { consumer.run(ctx, maxSequence) })
	}
	return r, nil
}

func (r *Recorder) newClients() (clients []*client) {
	rate := cmp.Or(r.options.Rate, DefaultRate)
	batchSize := max(1, int(float64(rate)*routedInterval.Seconds())/routedClientCount)
	for index := range routedClientCount {
		clients = append(clients, &client{
			recorder: r, mix: primaryMix, nodes: r.options.Nodes, nodeIndex: index % len(r.options.Nodes), replyTimeout: routedTimeout,
			interval:  time.Duration(batchSize*routedClientCount) * time.Second / time.Duration(rate),
			batchSize: batchSize, maxPendingCount: 16 * batchSize,
		})
	}
	for range counterClientCount {
		clients = append(clients, &client{recorder: r, mix: counterMix, nodes: r.options.Nodes, replyTimeout: routedTimeout, interval: counterInterval, batchSize: 1, maxPendingCount: 16})
	}
	// Reads have their own connections, because a refused write refuses the requests behind it.
	// So do token reads: the reads behind them wait until a fault has ended, which would hide staleness.
	// One client sends only writes that cannot be declined, so that a series of declines is no write gap.
	for index := range r.options.Nodes {
		for _, mix := range [][]Kind{writeMix, {KindSetRegister}, readMix, replicaMix, tokenMix, counterMix} {
			clients = append(clients, &client{
				recorder: r, mix: mix, nodes: r.options.Nodes, nodeIndex: index, isAttached: true, replyTimeout: attachedTimeout,
				interval: attachedInterval, batchSize: 1, maxPendingCount: maxAttachedPendingCount,
			})
		}
	}
	return clients
}

// newRelayedClients returns the clients whose requests a gateway or a former primary may repeat.
func (r *Recorder) newRelayedClients() (clients []*client) {
	addClients := func(route Route, nodes ...Node) {
		// A gateway's writes wait for the reads before them, so the second client has none. WATCH ends forwarding.
		for _, c := range []*client{
			{mix: slices.Concat(relayedWriteMix, readMix), interval: counterInterval, batchSize: 1},
			{mix: relayedWriteMix, interval: counterInterval, batchSize: 2},
			{mix: slices.Concat(relayedWriteMix, readMix), interval: pipelineInterval, batchSize: pipelineDepth},
			{mix: slices.Concat(relayedWriteMix, counterMix), interval: counterInterval, batchSize: 1},
		} {
			c.recorder, c.route, c.nodes, c.isAttached = r, route, nodes, route == RouteGateway
			c.replyTimeout, c.maxPendingCount = relayedTimeout, 2*pipelineDepth
			clients = append(clients, c)
		}
	}
	if r.options.HasStockClients {
		addClients(RouteForwarded, r.options.Nodes...)
	}
	for _, address := range r.options.Gateways {
		gateway := Node{ID: address, Address: address}
		addClients(RouteGateway, gateway)
		clients = append(clients, &client{
			recorder: r, route: RouteAbandoned, mix: []Kind{KindTransfer}, nodes: []Node{gateway}, isAttached: true,
			replyTimeout: abandonTimeout, interval: attachedInterval, batchSize: 1, maxPendingCount: 1,
		})
	}
	return clients
}

// Elapsed returns the current time on the record's clock.
func (r *Recorder) Elapsed() time.Duration { return time.Since(r.record.StartedAt) }

func (r *Recorder) addOperation(operation Operation) {
	r.workload.observeOutcome(&operation)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.chunks) == 0 || len(r.chunks[len(r.chunks)-1]) == chunkSize {
		r.chunks = append(r.chunks, nil)
	}
	chunk := &r.chunks[len(r.chunks)-1]
	*chunk = append(*chunk, operation)
}

// MarkOutage runs during, and records that the rule could not be met meanwhile (P4).
func (r *Recorder) MarkOutage(during func()) { r.markInterval(&r.record.Outages, during) }

// MarkReparent runs during, and records that a re-parent was in progress meanwhile (P5).
func (r *Recorder) MarkReparent(during func()) { r.markInterval(&r.record.Reparents, during) }

func (r *Recorder) markInterval(intervals *[]Interval, during func()) {
	start := r.Elapsed()
	during()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*intervals = append(*intervals, Interval{start, r.Elapsed()})
}

// ListOperations returns the operations that have finished so far. The caller must not modify them.
func (r *Recorder) ListOperations() []Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.Operations, r.chunks = append(r.record.Operations, slices.Concat(r.chunks...)...), nil
	return slices.Clip(r.record.Operations)
}

// WaitForOperation returns the first operation that starts after the call and that isExpected accepts.
func (r *Recorder) WaitForOperation(ctx context.Context, isExpected func(Operation) bool) (Operation, error) {
	start, seenCount := r.Elapsed(), len(r.ListOperations())
	for wakeup.Sleep(ctx, pollInterval) {
		for _, operation := range r.ListOperations()[seenCount:] {
			if seenCount++; operation.Start >= start && isExpected(operation) {
				return operation, nil
			}
		}
	}
	return Operation{}, fmt.Errorf("wait for an operation from %v to %v: %w", start, r.Elapsed(), context.Cause(ctx))
}

// StopLoad ends the load and waits for the clients. It may be called more than once.
func (r *Recorder) StopLoad() {
	r.mutex.Lock()
	r.record.Load.End = cmp.Or(r.record.Load.End, r.Elapsed())
	r.mutex.Unlock()
	r.stopClients()
	r.clients.Wait()
}

// GetAccountKey returns the key of an account that every replica read includes.
func (r *Recorder) GetAccountKey() string { return r.workload.formatKey(accountSpace, 0) }
