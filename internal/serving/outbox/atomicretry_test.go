package outbox_test

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/command"
)

// listLegShapes returns a group, a lone leg, and legs within the shard. The first leg of each pays account.
func listLegShapes(account string) []string {
	return []string{
		formatAtomic("legs", "TRANSFER {0}l1 {0}a {1}"+account+" 1", "TRANSFER {0}l2 {0}a {2}a 2"),
		formatAtomic("legs", "TRANSFER {0}l1 {0}a {1}"+account+" 3"),
		formatAtomic("legs", "TRANSFER {0}l1 {0}a {0b}"+account+" 1", "TRANSFER {0}l2 {0}a {0b}a 2"),
	}
}

func TestRetryOfPaidAtomicOutlastsRecordOfLeg(t *testing.T) {
	for _, request := range listLegShapes("a") {
		c := newCluster(t)
		reply := c.send(request)
		for _, key := range []string{"{0}l1", "{0}l2"} {
			c.send("DEL " + key)
			c.expect(request, "*3 ok ...")
			c.expect(request, reply)
		}
		c.expect("GET {0}a", "97")
	}
}

func TestRetryOfAtomicWithoutRecordsIsPendingUntilItsOutcome(t *testing.T) {
	for _, request := range listLegShapes("a")[:2] {
		c := newCluster(t)
		c.isLost = dropTo(1)
		c.debit("%s", request)
		c.send("DEL {0}l1 {0}l2")
		c.expect(request, "*3 pending ...")
		c.isLost = nil
		c.run(15 * time.Second)
		c.expect(request, "*3 ok ...")
	}
}

func TestRetryOfRefundedAtomicWithoutRecordsIsNeverOK(t *testing.T) {
	for _, request := range listLegShapes("unknown")[:2] {
		c := newCluster(t)
		c.expect(request, "-EXECABORT index=0 code=NOACCOUNT ...")
		c.send("DEL {0}l1 {0}l2")
		c.expect(request, "-EXECABORT index=0 code=NOACCOUNT ...")
		for key := range c.shards[0].store.Keys {
			if command.IsReservedKey([]byte(key)) {
				c.shards[0].store.Keys[key] = []byte(writeset.ExpiredValue)
			}
		}
		c.expect(request, "-EXECABORT index=0 code=EXPIRED ...")
		c.expect("GET {0}a", "100")
	}
}
