//go:build faults

package clients

import (
	"crypto/rand"
	"strings"
	"testing"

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
		transaction := node.TxPipeline()
		payment := transaction.FCall(ctx, "transfer", []string{"{a}" + rand.Text(), "{a}from", "{a}to"}, 1)
		read := transaction.Get(ctx, "{a}to")
		if _, err = transaction.Exec(ctx); err != nil {
			break
		}
		if balance, _ := read.Int64(); balance != paidCount {
			t.Fatalf("balance=%d, expected %d", balance, paidCount)
		}
		reply, _ := payment.StringSlice()
		token, err := gtid.ParseToken(reply[1])
		requireNoError(t, err)
		if epochs[token.Epoch] = true; paidCount == 1 {
			stopping.Go(func() error { return cluster.Stop(primary.ID) })
		}
	}
	if len(epochs) < 2 || !strings.HasPrefix(err.Error(), "MOVED") {
		t.Errorf("the node answered in epochs=%v until error=%v; expected a successor's epoch too, and then MOVED", epochs, err)
	}
}
