package simulator

import (
	"fmt"
	"testing"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

// expectStablePrimary expects writes within limit, and then several more without an election.
func (s *scenario) expectStablePrimary(limit time.Duration) {
	waitForWrite := func() {
		startedAt := s.now
		s.expect(s.runUntil(limit, func() bool { return s.clients.lastWriteSentAt > startedAt }), fmt.Sprintf("a write is acknowledged within %s", limit))
	}
	waitForWrite()
	s.expectNoEvent(shard.EventDeposed, func() {
		for range 2 {
			waitForWrite()
		}
	})
}

// runLongScenario runs a script of simulated minutes with a fifth of the timings.
func runLongScenario(t *testing.T, script func(*scenario), edits ...func(*config)) {
	t.Parallel()
	for seed := range max(*scenarioSeedCount/5, 1) {
		if err := runScenarioSeed(seed, script, edits...); err != nil {
			t.Fatalf("seed=%d: %v", seed, err)
		}
	}
}

// useSparseLoad keeps a log of minutes small. Each new segment costs further fsyncs.
func useSparseLoad(c *config) { c.requestInterval, c.segmentSize = 300*time.Millisecond, 1<<18 }

// loseZoneOfPrimary leaves three voters, and returns the only one of zone c.
func (s *scenario) loseZoneOfPrimary() *node {
	s.findNode("voter1").powerOffIndefinitely()
	s.findNode("voter4").powerOffIndefinitely()
	return s.findNode("voter3")
}

func TestQuorumWithSlowDiskElectsAndCommits(t *testing.T) {
	t.Parallel()
	for syncDelay, limit := range map[time.Duration]time.Duration{
		400 * time.Millisecond: 5 * time.Second, 2 * time.Second: resumeTimeout, 6 * time.Second: 2 * time.Minute,
	} {
		for _, rule := range []durability.Rule{durability.Majority, durability.CrossZone} {
			useRule := func(c *config) { c.rule = rule }
			t.Run(fmt.Sprintf("%s/one_voter/%s", rule, syncDelay), func(t *testing.T) {
				runLongScenario(t, func(s *scenario) {
					s.findNode("voter3").syncDelay = syncDelay
					if s.primary.powerOffIndefinitely(); rule == durability.Majority {
						s.loseZoneOfPrimary()
					}
					s.expectStablePrimary(limit)
				}, useOnlyVoters, useSparseLoad, useRule)
			})
			t.Run(fmt.Sprintf("%s/all_voters/%s", rule, syncDelay), func(t *testing.T) {
				runLongScenario(t, func(s *scenario) {
					for _, n := range s.nodes {
						n.syncDelay = syncDelay
					}
					s.primary.powerOffIndefinitely()
					s.expectStablePrimary(limit)
				}, useOnlyVoters, useSparseLoad, useRule)
			})
		}
	}
}

func TestWritesResumeWithSlowDiskOnEveryVoter(t *testing.T) {
	runLongScenario(t, func(s *scenario) {
		for _, n := range s.nodes {
			n.syncDelay = 3 * time.Second
		}
		s.primary.powerOffIndefinitely()
		s.expectWriteWithin(resumeTimeout)
	}, useOnlyVoters, useSparseLoad)
}

func TestPrimaryStaysWhileEveryQuorumHasSlowDisk(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		for _, id := range []string{"voter2", "voter5"} {
			s.findNode(id).powerOffIndefinitely()
		}
		s.waitUntilAckSetHas(3)
		s.expectNoEvent(shard.EventDeposed, func() {
			s.findNode("voter3").syncDelay = 2 * time.Second
			s.expectStablePrimary(10 * time.Second)
		})
	}, useOnlyVoters, useSparseLoad)
}

func TestQuorumWithSlowLinksElectsAndCommits(t *testing.T) {
	t.Parallel()
	for latency, limit := range map[time.Duration]time.Duration{time.Second: resumeTimeout, 4 * time.Second: 2 * time.Minute} {
		t.Run(latency.String(), func(t *testing.T) {
			runLongScenario(t, func(s *scenario) {
				s.network.addedLatency = latency
				s.loseZoneOfPrimary()
				s.expectStablePrimary(limit)
			}, useOnlyVoters, useSparseLoad)
		})
	}
}

// The primary reaches only a voter whose disk has hung, but the others reach each other.
func TestHungDiskKeepsNoPrimary(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.others[0].diskStalledUntil = forever
		s.runFor(100 * time.Millisecond)
		s.separate(s.primary, s.others[2:]...)
		s.expectWriteWithin(15 * time.Second)
	}, useOnlyVoters)
}

// Between the rare writes the other disks are idle, and so have no lag.
func TestSlowPrimaryHandsOverToNoIdleSlowDisk(t *testing.T) {
	runLongScenario(t, func(s *scenario) {
		s.clients.isStopped = true
		s.runFor(time.Second)
		for _, n := range s.others {
			n.syncDelay = 2 * time.Second
		}
		s.expectNoEvent(shard.EventDeposed, func() {
			for _, primaryDelay := range []time.Duration{2 * time.Second, 3 * time.Second, 3 * time.Second} {
				s.primary.syncDelay = primaryDelay
				s.extendLog(s.primary, 1)
				s.runFor(10 * time.Second)
			}
		})
	}, useOnlyVoters, useSparseLoad)
}

func TestPrimaryWithHungDiskHandsOverBesideUnhealthyVoters(t *testing.T) {
	t.Parallel()
	for unhealthyCount := range 4 {
		t.Run(fmt.Sprint("unhealthy_count=", unhealthyCount), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				for _, n := range s.others[:unhealthyCount] {
					n.service.ReadLatency = time.Second
				}
				s.runFor(2 * time.Second)
				s.primary.diskStalledUntil = forever
				s.expect(s.runUntil(5*time.Second, func() bool { return s.checker.commitEpoch > s.epoch }), "another epoch commits")
			}, useOnlyVoters)
		})
	}
}
