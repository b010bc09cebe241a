//go:build faults

package operations

import (
	"path/filepath"
	"testing"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
)

func startOneRegion(t *testing.T) *harness {
	return startHarness(t, devcluster.Options{
		Topology: filepath.Join("testdata", "two_regions.yaml"), HasNoDelay: true, IsSecure: true,
		Configure: func(cluster *config.Cluster) {
			for index := range cluster.Nodes {
				cluster.Nodes[index].Region = "home"
			}
		},
	})
}

// startAfterMissedAddition returns a shard without controllers, whose primary addedID has joined while returningID was down.
func startAfterMissedAddition(t *testing.T, addedID, returningID string) *harness {
	h := startOneRegion(t)
	h.run("remove-node " + addedID)
	h.waitForLayout(returningID)
	h.check(h.Stop(returningID))
	h.run("add-node " + addedID)
	h.run("set-role " + addedID + " voter")
	h.pauseFailover("0")
	h.run("switchover 0 --to " + addedID)
	h.waitForLayout("s0-voter1", "s0-voter2", "s0-relay1", addedID)
	h.check(h.Kill(controllerIDs...))
	return h
}

func TestReturningVoterFollowsAddedVoterWithoutStore(t *testing.T) {
	t.Parallel()
	const addedID, returningID = "s0-reader3", "s0-voter3"
	h := startAfterMissedAddition(t, addedID, returningID)
	h.check(h.StartProcesses(returningID))
	h.waitForNode(returningID, "streams from the added voter", func(status nodeapi.NodeStatus) bool {
		member, _ := status.Membership.Current.FindMember(returningID)
		return status.State == shard.StateStreaming && status.Parent == addedID && member.Incarnation == status.Durable.Incarnation
	})
}

// Of the members that the voter knows, only the relay and the readers run. They pass on the layout that a controller has signed.
func TestReturningVoterFindsAddedVoterWithoutKnownOnes(t *testing.T) {
	t.Parallel()
	const addedID, returningID = "s0-reader3", "s0-voter3"
	h := startAfterMissedAddition(t, addedID, returningID)
	h.check(h.Kill("s0-voter1", "s0-voter2"))
	h.check(h.StartProcesses(returningID))
	h.waitForNode(returningID, "streams from the added voter", func(status nodeapi.NodeStatus) bool { return status.Parent == addedID })
}

// The primary has read the store since its start, and knows every ID.
func TestPrimaryAdmitsVoterThatWasPromotedWithoutIt(t *testing.T) {
	t.Parallel()
	const promotedID, primaryID = "s0-reader3", "s0-voter3"
	h := startOneRegion(t)
	h.pauseFailover("0")
	h.run("switchover 0 --to " + primaryID)
	h.waitForLayout(homeVoterIDs...)
	h.check(h.Partition([]string{primaryID}, controllerIDs))
	h.run("set-role " + promotedID + " voter --no-wait")
	h.waitForNode(primaryID, "has the promoted voter in its ack set", func(status nodeapi.NodeStatus) bool {
		_, isMember := status.Membership.Current.FindMember(promotedID)
		return isMember
	})
}
