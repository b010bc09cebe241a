//go:build faults

package clients

import (
	"fmt"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
)

// The outage outlasts the 5 s after which go-redis sends a request again.
func TestLongOutageRepeatsAndRevivesNoWrite(t *testing.T) {
	t.Parallel()
	const outageDuration, abandonedCount = 6 * time.Second, 10
	cluster, ctx := devtest.Start(t, devcluster.Options{Role: config.RoleReadWrite}), t.Context()
	address := devtest.StartGateway(t, cluster.ListClientAddresses())
	stock := redis.NewClient(&redis.Options{Addr: address})
	defer stock.Close()
	requireNoError(t, stock.HSet(ctx, "points", "total", 0).Err())
	primary, err := cluster.WaitForPrimary(ctx, 0)
	requireNoError(t, err)
	var otherVoters []string
	for _, node := range cluster.Config.Nodes {
		if node.Role == shard.RoleVoter && node.ID != primary.ID {
			otherVoters = append(otherVoters, node.ID)
		}
	}

	requireNoError(t, cluster.Pause(otherVoters...))
	outageEnd := time.After(outageDuration)
	var requests errgroup.Group
	requests.Go(func() error {
		t.Logf("in the outage: %v", stock.HIncrBy(ctx, "points", "total", 100))
		return nil
	})
	time.Sleep(outageDuration / 2)
	for index := range abandonedCount {
		socket, err := net.Dial("tcp", address)
		requireNoError(t, err)
		fmt.Fprintf(socket, "SET abandoned%d 1\r\n", index)
		time.AfterFunc(200*time.Millisecond, func() { socket.Close() })
	}
	<-outageEnd
	requireNoError(t, cluster.Resume(otherVoters...))
	requireNoError(t, requests.Wait())
	requireNoError(t, cluster.WaitUntilHealthy(ctx))

	if total, err := stock.HGet(ctx, "points", "total").Int(); err != nil || total > 100 {
		t.Errorf("total=%d error=%v after one HINCRBY of 100", total, err)
	}
	for index := range abandonedCount {
		if count, err := stock.Exists(ctx, "abandoned"+strconv.Itoa(index)).Result(); err != nil || count != 0 {
			t.Errorf("the write of disconnected client=%d has key_count=%d error=%v, expected none", index, count, err)
		}
	}
}

// go-redis writes a whole pipeline before it reads, and sends it again after a timeout.
func TestPipelineBeyondSocketBuffersExecutesOnce(t *testing.T) {
	t.Parallel()
	const requestCount, valueSize = 10_000, 3000
	cluster, ctx := devtest.Start(t, devcluster.Options{Role: config.RoleReadWrite}), t.Context()
	stock := redis.NewClient(&redis.Options{Addr: devtest.StartGateway(t, cluster.ListClientAddresses())})
	defer stock.Close()
	pipeline := stock.Pipeline()
	for range requestCount {
		pipeline.Incr(ctx, "counter")
		pipeline.Echo(ctx, make([]byte, valueSize))
	}
	_, pipelineErr := pipeline.Exec(ctx)
	if count, err := stock.Get(ctx, "counter").Int(); pipelineErr != nil || err != nil || count != requestCount {
		t.Errorf("counter=%d error=%v pipeline_error=%v, expected %d", count, err, pipelineErr, requestCount)
	}
}
