package outbox_test

import (
	"errors"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/control/reconcile"
)

// One history of both shards credits a payment, and another refunds it. The source continues the first, and the destination the second.
func TestRepairOverrulesOutcomeThatAnotherHistoryHasSettled(t *testing.T) {
	c := newCluster(t)
	c.isLost = dropTo(1)
	c.expect("TRANSFER {0}p {0}a {1}late 1", "*2 pending @0")
	loseSettlement, loseCredit := c.saveShard(0), c.saveShard(1)
	settle := func() {
		c.run(15 * time.Second)
		c.expect("TRANSFER {0}q {0}a {1}a 2", "*3 ok @0 @1")
		c.run(time.Second)
		c.expect("TRANSFER {0}r {0}a {1}a 4", "*3 ok @0 @1")
	}
	c.expect("SET {1}late 0", "+OK")
	c.isLost = nil
	settle()
	regainSettlement := c.saveShard(0)
	loseSettlement()
	loseCredit()
	settle()
	regainSettlement()
	c.run(15 * time.Second)
	_, err := c.newReader().AuditChannel(rewoundChannel, c.shards[0].store.Next.Epoch)
	if err == nil {
		c.repair(1)
		c.run(15 * time.Second)
		_, err = c.newReader().AuditChannel(rewoundChannel, c.shards[0].store.Next.Epoch)
	}
	knownissuetest.ExpectFailure(t, errors.Is(err, reconcile.ErrDiverged), "the audit has error=%v", err)
}
