package simulator

import (
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

func TestVoterWithOldPlanKeepsCommittedRule(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		outdated := s.others[0]
		s.separateFromStore(outdated)
		s.store.updatePlan(func(plan *shard.Plan) { plan.Rule = durability.Majority })
		s.waitUntil("the rule changes", func() bool { return s.store.record.Rule == durability.Majority })
		s.requestSwitchover(outdated.id)
		s.waitUntil("the voter leads", func() bool { return s.checker.configuration.Primary == outdated.id })
		s.expectThroughout(time.Second, "the rule stays", func() bool { return s.checker.configuration.Rule == durability.Majority })

		s.store.updatePlan(func(plan *shard.Plan) { plan.Rule = durability.CrossZone })
		s.expectRecovery()
	}, useOnlyVoters, func(c *config) { c.rule = durability.CrossZone })
}

func TestVoterWithFrozenDiskLeavesAckSet(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		frozen := []*node{s.findNode("voter2"), s.findNode("voter5")}
		if slices.Contains(frozen, s.primary) {
			frozen = []*node{s.findNode("voter1"), s.findNode("voter4")}
		}
		for _, voter := range frozen {
			voter.diskStalledUntil = s.now + forever
			s.runFor(5 * time.Second)
		}
		s.primary.powerOffIndefinitely()
		s.expectWriteWithin(2 * time.Second)
	}, useOnlyVoters)
}

func TestWinnerDropsLostPrimaryIfOnlyRebuildingVoterCanCommit(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		voters := s.listVoters() // Their zones are a, b, c, a, b.
		s.expect(s.primary == voters[0], "the first voter leads")
		s.store.updatePlan(func(plan *shard.Plan) { plan.Peers[voters[2].index].Drained = true })
		s.waitUntilAckSetHas(4)
		s.separate(voters[1], voters...)
		s.extendLog(s.primary, 300)
		s.runFor(1100 * time.Millisecond)
		s.interruptAtEvent(shard.EventRebuild, s.network.heal, func(*node) {
			s.expect(voters[1].isMember(), "the rebuilding voter is still a member")
			for _, n := range removeNodes(voters, voters[1], voters[3]) {
				n.powerOffIndefinitely()
			}
		})
		s.expectWriteWithin(5 * time.Second)
	}, useOnlyVoters, func(c *config) { c.retentionSize = 2048 })
}

func TestStallOfAllVotersDuringElectionDelaysNoLaterFailover(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.runFor(2 * time.Second)
		for _, voter := range s.others {
			voter.pause(2 * electionTimeout)
		}
		s.primary.pause(200 * time.Millisecond)
		s.runFor(500 * time.Millisecond)
		s.expect(s.getPrimary() != s.primary, "another voter leads")
		s.getPrimary().powerOffIndefinitely()
		s.expectWriteWithin(100 * time.Millisecond)
	}, useOnlyVoters, useSteadyLoad)
}

// Under cross_zone one follower satisfies the rule, but the other three voters have not seen the epoch's first frame.
func TestFirstFrameAwaitsQuorumOfPreviousElectors(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		var epoch gtid.Epoch
		s.interruptAtEvent(shard.EventEstablished, func() { s.requestSwitchover(s.findVoterInOtherZone(s.primary).id) }, func(winner *node) {
			epoch = winner.process.log.Last().Epoch
			s.separate(winner, removeNodes(s.others, winner)...)
		})
		s.expectThroughout(time.Second, "the epoch commits nothing", func() bool { return s.checker.commitEpoch != epoch })
		s.expectRecovery()
	}, useOnlyVoters, func(c *config) { c.rule = durability.CrossZone })
}
