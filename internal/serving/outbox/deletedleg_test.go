package outbox_test

import (
	"slices"
	"testing"
	"time"
)

func TestRepairSkipsRetriedLegWhoseRecordIsDeleted(t *testing.T) {
	c := newCluster(t)
	c.loseGroup()
	c.expect("SET {2}opened 0", "+OK")
	c.expect(lostLegs[2], "*3 ok @0 @0")
	c.expect("DEL {0}l3", ":1")
	c.repair(1)
	c.run(15 * time.Second)
	c.expectBalances(93, 104, 101, 100)
	c.expect("GET {2}opened", "2")
	c.expectNothingInTransit()
	if warnings := c.listWarnings(0); !slices.Equal(warnings.Skipped, []string{tags.Replace("{0}l3")}) || len(warnings.Unrecorded) > 0 {
		t.Fatalf("warnings=%+v, expected only the skipped leg l3", warnings)
	}
}

// The digest here replaces an unrelated payment, and the destination proves that the leg was credited.
func TestRepairDebitsCreditedLegWhoseKeyHasDigest(t *testing.T) {
	c := newCluster(t)
	c.loseGroup()
	c.expect("SET {2}opened 0", "+OK")
	c.expect("TRANSFER {0}l1 {0}a {0b}a 1000", "-INSUFFICIENT...")
	c.expect("DEL {0}l1", ":1")
	c.repair(1)
	c.run(15 * time.Second)
	c.expectBalances(93, 104, 101, 100)
	c.expectNothingInTransit()
	if warnings := c.listWarnings(0); !slices.Equal(warnings.Unrecorded, []string{tags.Replace("{0}l1")}) || len(warnings.Skipped) > 0 {
		t.Fatalf("warnings=%+v, expected only the unrecorded leg l1", warnings)
	}
}
