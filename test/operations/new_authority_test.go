//go:build faults

package operations

import (
	"os"
	"strings"
	"testing"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/tools/provision"
)

func TestRemovedVotersAreFencedUnderNewAuthority(t *testing.T) {
	t.Parallel()
	h := startTwoRegions(t, true)
	h.killHome()
	h.run("force-failover 0 --accept-data-loss --confirm-stopped home")
	h.run("remove-node " + strings.Join(homeVoterIDs, " "))

	h.check(h.Stop(devcluster.TargetAll))
	h.check(os.RemoveAll(h.Config.Security.TLSDirectory))
	_, err := provision.IssueCertificates(h.Config, true)
	h.check(err)
	h.Network, err = network.New(network.Options{TLSDirectory: h.Config.Security.TLSDirectory, Identity: network.AdminIdentity, ClusterID: h.Config.ID})
	h.check(err)
	h.check(h.StartProcesses(devcluster.TargetControllers, "east"))
	h.waitForNode("s0-relay1", "can prove the failover", func(status nodeapi.NodeStatus) bool { return status.SignedRecoveryEpoch != 0 })

	h.check(h.StartProcesses(homeVoterIDs[0]))
	h.waitForNode(homeVoterIDs[0], "is fenced", func(status nodeapi.NodeStatus) bool { return strings.HasPrefix(status.Detail, "fenced") })
}
