//go:build faults

package operations

import (
	"os"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
)

// The volumes of the eastern nodes are unmounted during the second bootstrap, so those nodes report empty logs.
func TestSecondHistoryDoesNotOverwriteTheFirst(t *testing.T) {
	t.Parallel()
	h := startTwoRegions(t, false)
	renameDataDirectories := func(oldSuffix, newSuffix string) {
		for _, id := range eastNodeIDs {
			node, err := h.Config.FindNode(id)
			h.check(err)
			h.check(os.Rename(node.DataDirectory+oldSuffix, node.DataDirectory+newSuffix))
		}
	}
	h.writeKey("first")
	h.run("verify")
	h.check(h.Stop(devcluster.TargetAll))
	h.destroy(slices.Concat(controllerIDs, homeVoterIDs)...)
	renameDataDirectories("", ".first")
	h.startControllers()
	h.check(h.StartProcesses(devcluster.TargetAll))
	h.check(h.Bootstrap(h.ctx))
	h.waitForShard(0, func(status adminapi.ShardStatus) bool { return status.Writable })

	h.destroy(eastNodeIDs...)
	renameDataDirectories(".first", "")
	h.check(h.StartProcesses(eastNodeIDs...))
	h.waitForShard(0, func(status adminapi.ShardStatus) bool {
		return strings.Contains(strings.Join(status.Warnings, ";"), "history on s0-reader1, s0-reader2, s0-reader3, s0-relay1")
	})
	h.expectRefusal("recover-store", "hold different histories")
	h.destroy(homeVoterIDs...)
	h.waitForShard(0, func(status adminapi.ShardStatus) bool { return !status.Writable })
	h.run("force-failover 0 --accept-data-loss --confirm-stopped home,east")
	h.expectKey("first")
}
