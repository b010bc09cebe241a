package simulator

import (
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

// forceRecovery restores the store, and recovers it by fencing every node. It takes an image of first, which boots before the new origin exists.
func (s *scenario) forceRecovery(first *node) {
	for _, n := range removeNodes(s.nodes, first) {
		s.network.cutBothWays(n.index, s.network.getStoreIndex(), 2*time.Second)
	}
	s.store.restore(s.store.takeBackup())
	s.store.hasConsent = true
	s.store.startFencing()
	s.runFor(1500 * time.Millisecond)
	s.captureImage(first)
	s.runFor(5 * time.Second)
}

// A recovery erases the marks that prove a rollback, so the incarnation that they describe must end with them.
func TestRolledBackIncarnationEndsAtStoreRecovery(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		voter := s.others[0]
		s.forceRecovery(voter)
		s.expect(voter.rollBack(0), "the store can prove the rollback")
		s.forceRecovery(voter)
		voter.losePowerEverywhere(0)
		s.expectRecovery()
	}, useThreeVoters, useOnlyVoters)
}

func TestVoterWithoutOriginKeepsItsVoteAtStoreRebuild(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		voter := s.others[0]
		s.separate(voter, s.nodes...)
		state := voter.process.directory.State()
		state.Election = nil
		s.expect(voter.process.directory.SaveState(state) == nil, "the state can be saved")
		s.store.restore(s.store.takeBackup())
		s.interruptAtEvent(shard.EventBooted, s.store.recover, func(*node) { s.primary.powerOffIndefinitely() })
		s.network.heal()
		s.expectWriteWithin(2 * time.Second)
	}, useThreeVoters, useOnlyVoters)
}

func TestRecoveredShardWaitsForItsSource(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		lagging := s.others[:2]
		for _, voter := range lagging {
			s.separate(voter, s.nodes...)
		}
		s.extendLog(s.primary, 1)
		s.expectWrites()
		s.store.restore(s.store.takeBackup())
		s.store.startFencing()
		s.waitUntil("the recovery has a source", func() bool { return s.store.record.RecoverySource != nil })
		for _, voter := range removeNodes(s.nodes, lagging...) {
			voter.powerOffIndefinitely()
		}
		s.network.heal()
		s.expectNoEvent(shard.EventEstablished, func() { s.runFor(10 * time.Second) })
		s.expectRecovery()
	}, useOnlyVoters)
}

// A majority of the voters could start a new shard, but none of them has the last write.
func TestRecoveredShardIgnoresMajorityWithoutItsSource(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		holder := s.others[slices.IndexFunc(s.others, func(n *node) bool { return n.getMember().Zone != s.primary.getMember().Zone })]
		lagging := removeNodes(s.others, holder)
		for _, voter := range lagging {
			s.separate(voter, s.nodes...)
		}
		s.extendLog(s.primary, 1)
		s.expectWrites()
		s.store.restore(s.store.takeBackup())
		s.store.startFencing()
		s.waitUntil("the recovery has a source", func() bool { return s.store.record.RecoverySource != nil })
		s.primary.powerOffIndefinitely()
		holder.powerOffIndefinitely()
		s.network.heal()
		s.expectNoEvent(shard.EventEstablished, func() { s.runFor(10 * time.Second) })
		s.expectRecovery()
	}, useOnlyVoters, func(c *config) { c.rule = durability.CrossZone })
}

// The voter of the lost branch can vote only after its rebuild, for which the restarted primary is the only donor.
func TestRecoveredShardSurvivesRestartDuringRebuild(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.store.restore(s.store.takeBackup())
		s.store.startFencing()
		s.waitUntil("the recovery has a source", func() bool { return s.store.record.RecoverySource != nil })
		source := s.findNode(s.store.record.RecoverySource.ID)
		others := removeNodes(s.nodes, source)
		others[0].powerOffIndefinitely()
		others[1].kill()
		s.expect(others[1].appendForgedFrames(50, true), "frames can be forged")
		s.interruptAtEvent(shard.EventErrant, others[1].start, func(*node) { source.losePower(time.Second) })
		s.expectWriteWithin(resumeTimeout)
	}, useThreeVoters, useOnlyVoters)
}
