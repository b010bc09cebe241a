//go:build faults

package channels

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/hashslot"
)

// lostFork is a cluster in which shard 0 gives the tag moved to shard 2, and keeps the tag kept. Shard 1 has the tag other. Each is an account with 100.
type lostFork struct {
	*harness
	moved, kept, other string
}

func startLostFork(t *testing.T) lostFork {
	h := startHarness(t, devcluster.Options{ShardCount: 2, SpareHostCount: 1, Topology: filepath.Join("testdata", "two-regions.yaml")})
	l := lostFork{h, h.getTag(0, 0), h.getTag(0, 1), h.getTag(1, 0)}
	for _, account := range []string{l.moved, l.kept, l.other} {
		h.expect("SETNX "+account+" 100", "0", "1")
	}
	h.run("verify") // It waits for every replica.
	return l
}

func formatPayment(key, from, to string, amount int) string {
	return fmt.Sprintf("TRANSFER %s%s %[1]s %[3]s %d", from, key, to, amount)
}

func (l lostFork) expectBalances(moved, kept, other int) {
	l.Helper()
	for account, expected := range map[string]int{l.moved: moved, l.kept: kept, l.other: other} {
		if actual := l.sendUntilDecided("GET " + account); actual != fmt.Sprint(expected) {
			l.Fatalf("account=%s has balance=%s, expected %d", account, actual, expected)
		}
	}
}

func (h *harness) waitForStatus(isExpected func(adminapi.Status) bool) (status adminapi.Status) {
	h.Helper()
	for {
		output, _ := h.tryRun("status --json")
		if status = (adminapi.Status{}); json.Unmarshal([]byte(output), &status) == nil && isExpected(status) {
			return status
		}
		if !wakeup.Sleep(h.ctx, 100*time.Millisecond) {
			h.Fatalf("status=%s", output)
		}
	}
}

// forkWithoutSurvivors splits shard 0 after payments. The region east of both sides gets neither. It returns their voters, which have lost power.
func (l lostFork) forkWithoutSurvivors(payments ...string) (lostVoters []string) {
	const heldReader = "east-c-spare1-1" // The split waits for it while the controllers reach it.
	slot := hashslot.Compute([]byte(l.moved))
	l.check(l.Partition([]string{heldReader}, []string{devcluster.TargetNodes}))
	l.run(fmt.Sprintf("split-shard 0 --no-wait --id split --slots %d", slot))
	childNodes := l.waitForStatus(func(status adminapi.Status) bool {
		return len(status.Splits) == 1 && status.Splits[0].CurrentCount == len(status.Splits[0].Nodes)-1
	}).Splits[0].Nodes
	wakeup.PollUntil(l.ctx, func() bool { // The leading controller must have seen the survivors' copies too.
		output, _ := l.tryRun("operations --json")
		return strings.Contains(output, fmt.Sprintf("%d of %d nodes have caught up", len(childNodes)-1, len(childNodes)))
	})
	isSurvivor := func(id string) bool { return strings.HasPrefix(id, "east-") }
	lostVoters = slices.Concat(l.listNodes(0, "home"), slices.DeleteFunc(slices.Clone(childNodes), isSurvivor))
	l.check(l.Partition(append(l.listNodes(0, "east"), "east-a-spare1-1", "east-b-spare1-1"), []string{"home"}))
	for _, payment := range payments {
		l.expect(payment, "[ok", "[duplicate")
	}
	l.waitForChannels(1, isSettled)
	l.check(l.Partition([]string{heldReader}, []string{"home"}))
	l.run("operations wait split")
	l.slots = l.slots.Assign(2, hashslot.Ranges{{First: slot, Last: slot}})
	l.check(l.PowerLoss(lostVoters...))
	l.check(l.Heal())
	return lostVoters
}

// forceFailover repeats the command while the last commits that a survivor has reported are recent.
func (h *harness) forceFailover(shard int, lostIDs []string) string {
	h.Helper()
	for {
		output, err := h.tryRun(fmt.Sprintf("force-failover %d --accept-data-loss --confirm-stopped %s", shard, strings.Join(lostIDs, ",")))
		if err == nil {
			return output
		}
		if !strings.Contains(output, "still streams its commits") || !wakeup.Sleep(h.ctx, 100*time.Millisecond) {
			h.Fatalf("cascade force-failover has error=%v and output=%q", err, output)
		}
	}
}

