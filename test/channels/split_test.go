//go:build faults

package channels

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/hashslot"
)

// splitTag gives the slot of tag to the new shard child.
func (h *harness) splitTag(tag string, child int) {
	h.Helper()
	slot := hashslot.Compute([]byte(tag))
	h.run(fmt.Sprintf("split-shard %d --slots %d", h.slots.GetOwner(slot), slot))
	h.slots = h.slots.Assign(child, hashslot.Ranges{{First: slot, Last: slot}})
}

func TestEveryDebitIsCreditedOrRefundedOnceThroughSplits(t *testing.T) {
	t.Parallel()
	h := startHarness(t, devcluster.Options{ShardCount: shardCount, SpareHostCount: 2, IsSecure: true})
	tags := []string{h.getTag(0, 0), h.getTag(1, 0), h.getTag(0, 1)}
	l, waitForPayments, stopPayers := startPayers(h)
	defer stopPayers()
	waitForPayments()
	h.splitTag(tags[0], shardCount)
	waitForPayments()

	// A failover of the first child precedes a split of one of its destinations.
	primary := h.getPrimary(shardCount)
	h.check(h.Kill(primary))
	h.splitTag(tags[1], shardCount+1)
	waitForPayments()
	h.check(h.StartProcesses(primary))
	h.check(h.WaitUntilHealthy(h.ctx))

	// The payer of a pending payment moves while its payee's shard is down.
	payee := h.getTag(2, 0) + "payee"
	h.expect("SETNX "+payee+" 0", "0", "1")
	h.expect("SETNX "+tags[2]+"payer 10", "0", "1")
	paid, refunded := fmt.Sprintf("TRANSFER %[1]spaid %[1]spayer %s 1", tags[2], payee), fmt.Sprintf("TRANSFER %[1]srefunded %[1]spayer %s2 2", tags[2], payee)
	h.check(h.Kill(h.listVoters(2)...))
	h.waitForReply(paid, "[pending")
	h.waitForReply(refunded, "[pending")
	h.splitTag(tags[2], shardCount+2)
	h.check(h.StartProcesses(h.listVoters(2)...))
	h.expect(paid, "[duplicate")
	h.expect(refunded, "-NOACCOUNT")
	l.mutex.Lock()
	l.balances[tags[2]+"payer"], l.balances[payee] = 9, 1
	l.mutex.Unlock()
	waitForPayments()
	stopPayers()

	var heldTotal uint64
	for _, shard := range h.slots.ListShards() {
		heldTotal += h.waitForChannels(shard, func(state channel.State) bool {
			state.HeldTotal = 0
			return isSettled(state)
		}).HeldTotal
	}
	if heldTotal != 0 {
		t.Errorf("the shards hold total=%d, expected 0", int64(heldTotal))
	}
	l.checkOutcomes(h)
}

