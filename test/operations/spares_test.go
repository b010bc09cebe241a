//go:build faults

package operations

import (
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
)

func TestSpareMembersSurviveLossOfStore(t *testing.T) {
	const automaticID, manualID = "home-c-spare1-1", "home-a-spare1-1"
	h := startHarness(t, devcluster.Options{IsSecure: true, SpareHostCount: 1, Configure: func(cluster *config.Cluster) {
		cluster.Settings.ReplaceAfter = 2 * time.Second
		cluster.SpareNodes = slices.DeleteFunc(cluster.SpareNodes, func(spare config.SpareNode) bool { return spare.ID != automaticID && spare.ID != manualID })
	}})
	h.expectRefusal("add-node "+manualID, "is a spare node")
	h.run("replace-node s0-voter2 " + manualID)
	h.check(h.Kill("s0-voter2", "s0-voter5"))
	h.waitForEvent(adminapi.EventNodeReplaced, automaticID)
	h.run("status", "free spare nodes: 0 in home-a, 0 in home-c")
	h.check(h.WaitUntilHealthy(h.ctx))
	h.waitForLayout("s0-voter1", "s0-voter3", "s0-voter4", automaticID, manualID)

	// Only the other nodes know the shard of the spare that is down.
	h.destroy(controllerIDs...)
	h.check(h.Kill(manualID))
	h.startControllers()
	h.run("recover-store", "no log changes, and writes continue")
	h.check(h.StartProcesses(manualID))
	status := h.waitForShard(0, func(shard adminapi.ShardStatus) bool { return shard.Healthy })
	if expected := []string{manualID, automaticID, "s0-voter1", "s0-voter3", "s0-voter4"}; !slices.Equal(slices.Sorted(slices.Values(status.AckSet)), expected) {
		t.Errorf("ack_set=%v, expected %v", status.AckSet, expected)
	}
	h.run("verify", "all 8 replicas match")
}

func TestOnlyOneShardGetsSpareThatTwoOperatorsName(t *testing.T) {
	t.Parallel()
	const spareID = "home-a-spare1-1"
	h := startHarness(t, devcluster.Options{ShardCount: 2, SpareHostCount: 1, Configure: func(cluster *config.Cluster) {
		cluster.SpareNodes = slices.DeleteFunc(cluster.SpareNodes, func(spare config.SpareNode) bool { return spare.ID != spareID })
	}})
	results := make(chan error)
	for _, id := range []string{"s0-voter2", "s1-voter2"} {
		go func() {
			_, err := h.try("replace-node " + id + " " + spareID)
			results <- err
		}()
	}
	first, second := <-results, <-results
	_, isInFirst := h.getShard(0).FindNode(spareID)
	_, isInSecond := h.getShard(1).FindNode(spareID)
	if (first == nil) == (second == nil) || isInFirst == isInSecond {
		t.Errorf("errors=[%v, %v] and membership=[%t, %t]; expected one success, and the spare in one shard", first, second, isInFirst, isInSecond)
	}
}
