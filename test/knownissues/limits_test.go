//go:build knownissues

package knownissues

import (
	"strings"
	"testing"

	"github.com/gomodule/redigo/redis"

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
