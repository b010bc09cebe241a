//go:build faults

package clients

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/serving/gateway"
	"example.com/cascade/internal/serving/routing"
)

// lossySocket fails in place of some replies to INCR, after the node has executed it.
type lossySocket struct {
	net.Conn
	hasIncrement atomic.Bool
	lostCount    *atomic.Int64
}

func (s *lossySocket) Write(data []byte) (int, error) {
	s.hasIncrement.Store(strings.Contains(string(data), "incr"))
	return s.Conn.Write(data)
}

func (s *lossySocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	// The first MOVED of a connection follows the replies to the last writes that the source has executed.
	if s.hasIncrement.Load() && (rand.N(50) == 0 || strings.Contains(string(buffer[:count]), "-MOVED")) {
		s.lostCount.Add(1)
		return 0, errors.New("the test has dropped a reply")
	}
	return count, err
}

func startLossyGateway(t *testing.T, cluster *devcluster.Cluster, lostCount *atomic.Int64) string {
	nodes := routing.NewCluster(&routing.Dialer{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return &lossySocket{Conn: socket, lostCount: lostCount}, err
	}}, cluster.ListClientAddresses()[:5], routing.Identity{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	stopped := make(chan error)
	go func() {
		stopped <- gateway.Serve(t.Context(), listener, gateway.Options{Cluster: nodes, RequestTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler)})
	}()
	t.Cleanup(func() {
		requireNoError(t, <-stopped)
		nodes.Close()
	})
	return listener.Addr().String()
}

// incrementInOrder pipelines two INCR of each key, and requires each reply to be the key's next value.
func incrementInOrder(ctx context.Context, pipeline redis.Pipeliner, keys []string, roundIndex int64) error {
	var increments []*redis.IntCmd
	for _, key := range slices.Concat(keys, keys) {
		increments = append(increments, pipeline.Incr(ctx, key))
	}
	if _, err := pipeline.Exec(ctx); err != nil {
		return err
	}
	for index, increment := range increments {
		if expected := 2*roundIndex + 1 + int64(index/len(keys)); increment.Val() != expected {
			return fmt.Errorf("%v, expected %d", increment, expected)
		}
	}
	return nil
}

// scanPrimary reads one page on a new connection, on which no write has been refused.
func scanPrimary(ctx context.Context, cluster *devcluster.Cluster, shard int, cursor uint64) (keys []string, next uint64, err error) {
	primary, err := cluster.WaitForPrimary(ctx, shard)
	if err != nil {
		return nil, 0, err
	}
	connection := redis.NewClient(&redis.Options{Addr: primary.Client.Address, ReadTimeout: time.Minute})
	defer connection.Close()
	return connection.Scan(ctx, cursor, "", 20).Result()
}

