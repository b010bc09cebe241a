//go:build faults

package operations

import (
	"slices"
	"strings"
	"testing"

	"example.com/cascade/client"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/shard"
)

// connectTo returns a client whose only seed is node id.
func (h *harness) connectTo(id string) *client.Client {
	h.Helper()
	node, err := h.Config.FindNode(id)
	h.check(err)
	connected, err := client.Connect(h.ctx, client.Options{Addresses: []string{node.Client.Address}})
	h.check(err)
	h.Cleanup(connected.Close)
	return connected
}

func (h *harness) killHome() {
	h.Helper()
	h.run("verify")
	h.check(h.Kill("home"))
	h.waitForShard(0, func(status adminapi.ShardStatus) bool { return !status.Writable })
}

// startAfterLossOfFirstRecovery returns a shard with a primary among earlierIDs, which are cut off, and an empty store that reaches laterIDs.
func startAfterLossOfFirstRecovery(t *testing.T, earlierIDs, laterIDs []string) *harness {
	h := startTwoRegions(t, false)
	h.killHome()
	h.check(h.Stop(laterIDs...))
	h.run("force-failover 0 --accept-data-loss --confirm-stopped home")
	h.writeKey("earlier")
	h.check(h.Partition(earlierIDs, nil))
	h.destroy(controllerIDs...)
	h.check(h.StartProcesses(laterIDs...))
	h.startControllers()
	h.waitForLogs(laterIDs...)
	return h
}

func TestForcedFailoversFromTwoStoresLeaveOnePrimary(t *testing.T) {
	t.Parallel()
	earlierIDs, laterIDs := []string{"s0-relay1", "s0-reader2"}, []string{"s0-reader1", "s0-reader3"}
	for keptKey, discardedIDs := range map[string][]string{"earlier": laterIDs, "later": earlierIDs} {
		t.Run(keptKey, func(t *testing.T) {
			h := startAfterLossOfFirstRecovery(t, earlierIDs, laterIDs)
			h.run("recover-store --accept-data-loss --confirm-stopped home,east") // This confirmation is false.
			h.check(h.Heal())
			for _, id := range earlierIDs {
				h.waitForNode(id, "is fenced", func(status nodeapi.NodeStatus) bool {
					return status.State == shard.StateStarting && strings.HasPrefix(status.Detail, "fenced")
				})
			}
			reply, _ := h.connectTo(laterIDs[0]).Write(h.ctx, "SET", "later", "value")
			h.check(reply.Error())
			h.waitForLogs(eastNodeIDs...)
			h.expectRefusal("recover-store --accept-data-loss --confirm-stopped home,east", "hold different histories")

			h.destroy(discardedIDs...)
			if keptKey == "earlier" {
				h.waitForShard(0, func(status adminapi.ShardStatus) bool { return !status.Writable })
				h.run("force-failover 0 --accept-data-loss --confirm-stopped home,east")
			}
			h.expectKey(keptKey)
		})
	}
}

func TestOldVotersThatReachOneSurvivorAreFenced(t *testing.T) {
	t.Parallel()
	h := startTwoRegions(t, false)
	// Drained, the witness stays a reader, which sends the old voters no message of its own.
	h.run("drain s0-reader3")
	h.check(h.Partition(homeVoterIDs, []string{devcluster.TargetControllers, "s0-relay1", "s0-reader1", "s0-reader2"}))
	h.check(h.Partition([]string{"s0-reader3"}, []string{"home"}))
	h.waitForShard(0, func(status adminapi.ShardStatus) bool { return !status.Writable })
	h.run("force-failover 0 --accept-data-loss --confirm-stopped home")
	h.run("remove-node " + strings.Join(homeVoterIDs, " "))
	h.check(h.Heal("s0-reader3"))
	h.expectHomeFenced()
}

func TestFailoverIsNotForcedWhileSurvivorsFollowThePrimary(t *testing.T) {
	t.Parallel()
	h := startTwoRegions(t, false)
	finishPayments := h.startPayments()
	h.check(h.Partition(homeVoterIDs, []string{devcluster.TargetControllers}))
	h.waitForShard(0, func(status adminapi.ShardStatus) bool { return !status.Writable })
	h.expectRefusal("force-failover 0 --accept-data-loss --confirm-stopped home", "still streams its commits")
	finishPayments()
}

