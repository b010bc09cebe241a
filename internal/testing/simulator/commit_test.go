package simulator

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
)

func TestDeposedPrimaryConfirmsNoRead(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.waitUntilIdle(s.primary)
		s.separate(s.primary, s.others...)
		s.separateFromStore(s.primary)
		s.primary.pause(2 * time.Second)
		s.expectWrites()
		// The first request after the pause sees only committed state.
		s.runFor(s.primary.process.pausedUntil - s.now)
		s.clients.sendRead(s.primary.process)
		s.runFor(time.Second)
		s.expect(s.primary.process.progress.LeaderEpoch == s.epoch, "the old primary has not learned of its successor")
	})
}

func TestFencedVotersAcknowledgeNothing(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.separateFromStore(s.primary)
		// The old primary's streams outlast the election, of which it hears nothing.
		s.network.interceptMessage = func(_, to *node, _ protocol.Message) bool { return to == s.primary }
		s.interruptAtEvent(shard.EventEstablished, func() {
			for _, voter := range s.others {
				s.network.cutBothWays(s.primary.index, voter.index, 2*failureTimeout)
			}
		}, func(winner *node) {
			s.separate(winner, s.nodes...)
			s.network.interceptMessage = func(*node, *node, protocol.Message) bool { return true }
		})
		s.runFor(1500 * time.Millisecond)
		s.expectRecovery()
	})
}
