package operations

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/reconcile"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
)

// shardTags holds a hash tag of each of two shards.
var shardTags = []string{"{ann}", "{bob}"}

// twoShardLedger pays between two shards, and computes the balances from its own record.
type twoShardLedger struct {
	*harness
	client   *client.Client
	balances map[string]int64
}

func startTwoShardLedger(t *testing.T, paymentIDs config.PaymentIDs) *twoShardLedger {
	h := startHarness(t, devcluster.Options{ShardCount: 2, IsSecure: true, Topology: filepath.Join("testdata", "two_regions.yaml"),
		Configure: func(cluster *config.Cluster) { cluster.Settings.PaymentIDs = paymentIDs }})
	l := &twoShardLedger{h, h.connect(), map[string]int64{}}
	for _, tag := range shardTags {
		l.openAccount(tag, initialBalance)
		l.openAccount(tag+"empty", 0)
	}
	return l
}

func (l *twoShardLedger) openAccount(key string, balance int64) {
	reply, _ := l.client.Write(l.ctx, "SETNX", key, fmt.Sprint(balance))
	l.check(reply.Error())
	l.balances[key] = balance
}

func newPayment(from, to string, amount int64) client.Payment {
	return client.Payment{Key: from + ":" + client.NewPaymentID(), From: from, To: to, Amount: amount, Memo: "memo"}
}

// buildPayments returns count payments in each direction.
func buildPayments(count int) (payments []client.Payment) {
	for index := range 2 * count {
		payments = append(payments, newPayment(shardTags[index%2], shardTags[1-index%2], int64(1+index)))
	}
	return payments
}

// pay repeats payments until each is acknowledged, and counts them in the balances.
func (l *twoShardLedger) pay(payments ...client.Payment) {
	l.Helper()
	for index, result := range l.client.TransferBatch(l.ctx, payments) {
		for errors.Is(result.Err, client.ErrUncertain) && l.ctx.Err() == nil {
			_, result.Err = l.client.Transfer(l.ctx, payments[index])
		}
		l.check(result.Err)
		l.balances[payments[index].From] -= payments[index].Amount
		l.balances[payments[index].To] += payments[index].Amount
	}
}

func (l *twoShardLedger) expectBalances() {
	l.Helper()
	for key, expected := range l.balances {
		if balance, err := l.client.Read(l.ctx, "GET", key).AsInt64(); err != nil || balance != expected {
			l.Errorf("key=%s has balance=%d error=%v, expected %d", key, balance, err, expected)
		}
	}
}

