//go:build faults

package operations

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/topology"
)

// The slots of these keys are 3300 and 15495.
const lowKey, highKey = "b", "a"

// startWithSpares gives each of the topology's zones hostCount spare hosts with nodeCount nodes, which is at most 4.
func startWithSpares(t *testing.T, topologyName string, hostCount, nodeCount int) *harness {
	t.Parallel()
	return startHarness(t, devcluster.Options{
		Topology: filepath.Join("testdata", topologyName), IsSecure: true, SpareHostCount: hostCount, Role: config.RoleReadWrite,
		Configure: func(cluster *config.Cluster) {
			cluster.SpareNodes = slices.DeleteFunc(cluster.SpareNodes, func(spare config.SpareNode) bool { return int(spare.ID[len(spare.ID)-1]-'0') > nodeCount })
		},
	})
}

func (h *harness) waitForStatus(isExpected func(adminapi.Status) bool) (status adminapi.Status) {
	h.Helper()
	h.waitForShard(0, func(adminapi.ShardStatus) bool {
		var err error
		status, err = h.Admin.GetStatus(h.ctx)
		return err == nil && isExpected(status)
	})
	return status
}

func (h *harness) waitForFreeSpares(expectedCount int) {
	h.Helper()
	h.waitForStatus(func(status adminapi.Status) bool {
		free := slices.DeleteFunc(status.Spares, func(spare adminapi.SpareStatus) bool { return spare.State != adminapi.SpareFree })
		return len(free) == expectedCount && len(status.Splits) == 0
	})
}

// expectSlots takes the slots of each shard, in order.
func (h *harness) expectSlots(expected ...string) {
	h.Helper()
	var status adminapi.Status
	h.runJSON("status", &status)
	var actual []string
	for _, shard := range status.Shards {
		actual = append(actual, shard.Slots.String())
	}
	if !reflect.DeepEqual(actual, expected) {
		h.Fatalf("slots=%q, expected %q", actual, expected)
	}
}

// startBlockedSplit returns once the split waits only for the child's reader, which reaches no other node until Heal.
func (h *harness) startBlockedSplit(arguments, readerID string) {
	h.Helper()
	h.check(h.Partition([]string{readerID}, []string{devcluster.TargetNodes}))
	h.run("split-shard --no-wait " + arguments)
	h.waitForStatus(func(status adminapi.Status) bool {
		return len(status.Splits) == 1 && status.Splits[0].Phase == topology.SplitCopying && status.Splits[0].CurrentCount == 3
	})
}

func TestSplitCanBeCanceledAndRepeated(t *testing.T) {
	h := startWithSpares(t, "one_reader.yaml", 1, 3)
	h.writeKey(lowKey)
	h.writeKey(highKey)
	finishPayments := h.startPayments()
	h.waitForFreeSpares(12)
	h.waitForStatus(func(adminapi.Status) bool { return strings.Contains(h.run("top 0 --duration 200ms"), "HASH TAG") })
	h.expectRefusal("split-shard 0 --slots 5-2", "expected SLOT or FIRST-LAST")
	h.expectRefusal("split-shard 0 --slots 0-16383", "must keep at least one")
	h.expectRefusal("split-shard 1", "has no shard=1")
	h.expectRefusal("split-shard all --slots 5", "slots need one shard")
	h.run("split-shard 0 --dry-run", "to the new shard 1", "none of its")

	h.startBlockedSplit("0 --slots 8192-16383 --id first", "east-a-spare1-1")
	h.expectSlots("0-16383")
	h.expectRefusal("split-shard 0", "wait for operation=first")
	h.expectRefusal("drain home-a", "cascade operations cancel first")
	h.run("operations cancel first")
	h.check(h.Heal())
	h.waitForFreeSpares(12)
	h.waitForEvent(adminapi.EventSplitCanceled)

	h.run("split-shard 0 --slots 8192-16383", "new shard 1")
	h.expectRefusal("split-shard 0 --hash-tag "+highKey, "slot=15495 belongs to shard=1")
	h.run("split-shard 1 --hash-tag " + highKey + " --no-wait --id child")
	h.run("split-shard 0 --slots 0-4095 --no-wait --id second")
	h.run("operations wait child")
	h.run("operations wait second")
	status := h.waitForStatus(func(status adminapi.Status) bool { return len(status.Splits) == 0 })
	hot := slices.IndexFunc(status.Shards, func(shard adminapi.ShardStatus) bool {
		return slices.Equal(shard.Slots, hashslot.Ranges{{First: 15495, Last: 15495}})
	})
	if len(status.Shards) != 4 || hot < 2 {
		t.Fatalf("shards=%+v; expected four, and slot 15495 alone in a new one", status.Shards)
	}
	h.expectRefusal(fmt.Sprint("split-shard ", hot), "a slot cannot be divided")
	h.expectRefusal("split-shard 0", "lacks 1 in zone=east-a (reader), 1 in zone=home-a (voter)")
	h.run(fmt.Sprint("switchover ", hot))
	finishPayments()
	h.expectKey(lowKey)
	h.expectKey(highKey)
	h.run("verify", "all 16 replicas match")
}

