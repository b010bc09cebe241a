package simulator

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
	"example.com/cascade/internal/replication/protocol"
)

func TestSlowPrimaryTransfersLeadership(t *testing.T) {
	t.Parallel()
	for name, slowDown := range map[string]func(*node, time.Duration){
		"link":      (*node).throttleLink,
		"processor": (*node).throttleProcessor,
		"disk":      func(n *node, duration time.Duration) { n.diskStalledUntil = n.now + duration },
		"storage":   func(n *node, duration time.Duration) { n.applyStalledUntil = n.now + duration },
		"reads":     func(n *node, _ time.Duration) { n.service.ReadLatency = time.Second },
		"frames": func(n *node, _ time.Duration) {
			for _, c := range n.process.downstreams {
				c.shipper.Cursor = stalledCursor{}
			}
		},
		"full_disk": func(n *node, _ time.Duration) { n.service.IsUnusable = true },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				slowDown(s.primary, forever)
				s.runFor(2 * time.Second)
				s.expect(s.getPrimary() != s.primary, "another voter leads")
				s.expectNoEvent(shard.EventEstablished, func() { s.runFor(2 * time.Second) })
				s.expectRecovery()
			})
		})
	}
}

func TestEquallySlowVotersKeepTheirPrimary(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.expectNoEvent(shard.EventDeposed, func() {
			for range 10 {
				for _, voter := range s.listVoters() {
					voter.diskStalledUntil = s.now + 600*time.Millisecond
				}
				s.runFor(650 * time.Millisecond)
			}
		})
	})
}

func TestFalseAlarmsDelayNoFailover(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		for range 8 {
			s.getPrimary().pause(150 * time.Millisecond)
			s.expectWriteWithin(40 * time.Millisecond)
			s.runFor(300 * time.Millisecond)
		}
		s.getPrimary().powerOffIndefinitely()
		s.expectWriteWithin(40 * time.Millisecond)
	}, useSteadyLoad, useOnlyVoters)
}

func TestLinksSlowerThanTheTimeoutKeepTheirPrimary(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.config.zoneLatency = 5 * electionTimeout
		s.runFor(10 * time.Second)
		s.expectNoEvent(shard.EventFailover, func() {
			for range 20 {
				s.expectWriteWithin(time.Second)
			}
		})
	}, useOnlyVoters)
}

func TestSlowPrimaryChoosesNoLaggingVoter(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		lagging := s.others[0]
		s.preferHostOf(lagging)
		s.stallDownstreamOf(lagging)
		s.primary.diskStalledUntil = forever
		s.waitUntil("another voter leads", func() bool { return s.getPrimary() != s.primary })
		s.expect(s.getPrimary() != lagging, "a current voter leads")
	}, useOnlyVoters)
}

type stalledCursor struct{}

func (stalledCursor) Next(gtid.Sequence, int) ([]frame.Frame, error) { return nil, nil }

// preferHostOf makes voter the planned successor.
func (s *scenario) preferHostOf(voter *node) {
	s.store.updatePlan(func(plan *shard.Plan) {
		for _, n := range s.nodes {
			plan.Peers[n.index].IsPlannedSuccessor = n == voter
		}
	})
	s.runFor(10 * time.Millisecond)
}

func TestEveryChangeOfPrimaryAvoidsHostsWithPrimaries(t *testing.T) {
	t.Parallel()
	for name, replacePrimary := range map[string]func(*scenario){
		"crash":        func(s *scenario) { s.primary.kill() },
		"power_loss":   func(s *scenario) { s.primary.powerOffIndefinitely() },
		"switchover":   func(s *scenario) { s.requestSwitchover("") },
		"slow_primary": func(s *scenario) { s.primary.service.ReadLatency = time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				expected := drawElement(s.random, s.others...)
				s.preferHostOf(expected)
				replacePrimary(s)
				s.runFor(200 * time.Millisecond)
				s.expect(s.getPrimary() == expected, "node="+expected.id+" leads")
			}, useSteadyLoad)
		})
	}
}

