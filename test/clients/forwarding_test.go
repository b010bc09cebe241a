//go:build faults

package clients

import (
	"crypto/rand"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/gtid"
)

// The client knows one node, and neither retries nor follows a redirect.
func TestStoppingPrimaryForwardsAndThenRedirects(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), devtest.Start(t, devcluster.Options{IsSecure: true})
	primary, err := cluster.WaitForPrimary(ctx, 0)
	requireNoError(t, err)
	node := redis.NewClient(&redis.Options{
		Addr: primary.Client.Address, TLSConfig: cluster.NewClientTLS(), MaxRetries: -1,
		Username: config.DefaultUser, Password: cluster.ReadPassword(config.DefaultUser)})
	defer node.Close()
	requireNoError(t, node.MSetNX(ctx, "{a}from", 1<<40, "{a}to", 0).Err())

	var stopping errgroup.Group
	defer func() { requireNoError(t, stopping.Wait()) }()
	epochs := map[gtid.Epoch]bool{}
	for paidCount := int64(1); ; paidCount++ {
		var reply []any
		reply, err = node.Do(ctx, "ATOMIC", "{a}", time.Now().UnixMilli(), rand.Text(),
			"DO", 5, "TRANSFER", "{a}"+rand.Text(), "{a}from", "{a}to", 1, "DO", 2, "GET", "{a}to").Slice()
		if err != nil {
			break
		}
		if balance := reply[2].([]any)[1]; balance != strconv.FormatInt(paidCount, 10) {
			t.Fatalf("balance=%v, expected %d", balance, paidCount)
		}
		token, err := gtid.ParseToken(reply[1].(string))
		requireNoError(t, err)
		if epochs[token.Epoch] = true; paidCount == 1 {
			stopping.Go(func() error { return cluster.Stop(primary.ID) })
		}
	}
	if len(epochs) < 2 || !strings.HasPrefix(err.Error(), "MOVED") {
		t.Errorf("the node answered in epochs=%v until error=%v; expected a successor's epoch too, and then MOVED", epochs, err)
	}
}
