//go:build faults

package operations

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/shard"
)

const failoverToEast = "failover-region east --accept-data-loss --confirm-stopped home"

func startStandbyRegions(t *testing.T, shardCount int) *harness {
	h := startHarness(t, devcluster.Options{Topology: filepath.Join("testdata", "standby_regions.yaml"), ShardCount: shardCount, IsSecure: true})
	h.run("verify")
	return h
}

// expectPrimaries checks that controllerID answers, and that every shard has a working primary in region.
func (h *harness) expectPrimaries(region, controllerID string) {
	h.Helper()
	var status adminapi.Status
	h.runJSON("status", &status)
	if status.Controller != controllerID {
		h.Errorf("controller=%s has answered; expected controller=%s", status.Controller, controllerID)
	}
	for _, shardStatus := range status.Shards {
		shardStatus = h.waitForShard(shardStatus.ID, func(status adminapi.ShardStatus) bool { return status.Writable })
		if primary, _ := shardStatus.FindNode(shardStatus.Primary); primary.Region != region {
			h.Errorf("shard=%d has primary=%s in region=%s; expected region=%s", shardStatus.ID, primary.ID, primary.Region, region)
		}
	}
}

func TestRegionFailoverKeepsWritesOfThirdRegionAndRestartsNoSurvivor(t *testing.T) {
	t.Parallel()
	h := startStandbyRegions(t, 2)
	h.expectRefusal(failoverToEast, "although --confirm-stopped names it")
	h.expectRefusal("failover-region east --accept-data-loss --confirm-stopped west", "every shard has a working primary")
	h.check(h.Partition([]string{"east"}, []string{"home", "west"}))
	const key = "b" // Its slot is in shard 0.
	h.writeKey(key)
	h.waitForReplication("s0-relay2")
	processes, err := h.ListProcesses()
	h.check(err)
	h.check(h.PowerLoss("home"))
	h.check(h.Heal())
	// Otherwise east would catch up from west before the command.
	h.check(h.Partition([]string{"s0-relay2"}, eastNodeIDs))

	h.expectRefusal("failover-region east --confirm-stopped home", "--accept-data-loss")
	h.expectRefusal("failover-region east --accept-data-loss --confirm-stopped home-a", "may still")
	h.run("failover-region east --dry-run", "may be lost", "continue from s0-relay2")
	h.run(failoverToEast + " --no-wait --id failover")
	h.waitForNode("s0-relay2", "is fenced", func(status nodeapi.NodeStatus) bool {
		return shard.GetControllerGroup(status.Durable.StoreID) == "east"
	})
	h.check(h.Heal())
	h.run("operations wait failover")
	h.expectPrimaries("east", "standby1")
	h.expectKey(key)
	h.startPayments()()
	lostIDs := []string{"c1", "s0-voter1", "s0-voter2", "s0-voter3", "s1-voter1", "s1-voter2", "s1-voter3"}
	for _, before := range processes {
		if after, err := h.GetProcess(before.ID); !slices.Contains(lostIDs, before.ID) && (err != nil || after.PID != before.PID) {
			t.Errorf("process=%s had pid=%d, and has pid=%d, error=%v", before.ID, before.PID, after.PID, err)
		}
	}
	h.run(failoverToEast)

	// A node with an empty disk does not know which controllers are in charge.
	h.destroy("s0-relay2")
	h.check(h.StartProcesses("s0-relay2"))
	h.waitForNode("s0-relay2", "streams again", func(status nodeapi.NodeStatus) bool { return status.State == shard.StateStreaming })
}

func TestControlReturnsHomeAndFailsOverAgain(t *testing.T) {
	t.Parallel()
	h := startStandbyRegions(t, 1)
	h.check(h.PowerLoss(homeVoterIDs...))
	h.waitForOutage()
	h.expectRefusal(failoverToEast, "controller=c1 is in charge")
	h.check(h.PowerLoss("c1"))
	h.run(failoverToEast)
	h.writeKey("first")

	// The old controller returns with its store.
	h.check(h.StartProcesses("home"))
	finishPayments := h.startPayments()
	h.waitForShard(0, func(status adminapi.ShardStatus) bool {
		return !slices.ContainsFunc(status.Nodes, func(node adminapi.NodeStatus) bool {
			return node.State != shard.StateStreaming && node.State != shard.StateLeading
		})
	})
	h.expectPrimaries("east", "standby1")
	h.run("set-role " + strings.Join(homeVoterIDs, " ") + " voter")
	h.run("switchover 0 --to s0-voter1")
	h.run("set-role " + strings.Join(eastNodeIDs, " ") + " reader")
	h.run("recover-store --region home")
	h.waitForNode("s0-relay1", "follows the home controller", func(status nodeapi.NodeStatus) bool {
		return shard.GetControllerGroup(status.LayoutStoreID) == ""
	})
	finishPayments()
	h.writeKey("second")
	h.waitForReplication("s0-relay1")

	// The standby's store is now an old one.
	h.check(h.PowerLoss("home"))
	h.run(failoverToEast)
	h.expectPrimaries("east", "standby1")
	h.expectKey("first")
	h.expectKey("second")
}