func TestChildCopiesSnapshotOfShardWhoseLogIsPurged(t *testing.T) {
	t.Parallel()
	h := startHarness(t, devcluster.Options{Topology: filepath.Join("testdata", "one_reader.yaml"), SpareHostCount: 1, Configure: func(cluster *config.Cluster) {
		cluster.Settings.LogRetention, cluster.Settings.MemoryBudget = 4*config.MiB, 16*config.MiB
		cluster.SpareNodes = slices.DeleteFunc(cluster.SpareNodes, func(spare config.SpareNode) bool { return spare.ID != spare.Host+"-1" })
	}})
	connected, value, keyCount := h.connect(), make([]byte, 256<<10), 0
	_, _ = rand.Read(value) // It never fails.
	for _, node := range h.Config.Nodes {
		h.waitForNode(node.ID, "has purged its log", func(status nodeapi.NodeStatus) bool {
			reply, _ := connected.Write(h.ctx, "SET", fmt.Sprint("{a}", keyCount), string(value))
			h.check(reply.Error())
			keyCount++
			return status.LogBase > 0
		})
	}
	finishPayments := h.startPayments()
	h.run("split-shard 0 --hash-tag a")
	finishPayments()
	if stored, err := connected.Read(h.ctx, "GET", "{a}0").ToString(); stored != string(value) || h.getNode(1, "home-a-spare1-1").Counters.Snapshots == 0 {
		t.Errorf("the first value has size=%d and error=%v; expected it from a snapshot", len(stored), err)
	}
	h.run("verify", "all 8 replicas match")
}

func TestChildShardSurvivesRestartAndLossOfStore(t *testing.T) {
	h := startWithSpares(t, "one_reader.yaml", 1, 2)
	h.writeKey(highKey)
	restoreStore := h.copyStore()
	h.run("split-shard 0", "give slots 8192-16383")
	h.check(h.Kill(devcluster.TargetAll))
	h.check(h.StartProcesses(devcluster.TargetAll))
	h.check(h.WaitUntilHealthy(h.ctx))
	h.expectKey(highKey)

	restoreStore()
	h.expectRefusal("bootstrap", "only a split creates a shard")
	h.run("recover-store", "shard 1: rebuild the record")
	h.check(h.WaitUntilHealthy(h.ctx))

	// The split that the store loses is canceled, and its number is used again.
	h.startBlockedSplit("1 --slots 15000-16383", "east-a-spare1-2")
	h.destroy(controllerIDs...)
	h.check(h.Heal())
	h.startControllers()
	h.run("recover-store", "shard 1: rebuild the record", "shard 2: cancel the unfinished split")
	h.waitForFreeSpares(4)
	h.check(h.WaitUntilHealthy(h.ctx))
	h.expectSlots("0-8191", "8192-16383")
	h.run("split-shard 1 --slots 15000-16383")
	h.expectSlots("0-8191", "8192-14999", "15000-16383")
	h.expectKey(highKey)
}

