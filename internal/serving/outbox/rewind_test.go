package outbox_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/cascade/internal/control/reconcile"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/serving/command"
)

var rewoundChannel = channel.ID{Source: 0, Destination: 1}

// newReader reads small pages through one index for each shard, as a node does.
func (c *cluster) newReader() reconcile.Reader {
	indexes := make([]command.JournalIndex, len(c.shards))
	return reconcile.Reader{
		ReadState: func(shard int) (channel.State, error) { return c.readChannels(shard), nil },
		ReadJournal: func(unread reconcile.Range) ([]channel.Batch, error) {
			store := c.shards[unread.GetShard()].store
			return indexes[unread.GetShard()].ReadJournal(store, store.Next.Epoch, unread.ID, unread.IsInbound, unread.After, 1)
		},
	}
}

func (c *cluster) auditRewoundChannel(reader reconcile.Reader) *reconcile.Loss {
	c.Helper()
	result, err := reader.AuditChannel(rewoundChannel, c.shards[0].store.Next.Epoch)
	if err != nil {
		c.Fatal(err)
	}
	return result.Loss
}

func (c *cluster) reverseEntries(reader reconcile.Reader) error {
	return reader.Reverse(rewoundChannel, func(applied channel.Position, kept uint64) (channel.Position, error) {
		result := c.shards[1].commit(command.NewRewindCall(rewoundChannel, applied, kept))
		return result.Receipt.Applied, result.Err
	})
}

// payInBothHistories makes the payments first and second in two histories of both shards. The destination keeps the first, and the source the second.
func (c *cluster) payInBothHistories(first, second []string) {
	pay := func(requests []string) {
		c.run(11 * time.Second)
		for _, request := range requests {
			c.send(request)
		}
		c.run(time.Second)
	}
	loseDebits, loseCredits := c.saveShard(0), c.saveShard(1)
	pay(first)
	keepFirst := c.saveShard(1)
	loseDebits()
	loseCredits()
	pay(second)
	keepFirst()
	c.run(11 * time.Second)
}

func formatPayments(name string, count, amount int) (requests []string) {
	for index := range count {
		requests = append(requests, fmt.Sprintf("TRANSFER {0}%s%d {0}a {1}a %d", name, index, amount))
	}
	return requests
}

func TestRepairReversesEntriesThatSourceHasReplaced(t *testing.T) {
	const retried = "TRANSFER {0}retried {0}a {1}a 20"
	for _, counts := range [][3]int{{0, 1, 1}, {5, 0, 6}, {3, 9, 0}, {9, 4, 4}} {
		sharedCount, lostCount, keptCount := counts[0], counts[1], counts[2]
		c := newCluster(t)
		for _, request := range formatPayments("shared", sharedCount, 1) {
			c.expect(request, "*3 ok ...")
		}
		c.expect("TRANSFER {0}refunded {0}a {1}unknown 1", "-NOACCOUNT ...")
		c.run(time.Second)
		c.payInBothHistories(append(formatPayments("lost", lostCount, 2), retried, "TRANSFER {0}rejected {0}a {1}unknown 1"),
			append(formatPayments("kept", keptCount, 3), "TRANSFER {0}declined {0}a {1}unknown 2", retried))
		reader, applied := c.newReader(), c.readChannels(1).FindInbound(rewoundChannel).Applied
		loss := c.auditRewoundChannel(reader)
		if loss == nil || !loss.IsReversal || loss.GetLoser() != 1 || loss.After != uint64(sharedCount+1) || loss.Count != uint64(lostCount+1) || loss.Amount != uint64(2*lostCount+20) {
			t.Fatalf("counts=%v: loss=%#v, expected the reversal of the first history", counts, loss)
		}
		for range 2 {
			if err := c.reverseEntries(reader); err != nil {
				t.Fatal(err)
			}
		}
		c.expect("GET {1}a", fmt.Sprint(100+sharedCount))
		if loss := c.auditRewoundChannel(reader); loss == nil || loss.Half != reconcile.HalfCredit {
			t.Fatalf("counts=%v: loss=%#v after the reversal, expected lost credits", counts, loss)
		}
		for _, batch := range c.readJournal(0, rewoundChannel, uint64(sharedCount+1)) {
			c.commitRepair(1, command.NewReplayCall, rewoundChannel, batch)
		}
		c.shards[1].commit(command.NewRewindCall(rewoundChannel, applied, 0)) // A late call changes nothing.
		c.run(11 * time.Second)
		if loss, err := reader.FindReversal(rewoundChannel, reconcile.NewCut(rewoundChannel, [3]channel.State{c.readChannels(0), c.readChannels(1), c.readChannels(0)})); loss != nil || err != nil {
			t.Fatalf("counts=%v: loss=%#v and error=%v after the repair", counts, loss, err)
		}
		for after := range uint64(sharedCount + keptCount + 3) {
			page, err := reader.ReadJournal(reconcile.Range{ID: rewoundChannel, IsInbound: true, After: after})
			if expected := c.readJournal(0, rewoundChannel, after)[0].Previous; err != nil || len(page) == 0 || page[0].Previous != expected {
				t.Fatalf("counts=%v: the destination's journal after number=%d has page=%+v and error=%v, expected previous=%+v", counts, after, page, err, expected)
			}
		}
		c.expect(retried, "*3 duplicate ...")
		c.expect("TRANSFER {0}lost0 {0}a {1}a 2", "*3 ok ...")
		c.run(time.Second)
		paid := int64(sharedCount + 3*keptCount + 22)
		c.expectBalances(100-paid, 100, 100+paid, 100)
		c.expectNothingInTransit()
	}
}

