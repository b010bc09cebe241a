//go:build faults

package operations

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/client"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

var (
	homeVoterIDs = []string{"s0-voter1", "s0-voter2", "s0-voter3"}
	eastNodeIDs  = []string{"s0-relay1", "s0-reader1", "s0-reader2", "s0-reader3"}
)

func startTwoRegions(t *testing.T, isSecure bool) *harness {
	return startHarness(t, devcluster.Options{Topology: filepath.Join("testdata", "two_regions.yaml"), IsSecure: isSecure})
}

// waitForLogs returns once the controller has seen a log with data on each of ids.
func (h *harness) waitForLogs(ids ...string) {
	h.Helper()
	h.waitForShard(0, func(status adminapi.ShardStatus) bool {
		return !slices.ContainsFunc(ids, func(id string) bool {
			node, _ := status.FindNode(id)
			return node.State == adminapi.StateUnreachable || node.GTIDSet.Last().Sequence == 0
		})
	})
}

// waitForOperation returns once an operation reports detail. It fails the test if shard 0 becomes writable first.
func (h *harness) waitForOperation(detail string) {
	h.Helper()
	status := h.waitForShard(0, func(status adminapi.ShardStatus) bool {
		output, _ := h.try("operations --json")
		return status.Writable || strings.Contains(output, detail)
	})
	if status.Writable {
		h.Fatalf("the shard has primary=%s; expected an operation that waits with detail=%q", status.Primary, detail)
	}
}

// copyStore returns a function that replaces the store by its present contents.
func (h *harness) copyStore() (restore func()) {
	h.Helper()
	directory := h.TempDir()
	h.check(h.Stop(controllerIDs...))
	for _, controller := range h.Config.Controllers {
		h.check(os.CopyFS(filepath.Join(directory, controller.ID), os.DirFS(controller.DataDirectory)))
	}
	h.startControllers()
	return func() {
		h.destroy(controllerIDs...)
		for _, controller := range h.Config.Controllers {
			h.check(os.CopyFS(controller.DataDirectory, os.DirFS(filepath.Join(directory, controller.ID))))
		}
		h.startControllers()
	}
}

func (h *harness) writeKey(key string) {
	h.Helper()
	reply, _ := h.connect().Write(h.ctx, "SET", key, "value")
	h.check(reply.Error())
}

// writeKeyInEast keeps its client away from the old voters, as the runbook demands while they are cut off.
func (h *harness) writeKeyInEast(key string) {
	h.Helper()
	relay, err := h.Config.FindNode("s0-relay1")
	h.check(err)
	connected, err := client.Connect(h.ctx, client.Options{Addresses: []string{relay.Client.Address}})
	h.check(err)
	defer connected.Close()
	reply, _ := connected.Write(h.ctx, "SET", key, "value")
	h.check(reply.Error())
}

func (h *harness) expectKey(key string) {
	h.Helper()
	if value, err := h.connect().Read(h.ctx, "GET", key).ToString(); value != "value" || err != nil {
		h.Errorf("GET %s = %q, %v; expected the acknowledged value", key, value, err)
	}
}

func (h *harness) forceFailoverFromHome() {
	h.Helper()
	h.run("verify")
	h.check(h.Partition([]string{"home"}, nil))
	h.waitForShard(0, func(status adminapi.ShardStatus) bool { return !status.Writable })
	h.run("force-failover 0 --accept-data-loss --confirm-stopped home")
}

func (h *harness) expectHomeFenced() {
	h.Helper()
	for _, id := range homeVoterIDs {
		h.waitForNode(id, "is fenced", func(status nodeapi.NodeStatus) bool {
			return status.State == shard.StateStarting && status.Durable.StoreID != ""
		})
	}
}

func TestRemovedVotersOfEarlierGenerationAreFenced(t *testing.T) {
	t.Parallel()
	h := startTwoRegions(t, true)
	h.forceFailoverFromHome()
	h.run("remove-node " + strings.Join(homeVoterIDs, " "))
	h.check(h.Heal())
	h.expectHomeFenced()
}

func TestStoreWithoutForcedFailoverLeavesOnePrimary(t *testing.T) {
	t.Parallel()
	h := startTwoRegions(t, false)
	restoreStore := h.copyStore()
	h.forceFailoverFromHome()
	h.check(h.Pause(homeVoterIDs...))
	h.writeKey("later")
	restoreStore()
	h.check(h.Resume(homeVoterIDs...))
	h.check(h.Heal())
	h.expectHomeFenced()
	h.run("recover-store", "stays the primary")
	h.check(h.WaitUntilHealthy(h.ctx))
	h.expectKey("later")
	h.run("verify", "all 7 replicas match")
}

func TestRestoredStoreDoesNotRevertTheRule(t *testing.T) {
	t.Parallel()
	h := startTwoRegions(t, false)
	restoreStore := h.copyStore()
	h.run("set-role s0-relay1 voter")
	h.run("set-rule 0 cross_region")
	restoreStore()
	h.waitForShard(0, func(status adminapi.ShardStatus) bool {
		return status.Writable && (status.Rule != durability.CrossRegion || strings.Contains(strings.Join(status.Warnings, ";"), "recover-store"))
	})
	h.run("recover-store")
	if status := h.waitForShard(0, func(status adminapi.ShardStatus) bool { return status.Converged }); status.Rule != durability.CrossRegion {
		t.Errorf("rule=%s; expected cross_region", status.Rule)
	}
}