func TestForcedFailoverKeepsForkAndCancelsCopy(t *testing.T) {
	h := startWithSpares(t, "one_reader.yaml", 1, 2)
	h.writeKey(lowKey)
	h.run("split-shard 0 --slots 12000-16383")
	h.writeKey(highKey)
	h.startBlockedSplit("0 --slots 0-4095 --id second", "east-a-spare1-2")
	h.run("verify")
	for shard, lostIDs := range [][]string{{"s0-voter1", "s0-voter2"}, {"home-a-spare1-1", "home-b-spare1-1"}} {
		h.check(h.Kill(lostIDs...))
		h.waitForShard(shard, func(status adminapi.ShardStatus) bool { return !status.Writable })
		h.run(fmt.Sprintf("force-failover %d --accept-data-loss --confirm-stopped %s", shard, strings.Join(lostIDs, ",")))
	}
	h.expectRefusal("operations wait second", "shard 0 was recovered by force")
	h.check(h.Heal())
	h.waitForFreeSpares(4)
	h.expectSlots("0-11999", "12000-16383")
	h.expectKey(lowKey)
	h.expectKey(highKey)
}

func TestChildShardMovesAndFailsOverToAnotherRegion(t *testing.T) {
	h := startWithSpares(t, "standby_regions.yaml", 2, 1)
	h.run("split-shard 0")
	h.writeKey(lowKey)
	h.writeKey(highKey)
	h.run("move-region east --shard 1")
	h.run("move-region home --shard 1")
	h.run("verify")
	h.check(h.PowerLoss("home"))
	h.run(failoverToEast)
	h.expectPrimaries("east", "standby1")
	h.expectSlots("0-8191", "8192-16383")
	h.expectKey(lowKey)
	h.expectKey(highKey)
}

// startHeldSplit returns once the leading controller waits only for one reader of standby_regions.yaml, which reaches no other node until Heal.
func (h *harness) startHeldSplit() {
	h.Helper()
	h.check(h.Partition([]string{"east-b-spare2-1"}, []string{devcluster.TargetNodes}))
	h.run("split-shard 0 --slots 8192-16383 --no-wait --id split")
	h.waitForTexts(func() (string, error) { return h.try("operations --json") }, "7 of 8 nodes have caught up")
}

// The source's distant nodes lack the fork, and the child's have it.
func TestRegionFailoverKeepsForkThatSourceHasLost(t *testing.T) {
	h := startWithSpares(t, "standby_regions.yaml", 2, 1)
	h.writeKey(lowKey)
	h.run("verify")
	var distantIDs []string
	for _, node := range h.Config.Nodes {
		if node.Region != "home" {
			distantIDs = append(distantIDs, node.ID)
		}
	}
	h.startHeldSplit()
	h.check(h.Kill(distantIDs...))
	h.check(h.Heal())
	h.run("operations wait split")
	h.writeKey(highKey)
	h.run("verify 1")
	h.check(h.PowerLoss("home"))
	h.check(h.StartProcesses(distantIDs...))
	for _, id := range distantIDs {
		h.waitForNode(id, "has opened its log", func(status nodeapi.NodeStatus) bool { return status.History.Last().Sequence > 0 })
	}
	h.run(failoverToEast)
	h.expectPrimaries("east", "standby1")
	h.expectSlots("0-8191", "8192-16383")
	h.expectKey(lowKey)
	h.expectKey(highKey)
	h.waitForStatus(func(status adminapi.Status) bool { return len(status.Splits) == 0 })
	h.waitForNode(h.getShard(0).Primary, "excludes the moved slots", func(status nodeapi.NodeStatus) bool { return status.Ownership.Excludes(15495) })
}
