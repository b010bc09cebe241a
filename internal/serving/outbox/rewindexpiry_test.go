package outbox_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/serving/command"
)

// prepareJournalExpiry returns a function that removes the journal records that the shard index has now.
func (c *cluster) prepareJournalExpiry(index int) (expireJournal func()) {
	var keys []string
	for key := range c.shards[index].store.Keys {
		if command.IsReservedKey([]byte(key)) {
			keys = append(keys, key)
		}
	}
	return func() {
		for _, key := range keys {
			c.shards[index].store.ExpireRecord([]byte(key))
		}
	}
}

// One batch of the destination has two entries that both ends share, and one that differs. The source has a batch for each entry.
func TestRewindNeedsSourceJournalOfItsOldestBatch(t *testing.T) {
	for _, isSharedEntryExpired := range []bool{true, false} {
		t.Run(fmt.Sprint("is_shared_entry_expired=", isSharedEntryExpired), func(t *testing.T) {
			c := newCluster(t)
			c.expect("TRANSFER {0}old {0}a {1}a 1", "*3 ok ...")
			c.run(time.Second)
			expireSource, expireDestination := c.prepareJournalExpiry(0), c.prepareJournalExpiry(1)
			c.isLost = dropTo(1)
			c.expect("TRANSFER {0}shared1 {0}a {1}a 2", "*2 pending @0")
			if isSharedEntryExpired {
				expireSource = c.prepareJournalExpiry(0)
			}
			c.expect("TRANSFER {0}shared2 {0}a {1}a 4", "*2 pending @0")
			loseDebit, loseCredits := c.saveShard(0), c.saveShard(1)
			c.expect("TRANSFER {0}lost {0}a {1}a 8", "*2 pending @0")
			c.isLost = nil
			c.run(11 * time.Second)
			if batches := c.readJournal(1, rewoundChannel, 1); len(batches) != 1 || batches[0].GetEnd().Number != 4 {
				t.Fatalf("batches=%+v, expected one with the entries 2 to 4", batches)
			}
			keepLostCredit := c.saveShard(1)
			loseDebit()
			loseCredits()
			c.run(11 * time.Second)
			c.expect("TRANSFER {0}kept {0}a {1}a 16", "*3 ok ...")
			c.run(time.Second)
			keepLostCredit()
			c.run(11 * time.Second)
			expireSource()
			expireDestination()

			err := c.reverseEntries(c.newReader())
			if isSharedEntryExpired {
				c.expectBalances(77, 100, 115, 100)
				if !errors.Is(err, channel.ErrJournalExpired) {
					t.Fatalf("error=%v, expected a refusal", err)
				}
				return
			}
			if err != nil {
				t.Fatal(err)
			}
			for _, batch := range c.readJournal(0, rewoundChannel, 1) {
				c.commitRepair(1, command.NewReplayCall, rewoundChannel, batch)
			}
			c.run(11 * time.Second)
			c.expectBalances(77, 100, 123, 100)
			c.expectNothingInTransit()
		})
	}
}
