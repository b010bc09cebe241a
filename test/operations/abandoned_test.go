//go:build faults

package operations

import (
	"slices"
	"testing"

	"example.com/cascade/client"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/config"
)

const returnCommandLine = "force-failover 0 --accept-data-loss --confirm-stopped east"

// loseLaterHistory makes both shards lose the payments lost, and settle later under their numbers. Of shard 0, only the old voters then run.
func (l *twoShardLedger) loseLaterHistory() (lost, later []client.Payment) {
	l.pay(buildPayments(1)...)
	l.run("reconcile") // It waits for the settlements.
	l.stopReplication(0)
	l.stopReplication(1)
	lost, later = buildPayments(2), buildPayments(3)
	l.pay(lost...)
	l.run("reconcile")
	home := l.listNodes(0, "home")
	l.check(l.Kill(slices.Concat(home, l.listNodes(1, "home"))...))
	l.check(l.Heal())
	l.run("force-failover 0 --accept-data-loss --confirm-stopped home")
	l.run("force-failover 1 --accept-data-loss --confirm-stopped home")
	l.run("reconcile --repair")
	l.pay(later...)
	l.run("reconcile")

	l.check(l.Kill(l.listNodes(0, "east")...))
	l.check(l.StartProcesses(home...))
	for _, id := range home {
		l.waitForNode(id, "is fenced", func(status nodeapi.NodeStatus) bool {
			return status.Detail != nodeapi.OpeningDetail && (status.Durable.Election == nil || status.Durable.Election.Origin.Epoch.Generation() > 0)
		})
	}
	l.waitForShard(0, func(status adminapi.ShardStatus) bool { return !status.Writable })
	return lost, later
}

// forgetPayments takes those of payments that payer has made out of the expected balances.
func (l *twoShardLedger) forgetPayments(payments []client.Payment, payer string) {
	for _, payment := range payments {
		if payment.From == payer {
			l.balances[payment.From] += payment.Amount
			l.balances[payment.To] -= payment.Amount
		}
	}
}

func TestSecondForcedFailoverRestoresNoDiscardedPayment(t *testing.T) {
	t.Parallel()
	l := startTwoShardLedger(t, config.PaymentIDsAny)
	lost, _ := l.loseLaterHistory()
	l.expectRefusal(returnCommandLine, "shards=[1] may have lost in their own recoveries")
	l.check(l.StartProcesses(l.listNodes(0, "east")...))
	l.waitForShard(0, func(status adminapi.ShardStatus) bool { return status.Writable })
	l.run("reconcile")
	l.forgetPayments(lost, shardTags[0])
	l.forgetPayments(lost, shardTags[1])
	l.expectBalances()
}

func TestRepairFollowsPayersShardAfterReturnToDiscardedHistory(t *testing.T) {
	t.Parallel()
	l := startTwoShardLedger(t, config.PaymentIDsUUIDv7)
	lost, later := l.loseLaterHistory()
	l.run(returnCommandLine+" --allow-unshared", "--allow-unshared continues all the same")
	l.run("reconcile --repair", "credit to reverse: channel=0->1 key=\""+later[0].Key, "credit to reverse: channel=1->0 key=\""+lost[1].Key)
	l.forgetPayments(later, shardTags[0])
	l.forgetPayments(lost, shardTags[1])
	l.expectBalances()
	l.pay(later[0], lost[1])
	l.run("reconcile")
	l.expectBalances()
}
