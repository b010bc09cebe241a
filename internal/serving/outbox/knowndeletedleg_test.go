package outbox_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
)

// A record with a time-ordered id expires without a digest, so nothing shows that there was a retry.
func TestRepairSkipsRetriedLegWhoseTimedRecordHasExpired(t *testing.T) {
	const key = "{0}018f0000-0000-7000-8000-000000000000"
	c := newCluster(t)
	leg := strings.Replace(lostLegs[2], "{0}l3", key, 1)
	loseDebits := c.saveShard(0)
	c.expect(formatAtomic("legs", lostLegs[0], leg), "*3 ok ...")
	loseDebits()
	c.run(2 * time.Second)
	c.expect(leg, "*3 ok @0 @0")
	store := c.shards[0].store
	delete(store.Keys, tags.Replace(key))
	store.TimeHorizon = math.MaxInt64
	c.repair(1)
	c.run(15 * time.Second)
	balance := c.send("GET {0b}a")
	knownissuetest.ExpectFailure(t, balance == "108", "the payee of 4 has balance=%s, expected 104", balance)
}
