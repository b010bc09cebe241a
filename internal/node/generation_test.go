package node

import (
	"context"
	"slices"
	"testing"

	"example.com/cascade/internal/model/shard"
)

// The voters' logs can name a member whose own plan and log do not. It must pass the check to inherit its vote.
func TestRequestedGenerationCheckPassesOnNonVoter(t *testing.T) {
	runShardTest(t, func(s *testShard, _ *testVoter, others []*testVoter) {
		demoted := others[0]
		s.mutex.Lock()
		s.view.Plan.Peers = slices.Clone(s.view.Plan.Peers)
		s.view.Plan.Peers[slices.Index(s.voters, demoted)].Role = shard.RoleReader
		s.publishView()
		s.mutex.Unlock()
		s.waitUntil("the node is no voter", func() bool { return !demoted.getProgress().IsVoter })
		demoted.spawn(func(ctx context.Context) error {
			demoted.watchGeneration(ctx)
			return nil
		})
		s.waitUntil("the check passes", demoted.requestGenerationCheck)
	})
}
