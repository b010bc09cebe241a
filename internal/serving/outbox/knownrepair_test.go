package outbox_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/serving/command"
)

// Both shards lose a payment and agree, the payer moves, and a second forced failover brings the credit back.
func TestRepairRestoresDebitOfPayerThatHasMovedSince(t *testing.T) {
	c, id := newCluster(t), channel.ID{Destination: 1}
	loseDebit, loseCredit := c.saveShard(0), c.saveShard(1)
	c.expect("TRANSFER {0}p {0}a {1}a 10", "*3 ok @0 @1")
	regainCredit := c.saveShard(1)
	loseDebit()
	loseCredit()
	c.run(15 * time.Second)
	c.split("{0}")
	c.publishSplits()
	c.run(time.Second)
	regainCredit()
	c.run(15 * time.Second)
	call, err := command.NewRestoreCall(id, c.readJournal(1, id, 0)[0])
	if err != nil {
		t.Fatal(err)
	}
	err = c.shards[0].commit(call).Err
	knownissuetest.ExpectFailure(t, errors.Is(err, command.ErrBatchMismatch), "the restore has error=%v", err)
}

// The source's records expire while the destination's survivors lag by more than the retention.
func TestRepairReplaysCreditWhoseJournalHasExpired(t *testing.T) {
	c := newCluster(t)
	forceFailover := c.saveShard(1)
	c.expect("TRANSFER {0}p {0}a {1}a 10", "*3 ok @0 @1")
	store := c.shards[0].store
	for key := range store.Keys {
		if command.IsReservedKey([]byte(key)) {
			store.ExpireRecord([]byte(key))
		}
	}
	forceFailover()
	c.run(15 * time.Second)
	c.expect("TRANSFER {0}q {0}a {1}a 1", "-CHANNEL lost_credits")
	_, err := new(command.JournalIndex).ReadJournal(store, 0, channel.ID{Destination: 1}, false, 0, math.MaxInt)
	knownissuetest.ExpectFailure(t, errors.Is(err, command.ErrJournalExpired), "the read of the lost entries has error=%v", err)
}
