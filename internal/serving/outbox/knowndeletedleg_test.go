package outbox_test

import (
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
)

// The digest that replaces the record does not say whether the retry was paid or declined.
func TestRepairSkipsRetriedLegWhoseRecordIsDeleted(t *testing.T) {
	c := newCluster(t)
	c.loseGroup()
	c.expect("SET {2}opened 0", "+OK")
	c.expect(lostLegs[2], "*3 ok @0 @0")
	c.expect("DEL {0}l3", ":1")
	c.repair(1)
	c.run(15 * time.Second)
	balance := c.send("GET {0b}a")
	knownissuetest.ExpectFailure(t, balance == "108", "the payee of 4 has balance=%s, expected 104", balance)
}
