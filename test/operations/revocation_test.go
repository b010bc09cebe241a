//go:build faults

package operations

import (
	"slices"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/durability"
)

// The tests in this file concern the nodes that a recovery cannot fence (S5).

const unrevokedHomeRefusal = "nodes=[s0-voter1 s0-voter2 s0-voter3] may still acknowledge writes"

func (h *harness) waitForOutage() {
	h.Helper()
	h.waitForShard(0, func(status adminapi.ShardStatus) bool { return !status.Writable })
}

func (h *harness) writeKeyThrough(id, key string) {
	h.Helper()
	reply, _ := h.connectTo(id).Write(h.ctx, "SET", key, "value")
	h.check(reply.Error())
}

// The relay stays with the isolated voters, and serves what they acknowledge.
func TestFailoverIsNotForcedBesideIsolatedVoters(t *testing.T) {
	t.Parallel()
	h := startTwoRegions(t, false)
	h.run("verify")
	h.check(h.Partition([]string{"home", "s0-relay1"}, append(slices.Clone(eastNodeIDs[1:]), devcluster.TargetControllers)))
	h.waitForOutage()
	h.expectRefusal("force-failover 0 --accept-data-loss", unrevokedHomeRefusal)
	h.expectRefusal("force-failover 0 --accept-data-loss --confirm-stopped home-a", "nodes=[s0-voter2 s0-voter3] may still")
	h.writeKeyThrough(homeVoterIDs[0], "isolated")
	h.check(h.Heal())
	h.check(h.WaitUntilHealthy(h.ctx))
	h.expectKey("isolated")
	h.run("verify", "all 7 replicas match")
}

func TestFailoverIsNotForcedBesidePausedVoters(t *testing.T) {
	t.Parallel()
	h := startTwoRegions(t, false)
	h.run("verify")
	h.check(h.Pause(homeVoterIDs...))
	h.waitForOutage()
	h.expectRefusal("force-failover 0 --accept-data-loss", unrevokedHomeRefusal)
	h.check(h.Kill(homeVoterIDs...))
	h.expectRefusal("force-failover 0 --accept-data-loss", unrevokedHomeRefusal) // A supervisor may restart them.
	h.run("force-failover 0 --accept-data-loss --confirm-stopped home-a --confirm-stopped s0-voter2,home-c",
		"the operator confirms that these nodes are stopped: s0-voter1, s0-voter2, s0-voter3")
	h.run("events", "confirm_stopped=home-a,s0-voter2,home-c")
	h.startPayments()()
}

// The second store does not know that the first has made voters of earlierIDs.
func TestSecondStoreRecoversNothingBesideUnreachableNodes(t *testing.T) {
	t.Parallel()
	earlierIDs, laterIDs := []string{"s0-relay1", "s0-reader2"}, []string{"s0-reader1", "s0-reader3"}
	h := startAfterLossOfFirstRecovery(t, earlierIDs, laterIDs)
	h.expectRefusal("recover-store --accept-data-loss --confirm-stopped home", "nodes=[s0-reader2 s0-relay1] may still acknowledge writes")
	h.check(h.Heal())
	h.waitForLogs(earlierIDs...)
	h.check(h.ExecuteUntilDone(h.ctx, adminapi.Request{Kind: adminapi.KindRecoverStore}))
	h.expectKey("earlier")
}

func TestForcedFailoverReplacesRuleThatSurvivorsCannotMeet(t *testing.T) {
	t.Parallel()
	h := startTwoRegions(t, false)
	h.run("set-role s0-relay1 voter")
	h.run("set-rule 0 cross_region")
	h.writeKey("first")
	h.killHome()
	const commandLine = "force-failover 0 --accept-data-loss --confirm-stopped home"
	h.expectRefusal(commandLine, "`--rule majority`")
	h.run(commandLine + " --rule majority")
	if rule := h.getShard(0).Rule; rule != durability.Majority {
		t.Errorf("rule=%s; expected %s", rule, durability.Majority)
	}
	h.expectKey("first")
	h.startPayments()()
}