// listNodes returns the nodes of shard that are in region.
func (h *harness) listNodes(shard int, region string) (ids []string) {
	h.Helper()
	var status adminapi.Status
	h.check(json.Unmarshal([]byte(h.run("status --json")), &status))
	for _, node := range status.Shards[shard].Nodes {
		if node.Region == region {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// The other region lacks two payments and a split when the source loses its voters. The child is down meanwhile, and keeps both.
func TestRepairPassesMovedAccountsAfterAnImposedFork(t *testing.T) {
	t.Parallel()
	h := startHarness(t, devcluster.Options{IsSecure: true, ShardCount: 2, SpareHostCount: 1, Topology: filepath.Join("testdata", "two-regions.yaml")})
	moved, other := h.getTag(0, 0), h.getTag(1, 0)
	h.expect("SETNX "+moved+" 100", "0", "1")
	h.expect("SETNX "+other+" 100", "0", "1")
	h.expect(fmt.Sprintf("TRANSFER %skept %[1]s %s 1", moved, other), "[ok", "[duplicate")
	h.run("verify") // It waits for every replica.

	lostVoters := h.listNodes(0, "home")
	h.check(h.Partition(lostVoters, h.listNodes(0, "east")))
	lostDebit, lostCredit := fmt.Sprintf("TRANSFER %sdebit %[1]s %s 2", moved, other), fmt.Sprintf("TRANSFER %scredit %[1]s %s 8", other, moved)
	h.expect(lostDebit, "[ok", "[duplicate")
	h.expect(lostCredit, "[ok", "[duplicate")
	h.waitForChannels(1, isSettled)
	h.splitTag(moved, 2)
	childNodes := slices.Concat(h.listNodes(2, "home"), h.listNodes(2, "east"))
	h.check(h.PowerLoss(lostVoters...))
	h.check(h.Kill(childNodes...))
	h.check(h.Heal())
	h.run("force-failover 0 --accept-data-loss --allow-unshared --confirm-stopped " + strings.Join(slices.Concat(lostVoters, childNodes), ","))
	h.check(h.StartProcesses(childNodes...))

	output, err := h.tryRun("reconcile --accept-unshared 2 --dry-run")
	const unshared = "shards 0 and 2 have different transactions from before their split: only shard 2 has those after gtid="
	if err == nil || !strings.Contains(output, unshared) {
		t.Errorf("cascade reconcile has error=%v and output=%q, expected a failure with %q", err, output, unshared)
	}
	if output := h.run("reconcile --repair --accept-unshared 2"); !strings.Contains(output, "repaired 2 half payments") {
		t.Errorf("cascade reconcile --repair has output=%q, expected 2 half payments", output)
	}
	h.expect(lostDebit, "[duplicate")
	h.expect(lostCredit, "[duplicate")
	h.expect("GET "+moved, "105")
	h.expect("GET "+other, "95")
}

// The source loses a payment between a kept and a moved slot. The operator allows that while the whole child is down, which returns with it.
func TestReconcileFailsUntilUnsharedHistoryIsAccepted(t *testing.T) {
	t.Parallel()
	h := startHarness(t, devcluster.Options{ShardCount: 2, SpareHostCount: 1, Topology: filepath.Join("testdata", "two-regions.yaml")})
	moved, kept := h.getTag(0, 0), h.getTag(0, 1)
	h.expect("SETNX "+moved+" 100", "0", "1")
	h.expect("SETNX "+kept+" 100", "0", "1")
	h.run("verify") // It waits for every replica.

	lostVoters := h.listNodes(0, "home")
	h.check(h.Partition(lostVoters, h.listNodes(0, "east")))
	h.expect(fmt.Sprintf("TRANSFER %shalved %[1]s %s 10", kept, moved), "[ok", "[duplicate")
	h.splitTag(moved, 2)
	childNodes := slices.Concat(h.listNodes(2, "home"), h.listNodes(2, "east"))
	h.check(h.PowerLoss(lostVoters...))
	h.check(h.Kill(childNodes...))
	h.check(h.Heal())
	h.run("force-failover 0 --accept-data-loss --allow-unshared --confirm-stopped " + strings.Join(slices.Concat(lostVoters, childNodes), ","))
	h.check(h.StartProcesses(childNodes...))

	const unshared = "shards 0 and 2 have different transactions from before their split: only shard 2 has those after gtid="
	for _, commandLine := range []string{"reconcile --repair", "reconcile --accept-unshared 1", "reconcile"} {
		if output, err := h.tryRun(commandLine); err == nil || !strings.Contains(output, unshared) {
			t.Fatalf("cascade %s has error=%v and output=%q, expected a failure with %q", commandLine, err, output, unshared)
		}
	}
	h.expect("GET "+kept, "100")
	h.expect("GET "+moved, "110")
	var warning string
	for !strings.Contains(warning, unshared) { // A status omits the warning if a primary answers late.
		h.check(h.ctx.Err())
		warning, _ = h.tryRun("status")
	}
	t.Log(warning)
	sequences := regexp.MustCompile(`--first \d+ --last \d+`).FindString(warning)
	if output := h.run("inspect " + h.getPrimary(2) + " " + sequences); !strings.Contains(output, kept+"halved") {
		t.Errorf("cascade inspect %s has output=%q, expected the payment", sequences, output)
	}

	h.run("reconcile --accept-unshared 2")
	h.run("reconcile")
	if output, _ := h.tryRun("status"); strings.Contains(output, unshared) {
		t.Errorf("cascade status has output=%q after the acceptance", output)
	}
}
