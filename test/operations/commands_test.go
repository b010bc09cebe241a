package operations

import (
	"maps"
	"slices"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/durability"
)

// TestDailyOperations runs every routine command, with TLS and accounts.
func TestDailyOperations(t *testing.T) {
	h := startHarness(t, devcluster.Options{ShardCount: 2, IsSecure: true, HasNoDelay: true})
	finishPayments := h.startPayments()
	for _, operate := range []func(*harness){checkStatus, moveNodes, switchOver, drainZone, rebalancePrimaries, changeSettings, changeMembers} {
		operate(h)
		h.check(h.WaitUntilHealthy(h.ctx))
	}
	h.run("verify", "all 15 replicas match")
	finishPayments()
	h.run("events 0 --kind drain,switchover", "admin", "(reason: maintenance)", "drain refused")
	h.run("operations", "REQUEST")
}

func checkStatus(h *harness) {
	h.waitForTexts(h.readStatus, "shard 1: healthy", "└─ s0-reader2")
	h.run("bootstrap", "nothing to change")
	h.run("recover-store", "nothing to change")

	var status struct{ Shards []map[string]any }
	h.runJSON("status", &status)
	node := status.Shards[0]["nodes"].([]any)[0].(map[string]any)
	expectFields := func(object map[string]any, names ...string) {
		for _, name := range names {
			if object[name] == nil {
				h.Errorf("status --json has fields=%v; expected %q among them", slices.Sorted(maps.Keys(object)), name)
			}
		}
	}
	expectFields(status.Shards[0], "id", "epoch", "primary", "ack_set")
	expectFields(node, "id", "role", "state", "host", "zone", "region", "parent", "address", "gtid_set", "applied_gtid", "lag_ms", "pid", "data_directory")
}

func moveNodes(h *harness) {
	h.run("reparent s0-reader1 --to s0-reader2 --dry-run", "move s0-reader1 under s0-reader2")
	if node := h.getNode(0, "s0-reader1"); node.PlannedParent != "s0-relay1" {
		h.Errorf("a dry run moved %+v", node)
	}
	h.run("reparent s0-reader1 --to s0-reader2")
	h.run("reparent s0-reader1 --to s0-reader2", "nothing to change")
	if node := h.getNode(0, "s0-reader1"); node.Parent != "s0-reader2" {
		h.Errorf("reparent returned before the move: %+v", node)
	}
	h.expectRefusal("reparent s0-relay1 --to s0-reader1", "cycle")
	h.expectRefusal("reparent s0-reader1 --to s1-relay1", "not a node of this shard")
	h.run("reparent s0-reader1 --to auto", "move s0-reader1 under s0-relay1")

	defer h.pauseFailover("0")()
	h.run("switchover 0 --to s0-voter1")
	h.run("reparent s0-voter4 --to s0-voter3")
	if shard := h.getShard(0); !slices.Contains(shard.AckSet, "s0-voter4") {
		h.Errorf("ack_set=%v lacks the moved voter", shard.AckSet)
	}
	h.run("reparent s0-voter4 --to primary")
}

func switchOver(h *harness) {
	defer h.pauseFailover("0")()
	before := h.getShard(0)
	var operation adminapi.Operation
	h.runJSON("switchover 0 --id repeated", &operation)
	switched := h.getShard(0)
	h.run("switchover 0 --id repeated")
	h.run("operations wait repeated", "switch over from "+before.Primary)
	if after := h.getShard(0); after.Primary != operation.Steps[0].Successor || after.Epoch != switched.Epoch {
		h.Errorf("primary=%s epoch=%d; expected one switchover, to %s", after.Primary, after.Epoch, operation.Steps[0].Successor)
	}
	h.expectRefusal("switchover 0 --to s0-reader1", "only a voter")
	h.expectRefusal("switchover 7", "no shard=7")
}

func drainZone(h *harness) {
	h.setPrimary("0", "s0-voter1")
	h.setPrimary("1", "s1-voter2")
	h.run("drain home-a --reason maintenance", "can be switched off")
	h.expectRefusal("drain home-b", "writes would stop")
	for shardID := range 2 {
		shard := h.getShard(shardID)
		for _, node := range shard.Nodes {
			if parent, _ := shard.FindNode(node.Parent); parent.Zone == "home-a" || node.Zone == "home-a" && slices.Contains(shard.AckSet, node.ID) {
				h.Errorf("node=%s, with parent=%s and ack_set=%v, depends on the drained zone", node.ID, node.Parent, shard.AckSet)
			}
		}
	}
	h.run("undrain home-a")
}

func rebalancePrimaries(h *harness) {
	defer h.pauseFailover("0")()
	defer h.pauseFailover("1")()
	h.run("switchover 0 --to s0-voter3")
	h.run("switchover 1 --to s1-voter4")
	h.run("rebalance", "nothing to change") // It skips a paused shard that is not named.
	h.run("rebalance 0", "switch over")
	if first, second := h.getNode(0, h.getShard(0).Primary), h.getNode(1, h.getShard(1).Primary); first.Zone == second.Zone {
		h.Errorf("after a rebalance both primaries are in zone=%s", first.Zone)
	}
}

func changeSettings(h *harness) {
	h.expectRefusal("set-rule 1 cross_region", "cannot meet rule=cross_region")
	for _, rule := range []durability.Rule{durability.All, durability.CrossZone, durability.Majority} {
		if h.run("set-rule 1 " + string(rule)); h.getShard(1).Rule != rule {
			h.Errorf("set-rule returned before rule=%s was published", rule)
		}
	}
	h.run("pause 1")
	h.run("status 1", "automation paused")
	h.run("resume 1")
}

func changeMembers(h *harness) {
	resume := h.pauseFailover("1")
	primary := h.getShard(1).Primary
	h.run("set-role "+primary+" reader", "switch over from "+primary)
	resume()
	h.run("set-role "+primary+" voter", "add "+primary+" to the ack set")

	h.run("remove-node s1-reader2", "remove s1-reader2")
	h.expectRefusal("remove-node s1-reader2", `no node="s1-reader2"`)
	h.expectRefusal("replace-node s1-reader9 s1-reader2", `no node="s1-reader9"`)
	h.run("add-node s1-reader2", "add s1-reader2 as reader")
	h.run("remove-node s1-reader2")
	h.destroy("s1-reader2")
	h.check(h.StartProcesses("s1-reader2"))
	h.run("replace-node s1-reader1 s1-reader2", "remove s1-reader1")
}
