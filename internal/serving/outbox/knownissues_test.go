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

// Both sides are forced back to before their fork, and are repaired. A second forced failover of the child loses its part of that repair.
func TestRepairOfChildIsRepeatedAfterItsSecondForcedFailover(t *testing.T) {
	c := newCluster(t)
	forceFailovers := c.saveUnsplitShard(1)
	c.expect("TRANSFER {0}p {0}a {1}a 10", "*3 ok @0 @1")
	c.run(time.Second)
	c.split("{1}")
	c.publishSplits()
	forceFailovers()
	c.run(time.Second)
	forceChildFailover := c.saveShard(3)
	c.repairAll([]int{0, 1, 2, 3})
	c.expectBalances(90, 100, 110, 100)
	forceChildFailover()
	c.run(time.Second)
	c.repairAll([]int{0, 1, 2, 3})
	c.expect("TRANSFER {1}q {1}a {2}a 1", "*3 ok @3 @2") // No channel is stopped.
	payer, payee := c.send("GET {0}a"), c.send("GET {1}a")
	knownissuetest.ExpectFailure(t, payer == "90" && payee == "99", "payer=%s payee=%s, expected 90 and 109", payer, payee)
}
