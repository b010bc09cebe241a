//go:build faults

package operations

import (
	"crypto/rand"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/model/shard"
)

// startWithOnlyErrantLog returns a shard in which only an errant old voter has the key "early", after the loss of the new voters' disks.
func startWithOnlyErrantLog(t *testing.T) (h *harness, errantID string) {
	const valueSize, valueCount = 64 << 10, 128
	h = startTwoRegions(t, false)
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
	errantID = h.getShard(0).Primary
	h.check(h.Partition(homeVoterIDs, []string{devcluster.TargetControllers}))
	h.waitForShard(0, func(status adminapi.ShardStatus) bool { return !status.Writable })
	h.run("force-failover 0 --accept-data-loss --confirm-stopped home")
	h.check(h.Stop(homeVoterIDs...)) // Their storage then has the abandoned write, which no discard can remove.
	h.check(h.Heal())
	h.check(h.SetLink(eastNodeIDs, homeVoterIDs, devcluster.Link{BytesPerSecond: 20_000}))
	h.check(h.StartProcesses(errantID))
	h.waitForNode(errantID, "is errant", func(status nodeapi.NodeStatus) bool { return status.State == shard.StateErrant })

	h.destroy(eastNodeIDs...)
	h.check(h.SetLink(eastNodeIDs, homeVoterIDs, devcluster.Link{}))
	h.check(h.StartProcesses(eastNodeIDs...))
	for _, id := range eastNodeIDs { // A recovery is refused while a log is unknown.
		h.waitForNode(id, "has opened its log", func(status nodeapi.NodeStatus) bool { return status.Detail != nodeapi.OpeningDetail })
	}
	h.waitForShard(0, func(status adminapi.ShardStatus) bool { return !status.Writable })
	return h, errantID
}

func TestSecondForcedFailoverContinuesFromErrantLog(t *testing.T) {
	t.Parallel()
	h, errantID := startWithOnlyErrantLog(t)
	h.expectRecoveryFromErrantLog("force-failover 0 --accept-data-loss --confirm-stopped home,east", errantID)
}

func TestSecondForcedFailoverContinuesFromErrantLogOfEarlierRelease(t *testing.T) {
	t.Parallel()
	h, errantID := startWithOnlyErrantLog(t)
	h.check(h.Stop(errantID))
	node, err := h.Config.FindNode(errantID)
	h.check(err)
	directory, err := datadir.Open(datadir.Options{FS: vfs.Default, Path: node.DataDirectory, ClusterID: h.Config.ID, NodeID: errantID})
	h.check(err)
	state := directory.State()
	state.ErrantEpoch = 0 // Release 8207e64 saves none.
	h.check(errors.Join(directory.SaveState(state), directory.Close()))
	h.check(h.StartProcesses(errantID))
	h.waitForNode(errantID, "is errant", func(status nodeapi.NodeStatus) bool { return status.State == shard.StateErrant })

	const commandLine = "force-failover 0 --accept-data-loss --confirm-stopped home,east"
	h.expectRefusal(commandLine, "force-failover 0 --to "+errantID)
	h.expectRecoveryFromErrantLog(commandLine+" --to "+errantID, errantID)
}

func (h *harness) expectRecoveryFromErrantLog(commandLine, errantID string) {
	h.Helper()
	h.run(commandLine, "continue from "+errantID, "writes that it discarded may return")
	h.expectKey("early")
	h.check(h.StartProcesses(homeVoterIDs...))
	h.check(h.WaitUntilHealthy(h.ctx))
	h.run("verify", "all 7 replicas match")
}
