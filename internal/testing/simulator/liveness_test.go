package simulator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
)

func TestElectionFinishesOnSlowDisksAndLinks(t *testing.T) {
	t.Parallel()
	// Each step of a campaign takes about as long as its first timeout, or always longer.
	for _, latency := range []time.Duration{150 * time.Millisecond, 400 * time.Millisecond} {
		runScenario(t, func(s *scenario) {
			s.config.zoneLatency, s.config.syncLatency = latency, 200*time.Millisecond
			s.primary.powerOffIndefinitely()
			s.expectWrites()
		})
	}
}

// Without pongs no voter measures its links, so only the backoff lengthens the timeouts.
func TestElectionFinishesOnUnmeasuredSlowLinks(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.network.interceptMessage = func(_, _ *node, message protocol.Message) bool { return message.Pong != nil }
		s.config.zoneLatency, s.config.syncLatency = 400*time.Millisecond, 200*time.Millisecond
		s.primary.powerOffIndefinitely()
		s.expectWrites()
	})
}

func TestOwnerOfBestLogCannotReachStore(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		owner := s.others[0]
		s.separateFromStore(owner)
		s.separate(s.primary, s.others[1:]...)
		s.extendLog(s.primary, 3)
		s.runFor(10 * time.Millisecond)
		s.primary.powerOffIndefinitely()
		s.others[1].powerOffIndefinitely() // The revocation now needs the owner's reply.
		best := owner.process.log.Last()
		s.expectWrites()
		s.expect(s.checker.isCommitted(best), "the new primary has the owner's log")
	})
}

func TestFailoverSurvivesDeathAfterEachStep(t *testing.T) {
	t.Parallel()
	for _, kind := range []shard.EventKind{shard.EventPrimaryLost, shard.EventRevoked, shard.EventEstablished, shard.EventFailover} {
		t.Run(string(kind), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.interruptAtEvent(kind, s.primary.powerOffIndefinitely, (*node).powerOffIndefinitely)
				s.expectWrites()
				s.expectRecovery()
			})
		})
	}
}

func TestFailoverUnderEveryRule(t *testing.T) {
	t.Parallel()
	for _, rule := range durability.Rules {
		t.Run(string(rule), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				if s.primary.region != homeRegion {
					s.requestSwitchover("voter1")
					s.waitUntil("voter1 leads", func() bool { return s.getPrimary().id == "voter1" })
				}
				s.getPrimary().powerOffIndefinitely()
				s.expectWrites()
				s.expectRecovery()
			}, func(c *config) {
				c.rule, c.hasRemoteVoter, c.hasThreeRegions = rule, true, rule == durability.RegionMajority
			})
		})
	}
}

func TestStalledDiskCausesFailover(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.primary.diskStalledUntil = forever
		s.expectWrites()
		s.expectRecovery()
	})
}

func TestPausedPrimaryRejoinsWithoutSnapshot(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.expectNoEvent(shard.EventRebuild, func() {
			s.separate(s.primary, s.others...)
			s.extendLog(s.primary, 3)
			s.primary.pause(15 * time.Second)
			s.expectWrites()
			s.runFor(s.primary.process.pausedUntil - s.now)
			s.expectRecovery()
		})
		s.expect(s.statistics[string(shard.EventDiscarded)] > 0, "the old primary discards its tail")
	})
}

func TestWritesAreRefusedUntilRevocationIsPossible(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		for _, n := range []*node{s.primary, s.others[0], s.others[1]} {
			n.powerOffIndefinitely()
		}
		diedAt := s.now
		s.expectNoEvent(shard.EventEstablished, func() { s.runFor(10 * time.Second) })
		detail := s.others[2].getStatus().Detail
		s.expect(s.clients.lastWriteSentAt <= diedAt && strings.Contains(detail, s.others[0].id), "the status names a missing voter")
		s.others[0].restorePower()
		s.expectWrites()
	})
}

func TestStoreOutageStopsNoWrites(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.store.disconnect(forever)
		s.clients.maxWriteLatency = 0
		s.runFor(10 * time.Second)
		s.expectWrites()
		s.expect(s.clients.maxWriteLatency < 20*time.Millisecond, "no write waits for the store")
	})
}

