package simulator

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
)

// Two intact logs fork after the frames at which both conflict with an errant one.
func TestForkedLogsOutvoteErrantLog(t *testing.T) {
	runScenario(t, func(s *scenario) {
		errant, successor := s.others[0], s.others[1]
		errant.powerOffIndefinitely()
		s.expect(errant.appendForgedFrames(1, false), "frames can be forged")
		s.extendLog(s.primary, 10)
		s.expectWrites()
		s.allowPromotionOf(successor)
		s.network.cut(s.primary.index, successor.index, forever)
		s.extendLog(s.primary, 1)
		s.runFor(10 * time.Millisecond)
		s.primary.powerOffIndefinitely()
		s.interruptAtEvent(shard.EventEstablished, errant.restorePower, func(*node) {})
		successor.kill()
		s.expectRecovery()
	}, useThreeVoters, useOnlyVoters)
}

// The only promotable voter's uncommitted epoch conflicts with an errant log, and no third log decides.
func TestCandidateWithDoubtfulLogAdoptsAnother(t *testing.T) {
	runScenario(t, func(s *scenario) {
		candidate, errant := s.others[0], s.others[1]
		s.allowPromotionOf(candidate)
		s.interruptAtEvent(shard.EventEstablished, func() {
			candidate.slowLinkUntil, candidate.linkIdleAt = s.now+100*time.Millisecond, forever
			s.requestSwitchover(candidate.id)
		}, func(*node) {
			for _, n := range removeNodes(s.nodes, candidate, errant) {
				n.powerOffIndefinitely()
			}
		})
		s.waitUntil("one voter has the new epoch", func() bool { return errant.process.log.Last().Epoch > s.epoch })
		s.runFor(10 * time.Millisecond)
		errant.kill()
		s.expect(errant.appendForgedFrames(1, true), "frames can be forged")
		s.extendLog(candidate, 10)
		s.runFor(10 * time.Millisecond)
		candidate.kill()
		for _, n := range s.nodes {
			n.restorePower()
		}
		s.expectWrites()
	}, useOnlyVoters)
}
