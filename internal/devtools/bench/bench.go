// Package bench measures a running cluster from the client's side, and then
// checks that the cluster holds exactly what it acknowledged.
//
// Open loads the accounts. Run and Start send load, any number of times. Check
// verifies everything sent so far.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/bench/load"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/hashslot"
)

// Operation is the kind of request that a benchmark sends.
type Operation string

// The operations. All but OperationPayment use AccountCount keys with values
// of ValueSize bytes, chosen uniformly.
const (
	OperationPayment   Operation = "payment"
	OperationGet       Operation = "get"
	OperationSet       Operation = "set"
	OperationTokenRead Operation = "token-read"
)

// Options configures a Bench. Only Client.Addresses or Admin is required.
type Options struct {
	// Client's Addresses default to those in the cluster's status, and its
	// ConnectionCount to 8.
	Client client.Options
	// GatewayAddress, unless empty, is where a stock library sends the payments.
	GatewayAddress string
	// Library defaults to LibraryValkeyGo with a gateway, and else to LibraryCascade.
	Library Library
	// PoolCount is the number of clients of LibraryGoRedis. The default is 50.
	PoolCount int
	// Admin enables token reads on every reader, resource figures, churn, and
	// the comparison of replicas.
	Admin *adminapi.Client
	// Shards defaults to all.
	Shards []int
	// Operation defaults to OperationPayment.
	Operation Operation
	// Seed determines the payments. It defaults to a random one, because a
	// seed that the cluster has seen yields only duplicates.
	Seed uint64
	// AccountCount is per shard. The default is 1,000,000.
	AccountCount int
	// HasCustomerTags gives each account its own hash tag. CrossShardPercent of the payments then go to another of Shards.
	HasCustomerTags   bool
	CrossShardPercent int
	// SplitsShards makes the run split each of Shards, for which it needs Admin and spare hosts.
	SplitsShards bool
	// IsCold selects the workload with declines and old duplicates.
	IsCold bool
	// HasTimeOrderedIDs ends each payment key in a UUIDv7.
	HasTimeOrderedIDs bool
	// HasAccounts pays between accounts, which keep statements, instead of plain balances.
	HasAccounts bool
	// AllowsExpiry accepts a payment whose record has expired if a retry is
	// refused. The tokens of the stored records are then not checked.
	AllowsExpiry bool
	// ValueSize defaults to 100 bytes.
	ValueSize int
	// MaxBatchSize limits the requests that are pipelined together. The
	// default is 128, or fewer for large values. With 1, each connection
	// carries one request at a time.
	MaxBatchSize int
	// CheckInterval makes Check read the record of only every CheckInterval-th
	// payment. The balances still reflect every payment. The default is 1.
	CheckInterval int
	// Log receives progress lines. The default discards them.
	Log io.Writer
}

// NewDevOptions returns the options that reach a dev cluster.
func NewDevOptions(cluster *devcluster.Cluster) Options {
	options := Options{Admin: cluster.Admin, Client: client.Options{Addresses: cluster.ListClientAddresses(), TLS: cluster.NewClientTLS()}}
	if password := cluster.ReadPassword(config.DefaultUser); password != "" {
		options.Client.Username, options.Client.Password = config.DefaultUser, password
	}
	return options
}

// source produces one shard's requests and checks their effects.
type source interface {
	prepare(ctx context.Context) error
	send(ctx context.Context, batch load.Batch) load.Outcome
	// check verifies the first sentCount requests.
	check(ctx context.Context, sentCount uint64) (Check, error)
}

// stream is the load on one shard.
type stream struct {
	shard   int
	hashTag string
	// acknowledgements is nil unless the shard has two streams.
	acknowledgements *acknowledgementLog
	source           source
	generator        *load.Generator
	chains           map[TransactionKind][]*chain
}

// Bench sends load to a cluster and remembers what was acknowledged. Its
// methods must not be called concurrently.
type Bench struct {
	options     Options
	client      *client.Client
	stockClient paymentSender // Nil with LibraryCascade.
	streams     []stream
	customers   *customers  // Nil without HasCustomerTags.
	mismatches  mismatchLog // Of token reads and transactions.

	logMutex sync.Mutex
}