func TestBurstDeposesNoPrimary(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.primary.service.ReadLatency = 5 * electionTimeout
		s.expectThroughout(2*time.Second, "the primary stays", func() bool {
			s.primary.service.ProcessorTime += time.Millisecond
			return s.getPrimary() == s.primary
		})
	}, useOnlyVoters)
}

func TestSlownessThatFollowsTheRoleChangesPrimaryRarely(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		countChanges := func(duration time.Duration) int {
			before := s.countElections()
			for end := s.now + duration; s.now < end; s.runFor(10 * time.Millisecond) {
				for _, n := range s.nodes {
					n.service.ReadLatency = 0
				}
				s.getPrimary().service.ReadLatency = time.Second
			}
			return s.countElections() - before
		}
		s.expect(countChanges(20*time.Second) == 5, "the primaries stay for 1, 2, 4 and 8 s")
	}, useOnlyVoters)
}

func TestLateVotesShrinkNoAckSet(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		// Two of the four members win, and the third is only paused.
		s.others[0].powerOffIndefinitely()
		s.waitUntilAckSetHas(4)
		s.others[2].pause(100 * time.Millisecond)
		s.primary.pause(100 * time.Millisecond)
		s.expectThroughout(time.Second, "three members remain", func() bool { return len(s.checker.configuration.AckSet) >= 3 })
		s.expect(s.getPrimary() != s.primary, "another voter leads")
	}, useOnlyVoters, useSteadyLoad)
}

func TestSlowPrimaryIsReplacedIfItsRequestIsLost(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.network.interceptMessage = func(_, _ *node, message protocol.Message) bool { return message.TimeoutNow != nil }
		s.interruptAtEvent(shard.EventSlowPrimary, func() { s.primary.service.ReadLatency = time.Second }, func(*node) {})
		s.expectWriteWithin(40 * time.Millisecond)
	}, useOnlyVoters, useSteadyLoad)
}

func TestBulkLoadKeepsItsPrimary(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.primary.service.HasBulkLoad = true
		s.expectNoEvent(shard.EventEstablished, func() {
			for range 5 {
				s.runFor(150 * time.Millisecond)
				s.primary.pause(100 * time.Millisecond)
			}
			s.primary.service.HasBulkLoad = false
			s.runFor(1200 * time.Millisecond)
		})
		s.primary.powerOffIndefinitely()
		s.expectWriteWithin(40 * time.Millisecond)
	}, useOnlyVoters, useSteadyLoad)
}

func TestStarvedVotersDoNotElectInALoop(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		stallVoters := func(duration time.Duration) {
			for end := s.now + duration; s.now < end; s.runFor(20 * time.Millisecond) {
				if voter := drawElement(s.random, s.nodes...); !voter.process.isPaused() {
					voter.pause(2 * electionTimeout)
				}
			}
		}
		stallVoters(4 * time.Second)
		s.expectNoEvent(shard.EventEstablished, func() { stallVoters(10 * time.Second) })
	}, useOnlyVoters)
}

func TestUnusablePrimaryHandsOverToSlowVoter(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		for _, voter := range s.others {
			voter.service.ReadLatency = 5 * electionTimeout
		}
		s.runFor(time.Second)
		s.primary.service.IsUnusable = true
		s.runFor(2 * time.Second)
		s.expect(s.getPrimary() != s.primary, "another voter leads")
	}, useOnlyVoters)
}

func TestSchedulingDelayDeposesNoPrimaryOfContendedVoters(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		for _, voter := range s.nodes {
			voter.service.WaitPercent = election.MaxWaitPercent
		}
		s.expectNoEvent(shard.EventEstablished, func() {
			for range 20 {
				s.runFor(300 * time.Millisecond)
				s.primary.pause(30 * time.Millisecond)
			}
			s.runFor(300 * time.Millisecond)
		})
		s.primary.powerOffIndefinitely()
		s.expectWriteWithin(80 * time.Millisecond)
	}, useOnlyVoters, useSteadyLoad)
}
