package outbox_test

import (
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/split"
)

// With --allow-unshared, only the child goes back to before a settled credit from a third shard, which precedes its fork.
func TestRepairRestoresCreditThatOnlyTheChildLacksBeforeItsFork(t *testing.T) {
	c := newCluster(t)
	store, history := c.shards[0].store.Clone(), c.shards[0].history
	c.expect("TRANSFER {1}p {1}a {0}a 5", "*3 ok @1 @0")
	c.split("{0}")
	c.publishSplits()
	fork := *c.ownerships[3].FindFork(3)
	fork.IsImposed, fork.Last = true, store.Next
	c.ownerships[3] = split.NewOwnership(3, 0, []split.Fork{fork})
	c.startEpoch(3, store, history, fork.ChildEpoch.NextGeneration()+1)
	c.repairAll([]int{0, 1, 2, 3})
	c.expect("GET {1}a", "95")
	balance := c.send("GET {0}a")
	knownissuetest.ExpectFailure(t, balance == "100", "the payee has balance=%s, expected 105", balance)
}