// The operator forces a failover of the source alone, and then starts the child's voters, which have a payment between the two.
func TestMoneyIsConservedIfVotersOfChildReturnAfterForcedFailoverOfSource(t *testing.T) {
	t.Parallel()
	l := startLostFork(t)
	local, remote := formatPayment("local", l.kept, l.moved, 10), formatPayment("remote", l.other, l.moved, 3)
	lostVoters := l.forkWithoutSurvivors(local, remote)
	if output := l.forceFailover(0, lostVoters); !strings.Contains(output, "recover shards=[0 2] together") {
		t.Errorf("cascade force-failover has output=%q, expected both shards", output)
	}
	l.check(l.StartProcesses(lostVoters...))
	l.check(l.WaitUntilHealthy(l.ctx))
	l.run("reconcile --repair")
	l.expectBalances(103, 100, 97)
	l.expect(local, "[ok", "[duplicate")
	l.expect(remote, "[duplicate")
	l.expectBalances(113, 90, 97)
	l.run("reconcile")
}

// The source's survivors lack a payment between a kept and a moved slot, and the whole child is down.
func TestMoneyIsConservedIfOnlyTheSourceLosesFramesBeforeItsFork(t *testing.T) {
	t.Parallel()
	l := startLostFork(t)
	lostVoters, payment := l.listNodes(0, "home"), formatPayment("local", l.kept, l.moved, 10)
	l.check(l.Partition(lostVoters, l.listNodes(0, "east")))
	l.expect(payment, "[ok", "[duplicate")
	l.splitTag(l.moved, 2)
	childNodes := slices.Concat(l.listNodes(2, "home"), l.listNodes(2, "east"))
	l.check(l.PowerLoss(lostVoters...))
	l.check(l.Kill(childNodes...))
	l.check(l.Heal())
	const refusal = "shard=2 may keep other transactions from before its split than shard=0"
	output, err := l.tryRun("force-failover 0 --accept-data-loss --confirm-stopped " + strings.Join(slices.Concat(lostVoters, childNodes), ","))
	if err == nil || !strings.Contains(output, refusal) {
		t.Fatalf("cascade force-failover has error=%v and output=%q, expected a refusal with %q", err, output, refusal)
	}
	l.check(l.StartProcesses(childNodes...))
	l.getPrimary(2)
	l.forceFailover(0, lostVoters)
	l.expect(payment, "[duplicate")
	l.expectBalances(110, 90, 100)
	l.run("reconcile")
}

func TestRepairOfChildIsRepeatedAfterItsSecondForcedFailover(t *testing.T) {
	t.Parallel()
	l := startLostFork(t)
	credit, debit := formatPayment("credit", l.other, l.moved, 8), formatPayment("debit", l.moved, l.other, 2)
	lostVoters := l.forkWithoutSurvivors(credit, debit)
	l.forceFailover(2, lostVoters)
	l.check(l.StartProcesses(lostVoters...))
	l.check(l.WaitUntilHealthy(l.ctx))
	l.run("verify")

	newVoters := l.listNodes(2, "east")
	l.check(l.Partition(newVoters, l.listNodes(2, "home")))
	l.run("reconcile --repair")
	l.expectBalances(106, 100, 94)
	l.check(l.PowerLoss(newVoters...))
	l.check(l.Heal())
	l.forceFailover(2, newVoters)
	l.expectBalances(100, 100, 94)
	if output, err := l.tryRun("reconcile"); err == nil || !strings.Contains(output, "shard=2 lacks its credits") || !strings.Contains(output, "shard=2 lacks its debits") {
		t.Errorf("cascade reconcile has error=%v and output=%q, expected both losses of shard 2", err, output)
	}
	if output := l.run("reconcile --repair"); !strings.Contains(output, "repaired 2 half payments") {
		t.Errorf("cascade reconcile --repair has output=%q, expected 2 half payments", output)
	}
	l.expect(credit, "[duplicate")
	l.expect(debit, "[duplicate")
	l.expect(formatPayment("later", l.moved, l.other, 1), "[ok", "[duplicate")
	l.expectBalances(105, 100, 95)
}
