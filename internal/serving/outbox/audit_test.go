package outbox_test

import (
	"testing"
	"time"

	"example.com/cascade/internal/control/reconcile"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/serving/command"
)

// A forced failover keeps a deposed primary's credit, which the lost history has rejected and the source has refunded. The
// destination also lacks a later entry, so the channel stops for lost credits, and only the audit finds the other outcome.
func TestRepairReversesCreditBehindLostCredits(t *testing.T) {
	c, id := newCluster(t), channel.ID{Source: 0, Destination: 1}
	loseCredit := c.saveShard(1)
	c.expect("SET {1}late 0", "+OK")
	c.isReceiptLost = dropTo(1)
	c.expect("TRANSFER {0}p {0}a {1}late 1", "*2 pending @0")
	keepCredit := c.saveShard(1)
	loseCredit()
	c.isReceiptLost = nil
	c.run(5 * time.Second)
	c.expect("TRANSFER {0}p {0}a {1}late 1", "-NOACCOUNT ...")
	c.expect("TRANSFER {0}q {0}a {1}a 2", "*3 ok @0 @1")
	c.run(time.Second)
	keepCredit()
	c.run(11 * time.Second)
	c.expect("TRANSFER {0}r {0}a {1}a 4", "-CHANNEL lost_credits")

	audit := reconcile.NewAudit(id, reconcile.NewCut(id, [3]channel.State{c.readChannels(0), c.readChannels(1), c.readChannels(0)}))
	if err := audit.AddBatches(c.readJournal(0, id, audit.GetUnread().After)); err != nil {
		t.Fatal(err)
	}
	_, loss, err := audit.Finish()
	if loss == nil || err != nil {
		t.Fatalf("loss=%v, error=%v; expected lost credits", loss, err)
	}
	for _, batch := range c.readJournal(0, id, loss.After) {
		c.commitRepair(1, command.NewReplayCall, id, batch)
	}
	c.run(time.Second)
	c.expect("GET {1}late", "0")
	c.expectBalances(98, 100, 102, 100)
	c.expectNothingInTransit()
}
