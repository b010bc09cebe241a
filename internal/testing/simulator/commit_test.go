package simulator

import (
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
)

func TestDeposedPrimaryConfirmsNoRead(t *testing.T) {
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
	runScenario(t, func(s *scenario) {
		s.separateFromStore(s.primary)
		// The old primary's streams outlast the fence, and nobody hears of the candidate.
		s.network.interceptMessage = func(_, to *node, message protocol.Message) bool {
			return to == s.primary || message.Announcement != nil
		}
		for _, voter := range s.others {
			s.network.cutBothWays(s.primary.index, voter.index, 2*failureTimeout)
		}
		s.runFor(1500 * time.Millisecond)
		s.expect(s.statistics[string(shard.EventNominated)] > 1, "a candidate is nominated")
		s.expectRecovery()
	}, useStoreElection)
}

func TestLateSwapCannotLandAfterAckSetReturns(t *testing.T) {
	runScenario(t, func(s *scenario) {
		revision := s.store.record.Revision
		s.others[0].powerOffIndefinitely()
		s.waitUntil("the dead voter leaves the ack set", func() bool { return len(s.store.record.AckSet) == 2 })
		lateSwap := s.store.record
		lateSwap.Revision = revision
		s.expectRecovery()
		s.others[1].powerOffIndefinitely()
		s.expectWrites()
		s.primary.process.SwapShard(lateSwap)
		s.expectRecovery()
	}, useThreeVoters, useStoreElection)
}

func TestChangeStaysRequiredWhileItsSwapMayLand(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.separateFromStore(s.primary)
		for _, rule := range []durability.Rule{durability.All, durability.CrossZone} {
			plan := s.store.plan
			plan.Rule = rule
			s.primary.process.replica.HandlePlan(plan)
			s.runFor(100 * time.Millisecond)
		}
		s.others[0].powerOffIndefinitely()
		s.runFor(time.Second)
		lateSwap := s.store.record
		lateSwap.Rule = durability.All
		s.store.writeRecord(lateSwap)
		s.expectRecovery()
	})
}

func TestRestoredStoreIsRefusedUntilRecovered(t *testing.T) {
	for name, hasNewIdentity := range map[string]bool{"new_identity": true, "same_identity": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				backup, storeID := s.store.takeBackup(), s.store.record.StoreID
				survivor := s.findVoterInOtherZone(s.primary)
				removed := removeNodes(s.others, survivor)
				if hasNewIdentity {
					// They see no revision beyond the backup.
					s.separateFromStore(removed...)
					s.network.interceptMessage = func(_, _ *node, _ protocol.Message) bool { return true }
				}
				for _, n := range removed {
					s.separate(n, s.nodes...)
					s.waitUntil("the voter leaves the ack set", func() bool {
						return !slices.ContainsFunc(s.store.record.AckSet, func(member durability.Member) bool { return member.ID == n.id })
					})
				}
				s.expectWrites()
				for _, n := range s.nodes {
					n.powerOffIndefinitely()
				}
				s.store.restore(backup)
				if !hasNewIdentity {
					s.store.record.StoreID = storeID
				}
				s.network.heal()
				// These three are a majority of the backup's ack set, and lack the last writes.
				for _, n := range removed {
					n.restorePower()
				}
				s.runFor(10 * time.Second)

				s.store.restore(backup)
				s.store.recover()
				s.runFor(time.Second)
				s.network.interceptMessage = func(from, _ *node, _ protocol.Message) bool { return from == s.primary || from == survivor }
				for _, n := range s.nodes {
					n.restorePower()
				}
				s.runFor(10 * time.Second)
				s.expectRecovery()
			}, func(c *config) { c.relayCount, c.readerCount = 0, 0 }, useStoreElection)
		})
	}
}
