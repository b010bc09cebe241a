package outbox_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/split"
)

// The source is forced back to before its fork. The child's voters were confirmed as lost, but return with the frames that the source lacks.
// `cascade reconcile` reports that (TestReconcileFailsUntilUnsharedHistoryIsAccepted), but no repair restores the debit.
func TestMoneyIsConservedIfOnlyTheSourceLosesFramesBeforeItsFork(t *testing.T) {
	c := newCluster(t)
	forceFailover, last := c.saveShard(0), c.shards[0].store.Next
	c.expect("TRANSFER {0}p {0}a {0b}a 10", "*3 ok @0 @0")
	c.split("{0b}")
	c.publishSplits()
	forks := slices.Clone(c.ownerships[0].Forks)
	forks[0].IsImposed, forks[0].Last = true, last
	c.ownerships[0] = split.NewOwnership(0, 1, forks)
	forceFailover()
	c.run(time.Second)
	c.repairAll([]int{0, 1, 2, 3})
	payer, _ := strconv.Atoi(c.send("GET {0}a"))
	payee, _ := strconv.Atoi(c.send("GET {0b}a"))
	knownissuetest.ExpectFailure(t, payer == 100 && payee == 110, "payer=%d payee=%d, expected a sum of 200", payer, payee)
}
