//go:build faults

package operations

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/topology"
)

// The split forks while the other regions are cut off. The home region is then lost with the store, and returns after the failover.
func TestRegionFailoverImposesForkThatOnlyLostNodesKnow(t *testing.T) {
	h := startWithSpares(t, "standby_regions.yaml", 2, 1)
	h.writeKey(highKey)
	h.run("verify")
	h.startHeldSplit()
	h.check(h.Partition([]string{"home"}, []string{"east", "west"}))
	h.run("operations wait split")
	h.waitForStatus(func(status adminapi.Status) bool {
		return slices.ContainsFunc(status.Splits, func(split adminapi.SplitStatus) bool {
			return split.Phase == topology.SplitDone && strings.Contains(split.Detail, "keeps the moved keys")
		})
	})
	h.check(h.PowerLoss("home"))
	h.check(h.Heal())
	h.run(failoverToEast, "shard 1 gets its slots in any case")
	h.expectSlots("0-8191", "8192-16383")
	const laterKey = "{" + highKey + "}later"
	h.writeKey(laterKey)

	h.check(h.StartProcesses("home"))
	for shardID := range 2 {
		h.waitForShard(shardID, func(status adminapi.ShardStatus) bool { return status.Healthy })
	}
	h.run("move-region home")
	h.run("recover-store --region home")
	h.waitForStatus(func(status adminapi.Status) bool { return len(status.Splits) == 0 })
	h.expectKey(highKey)
	h.expectKey(laterKey)
}

func TestSplitRunsUnderStandbyControllers(t *testing.T) {
	h := startWithSpares(t, "standby_regions.yaml", 2, 1)
	h.writeKey(highKey)
	h.run("verify")
	h.check(h.PowerLoss("home"))
	h.run(failoverToEast)
	h.check(h.StartProcesses("home"))
	h.waitForFreeSpares(len(h.Config.SpareNodes))
	h.run("split-shard 0 --slots 8192-16383 --timeout 2m")
	h.expectPrimaries("east", "standby1")
	h.expectKey(highKey)
}

// The home group's store keeps a canceled shard 1 when the other takes over, and a later split gets that number.
func TestSplitIgnoresCanceledSplitInStoreOfOtherGroup(t *testing.T) {
	h := startWithSpares(t, "standby_regions.yaml", 2, 1)
	h.writeKey(highKey)
	h.check(h.Partition([]string{"west-a-spare1-1"}, []string{devcluster.TargetNodes}))
	h.waitForFreeSpares(len(h.Config.SpareNodes))
	h.run("split-shard 0 --no-wait --id first")
	h.waitForStatus(func(status adminapi.Status) bool { return len(status.Splits) == 1 && status.Splits[0].CurrentCount > 0 })
	h.run("operations cancel first")
	h.check(h.Heal())
	h.waitForFreeSpares(len(h.Config.SpareNodes))
	h.run("recover-store --region east")
	h.waitForFreeSpares(len(h.Config.SpareNodes))
	h.run("split-shard 0 --slots 8192-16383", "new shard 1")
	h.expectKey(highKey)

	const id = "home-a-spare1-1"
	spare, err := h.Config.FindNode(id)
	h.check(err)
	nodes := nodeapi.NewClient(h.useCertificate("c1").HTTPClient(), h.Network.URL)
	status, err := nodes.GetSpareStatus(h.ctx, spare.Admin.Address)
	h.check(err)
	if err := nodes.ReleaseSpare(h.ctx, spare.Admin.Address, *status.Assignment); err == nil || !strings.Contains(err.Error(), "refuses") {
		t.Errorf("the release of node=%s after the fork has error=%v, expected a refusal", id, err)
	}
}

// The home region is lost with the store while the new shard's nodes in east are empty.
func TestRegionFailoverCancelsSplitOnlyOnceRegionProvesEmpty(t *testing.T) {
	h := startWithSpares(t, "standby_regions.yaml", 2, 1)
	h.writeKey(highKey)
	h.run("verify")
	emptyIDs := []string{"east-a-spare1-1", "east-a-spare2-1", "east-b-spare1-1", "east-b-spare2-1"}
	h.check(h.Partition(emptyIDs, []string{devcluster.TargetNodes}))
	h.run("split-shard 0 --slots 8192-16383 --no-wait")
	for _, id := range append([]string{"s0-reader1"}, emptyIDs...) {
		h.waitForNode(id, "knows the split", func(status nodeapi.NodeStatus) bool { return len(status.RoutedSplits) == 1 })
	}
	h.check(h.Stop(emptyIDs[0], "west-a-spare1-1"))
	h.check(h.PowerLoss("home"))
	const failover = failoverToEast + ",east-a-spare1,west-a-spare1"
	h.waitForTexts(func() (string, error) {
		output, err := h.try(failover + " --dry-run")
		return fmt.Sprint(output, err), nil
	}, "may have taken slots from it")
	h.expectRefusal(failover, "may have taken slots from it")
	h.check(h.StartProcesses(emptyIDs[0]))
	h.waitForNode(emptyIDs[0], "has opened its log", func(status nodeapi.NodeStatus) bool { return status.Detail != nodeapi.OpeningDetail })
	h.run(failover, "cancel the unfinished split")
	h.expectSlots("0-16383")
	h.expectKey(highKey)
}
