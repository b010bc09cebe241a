//go:build knownissues

package knownissues

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
)

// startAccountFixture returns a function that connects one of the accounts to the primary.
func startAccountFixture(t *testing.T, accounts config.Accounts) (f *fixture, connect func(name string) connection) {
	for index := range accounts {
		accounts[index].Role, accounts[index].PasswordSHA256 = config.RoleReadWrite, config.HashPassword("secret")
	}
	f = startConfiguredFixture(t, devcluster.Options{Configure: func(cluster *config.Cluster) { cluster.Security.Users = accounts }})
	address := f.getPrimary().Client.Address
	return f, func(name string) connection {
		return f.dialAddress(address, redis.DialUsername(name), redis.DialPassword("secret"))
	}
}

func TestRateLimitCoversChangeFeed(t *testing.T) {
	const rateLimit, requestCount = 1, 500 // The limit would admit that many only after the scenario's timeout.
	_, connect := startAccountFixture(t, config.Accounts{{Name: config.DefaultUser, RateLimit: rateLimit}})
	countRefusals := func(command string) (refusalCount int) {
		connected := connect(config.DefaultUser)
		for range requestCount {
			if strings.Contains(connected.sendCommand(command), "rate_limit") {
				refusalCount++
			}
		}
		return refusalCount
	}
	if countRefusals("EXISTS key") == 0 {
		t.Fatal("no EXISTS was refused")
	}
	const feedRequest = "CASCADE.CHANGES 0 COUNT 0"
	if reply := connect(config.DefaultUser).sendCommand(feedRequest); !strings.HasPrefix(reply, "[") && !strings.Contains(reply, "rate_limit") {
		t.Fatalf("reply=%q, expected a page of the feed", reply)
	}
	refusalCount := countRefusals(feedRequest)
	expectFailure(t, refusalCount == 0, "refusal_count=%d of request_count=%d at rate_limit=%d", refusalCount, requestCount, rateLimit)
}

// Each pipeline exceeds the socket's buffers, so its rest passes for input that the client has sent without waiting.
func TestClientsThatWaitForLongPipelinesAreNotRefused(t *testing.T) {
	const connectionCount, pipelineLength = 16, 50_000
	f, connect := startAccountFixture(t, config.Accounts{{Name: config.DefaultUser}, {Name: "payroll"}})
	checkout, memo := connect(config.DefaultUser), strings.Repeat("m", 200)
	if reply := checkout.sendCommand("MSET {a}bank 1000000000000 {a}ann 0"); reply != "OK" {
		t.Fatalf("reply=%q, expected OK", reply)
	}
	var refusalCount atomic.Int64
	var senders errgroup.Group
	deadline := time.Now().Add(scenarioTimeout / 2)
	isRunning := func() bool { return refusalCount.Load() == 0 && time.Now().Before(deadline) }
	for sender := range connectionCount {
		connected := connect("payroll")
		senders.Go(func() error {
			for round := 0; isRunning(); round++ {
				for index := range pipelineLength {
					if err := connected.Send("TRANSFER", fmt.Sprint("{a}", sender, ":", round, ":", index), "{a}bank", "{a}ann", 1, "MEMO", memo); err != nil {
						return err
					}
				}
				replies, err := redis.Values(connected.Do(""))
				if err != nil {
					return err
				}
				for _, reply := range replies {
					if refusal, isError := reply.(redis.Error); isError && strings.Contains(string(refusal), "cause=overload") {
						refusalCount.Add(1)
					}
				}
			}
			return nil
		})
	}
	for isRunning() && wakeup.Sleep(f.ctx, pollInterval) {
		checkout.sendCommand("GET {a}ann")
	}
	requireNoError(t, senders.Wait())
	expectFailure(t, refusalCount.Load() > 0, "refusal_count=%d, although each client waited for its pipeline's replies", refusalCount.Load())
}