func TestRepeatedBootstrapDiscardsNoHistory(t *testing.T) {
	t.Parallel()
	h := startTwoRegions(t, false)
	h.writeKey("first")
	h.run("verify")
	h.check(h.Stop(devcluster.TargetAll))
	h.destroy(slices.Concat(controllerIDs, homeVoterIDs)...)
	h.startControllers()
	h.check(h.StartProcesses(homeVoterIDs...))
	for _, id := range homeVoterIDs {
		h.waitForNode(id, "has opened its log", func(status nodeapi.NodeStatus) bool { return status.Detail != nodeapi.OpeningDetail })
	}
	h.run("bootstrap --no-wait --id repeated")
	h.waitForOperation("s0-reader1, s0-reader2, s0-reader3, s0-relay1 to report an empty log")
	h.check(h.StartProcesses(devcluster.TargetAll))
	h.expectRefusal("operations wait repeated", "the shard is not new")
	h.waitForLogs(eastNodeIDs...)
	h.run("force-failover 0 --accept-data-loss --confirm-stopped home")
	h.expectKey("first")
}

func TestForcedFailoverWaitsForItsSlowSource(t *testing.T) {
	t.Parallel()
	h := startTwoRegions(t, false)
	h.run("verify")
	h.check(h.Partition([]string{"s0-reader1", "s0-reader2", "s0-reader3"}, []string{"home", "s0-relay1"}))
	h.writeKey("promised")
	h.waitForReplication("s0-relay1")
	h.check(h.Kill("home"))
	h.waitForShard(0, func(status adminapi.ShardStatus) bool { return !status.Writable })
	h.check(h.SetDisk("s0-relay1", devcluster.Disk{IsFrozen: true}))
	h.run("force-failover 0 --accept-data-loss --confirm-stopped home --no-wait --id forced")
	h.waitForShard(0, func(status adminapi.ShardStatus) bool {
		output, _ := h.try("operations --json")
		return status.Writable || strings.Contains(output, "waiting for s0-relay1") || strings.Contains(output, "node=s0-relay1 is opening")
	})
	h.check(h.SetDisk("s0-relay1", devcluster.Disk{}))
	h.check(h.Heal())
	h.run("operations wait forced")
	h.expectKey("promised")
}

// waitForReplication returns once node id has every transaction that the primary has now.
func (h *harness) waitForReplication(id string) {
	h.Helper()
	shardStatus := h.waitForShard(0, func(status adminapi.ShardStatus) bool { return status.Writable })
	primary, _ := shardStatus.FindNode(shardStatus.Primary)
	h.waitForNode(id, "has the primary's log", func(status nodeapi.NodeStatus) bool {
		return status.History.Last().Compare(primary.GTIDSet.Last()) >= 0
	})
}

func TestRestoredStoreDoesNotRepeatCanceledOperation(t *testing.T) {
	t.Parallel()
	h := startTwoRegions(t, false)
	h.run("remove-node s0-reader3")
	h.check(h.Kill("s0-reader3"))
	h.run("replace-node s0-reader2 s0-reader3 --no-wait --id replacement")
	h.waitForShard(0, func(status adminapi.ShardStatus) bool { return len(status.Nodes) == len(h.Config.Nodes) })
	restoreStore := h.copyStore()
	var copiedRevision int64
	h.waitForNode("s0-voter1", "has a layout", func(status nodeapi.NodeStatus) bool {
		copiedRevision = status.LayoutRevision
		return status.StoreError == ""
	})
	h.run("operations cancel replacement")
	h.waitForNode("s0-voter1", "has seen the cancellation", func(status nodeapi.NodeStatus) bool {
		return status.LayoutRevision > copiedRevision || copiedRevision == 0
	})
	h.check(h.StartProcesses("s0-reader3"))
	h.check(h.WaitUntilHealthy(h.ctx))
	restoreStore()
	h.expectRefusal("operations wait replacement", "recover-store")
	h.run("recover-store")
	if _, found := h.getShard(0).FindNode("s0-reader2"); !found {
		t.Error("the canceled replacement removed s0-reader2")
	}
}

func TestForcedFailoverCommitsWithVoterOfLostBranch(t *testing.T) {
	t.Parallel()
	h := startTwoRegions(t, false)
	oldPrimary := h.getShard(0).Primary
	h.forceFailoverFromHome()
	h.writeKeyInEast("kept")
	h.waitForReplication("s0-relay1")
	// An election among the old voters commits frames that the shard does not have.
	var commit gtid.Sequence
	h.waitForNode(oldPrimary, "answers", func(status nodeapi.NodeStatus) bool {
		commit = status.History.Last().Sequence
		return true
	})
	h.check(h.Stop(oldPrimary))
	h.check(h.StartProcesses(oldPrimary))
	for _, id := range homeVoterIDs {
		h.waitForNode(id, "has committed a lost frame", func(status nodeapi.NodeStatus) bool { return status.AppliedGTID.Sequence > commit })
	}
	h.check(h.Kill("s0-reader1", "s0-reader2", "s0-reader3"))
	h.check(h.Heal())
	h.waitForShard(0, func(status adminapi.ShardStatus) bool { return !status.Writable })
	// The old voters restart their replicas to fence themselves. Meanwhile the command refuses, and says to wait.
	for {
		_, err := h.try("force-failover 0 --accept-data-loss --confirm-stopped east")
		if err == nil || !strings.Contains(err.Error(), "is opening its data directory") {
			h.check(err)
			break
		}
	}
	h.writeKey("later")
	h.expectKey("kept")
}
