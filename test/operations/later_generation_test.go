//go:build faults

package operations

import (
	"slices"
	"testing"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
)

// The other voters of the forced failover lose their disks, and catch up with the old voters, which know of no failover.
func TestRecoveryOfOldStoreKeepsLaterGenerationOfAddedVoter(t *testing.T) {
	t.Parallel()
	const addedID = "s0-reader3"
	refilledIDs := []string{"s0-relay1", "s0-reader1", "s0-reader2"}
	h := startTwoRegions(t, false)
	h.run("remove-node " + addedID)
	h.forgetRemoval(addedID)
	restoreStore := h.copyStore()
	h.run("add-node " + addedID)
	h.forceFailoverFromHome()
	h.writeKeyInEast("later")
	h.waitForReplication(addedID)

	h.destroy(refilledIDs...)
	h.check(h.Stop(addedID))
	restoreStore()
	h.check(h.Heal())
	h.check(h.Partition([]string{addedID}, slices.Concat(homeVoterIDs, refilledIDs)))
	h.check(h.StartProcesses(refilledIDs...))
	for _, id := range slices.Concat(homeVoterIDs, refilledIDs) {
		h.waitForNode(id, "has caught up", func(status nodeapi.NodeStatus) bool {
			return status.HasCaughtUp() && (status.State == shard.StateStreaming || status.State == shard.StateLeading)
		})
	}
	h.check(h.StartProcesses(addedID))
	h.waitForNode(addedID, "has opened its log", func(status nodeapi.NodeStatus) bool { return status.History.Last().Sequence > 0 })

	h.run("recover-store --dry-run", "continue from "+addedID)
	h.expectRefusal("recover-store", "--accept-data-loss")
	h.run("recover-store --accept-data-loss --confirm-stopped home,east --no-wait --id recovery", "continue from "+addedID)
	for _, id := range slices.Concat(homeVoterIDs, refilledIDs) {
		h.waitForNode(id, "has left the old primary", func(status nodeapi.NodeStatus) bool { return status.Durable.PromisedEpoch.Generation() > 1 })
	}
	h.check(h.Heal())
	h.run("operations wait recovery")
	h.expectKey("later")
}

// The first command stores its record, in which the old voters are readers. Its new voters cannot reach each other.
func TestRepeatedRecoveryWarnsOfOldVoters(t *testing.T) {
	t.Parallel()
	const warning = "these nodes are stopped: s0-voter1, s0-voter2, s0-voter3"
	h := startTwoRegions(t, false)
	h.killHome()
	h.destroy(controllerIDs...)
	h.startControllers()
	for index := 1; index < len(eastNodeIDs); index++ {
		h.check(h.Partition(eastNodeIDs[:index], eastNodeIDs[index:]))
	}
	h.waitForLogs(eastNodeIDs...)
	h.run("recover-store --accept-data-loss --confirm-stopped home,east --no-wait --id first", warning)
	for _, id := range eastNodeIDs {
		h.waitForNode(id, "has booted from the record", func(status nodeapi.NodeStatus) bool { return status.Durable.PromisedEpoch.Generation() > 0 })
	}
	h.run("operations cancel first")
	h.expectRefusal("recover-store", "--accept-data-loss")
	h.expectRefusal("recover-store --accept-data-loss", unrevokedHomeRefusal)
	h.run("recover-store --accept-data-loss --confirm-stopped home,east --no-wait --id second", warning)
	for _, id := range eastNodeIDs {
		h.waitForNode(id, "has booted from the second record", func(status nodeapi.NodeStatus) bool { return status.Durable.PromisedEpoch.Generation() > 1 })
	}
	h.check(h.Heal())
	h.run("operations wait second", warning)
}
