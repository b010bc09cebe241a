package simulator

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
)

// Two intact logs fork after the frames at which both conflict with an errant one.
func TestForkedLogsOutvoteErrantLog(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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

// An epoch commits forged frames, which makes the running log of the deposed primary the errant one.
func TestRestartedLogsOfLaterEpochOutvoteVerifiedLog(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		forger := s.others[0]
		s.waitUntilIdle(s.primary)
		s.separate(s.primary, s.others...)
		s.extendLog(s.primary, 1)
		s.primary.pause(forever)
		forger.kill()
		s.expect(forger.appendForgedFrames(10, false), "frames can be forged")
		forger.start()
		s.waitUntil("the forged frames are committed", func() bool { return s.checker.adoptedFrameCount > 0 })
		for _, n := range s.others {
			n.kill()
		}
		s.expectRecovery()
	}, useThreeVoters, useOnlyVoters)
}

// forkAndPowerOff makes voter the primary, and cuts its power while only its own log has the last frames.
func (s *scenario) forkAndPowerOff(voter *node) {
	s.switchOverTo(voter)
	s.separate(voter, s.nodes...)
	s.extendLog(voter, 20)
	s.runFor(10 * time.Millisecond)
	voter.powerOffIndefinitely()
	s.expectWrites()
	s.network.heal()
}

// summarizeHistory starts so many epochs, on first and second in turn, that all earlier ones are in a summary.
func (s *scenario) summarizeHistory(first, second *node) {
	for range s.config.recentEpochCount + 2 {
		s.switchOverTo(removeNodes([]*node{first, second}, s.getPrimary())[0])
	}
}

func TestMemberWithSummarizedForkCompletesQuorum(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.forkAndPowerOff(s.primary)
		s.summarizeHistory(s.others[0], s.others[1])
		s.getPrimary().powerOffIndefinitely()
		s.primary.restorePower()
		s.expectWriteWithin(3 * time.Second)
	}, useThreeVoters, useOnlyVoters)
}

func TestVotersWithSummarizedForksSupplySecondZone(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		voters := s.listVoters() // Their zones are a, b, c, a, b.
		s.forkAndPowerOff(voters[1])
		s.forkAndPowerOff(voters[4])
		s.waitUntilAckSetHas(3)
		s.summarizeHistory(voters[0], voters[3])
		voters[2].powerOffIndefinitely()
		voters[1].restorePower()
		voters[4].restorePower()
		s.expectWriteWithin(5 * time.Second)
	}, useOnlyVoters)
}

func TestForkSearchPassesPurgedFrames(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.primary.applyStalledUntil = forever // It then restarts without knowing what is committed.
		s.extendLog(s.primary, 1000)
		s.waitUntilIdle(s.primary)
		s.forkAndPowerOff(s.primary)
		s.summarizeHistory(s.others[0], s.others[1])
		s.clients.isStopped = true
		s.runFor(3 * maintenanceInterval)
		s.expectNoEvent(shard.EventRebuild, func() {
			s.primary.restorePower()
			s.waitUntilBooted(s.primary)
			s.waitUntilIdle(s.getPrimary())
			s.runFor(time.Second)
		})
	}, useThreeVoters, useOnlyVoters, func(c *config) { c.recentEpochCount, c.retentionSize = 1, 16<<10 })
}

func TestCandidateCopiesSummarizedEpochs(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		candidate := s.others[0]
		candidate.powerOffIndefinitely()
		s.summarizeHistory(s.primary, s.others[1])
		s.allowPromotionOf(candidate)
		candidate.losePowerEverywhere(0) // A restarted voter serves no committed frames (D4).
		s.getPrimary().powerOffIndefinitely()
		candidate.restorePower()
		s.expectWriteWithin(3 * time.Second)
	}, useThreeVoters, useOnlyVoters, func(c *config) { c.recentEpochCount = 1 })
}
