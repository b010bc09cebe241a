//go:build faults

package clients

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/valkey-io/valkey-go"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

// manualCluster has its automatic failover paused, so that only the test changes its primary.
type manualCluster struct {
	*devcluster.Cluster
	t *testing.T
}

func startManualCluster(t *testing.T) manualCluster {
	t.Parallel()
	cluster := manualCluster{devtest.Start(t, devcluster.Options{HasNoDelay: true}), t}
	requireNoError(t, cluster.ExecuteUntilDone(t.Context(), adminapi.Request{Kind: adminapi.KindPause, Shard: new(0)}))
	return cluster
}

func (c manualCluster) getPrimaryAddress() string {
	primary, err := c.WaitForPrimary(c.t.Context(), 0)
	requireNoError(c.t, err)
	return primary.Client.Address
}

// switchOver returns once the controller names another primary.
func (c manualCluster) switchOver() {
	ctx := c.t.Context()
	former, err := c.WaitForPrimary(ctx, 0)
	requireNoError(c.t, err)
	requireNoError(c.t, c.ExecuteUntilDone(ctx, adminapi.Request{Kind: adminapi.KindSwitchover, Shard: new(0)}))
	_, err = c.WaitForShard(ctx, 0, func(status adminapi.ShardStatus) bool { return status.Writable && status.Primary != former.ID })
	requireNoError(c.t, err)
}

// watchDroppingConnection fails each WATCH with a timeout until remainingCount is used up.
type watchDroppingConnection struct {
	net.Conn
	remainingCount *atomic.Int32
}

func (c watchDroppingConnection) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("\r\nwatch\r\n")) && c.remainingCount.Add(-1) >= 0 {
		return 0, os.ErrDeadlineExceeded
	}
	return c.Conn.Write(data)
}

func TestWatchOfGoRedisReportsNoFalseSuccessAfterTimeouts(t *testing.T) {
	ctx, cluster := t.Context(), startManualCluster(t)
	for _, testCase := range []struct {
		timeoutCount int32
		isUnnamed    bool
	}{{2, false}, {3, false}, {3, true}} {
		var remainingCount atomic.Int32
		remainingCount.Store(testCase.timeoutCount)
		library := redis.NewClusterClient(&redis.ClusterOptions{
			Addrs: []string{cluster.getPrimaryAddress()}, DisableIdentity: testCase.isUnnamed,
			Dialer: func(ctx context.Context, network, address string) (net.Conn, error) {
				dialed, err := new(net.Dialer).DialContext(ctx, network, address)
				return watchDroppingConnection{dialed, &remainingCount}, err
			},
		})
		defer library.Close()
		requireNoError(t, library.Set(ctx, "key", 1, 0).Err())
		cluster.switchOver()
		hasRun := false
		err := library.Watch(ctx, func(transaction *redis.Tx) error {
			hasRun = true
			_, err := transaction.TxPipelined(ctx, func(batch redis.Pipeliner) error { return batch.Incr(ctx, "key").Err() })
			return err
		}, "key")
		if value := library.Get(ctx, "key").Val(); !hasRun || err != nil || value != "2" {
			t.Errorf("%+v: Watch returned error=%v with has_run=%t and value=%q, expected 2", testCase, err, hasRun, value)
		}
	}
}

func TestWatchOfValkeyGoSucceedsAfterSwitchover(t *testing.T) {
	ctx, cluster := t.Context(), startManualCluster(t)
	library, err := valkey.NewClient(valkey.ClientOption{InitAddress: []string{cluster.getPrimaryAddress()}, DisableCache: true})
	requireNoError(t, err)
	defer library.Close()
	increment := func(c valkey.DedicatedClient) error {
		watchErr := c.Do(ctx, c.B().Watch().Key("key").Build()).Error()
		return errors.Join(watchErr, c.DoMulti(ctx, c.B().Multi().Build(), c.B().Incr().Key("key").Build(), c.B().Exec().Build())[2].Error())
	}
	requireNoError(t, library.Dedicated(increment))
	cluster.switchOver()
	requireNoError(t, library.Dedicated(increment))
}