func TestShortStallsCauseNoElection(t *testing.T) {
	t.Parallel()
	const duration = 200 * time.Millisecond
	pause := func(n *node) { n.pause(duration) }
	stallDisk := func(n *node) { n.diskStalledUntil = n.now + duration }
	runScenario(t, func(s *scenario) {
		// A primary that stalls alone, or that hears no follower, is replaced (F7, F8).
		stalls := []struct {
			inject func(*node)
			nodes  []*node
		}{{pause, s.others[:1]}, {pause, s.nodes}, {stallDisk, s.others[:1]}, {stallDisk, s.others}, {stallDisk, s.nodes}}
		s.expectNoEvent(shard.EventEstablished, func() {
			for range 20 {
				stall := drawElement(s.random, stalls...)
				for _, n := range stall.nodes {
					stall.inject(n)
				}
				s.runFor(duration + s.drawDuration(50*time.Millisecond, 500*time.Millisecond))
			}
			s.expectRecovery()
		})
	})
}

func TestToleranceAfterFormerVoterLeads(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		former := s.findNode("relay1")
		s.store.updatePlan(func(plan *shard.Plan) {
			peer := &plan.Peers[former.index]
			peer.Role, peer.Parent, peer.Promotable = shard.RoleVoter, "", true
		})
		s.waitUntilAckSetHas(6)
		s.requestSwitchover(former.id)
		s.waitUntil("the new voter leads", func() bool { return s.getPrimary() == former })
		s.repairPlan()
		s.checkFaultTolerance()
		s.expect(s.statistics["tolerated_losses"] == 1, "the check of fault tolerance runs")
	}, func(c *config) { c.regionLatency = c.zoneLatency })
}

func TestOneBadLinkCausesNoFailover(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{3, 5} {
		for _, rule := range []durability.Rule{durability.Majority, durability.CrossZone, durability.All} {
			t.Run(fmt.Sprintf("%s_of_%d", rule, voterCount), func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					primary, voter := s.primary.index, drawElement(s.random, s.others...).index
					forbidden := shard.EventEstablished
					if rule == durability.All {
						forbidden = shard.EventFailover // Each commit needs the link, so the primary may hand over.
					}
					s.expectNoEvent(forbidden, func() {
						for _, links := range [][][2]int{{{primary, voter}}, {{voter, primary}}, {{primary, voter}, {voter, primary}}} {
							for _, link := range links {
								s.network.cut(link[0], link[1], forever)
							}
							s.runFor(4 * time.Second)
							s.expectWrites()
							s.expectRecovery()
						}
					})
				}, func(c *config) { c.voterCount, c.rule, c.readerCount = voterCount, rule, 0 })
			})
		}
	}
}

func TestSwitchoverToLaggingVoterIsRefused(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.others[0].diskStalledUntil = forever
		s.runFor(time.Second)
		s.expectNoEvent(shard.EventEstablished, func() {
			s.requestSwitchover(s.others[0].id)
			s.expectWrites()
		})
	})
}

func TestSwitchoverLeavesNoRequestInDoubt(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		for _, target := range s.others {
			s.requestSwitchover(target.id)
			s.waitUntil("the target leads", func() bool { return s.getPrimary() == target })
			s.expectRecovery()
		}
		s.expect(s.statistics["uncertain_write"] == 0, "every write gets a definite reply")
	})
}

// The stalls make every follower unhealthy, and so the timeout and the ticks long. Both shorten again during a later stall.
func TestFollowersThatAnswerPingsCauseNoFailover(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.config.zoneLatency = electionTimeout / 4
		s.expectNoEvent(shard.EventPrimaryLost, func() {
			for range 8 {
				for _, stalled := range [][]*node{s.nodes, s.nodes, removeNodes(s.nodes, s.others[0])} {
					for range 7 {
						for _, n := range stalled {
							n.diskStalledUntil = s.now + 180*time.Millisecond
						}
						s.runFor(190 * time.Millisecond)
					}
				}
			}
		})
	}, useOnlyVoters)
}
