//go:build faults

package operations

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
)

func TestPrimariesMoveBackToReturnedHost(t *testing.T) {
	t.Parallel()
	const shardCount = 3
	h := startHarness(t, devcluster.Options{ShardCount: shardCount, Configure: func(cluster *config.Cluster) { cluster.Settings.RebalanceAfter = 2 * time.Second }})
	finishPayments := h.startPayments()
	var voters []string
	for id := range shardCount {
		voters = append(voters, fmt.Sprintf("s%d-voter5", id)) // They are all of zone home-c.
	}
	h.check(h.Kill(voters...))
	for id := range shardCount {
		h.waitForShard(id, func(shard adminapi.ShardStatus) bool { return shard.Writable && shard.Primary != voters[id] })
	}
	h.check(h.StartProcesses(voters...))
	h.waitForShard(0, func(adminapi.ShardStatus) bool {
		return slices.ContainsFunc([]int{0, 1, 2}, func(id int) bool { return h.getShard(id).Primary == voters[id] })
	})
	finishPayments()
}
