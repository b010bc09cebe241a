package outbox_test

import (
	"strings"
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/serving/command/commandtest"
)

// This test shows a known issue, and is expected to fail. The token of ok is that of the debit, and the settlement follows it.
func TestStateAtTokenOfOKShowsOK(t *testing.T) {
	c := newCluster(t)
	var replica *commandtest.Store
	c.isLost = func(delivery channel.Delivery) bool {
		if len(delivery.Entries) > 0 {
			replica = c.shards[0].store.Clone()
		}
		return false
	}
	arguments := strings.Fields(tags.Replace("HGET {0}p status"))
	c.expect("TRANSFER {0}p {0}a {1}a 1", "*3 ok @0 @1")
	token, err := gtid.Parse(c.send("HGET {0}p gtid"))
	if err != nil || token.Sequence >= replica.Next.Sequence {
		t.Fatalf("the replica lacks the debit at gtid=%s: error=%v", token, err)
	}
	reply := commandtest.ExecuteRead(replica, arguments...)
	knownissuetest.ExpectFailure(t, strings.Contains(reply, "pending"), "reply=%q, expected ok", reply)
}