func (l *twoShardLedger) listNodes(shard int, region string) (ids []string) {
	for _, node := range l.Config.Nodes {
		if node.Shard == shard && node.Region == region {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// stopReplication lets the shard's distant nodes catch up, and then cuts them off.
func (l *twoShardLedger) stopReplication(shard int) {
	_, token := l.client.Write(l.ctx, "SETNX", shardTags[shard]+"marker", "0")
	for _, id := range l.listNodes(shard, "east") {
		l.waitForNode(id, "has the marker", func(status nodeapi.NodeStatus) bool { return status.History.Last().Compare(token.GTID) >= 0 })
	}
	l.check(l.Partition(l.listNodes(shard, "east"), l.listNodes(shard, "home")))
}

func (l *twoShardLedger) forceFailover(shard int) {
	l.check(l.Kill(l.listNodes(shard, "home")...))
	l.run(fmt.Sprintf("force-failover %d --accept-data-loss --confirm-stopped home", shard), "cascade reconcile")
}

// expectHalfPayments runs a command that must list exactly the given payments, with the half on lostShard as the lost one.
func (l *twoShardLedger) expectHalfPayments(commandLine string, isSuccess bool, lostShard int, payments []client.Payment) {
	l.Helper()
	output, err := l.try(commandLine + " --json")
	var result struct {
		HalfPayments []reconcile.HalfPayment `json:"half_payments"`
	}
	if decodeErr := json.Unmarshal([]byte(output), &result); decodeErr != nil || (err == nil) != isSuccess {
		l.Fatalf("cascade %s: error=%.2000v, expected success=%t; decoding: %v", commandLine, err, isSuccess, decodeErr)
	}
	var actual, expected []string
	for _, payment := range result.HalfPayments {
		actual = append(actual, fmt.Sprint(payment.Key, payment.From, payment.To, payment.Amount, payment.Lost))
	}
	for _, payment := range payments {
		lost := reconcile.HalfCredit
		if l.client.ShardIndex(payment.From) == lostShard {
			lost = reconcile.HalfDebit
		}
		expected = append(expected, fmt.Sprint(payment.Key, payment.From, payment.To, payment.Amount, lost))
	}
	if slices.Sort(actual); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		l.Fatalf("cascade %s listed %d half payments %.1000s, expected %d", commandLine, len(actual), fmt.Sprint(actual), len(expected))
	}
}

func (l *twoShardLedger) expectDuplicates(payments []client.Payment) {
	l.Helper()
	for index, result := range l.client.TransferBatch(l.ctx, payments) {
		if result.Err != nil || !result.Duplicate {
			l.Fatalf("the retry of payment=%+v has result=%+v, expected a duplicate", payments[index], result)
		}
	}
}

// payDuring sends payments until run returns, and then until each is acknowledged.
func (l *twoShardLedger) payDuring(run func()) {
	ctx, cancel := context.WithCancel(l.ctx)
	var sent []client.Payment
	var group sync.WaitGroup
	group.Go(func() {
		for ctx.Err() == nil {
			payments := buildPayments(4)
			sent = append(sent, payments...)
			l.client.TransferBatch(ctx, payments)
			time.Sleep(paymentInterval)
		}
	})
	func() {
		defer group.Wait()
		defer cancel()
		run()
	}()
	l.pay(sent...)
}

func TestReconcileRepairsDebitsAndCreditsOfOneShard(t *testing.T) {
	t.Parallel()
	l := startTwoShardLedger(t, config.PaymentIDsUUIDv7)
	l.pay(buildPayments(10)...)
	l.payDuring(func() {
		for range 3 {
			l.run("reconcile", "each debit is accounted for")
		}
	})

	l.stopReplication(0)
	// Shard 0 also loses the funds of one payer, and the accounts of another payer and of a payee.
	funding := newPayment("{ann}", "{ann}empty", 7)
	l.pay(funding)
	l.openAccount("{ann}payer", 0)
	l.openAccount("{ann}payee", 0)
	halves := append(buildPayments(1000), newPayment("{ann}empty", "{bob}", 7), newPayment("{bob}", "{ann}payee", 8), newPayment("{ann}payer", "{bob}", 9))
	halves[len(halves)-1].MinBalance = math.MinInt64
	l.pay(halves...)
	refunded := []client.Payment{newPayment("{ann}", "{bob}absent", 5), newPayment("{bob}", "{ann}absent", 6)}
	expectRefunds := func() {
		for _, result := range l.client.TransferBatch(l.ctx, refunded) {
			if !errors.Is(result.Err, client.ErrDeclined) || !strings.Contains(result.Err.Error(), "NOACCOUNT") {
				t.Fatalf("a payment to an absent account has result=%+v", result)
			}
		}
	}
	expectRefunds()
	l.forceFailover(0)

	// Until the repair, a retry debits nobody again, and stores no decline.
	for index, result := range l.client.TransferBatch(l.ctx, halves[len(halves)-7:]) {
		if !result.Duplicate && !errors.Is(result.Err, client.ErrUncertain) {
			t.Fatalf("the retry of payment=%+v has result=%+v", halves[len(halves)-7+index], result)
		}
	}
	l.expectHalfPayments("reconcile --repair --dry-run", false, 0, halves)
	l.expectRefusal("reconcile", "run `cascade reconcile --repair`")
	l.openAccount("{ann}absent", 0) // The replay must repeat the rejection.
	l.payDuring(func() { l.expectHalfPayments("reconcile --repair", true, 0, halves) })
	l.expectDuplicates(halves)
	expectRefunds()
	l.balances[funding.From] += funding.Amount
	l.balances[funding.To] -= funding.Amount
	l.expectBalances()
	l.expectHalfPayments("reconcile --repair", true, 0, nil)
	l.expectBalances()
}

func TestReconcileAfterBothShardsLoseWrites(t *testing.T) {
	t.Parallel()
	l := startTwoShardLedger(t, config.PaymentIDsAny)
	l.pay(buildPayments(10)...)
	l.stopReplication(1)
	halves, lost := buildPayments(2000), buildPayments(10)
	l.pay(halves...)
	l.stopReplication(0)
	for _, result := range l.client.TransferBatch(l.ctx, lost) {
		l.check(result.Err)
	}
	l.forceFailover(0)
	l.forceFailover(1)
	l.expectHalfPayments("reconcile", false, 1, halves)

	// A canceled repair, and two that run at once while their controllers die, repair each payment once.
	submitRepair := func() adminapi.Operation {
		operation, err := l.Admin.Submit(l.ctx, adminapi.Request{Kind: adminapi.KindReconcile, Repair: true})
		l.check(err)
		return operation
	}
	_, err := l.Admin.Cancel(l.ctx, submitRepair().Request.ID)
	l.check(err)
	operations := []adminapi.Operation{submitRepair(), submitRepair()}
	l.check(l.Kill(controllerIDs...))
	l.startControllers()
	for _, operation := range operations {
		_, err := l.Admin.Wait(l.ctx, operation, nil)
		l.check(err)
	}
	l.expectBalances()
	l.expectDuplicates(halves)
	l.pay(lost...)
	l.expectBalances()
	l.run("reconcile", "each debit is accounted for")
}
