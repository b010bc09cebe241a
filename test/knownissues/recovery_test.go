//go:build knownissues

package knownissues

import (
	"testing"

	"example.com/cascade/client"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
)

var voterIDs = []string{"s0-voter1", "s0-voter2", "s0-voter3", "s0-voter4", "s0-voter5"}

func startRecoverableFixture(t *testing.T) *fixture {
	return startConfiguredFixture(t, devcluster.Options{Configure: func(cluster *config.Cluster) {
		for index, node := range cluster.Nodes {
			if node.Region == "east" {
				cluster.Nodes[index].Zone = "east-" + node.ID // The survivors must be able to meet the rule.
			}
		}
	}})
}

func (f *fixture) forceFailover() {
	f.t.Helper()
	_, err := f.WaitForShard(f.ctx, 0, func(status adminapi.ShardStatus) bool { return !status.Writable })
	requireNoError(f.t, err)
	requireNoError(f.t, f.ExecuteUntilDone(f.ctx, adminapi.Request{Kind: adminapi.KindForceFailover, Shard: new(0), AcceptDataLoss: true}))
}

func TestIsolatedVotersAcknowledgeNothingAfterForcedFailover(t *testing.T) {
	f := startRecoverableFixture(t)
	former := f.dialPrimary()
	requireNoError(t, f.Partition(voterIDs, []string{devcluster.TargetControllers, "east"}))
	f.forceFailover()

	reply := former.sendCommand("SET key 1")
	survivor, err := client.Connect(f.ctx, client.Options{Addresses: []string{f.getPrimary().Client.Address}})
	requireNoError(t, err)
	defer survivor.Close()
	keyCount, err := survivor.Read(f.ctx, "EXISTS", "key").AsInt64()
	requireNoError(t, err)
	expectFailure(t, reply == "OK" && keyCount == 0, "the old primary sent reply=%q, and the new one has key_count=%d", reply, keyCount)
}
