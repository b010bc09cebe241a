//go:build faults

package backup_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/client"
	"example.com/cascade/internal/control/reconcile"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shardclock"
)

// advanceShardClock restarts the nodes of a shard with steady clocks that are ahead, which they then stamp frames with.
func (s *source) advanceShardClock(shardID int, lead time.Duration) {
	var ids []string
	for _, node := range s.Config.Nodes {
		if node.Shard == shardID {
			ids = append(ids, node.ID)
		}
	}
	requireNoError(s.t, s.Kill(ids...))
	for _, node := range s.Config.Nodes {
		if layout := (datadir.Layout{FS: vfs.Default, Path: node.DataDirectory}); node.Shard == shardID {
			requireNoError(s.t, layout.WriteMetadata(datadir.ClockFile, shardclock.Reading{Steady: time.Now().Add(lead)}))
		}
	}
	requireNoError(s.t, s.StartProcesses(ids...))
	_, err := s.WaitForPrimary(s.t.Context(), shardID)
	requireNoError(s.t, err)
}

func parseChannelChecks(t *testing.T, output []byte) []reconcile.ChannelCheck {
	var report struct{ Channels []reconcile.ChannelCheck }
	requireNoError(t, json.Unmarshal(output, &report))
	return report.Channels
}

// By their own clocks, the payee's shard would have seconds of credits that precede their debits.
func TestRestoreToOneInstantConservesMoneyBetweenShards(t *testing.T) {
	const openingBalance, payerCount, roundCount = 100_000, 4, 100
	s := startSource(t, 2)
	tags := []string{"{b}", "{a}"}
	for shardID, tag := range tags {
		if owner := hashslot.NewEvenMap(2).GetKeyOwner(tag); owner != shardID {
			t.Fatalf("tag=%s belongs to shard=%d, expected %d", tag, owner, shardID)
		}
		reply, token := s.client.Write(t.Context(), "SET", tag+"account", fmt.Sprint(openingBalance), "NX")
		requireNoError(t, reply.Error())
		s.waitUntilApplied(token)
	}
	s.backUp()
	s.advanceShardClock(0, 10*time.Second)

	// Even payers pay 1 from shard 0 to shard 1, and odd ones pay 2 back.
	newPayment := func(payer, round int) client.Payment {
		from, to := tags[payer%2], tags[1-payer%2]
		return client.Payment{Key: fmt.Sprint(from, payer, ":", round), From: from + "account", To: to + "account", Amount: int64(1 + payer%2)}
	}
	var receipts [payerCount][roundCount]client.Receipt
	pay := func(connected *client.Client, payer, round int) (receipt client.Receipt) {
		var err error
		for attempt := 0; attempt == 0 || err != nil && attempt < 20; attempt++ {
			receipt, err = connected.Transfer(t.Context(), newPayment(payer, round))
		}
		if err != nil {
			t.Errorf("payment=%+v: %v", newPayment(payer, round), err)
		}
		return receipt
	}
	payAll := func(connected *client.Client) {
		var payers sync.WaitGroup
		for payer := range payerCount {
			payers.Go(func() {
				for round := range roundCount {
					receipts[payer][round] = pay(connected, payer, round)
				}
			})
		}
		payers.Wait()
	}
	payAll(s.client)
	// The target is a debit, so that its credit is in transit.
	target, early, late := receipts[0][roundCount/2].Token, receipts[0][0].Token, receipts[1][roundCount-1].Token
	directory := s.prepareDestination()
	waitUntil(t, "the archive of each shard has passed the target's time", func() bool {
		s.backUp()
		_, err := runCommand(t, "restore", "--from", s.location, "--dir", directory, "--gtid", target.String(), "--dry-run")
		return err == nil
	})
	s.Close()

	_, output := s.restore(s.prepareDestination(), "--gtid", early.String(), "--gtid", late.String(), "--node", "s0-voter1,s1-voter1")
	if checks := parseChannelChecks(t, output); len(checks) != 2 || checks[0].Lost != reconcile.HalfDebit {
		t.Errorf("a restore to two instants has channels=%+v, expected lost debits on the first of two", checks)
	}
	_, output = s.restore(directory, "--gtid", target.String())
	checks := parseChannelChecks(t, output)
	if len(checks) == 0 || checks[0].UnsettledCount == 0 || slices.ContainsFunc(checks, func(check reconcile.ChannelCheck) bool { return check.Lost != "" }) {
		t.Fatalf("a restore to one instant has channels=%+v, expected payments in transit and none lost", checks)
	}

	restored := connect(t, devtest.Start(t, devcluster.Options{Directory: directory}))
	getBalance := func(shardID int) int64 {
		balance, _ := restored.Read(t.Context(), "GET", tags[shardID]+"account").AsInt64() // An error gives 0, which fails each check.
		return balance
	}
	waitUntil(t, "the restored cluster had finished its payments without their clients", func() bool {
		status, _ := restored.Read(t.Context(), "HGET", newPayment(0, roundCount/2).Key, "status").ToString()
		return status == "ok" && getBalance(0)+getBalance(1) == 2*openingBalance
	})
	requireCommand(t, "reconcile", "--dir", directory)
	payAll(restored)
	if kept, left := receipts[0][roundCount/2], receipts[0][roundCount/2+1]; !kept.Duplicate || left.Duplicate {
		t.Errorf("the retries of the target and its successor got %+v and %+v, expected only the first to be a duplicate", kept, left)
	}
	if moved := int64(payerCount / 2 * roundCount); getBalance(0) != openingBalance+moved || getBalance(1) != openingBalance-moved {
		t.Errorf("balances=%d and %d, expected that each payment has moved its amount once", getBalance(0), getBalance(1))
	}
}
