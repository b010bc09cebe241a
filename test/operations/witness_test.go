//go:build faults

package operations

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
)

// The tests in this file concern the members from which old voters learn of a forced failover (S3).

// expectFencedWithoutElection waits until each of ids has fenced itself, and fails the test if one becomes a primary first.
func (h *harness) expectFencedWithoutElection(ids ...string) {
	h.Helper()
	for _, id := range ids {
		h.waitForNode(id, "is fenced", func(status nodeapi.NodeStatus) bool {
			if slices.ContainsFunc(status.Events, func(event shard.Event) bool { return event.Kind == shard.EventFailover }) {
				h.Fatalf("the removed voter=%s has become a primary", id)
			}
			return strings.HasPrefix(status.Detail, "fenced")
		})
	}
}

func TestRestartedVoterReportsNoPrimaryThatItHasNotHeard(t *testing.T) {
	t.Parallel()
	h := startTwoRegions(t, false)
	h.run("verify")
	h.check(h.Kill(homeVoterIDs...))
	nodes := nodeapi.NewClient(h.Network.HTTPClient(), h.Network.URL)
	// The log of at least one of them names another voter as the primary.
	for _, id := range homeVoterIDs[:2] {
		node, err := h.Config.FindNode(id)
		h.check(err)
		h.check(h.StartProcesses(id))
		for answerCount := 0; answerCount < 100; time.Sleep(5 * time.Millisecond) {
			h.check(h.ctx.Err())
			route, _ := nodes.GetRoute(h.ctx, node.Admin.Address) // The route is zero until the node listens.
			if route.IsCurrent {
				t.Fatalf("voter=%s reports route=%+v while no other voter runs", id, route)
			}
			if route.Epoch != 0 {
				answerCount++
			}
		}
		h.check(h.Kill(id))
	}
}

func TestOldVotersOfOneRegionAreFencedByOneSurvivor(t *testing.T) {
	t.Parallel()
	const witnessID = "s0-reader3"
	h := startHarness(t, devcluster.Options{
		Topology: filepath.Join("testdata", "two_regions.yaml"), HasNoDelay: true,
		Configure: func(cluster *config.Cluster) {
			for index := range cluster.Nodes {
				cluster.Nodes[index].Region = "home"
			}
		},
	})
	// Drained, the witness stays a reader, which sends the old voters no message of its own.
	h.run("drain " + witnessID)
	h.check(h.Partition(homeVoterIDs, []string{devcluster.TargetControllers, "s0-relay1", "s0-reader1", "s0-reader2"}))
	h.check(h.Partition([]string{witnessID}, homeVoterIDs))
	h.waitForShard(0, func(status adminapi.ShardStatus) bool { return !status.Writable })
	h.run("force-failover 0 --accept-data-loss --confirm-stopped home")
	h.run("remove-node " + strings.Join(homeVoterIDs, " "))
	h.check(h.Heal(witnessID))
	h.expectHomeFenced()
}

func TestFencedVoterKeepsOtherOldVotersFromElecting(t *testing.T) {
	t.Parallel()
	h := startTwoRegions(t, false)
	h.killHome()
	h.run("force-failover 0 --accept-data-loss --confirm-stopped home")
	h.run("remove-node " + strings.Join(homeVoterIDs, " "))
	h.waitForLayout(eastNodeIDs...)
	h.check(h.Kill(controllerIDs...))
	h.check(h.StartProcesses(homeVoterIDs[0]))
	h.expectFencedWithoutElection(homeVoterIDs[0])
	h.check(h.Partition([]string{"home"}, nil))
	h.check(h.StartProcesses(homeVoterIDs[1:]...))
	h.expectFencedWithoutElection(homeVoterIDs[1:]...)
}