// Open connects to the cluster and sets every account to its opening balance.
func Open(ctx context.Context, options Options) (*Bench, error) {
	if err := options.applyDefaults(ctx); err != nil {
		return nil, err
	}
	clusterClient, err := client.Connect(ctx, options.Client)
	if err != nil {
		return nil, err
	}
	b := &Bench{options: options, client: clusterClient}
	if options.Library != LibraryCascade {
		b.stockClient, err = connectStockClient(&options)
	}
	if err == nil {
		err = b.prepareStreams(ctx)
	}
	if err != nil {
		b.Close()
		return nil, err
	}
	return b, nil
}

// applyDefaults also validates the options.
func (o *Options) applyDefaults(ctx context.Context) error {
	const defaultBatchBytes = 256 << 10
	o.Operation = cmp.Or(o.Operation, OperationPayment)
	o.Seed = cmp.Or(o.Seed, rand.Uint64()>>11) // Exact in a JSON number.
	o.AccountCount = cmp.Or(o.AccountCount, 1_000_000)
	o.ValueSize = cmp.Or(o.ValueSize, 100)
	o.MaxBatchSize = cmp.Or(o.MaxBatchSize, min(128, max(1, defaultBatchBytes/o.ValueSize)))
	o.CheckInterval = cmp.Or(o.CheckInterval, 1)
	o.Client.ConnectionCount = cmp.Or(o.Client.ConnectionCount, 8)
	o.Log = cmp.Or(o.Log, io.Discard)
	o.PoolCount = cmp.Or(o.PoolCount, 50)
	switch {
	case o.Library == LibraryGoRedis:
		o.MaxBatchSize = 1
	case o.GatewayAddress == "":
		o.Library = cmp.Or(o.Library, LibraryCascade)
	case o.Library == LibraryCascade:
		return fmt.Errorf("library=%s does not use gateway=%s", o.Library, o.GatewayAddress)
	default:
		o.Library = cmp.Or(o.Library, LibraryValkeyGo)
	}
	if o.AccountCount < 2 || min(o.ValueSize, o.MaxBatchSize, o.PoolCount, o.CheckInterval) < 1 {
		return fmt.Errorf("accounts=%d must be at least 2, and value_size=%d, batch_size=%d, pools=%d and check_interval=%d positive",
			o.AccountCount, o.ValueSize, o.MaxBatchSize, o.PoolCount, o.CheckInterval)
	}
	if o.SplitsShards && o.Admin == nil {
		return errors.New("a split needs the address of a controller")
	}
	if len(o.Client.Addresses) > 0 {
		return nil
	}
	if o.Admin == nil {
		return errors.New("the address of a node or of a controller is required")
	}
	status, err := o.Admin.GetShardStatus(ctx, 0)
	for _, node := range status.Nodes {
		o.Client.Addresses = append(o.Client.Addresses, node.Address)
	}
	return err
}

func (b *Bench) prepareStreams(ctx context.Context) (err error) {
	allShards := b.client.ListShards()
	if len(b.options.Shards) == 0 {
		b.options.Shards = allShards
	}
	for index, shard := range b.options.Shards {
		if !slices.Contains(allShards, shard) || slices.Contains(b.options.Shards[:index], shard) {
			return fmt.Errorf("shard=%d is repeated or not one of shards=%v", shard, allShards)
		}
	}
	if b.options.HasCustomerTags {
		if b.customers, err = newCustomers(b.client, &b.options); err != nil {
			return err
		}
	}
	for _, shard := range b.options.Shards {
		if err := b.addStreams(ctx, shard); err != nil {
			return err
		}
	}
	start := time.Now()
	if err := b.forEachStream(ctx, func(ctx context.Context, stream stream) error { return stream.source.prepare(ctx) }); err != nil {
		return fmt.Errorf("load keys: %w", err)
	}
	b.logf("loaded %d keys on each of %d shards in %.1f s; seed %d",
		b.options.AccountCount*b.options.getStreamsPerShard(), len(b.options.Shards), time.Since(start).Seconds(), b.options.Seed)
	return nil
}

