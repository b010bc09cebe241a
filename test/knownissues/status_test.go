//go:build knownissues

package knownissues

import (
	"context"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

func TestStatusSeesPartitionBetweenFollowersOfOneRegion(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Options{Configure: func(cluster *config.Cluster) { cluster.Settings.FailureTimeout = 2 * time.Second }})
	requireNoError(t, cluster.ExecuteUntilDone(t.Context(), adminapi.Request{Kind: adminapi.KindSwitchover, Shard: new(0), To: "s0-voter5"}))
	// Without the primary, neither pair is a majority.
	requireNoError(t, cluster.Partition([]string{"s0-voter1", "s0-voter2"}, []string{"s0-voter3", "s0-voter4"}))
	time.Sleep(5 * time.Second) // A poll of the other voters has timed out by then.
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var tolerance adminapi.Tolerance
	_, _ = cluster.WaitForShard(ctx, 0, func(status adminapi.ShardStatus) bool {
		tolerance = status.Tolerance
		return tolerance.NodeCount > 0
	})
	expectFailure(t, tolerance.NodeCount > 0, "the status says that the shard survives node_count=%d failures", tolerance.NodeCount)
}