// Only the destination of the first leg keeps a credit of the ATOMIC, which the repair therefore completes.
func TestReversedLegIsPaidAgainIfItsGroupIsRestored(t *testing.T) {
	c := newCluster(t)
	request := formatAtomic("legs", "TRANSFER {0}l1 {0}a {2}a 1", "TRANSFER {0}l2 {0}a {1}a 2")
	c.payInBothHistories([]string{request}, formatPayments("kept", 1, 4))
	if err := c.reverseEntries(c.newReader()); err != nil {
		t.Fatal(err)
	}
	c.repairAll([]int{0, 1, 2})
	c.expect(request, "*3 duplicate ...")
	c.expectBalances(93, 100, 106, 101)
	c.expectNothingInTransit()
}

func TestDestinationWithoutRecoveryReversesNothing(t *testing.T) {
	c := newCluster(t)
	c.expect("TRANSFER {0}p {0}a {1}a 1", "*3 ok ...")
	applied := c.readChannels(1).FindInbound(rewoundChannel).Applied
	if err := c.shards[1].commit(command.NewRewindCall(rewoundChannel, applied, 0)).Err; !errors.Is(err, command.ErrBatchMismatch) {
		t.Fatalf("error=%v, expected a refusal", err)
	}
	c.expectBalances(99, 100, 101, 100)
}

// The heir's copy of the end keeps the reversed entry, so it would skip the replayed one under that number, which is for its account.
func TestSourceOfImposedForkReversesNothing(t *testing.T) {
	c := newCluster(t)
	c.expect("SET {g}a 0", "+OK") // Its slot stays with shard 1.
	loseDebits, loseCredits := c.saveShard(0), c.saveShard(1)
	c.expect("TRANSFER {0}lost {0}a {g}a 1", "*3 ok @0 @1")
	keepFirst := c.saveUnsplitShard(1)
	loseDebits()
	loseCredits()
	c.run(11 * time.Second)
	c.expect("TRANSFER {0}kept {0}a {1}a 2", "*3 ok @0 @1")
	c.run(11 * time.Second)
	c.split("{1}")
	c.publishSplits()
	c.run(time.Second)
	keepFirst()
	c.run(11 * time.Second)
	if err := c.reverseEntries(c.newReader()); !errors.Is(err, command.ErrBatchMismatch) {
		c.repairAll([]int{0, 1, 2, 3})
		t.Fatalf("error=%v, and the repair leaves the payee of 2 with balance=%s; expected a refusal", err, c.send("GET {1}a"))
	}
	c.expect("GET {g}a", "1")
}
