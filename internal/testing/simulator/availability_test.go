package simulator

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
)

// Under cross_zone the primary keeps committing with one follower, which is no quorum.
func TestMajorityBoundToFailedCandidateRejoins(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		follower := s.findVoterInOtherZone(s.primary)
		s.network.interceptMessage = func(_, to *node, _ protocol.Message) bool { return to == s.primary || to == follower }
		s.requestSwitchover(removeNodes(s.others, follower)[0].id)
		s.runFor(time.Second)
		s.network.heal()
		s.waitUntil("the primary starts a new epoch", func() bool { return s.checker.commitEpoch > s.epoch })
		s.expectRecovery()
	}, useOnlyVoters, func(c *config) { c.rule = durability.CrossZone })
}

func TestFailedCandidacyOfLostDiskDoesNotDisproveItsReplacement(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		candidate, voter := s.others[0], s.others[1]
		s.network.interceptMessage = func(from, to *node, message protocol.Message) bool {
			return from != to && (message.VoteRequest != nil || message.PreVote != nil)
		}
		s.interruptAtEvent(shard.EventAbandoned, func() { s.requestSwitchover(candidate.id) }, func(*node) {})
		voter.losePower(0) // It collects the candidate's marks.
		s.runFor(2 * time.Second)
		candidate.emptyDisk(0)
		s.runFor(time.Second)
		s.expectRecovery()
		s.expectNoEvent(shard.EventNewIncarnation, func() {
			candidate.losePower(0)
			s.runFor(time.Second)
		})
	}, useOnlyVoters)
}

func TestMovingLastLocalVoterCausesNoElection(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		local, remote := s.others[0], s.others[1]
		s.expectNoEvent(shard.EventPrimaryLost, func() {
			for range 30 {
				local.reparent(remote.id)
				s.runFor(300 * time.Millisecond)
				local.reparent("")
				s.runFor(500 * time.Millisecond)
			}
		})
	}, useOnlyVoters, useThreeVoters, func(c *config) { c.hasRemoteVoter, c.regionLatency = true, 70*time.Millisecond })
}

func TestFarBehindNonMemberCausesNoElection(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		lagging := s.others[0]
		var preVote protocol.Message
		s.network.interceptMessage = func(from, _ *node, message protocol.Message) bool {
			if from == lagging && message.PreVote != nil {
				preVote = message
			}
			return false
		}
		s.separate(s.primary, lagging)
		s.waitUntil("the voter suspects the primary", func() bool { return preVote.PreVote != nil })
		lagging.powerOffIndefinitely()
		s.runFor(3 * time.Second)
		member := removeNodes(s.others, lagging, s.getPrimary())[0]
		member.powerOffIndefinitely()
		s.expectNoEvent(shard.EventPrimaryLost, func() {
			for range 40 {
				for _, voter := range removeNodes(s.listVoters(), lagging, member) {
					voter.deliverMessage(lagging.id, preVote)
				}
				s.runFor(50 * time.Millisecond)
			}
		})
		s.expectRecovery()
	}, useOnlyVoters, func(c *config) { c.rule, c.minAckSetSize = durability.All, 4 })
}
