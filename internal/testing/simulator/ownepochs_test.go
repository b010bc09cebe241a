package simulator

import (
	"testing"

	"example.com/cascade/internal/model/shard"
)

func TestShardSkipsSharedEpochsAtActivation(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.expect(s.epoch.IsShared(), "the shard keeps its epochs before the activation")
		s.expectNoEvent(shard.EventErrant, func() {
			s.others[0].powerOffIndefinitely()
			removeNodes(s.nodes, s.listVoters()...)[0].powerOffIndefinitely()
			s.activateFormat()
			s.waitUntil("the shard commits in an epoch of its own", func() bool { return !s.checker.commitEpoch.IsShared() })
			s.expectRecovery()
		})
	}, func(c *config) { c.formatVersion, c.skipsSharedEpochs = shard.FormatVersion3, true })
}
