//go:build faults

package clients

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

// max_connections is 20 for each gateway, as the default is for 1,000. Each client holds a watch, and alternates range reads and payments.
func TestPooledClientsOfGatewaysDoNotFillThePrimary(t *testing.T) {
	const gatewayCount, clientsPerGateway, roundCount = 4, 80, 10
	t.Parallel()
	ctx, cluster := t.Context(), devtest.Start(t, devcluster.Options{Role: config.RoleReadWrite, Configure: func(cluster *config.Cluster) {
		// An election for another cause would abort the watches.
		cluster.Settings.MaxConnections, cluster.Settings.FailureTimeout = 20*gatewayCount, 5*time.Second
	}})
	var clients errgroup.Group
	for range gatewayCount {
		pool := redis.NewClient(&redis.Options{Addr: devtest.StartGateway(t, cluster.ListClientAddresses()), PoolSize: clientsPerGateway, MaxRetries: -1})
		defer pool.Close()
		requireNoError(t, pool.MSetNX(ctx, "{a}from", 1<<40, "{a}to", 0).Err())
		for range clientsPerGateway {
			key := "{a}" + rand.Text()
			clients.Go(func() error {
				return pool.Watch(ctx, func(watching *redis.Tx) error {
					_, err := watching.TxPipelined(ctx, func(transaction redis.Pipeliner) error {
						for index := range roundCount {
							if err := watching.ZRange(ctx, "{a}set", 0, -1).Err(); err != nil {
								return err
							}
							if err := watching.FCall(ctx, "transfer", []string{fmt.Sprint(key, ":", index), "{a}from", "{a}to"}, 1).Err(); err != nil {
								return err
							}
						}
						return transaction.Incr(ctx, key).Err()
					})
					return err
				}, key)
			})
		}
	}
	requireNoError(t, clients.Wait())
}