// addStreams gives each stream one slot, because any two of its accounts may meet in a payment.
func (b *Bench) addStreams(ctx context.Context, shard int) error {
	hashTags, err := b.chooseHashTags(ctx, shard)
	if err != nil {
		return fmt.Errorf("choose a hash tag on shard=%d: %w", shard, err)
	}
	for index, hashTag := range hashTags {
		id := shard + index*hashslot.Count
		seed := load.Hash(b.options.Seed, uint64(id))
		added := stream{shard: shard, hashTag: hashTag, chains: b.newChains(hashTag, seed), generator: &load.Generator{
			Stream:       id,
			MaxBatchSize: b.options.MaxBatchSize,
			// Many shards at the default tick would spend the cores on wake-ups.
			Tick: min(time.Duration(len(b.options.Shards)*len(hashTags))*100*time.Microsecond, 2*time.Millisecond),
		}}
		if added.source, err = b.newSource(hashTag, seed); err != nil {
			return err
		}
		if len(hashTags) > 1 {
			added.acknowledgements = new(acknowledgementLog)
		}
		b.streams = append(b.streams, added)
	}
	return nil
}

// findUnusedHashTag returns a hash tag of shard in which no earlier run has left
// keys, which the payments role could not reset.
func (b *Bench) findUnusedHashTag(ctx context.Context, shard int) (string, error) {
	for number := 0; ; number++ {
		hashTag := "{" + strconv.Itoa(number) + "}"
		if b.client.ShardIndex(hashTag) != shard {
			continue
		}
		reply, _ := b.client.Write(ctx, "SETNX", "bench:"+hashTag, "used")
		if isUnused, err := reply.AsBool(); isUnused || err != nil {
			return hashTag, err
		}
	}
}

func (b *Bench) newSource(hashTag string, seed uint64) (source, error) {
	switch b.options.Operation {
	case OperationPayment:
		payments := newLedger(b.client, hashTag, seed, &b.options)
		if b.stockClient != nil {
			payments.transferBatch = b.stockClient.TransferBatch
		}
		if b.customers != nil {
			b.customers.add(payments)
		}
		return payments, nil
	case OperationGet, OperationSet, OperationTokenRead:
		return newKeyValues(b.client, hashTag, seed, &b.options), nil
	default:
		return nil, fmt.Errorf("operation=%q: expected payment, get, set or token-read", b.options.Operation)
	}
}

// Close closes the connections to the cluster.
func (b *Bench) Close() {
	b.client.Close()
	if b.stockClient != nil {
		b.stockClient.Close()
	}
}

func (b *Bench) findStream(shard int) *stream {
	for index := range b.streams {
		if b.streams[index].shard == shard {
			return &b.streams[index]
		}
	}
	return nil
}

// forEachStream runs task on a few shards at a time, and stops at an error.
func (b *Bench) forEachStream(ctx context.Context, task func(context.Context, stream) error) error {
	const parallelShardCount = 8
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelShardCount)
	for _, stream := range b.streams {
		group.Go(func() error {
			if err := task(ctx, stream); err != nil {
				return fmt.Errorf("shard=%d: %w", stream.shard, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// forEachRange runs task in parallel on the ranges of at most rangeSize that
// make up [0, count), and stops at an error.
func forEachRange(ctx context.Context, count, rangeSize int, task func(ctx context.Context, first, end int) error) error {
	const parallelRangeCount = 32
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelRangeCount)
	for first := 0; first < count && groupCtx.Err() == nil; first += rangeSize {
		group.Go(func() error { return task(groupCtx, first, min(first+rangeSize, count)) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func (b *Bench) logf(format string, arguments ...any) {
	b.logMutex.Lock()
	defer b.logMutex.Unlock()
	_, _ = fmt.Fprintf(b.options.Log, format+"\n", arguments...)
}

// sleepUntil reports whether deadline was reached before ctx ended.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	return wakeup.Sleep(ctx, time.Until(deadline)) && ctx.Err() == nil
}
