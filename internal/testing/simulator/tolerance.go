package simulator

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
)

// checkFaultTolerance moves voters of a converged shard, before and after the loss of nodes
// that the plan promises to survive. It accepts no reason for refusing writes, and reads no
// ack set, so one that is needlessly small fails P4.
func (s *simulation) checkFaultTolerance() {
	// A packet that the last fault delayed may have cost a voter its membership.
	if !s.checkRecovery() {
		return
	}
	// Unlike a controller, the operator here takes the voter's role from a primary without a switchover.
	if isVoterLeading := func() bool { return slices.Contains(s.listVoters(), s.findPrimary()) }; !isVoterLeading() {
		s.requestSwitchover("")
		if !s.runUntil(resumeTimeout, isVoterLeading) || !s.checkRecovery() {
			s.failf("P4", "a former voter did not hand over within timeout=%s%s", resumeTimeout, s.describeShard())
		}
	}
	moveVoters := func() {
		for range s.random.IntN(3) {
			drawElement(s.random, s.listVoters()...).reparentAtRandom()
			s.runFor(s.drawSkewedDuration(2 * time.Second))
		}
	}
	moveVoters()
	for range s.config.voterCount / 2 {
		n := s.drawNode()
		if n.isDead = true; s.isPlanTolerating() {
			s.tracef("FAULT", "node=%s stays down", n.id)
			n.powerOffIndefinitely()
		} else {
			n.isDead = false
		}
	}
	moveVoters()
	startedAt := s.now
	if !s.runUntil(resumeTimeout, func() bool { return s.clients.lastWriteSentAt > startedAt }) {
		s.failf("P4", "no write was acknowledged within timeout=%s of losses that the plan tolerates%s", resumeTimeout, s.describeShard())
	}
	s.statistics["tolerated_losses"]++
}

// isPlanTolerating reports whether the live voters could elect and commit if every voter were a member.
func (s *simulation) isPlanTolerating() bool {
	planned := s.buildConfiguration(func(*node) bool { return true })
	planned.Primary = s.findPrimary().id
	isLive := func(member durability.Member) bool { return !s.findNode(member.ID).isDead }
	return isElectionWon(durability.Membership{Current: planned}, isLive) && s.hasViableAckSet()
}
