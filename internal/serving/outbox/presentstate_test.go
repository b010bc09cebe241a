package outbox_test

import (
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command/commandtest"
)

func TestRetryInOtherProtocolVersionShowsOutcomeOfLegs(t *testing.T) {
	c := newCluster(t)
	expectRetry := func(request, expected string) {
		t.Helper()
		connection := &commandtest.Connection{Store: c.shards[0].store, Version: resp.Version3}
		if reply, err := connection.Execute(strings.Fields(tags.Replace(request))...); err != nil || !strings.Contains(reply, expected) {
			t.Errorf("request=%q has reply=%q and error=%v, expected %q", request, reply, err, expected)
		}
	}
	paid, refunded := formatAtomic("paid", "TRANSFER {0}p {0}a {1}a 1"), formatAtomic("refunded", "TRANSFER {0}q {0}a {1}a 1", "TRANSFER {0}r {0}a {1}missing 1")
	c.isLost = dropTo(1)
	for _, request := range []string{paid, refunded} {
		c.expect(request, "*3 pending...")
		expectRetry(request, "pending")
	}
	c.isLost = nil
	c.run(10 * time.Second)
	expectRetry(paid, "-EXECUTED")
	expectRetry(refunded, "-EXECABORT index=1 code=NOACCOUNT")
}
