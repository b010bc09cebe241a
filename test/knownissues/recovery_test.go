//go:build knownissues

package knownissues

import (
	"testing"

	"example.com/cascade/client"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/testing/devcluster"
)

func TestIsolatedVotersAcknowledgeNothingAfterForcedFailover(t *testing.T) {
	f := startConfiguredFixture(t, devcluster.Options{Configure: func(cluster *config.Cluster) {
		for index, node := range cluster.Nodes {
			if node.Region == "east" {
				cluster.Nodes[index].Zone = "east-" + node.ID // The survivors must be able to meet the rule.
			}
		}
	}})
	former := f.dialPrimary()
	voterIDs := []string{"s0-voter1", "s0-voter2", "s0-voter3", "s0-voter4", "s0-voter5"}
	requireNoError(t, f.Partition(voterIDs, []string{devcluster.TargetControllers, "east"}))
	_, err := f.WaitForShard(f.ctx, 0, func(status adminapi.ShardStatus) bool { return !status.Writable })
	requireNoError(t, err)
	requireNoError(t, f.ExecuteUntilDone(f.ctx, adminapi.Request{Kind: adminapi.KindForceFailover, Shard: new(0), AcceptDataLoss: true}))

	reply := former.sendCommand("SET key 1")
	survivor, err := client.Connect(f.ctx, client.Options{Addresses: []string{f.getPrimary().Client.Address}})
	requireNoError(t, err)
	defer survivor.Close()
	keyCount, err := survivor.Read(f.ctx, "EXISTS", "key").AsInt64()
	requireNoError(t, err)
	expectFailure(t, reply == "OK" && keyCount == 0, "the old primary sent reply=%q, and the new one has key_count=%d", reply, keyCount)
}
