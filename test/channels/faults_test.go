//go:build faults

package channels

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/devtools/devcluster"
)

const (
	shardCount           = 3
	accountCountPerShard = 4
	openingBalance       = 1_000_000
)

// ledger is the balances that follow from the replies alone.
type ledger struct {
	mutex    sync.Mutex
	balances map[string]int
	// requests holds each request with whether it has paid.
	requests  map[string]bool
	paidCount atomic.Int64
}

type leg struct {
	to     string
	amount int
}

// pay sends a payment of up to three legs until it is decided. One leg in twenty has an unknown payee.
func (l *ledger) pay(h *harness, tags []string, id string, random *rand.Rand) {
	payer, isPayable := tags[random.IntN(len(tags))], true
	var legs []leg
	var commands []string
	for len(legs) < max(1, random.IntN(6)-2) {
		next := leg{tags[random.IntN(len(tags))] + "account", 1 + random.IntN(9)}
		if next.to == payer+"account" {
			continue
		}
		if random.IntN(20) == 0 {
			next.to, isPayable = next.to+"unknown", false
		}
		legs = append(legs, next)
		commands = append(commands, fmt.Sprintf("TRANSFER %s%s-%d %saccount %s %d", payer, id, len(legs), payer, next.to, next.amount))
	}
	request := commands[0]
	if len(legs) > 1 {
		request = fmt.Sprintf("ATOMIC %s %d %s DO 5 %s", payer, time.Now().UnixMilli(), id, strings.Join(commands, " DO 5 "))
	}
	if reply := h.sendUntilDecided(request); isPaid(reply) != isPayable || !isPayable && !strings.Contains(reply, "NOACCOUNT") {
		h.Errorf("%s: reply=%q, expected is_paid=%t", request, reply, isPayable)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.requests[request] = isPayable; isPayable {
		l.paidCount.Add(1)
		for _, paid := range legs {
			l.balances[payer+"account"] -= paid.amount
			l.balances[paid.to] += paid.amount
		}
	}
}

func isPaid(reply string) bool {
	return strings.HasPrefix(reply, "[ok") || strings.HasPrefix(reply, "[duplicate")
}

func TestEveryDebitIsCreditedOrRefundedOnceThroughFailovers(t *testing.T) {
	t.Parallel()
	h := startHarness(t, devcluster.Options{ShardCount: shardCount, IsSecure: true})
	l, waitForPayments, stopPayers := startPayers(h)
	defer stopPayers()
	partition := func(ids ...string) error { return h.Partition(ids, nil) }
	for _, fault := range []struct{ inject, undo func(...string) error }{
		{h.Kill, h.StartProcesses}, {h.PowerLoss, h.StartProcesses}, {h.Pause, h.Resume}, {partition, h.Heal},
	} {
		for _, shards := range [][]int{{0}, {1, 2}} {
			var primaries []string
			for _, shard := range shards {
				primaries = append(primaries, h.getPrimary(shard))
			}
			waitForPayments()
			h.check(fault.inject(primaries...))
			waitForPayments()
			h.check(fault.undo(primaries...))
			h.check(h.WaitUntilHealthy(h.ctx))
		}
	}
	h.run("switchover 1")
	waitForPayments()
	h.check(h.PowerLoss(devcluster.TargetNodes))
	h.check(h.StartProcesses(devcluster.TargetNodes))
	waitForPayments()
	stopPayers()

	for shard := range shardCount {
		h.waitForChannels(shard, isSettled)
	}
	l.checkOutcomes(h)
}

// startPayers opens the accounts, and pays between them on 32 connections.
func startPayers(h *harness) (l *ledger, waitForPayments, stopPayers func()) {
	l = &ledger{balances: map[string]int{}, requests: map[string]bool{}}
	var tags []string
	for index := range shardCount * accountCountPerShard {
		tag := h.getTag(index%shardCount, index/shardCount)
		h.expect(fmt.Sprintf("SETNX %saccount %d", tag, openingBalance), "0", "1")
		tags, l.balances[tag+"account"] = append(tags, tag), openingBalance
	}
	var payers sync.WaitGroup
	var isStopping atomic.Bool
	stopPayers = func() {
		isStopping.Store(true)
		payers.Wait()
	}
	for payer := range 32 {
		payers.Go(func() {
			random := rand.New(rand.NewPCG(uint64(payer), 0))
			for count := 0; !isStopping.Load() && h.ctx.Err() == nil; count++ {
				l.pay(h, tags, fmt.Sprintf("p%d-%d", payer, count), random)
			}
		})
	}
	waitForPayments = func() {
		for target := l.paidCount.Load() + 300; l.paidCount.Load() < target; {
			if !wakeup.Sleep(h.ctx, 10*time.Millisecond) {
				h.Fatalf("payments have stopped at paid_count=%d", l.paidCount.Load())
			}
		}
	}
	return l, waitForPayments, stopPayers
}

// checkOutcomes repeats some requests, and compares every balance.
func (l *ledger) checkOutcomes(h *harness) {
	checkedCount := 0
	for request, hasPaid := range l.requests {
		if reply := h.sendUntilDecided(request); isPaid(reply) != hasPaid {
			h.Errorf("%s: a retry has reply=%q, expected is_paid=%t", request, reply, hasPaid)
		}
		if checkedCount++; checkedCount == 500 {
			break
		}
	}
	for account, expected := range l.balances {
		if balance := h.sendUntilDecided("GET " + account); balance != fmt.Sprint(expected) {
			h.Errorf("account=%s has balance=%s, expected %d", account, balance, expected)
		}
	}
	h.check(h.WaitUntilHealthy(h.ctx))
	h.Logf("request_count=%d\n%s%s", len(l.requests), h.run("verify"), h.run("reconcile"))
}
