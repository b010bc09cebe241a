package simulator

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

func TestRegionSeeds(t *testing.T) {
	t.Parallel()
	totals := runSeeds(t, RunRegions)
	if totals["seeds"] < defaultSeedCount || *isSafetyOnly {
		return
	}
	names := []string{"primary_region_loss", "returned_primary", string(shard.EventAckSetChanged), string(shard.EventInherited), string(shard.EventRebuild)}
	for _, f := range regionFaults {
		names = append(names, "fault_"+f.name)
	}
	for _, name := range names {
		if totals[name] == 0 {
			t.Errorf("no seed reached %s", name)
		}
	}
}

func TestRegionOperationSeeds(t *testing.T) {
	totals := runSeeds(t, RunRegionOperations)
	for _, name := range []string{"completed_replace_node", "completed_drain", "completed_move_region", "completed_set_rule", "completed_force_failover"} {
		if totals[name] == 0 && totals["seeds"] >= defaultSeedCount && !*isSafetyOnly {
			t.Errorf("no seed reached %s", name)
		}
	}
}

// useRegionMajority puts the voters into three regions, with at most roundTrip between them.
func useRegionMajority(roundTrip time.Duration) func(*config) {
	return func(c *config) {
		c.rule, c.hasThreeRegions, c.regionLatency = durability.RegionMajority, true, roundTrip/2
	}
}

func (s *scenario) loseRegion(region string) {
	for _, n := range s.listRegion(region) {
		n.powerOffIndefinitely()
	}
}

func TestRegionLossCostsFewRoundTrips(t *testing.T) {
	t.Parallel()
	for roundTrip, maxGap := range map[time.Duration]time.Duration{16 * time.Millisecond: 120 * time.Millisecond, 70 * time.Millisecond: 500 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.expectNoEvent(shard.EventEstablished, func() { s.runFor(3 * time.Second) })
				s.loseRegion(homeRegion)
				s.expectWriteWithin(maxGap)
				s.expectNoEvent(shard.EventEstablished, func() { s.runFor(3 * time.Second) })
			}, useOnlyVoters, useSteadyLoad, useRegionMajority(roundTrip))
		})
	}
}

func TestLostRegionStaysInAckSet(t *testing.T) {
	t.Parallel()
	for _, region := range voterRegions[1:] {
		runScenario(t, func(s *scenario) {
			s.runFor(time.Second)
			electionCount := s.countElections()
			s.loseRegion(region)
			s.expectNoEvent(shard.EventAckSetChanged, func() { s.runFor(5 * time.Second) })
			s.expect(s.countElections() == electionCount, "the primary stays")
			for _, n := range s.listRegion(region) {
				n.restorePower()
			}
			s.loseRegion(homeRegion)
			s.expectWrites()
		}, useOnlyVoters, useRegionMajority(16*time.Millisecond))
	}
}

// With 2+1+1 working voters, only an ack set of 1+1+1 survives the loss of each region.
func TestRegionLossIsSurvivedBesideDeadVoter(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.listRegion("east")[0].powerOffIndefinitely()
		s.waitUntilAckSetHas(3)
		s.loseRegion(homeRegion)
		s.expectWrites()
		s.expectRecovery()
	}, useOnlyVoters, useRegionMajority(16*time.Millisecond))
}

func TestNewShardCommitsNothingInTwoRegions(t *testing.T) {
	t.Parallel()
	config := newScenarioConfig()
	useRegionMajority(16 * time.Millisecond)(&config)
	s := &scenario{simulation: newSimulation(config, newRandom(0), getTrace())}
	s.listRegion("west")[0].isDead = true
	if err := s.run(func() {
		s.runFor(10 * time.Second)
		s.expect(s.statistics[string(shard.EventEstablished)] > 0 && s.clients.lastWriteSentAt == 0, "a primary is elected, and commits nothing")
		s.expectRecovery()
	}); err != nil {
		t.Fatal(err)
	}
}

func TestPrimaryReturnsToPrimaryRegion(t *testing.T) {
	t.Parallel()
	const roundTrip = 16 * time.Millisecond
	runScenario(t, func(s *scenario) {
		s.loseRegion(homeRegion)
		s.expectWrites()
		s.expectRecovery()
		s.expect(s.getPrimary().region != homeRegion, "the primary waits until its region has worked for a while")
		uncertainCount := s.statistics["uncertain_write"]
		s.interruptAtEvent(shard.EventReturning, func() {}, func(*node) {})
		s.expectWriteWithin(4 * roundTrip)
		s.expect(s.getPrimary().region == homeRegion && s.statistics["uncertain_write"] == uncertainCount, "the primary returns, and leaves no write in doubt")
	}, useOnlyVoters, useSteadyLoad, useRegionMajority(roundTrip))
}

func TestPrimaryReturnsWhileAllDisksAreSlow(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requestSwitchover("voter2")
		s.waitUntil("the primary is in east", func() bool { return s.getPrimary().region == "east" })
		for _, n := range s.nodes {
			n.syncDelay = 2 * electionTimeout
		}
		s.checkPrimaryReturns()
	}, useOnlyVoters, useRegionMajority(16*time.Millisecond))
}
