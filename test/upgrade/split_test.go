//go:build upgrade

package upgrade

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

func TestGatewayOfPreviousReleaseBlocksSplitAndIsRefusedAfterOne(t *testing.T) {
	t.Parallel()
	const keptKey, movedKey = "b", "a" // Their slots are 3300 and 15495.
	ctx, cancel := context.WithTimeout(t.Context(), scenarioTimeout)
	defer cancel()
	cluster := devtest.Start(t, devcluster.Options{SpareHostCount: 2, HasNoDelay: true, Role: config.RoleReadWrite, Configure: func(cluster *config.Cluster) {
		cluster.Settings.FailureTimeout = 5 * time.Second // An election could make a request time out.
	}})
	startGateway := func() (user *redis.Client, stop func() error) {
		address, gateway := devtest.StartGatewayBinary(t, findRelease(t, previousRelease), cluster.ListClientAddresses()[:5], "--state-dir", t.TempDir())
		user = redis.NewClient(&redis.Options{Addr: address, MaxRetries: -1})
		t.Cleanup(func() { _ = user.Close() })
		return user, gateway.Process.Kill
	}
	expectError := func(action string, err error, expected string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("%s: error=%v, expected %q", action, err, expected)
		}
	}
	user, stop := startGateway()
	requireNoError(t, user.Incr(ctx, movedKey).Err())
	request := adminapi.Request{Kind: adminapi.KindSplitShard, Shard: new(0), Slots: "8192-16383"}
	dryRun, refusal := request, error(nil)
	dryRun.DryRun = true
	waitForRefusal := func(expected bool) {
		wakeup.PollUntil(ctx, func() bool {
			_, refusal = cluster.Admin.Execute(ctx, dryRun, nil)
			return (refusal != nil) == expected
		})
	}
	waitForRefusal(true)
	expectError("split beside the gateway", refusal, "cannot follow a split")

	requireNoError(t, stop())
	waitForRefusal(false)
	requireNoError(t, cluster.ExecuteUntilDone(ctx, request))
	user, _ = startGateway()
	expectError("write of a moved key", user.Incr(ctx, movedKey).Err(), "NOPERM")
	expectError("read of a moved key", user.Get(ctx, movedKey).Err(), "upgrade it")
	expectError("SCAN", user.Scan(ctx, 0, "", 10).Err(), "covers one shard")
	requireNoError(t, user.Incr(ctx, keptKey).Err())

	current := redis.NewClient(&redis.Options{Addr: devtest.StartGateway(t, cluster.ListClientAddresses()[:5])})
	defer current.Close()
	if value, err := current.Get(ctx, movedKey).Result(); value != "1" {
		t.Errorf("value=%q error=%v, expected only the write before the split", value, err)
	}
}