func TestRebuiltStoreKeepsUnfencedVoters(t *testing.T) {
	t.Parallel()
	h := startTwoRegions(t, false)
	h.forceFailoverFromHome()
	h.run("remove-node s0-voter1")
	h.waitForLayout(eastNodeIDs...)
	h.destroy(controllerIDs...)
	h.startControllers()
	h.run("recover-store", "stays the primary")
	stored, err := h.waitForController(h.Config.Controllers[0]).ReadShard(h.ctx, 0)
	h.check(err)
	for _, id := range homeVoterIDs {
		if stored.Layout.Unfenced[id].Role != shard.RoleVoter {
			t.Errorf("unfenced=%v lacks the old voter=%s", stored.Layout.Unfenced, id)
		}
	}
	for _, node := range stored.Layout.ListRoutedNodes() {
		if slices.Contains(homeVoterIDs, node.ID) && (!node.Drained || node.Role == shard.RoleVoter) {
			t.Errorf("the routes list the old voter=%s with role=%s and drained=%t", node.ID, node.Role, node.Drained)
		}
	}
}

func TestRestoredStoreDoesNotRepeatForcedFailover(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isCanceled, isStoreLost bool }{"finished": {}, "canceled": {true, false}, "canceled without a record": {true, true}} {
		t.Run(name, func(t *testing.T) {
			h := startTwoRegions(t, false)
			h.run("verify")
			h.check(h.Partition([]string{"s0-reader1", "s0-reader2", "s0-reader3"}, []string{"home", "s0-relay1"}))
			h.writeKey("first")
			h.waitForReplication("s0-relay1")
			h.check(h.Kill("home"))
			h.waitForShard(0, func(status adminapi.ShardStatus) bool { return !status.Writable })
			h.check(h.Stop("s0-relay1")) // This syncs its log, which the kill below must not shorten.
			h.check(h.StartProcesses("s0-relay1"))
			h.waitForNode("s0-relay1", "has booted", func(status nodeapi.NodeStatus) bool { return status.State != shard.StateStarting })
			if test.isStoreLost {
				h.destroy(controllerIDs...)
				h.startControllers()
			}
			h.waitForLogs(eastNodeIDs...)
			h.check(h.SetDisk("s0-relay1", devcluster.Disk{IsFrozen: true}))
			h.run("force-failover 0 --accept-data-loss --confirm-stopped home --no-wait --id forced")
			// The operation waits for its source, in the copy too.
			h.check(h.Kill("s0-relay1"))
			h.check(h.SetDisk("s0-relay1", devcluster.Disk{}))
			restoreStore := h.copyStore()
			h.check(h.Heal())
			if test.isCanceled {
				h.run("operations cancel forced")
			}
			h.check(h.StartProcesses("s0-relay1"))
			if !test.isCanceled {
				h.run("operations wait forced")
			}
			if !test.isStoreLost {
				h.waitForLayout(eastNodeIDs...)
			}
			for _, id := range eastNodeIDs { // A working primary would end the repeated operation by itself.
				h.check(h.Partition([]string{id}, slices.DeleteFunc(slices.Clone(eastNodeIDs), func(other string) bool { return other == id })))
			}
			restoreStore()
			var operation adminapi.Operation
			store := h.waitForController(h.Config.Controllers[0])
			h.waitForShard(0, func(adminapi.ShardStatus) bool {
				operation, _ = h.Admin.GetOperation(h.ctx, "forced")
				stored, _ := store.ReadShard(h.ctx, 0)
				return operation.State == adminapi.StateFailed || stored.Record.Epoch.Generation() > 0
			})
			if !strings.Contains(operation.Result, "the store is an old copy") {
				t.Errorf("the copy's operation has state=%s and result=%q; expected that it forces no failover", operation.State, operation.Result)
			}
		})
	}
}

func TestForcedFailoverWaitsForSlowSurvivorThatTheRuleNeeds(t *testing.T) {
	t.Parallel()
	h := startTwoRegions(t, false)
	h.writeKey("first")
	h.killHome()
	h.check(h.Kill("s0-reader1", "s0-reader3"))
	h.check(h.SetDisk("s0-reader2", devcluster.Disk{IsFrozen: true}))
	h.run("force-failover 0 --accept-data-loss --confirm-stopped home --no-wait --id forced")
	h.waitForShard(0, func(adminapi.ShardStatus) bool {
		operation, err := h.Admin.GetOperation(h.ctx, "forced")
		return err == nil && (operation.State != adminapi.StateRunning || strings.Contains(operation.Steps[0].Detail, "s0-reader2"))
	})
	h.check(h.SetDisk("s0-reader2", devcluster.Disk{}))
	h.run("operations wait forced")
	h.expectKey("first")
}
