//go:build faults

package operations

import (
	"crypto/rand"
	"fmt"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/testing/devcluster"
)

func TestSecondForcedFailoverContinuesFromErrantLog(t *testing.T) {
	t.Parallel()
	const valueSize, valueCount = 64 << 10, 128
	h := startTwoRegions(t, false)
	h.writeKey("early")
	connected, value := h.connect(), make([]byte, valueSize)
	for index := range valueCount { // The snapshot of these outlasts the test on the slow link.
		rand.Read(value)
		reply, _ := connected.Write(h.ctx, "SET", fmt.Sprint("key", index), string(value))
		h.check(reply.Error())
	}
	h.run("verify")
	h.check(h.Partition(homeVoterIDs, eastNodeIDs))
	h.writeKey("abandoned")
	errantID := h.getShard(0).Primary
	h.check(h.Partition(homeVoterIDs, []string{devcluster.TargetControllers}))
	h.waitForShard(0, func(status adminapi.ShardStatus) bool { return !status.Writable })
	h.run("force-failover 0 --accept-data-loss")
	h.check(h.Stop(homeVoterIDs...)) // Their storage then has the abandoned write, which no discard can remove.
	h.check(h.Heal())
	h.check(h.SetLink(eastNodeIDs, homeVoterIDs, devcluster.Link{BytesPerSecond: 20_000}))
	h.check(h.StartProcesses(errantID))
	h.waitForNode(errantID, "is errant", func(status nodeapi.NodeStatus) bool { return status.State == shard.StateErrant })

	h.destroy(eastNodeIDs...)
	h.check(h.SetLink(eastNodeIDs, homeVoterIDs, devcluster.Link{}))
	h.check(h.StartProcesses(eastNodeIDs...))
	h.waitForShard(0, func(status adminapi.ShardStatus) bool { return !status.Writable })
	h.run("force-failover 0 --accept-data-loss", "continue from "+errantID, "writes that it discarded may return")
	h.expectKey("early")
	h.check(h.StartProcesses(homeVoterIDs...))
	h.check(h.WaitUntilHealthy(h.ctx))
	h.run("verify", "all 7 replicas match")
}