func TestClientsFollowSplits(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Options{SpareHostCount: 3, Role: config.RoleReadWrite, Configure: func(cluster *config.Cluster) {
		cluster.Settings.FailureTimeout = 5 * time.Second // A direct library may get errors of its own from an election.
	}})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	var lostCount atomic.Int64
	proxied := redis.NewClient(&redis.Options{Addr: startLossyGateway(t, cluster, &lostCount), MaxRetries: -1, ReadTimeout: time.Minute})
	defer proxied.Close()
	stock := redis.NewClusterClient(&redis.ClusterOptions{Addrs: cluster.ListClientAddresses()[:5], ReadTimeout: time.Minute, MaxRedirects: 16})
	defer stock.Close()
	direct, err := client.Connect(ctx, client.Options{Addresses: cluster.ListClientAddresses()[:5], Region: "east"})
	requireNoError(t, err)
	defer direct.Close()

	var allKeys []string
	createKeys := func(prefix string) (keys []string) {
		for index := range 16 {
			keys = append(keys, fmt.Sprint(prefix, ":", index))
		}
		allKeys = append(allKeys, keys...)
		return keys
	}
	rounds := map[string]func(roundIndex int64) error{}
	for index := range 4 {
		keys := createKeys(fmt.Sprint("gateway", index))
		rounds[keys[0]] = func(roundIndex int64) error { return incrementInOrder(ctx, proxied.Pipeline(), keys, roundIndex) }
	}
	stockKeys, directKeys, tokens := createKeys("stock"), createKeys("direct"), map[string]client.Token{}
	rounds["stock"] = func(roundIndex int64) error {
		return stock.Set(ctx, stockKeys[roundIndex%int64(len(stockKeys))], roundIndex, 0).Err()
	}
	rounds["direct"] = func(roundIndex int64) error {
		key, expected := directKeys[roundIndex%int64(len(directKeys))], roundIndex/int64(len(directKeys))
		if token, isWritten := tokens[key]; isWritten { // It may be from before a split.
			if actual, err := direct.ReadAfter(ctx, token, "GET", key).AsInt64(); actual != expected && !errors.Is(err, client.ErrStale) {
				return fmt.Errorf("read after token=%s: value=%d error=%w, expected %d", token, actual, err, expected)
			}
		}
		reply, token := direct.Write(ctx, "INCR", key)
		if actual, err := reply.AsInt64(); actual != expected+1 {
			return fmt.Errorf("write: value=%d error=%w, expected %d", actual, err, expected+1)
		}
		tokens[key] = token
		return nil
	}

	var isStopping atomic.Bool
	writers, writing := errgroup.WithContext(ctx)
	roundCounts := map[string]*atomic.Int64{}
	for name, runRound := range rounds {
		roundCount := new(atomic.Int64)
		roundCounts[name] = roundCount
		writers.Go(func() error {
			for ; !isStopping.Load(); roundCount.Add(1) {
				if err := runRound(roundCount.Load()); err != nil {
					return fmt.Errorf("writer=%s: %w", name, err)
				}
			}
			return nil
		})
	}
	waitForRounds := func() {
		for _, roundCount := range roundCounts {
			minCount := roundCount.Load() + int64(len(directKeys))
			wakeup.PollUntil(writing, func() bool { return roundCount.Load() >= minCount })
		}
	}
	waitForRounds()
	_, cursor, err := scanPrimary(ctx, cluster, 0, 0)
	requireNoError(t, errors.Join(err, proxied.Scan(ctx, 0, "", 5).Err()))
	for _, request := range []adminapi.Request{{Shard: new(0), Slots: "4000-12000"}, {Shard: new(1), Slots: "4000-6000,9000-10000"}} {
		request.Kind = adminapi.KindSplitShard
		requireNoError(t, cluster.ExecuteUntilDone(ctx, request))
		waitForRounds()
	}
	isStopping.Store(true)
	requireNoError(t, writers.Wait())
	if shards := direct.ListShards(); !slices.Equal(shards, []int{0, 1, 2}) || lostCount.Load() == 0 {
		t.Errorf("shards=%v lost_count=%d, expected three shards and some lost replies", shards, lostCount.Load())
	}

	if _, _, err := scanPrimary(ctx, cluster, 0, cursor); err == nil || !strings.Contains(err.Error(), "split during the scan") {
		t.Errorf("SCAN with a cursor from before the split: error=%v", err)
	}
	if err := proxied.Scan(ctx, 0, "", 5).Err(); err == nil || !strings.Contains(err.Error(), "covers one shard") {
		t.Errorf("SCAN through the gateway: error=%v", err)
	}
	var actual []string
	for _, shard := range direct.ListShards() {
		for cursor, isFirst := uint64(0), true; isFirst || cursor != 0; isFirst = false {
			var keys []string
			keys, cursor, err = scanPrimary(ctx, cluster, shard, cursor)
			requireNoError(t, err)
			actual = append(actual, keys...)
		}
	}
	if slices.Sort(actual); !slices.Equal(actual, slices.Sorted(slices.Values(allKeys))) {
		t.Errorf("the primaries have listed keys=%v, expected each of key_count=%d once", actual, len(allKeys))
	}
}
