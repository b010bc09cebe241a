//go:build faults

package clients

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
)

// incrementInBatch raises key from value by length, with a read after each step. A
// reply differs if any request is lost, repeated or reordered.
func incrementInBatch(ctx context.Context, batch redis.Pipeliner, key string, value, length int) error {
	for range length {
		batch.Do(ctx, "INCR", key)
		batch.Do(ctx, "GET", key)
	}
	results, err := batch.Exec(ctx)
	for index := 0; err == nil && index < len(results); index++ {
		if actual, _ := results[index].(*redis.Cmd).Int(); actual != value+1+index/2 {
			err = fmt.Errorf("%v at index=%d, expected %d", results[index], index, value+1+index/2)
		}
	}
	return err
}

// switchOver returns once another voter has been promoted and the shard is healthy. It reads the
// successor's event, because a stall of the host can elect the former primary again before status shows the successor.
func switchOver(ctx context.Context, t *testing.T, cluster *devcluster.Cluster) {
	t.Helper()
	before, err := cluster.WaitForShard(ctx, 0, func(status adminapi.ShardStatus) bool { return status.Writable })
	requireNoError(t, err)
	requireNoError(t, cluster.ExecuteUntilDone(ctx, adminapi.Request{Kind: adminapi.KindSwitchover, Shard: new(0)}))
	promotions := adminapi.EventFilter{Kinds: []string{string(shard.EventSwitchover), string(shard.EventFailover)}}
	_, err = cluster.WaitForShard(ctx, 0, func(adminapi.ShardStatus) bool {
		events, err := cluster.Admin.ListEvents(ctx, promotions)
		return err == nil && slices.ContainsFunc(events, func(event adminapi.Event) bool { return event.Actor != before.Primary && event.Epoch > before.Epoch })
	})
	requireNoError(t, errors.Join(err, cluster.WaitUntilHealthy(ctx)))
}

func TestGatewayExecutesOnceAndInOrderThroughFailovers(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Options{Role: config.RoleReadWrite})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	// Without retries, a lost connection is an error too.
	stock := redis.NewClient(&redis.Options{Addr: devtest.StartGateway(t, cluster.ListClientAddresses()), MaxRetries: -1})
	defer stock.Close()
	var isStopping atomic.Bool
	var clients errgroup.Group
	for name, increment := range map[string]func(key string, value, length int) error{
		"pipeline": func(key string, value, length int) error {
			return incrementInBatch(ctx, stock.Pipeline(), key, value, length)
		},
		"transaction": func(key string, value, length int) error {
			return incrementInBatch(ctx, stock.TxPipeline(), key, value, length)
		},
		"watch": func(key string, value, length int) (err error) {
			for err = redis.TxFailedErr; errors.Is(err, redis.TxFailedErr); {
				err = stock.Watch(ctx, func(tx *redis.Tx) error { return incrementInBatch(ctx, tx.TxPipeline(), key, value, length) }, key)
			}
			return err
		},
	} {
		for _, length := range []int{1, 2, 10, 1000} {
			clients.Go(func() (err error) {
				for value := 0; err == nil && !isStopping.Load(); value += length {
					err = increment(name+strconv.Itoa(length), value, length)
				}
				return err
			})
		}
	}

	switchOver(ctx, t, cluster)
	for _, inject := range []func(primaryID string) error{
		func(primaryID string) error { return cluster.Kill(primaryID) },
		func(primaryID string) error { return cluster.Pause(primaryID) },
		func(primaryID string) error { return cluster.Partition([]string{primaryID}, nil) },
	} {
		primary, err := cluster.WaitForPrimary(ctx, 0)
		requireNoError(t, errors.Join(err, inject(primary.ID)))
		_, err = cluster.WaitForShard(ctx, 0, func(status adminapi.ShardStatus) bool { return status.Primary != "" && status.Primary != primary.ID })
		requireNoError(t, errors.Join(err, cluster.StartProcesses(primary.ID), cluster.Resume(primary.ID), cluster.Heal(), cluster.WaitUntilHealthy(ctx)))
	}
	isStopping.Store(true)
	requireNoError(t, clients.Wait())
}
