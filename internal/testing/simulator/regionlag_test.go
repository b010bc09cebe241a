package simulator

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
)

const scenarioRegionLag = 200 * time.Millisecond

func useRegionLag(c *config) { c.maxRegionLag = scenarioRegionLag }

func TestRegionLagSeeds(t *testing.T) {
	t.Parallel()
	if totals := runSeeds(t, RunRegionLag); totals["seeds"] >= defaultSeedCount && totals["acknowledged_write"] < 20*totals["seeds"] && !*isSafetyOnly {
		t.Errorf("acknowledged_write=%d in seed_count=%d, expected that most seeds reply", totals["acknowledged_write"], totals["seeds"])
	}
}

func (s *scenario) separateDistantRegion() {
	for _, n := range s.listRegion("distant") {
		s.separate(n, s.listVoters()...)
	}
}

func TestRegionLagKeepsLocalLatency(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.clients.maxWriteLatency = 0
		s.runFor(time.Second)
		s.listRegion("distant")[2].powerOffIndefinitely() // One relay suffices.
		s.runFor(time.Second)
		s.expect(s.clients.maxWriteLatency < s.config.regionLatency, "no write waits for the other region")
	}, useRegionLag)
}

func TestRegionLagStopsRepliesThroughFailovers(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.separateDistantRegion()
		s.expectWriteWithin(scenarioRegionLag / 2)
		s.runFor(2 * scenarioRegionLag)
		s.expectNoWriteFor(time.Second)
		s.expect(s.primary.getStatus().RegionWait != "", "the primary says why it does not reply")
		s.primary.powerOffIndefinitely()
		s.expectNoWriteFor(2 * time.Second)
		s.expect(s.getPrimary() != s.primary, "another primary commits")
		s.expectRecovery()
	}, useRegionLag)
}

func TestRegionLagWaitsForDistantDisks(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		for _, n := range s.listRegion("distant") {
			n.diskStalledUntil = forever
		}
		s.runFor(2 * scenarioRegionLag)
		s.expectNoWriteFor(time.Second)
		s.expect(s.getPrimary() == s.primary, "the primary stays, since no other voter could reply")
		s.expectRecovery()
	}, useRegionLag)
}

func TestRegionLagCountsReadersWithoutRelays(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		for _, n := range s.listRegion("distant")[2:] {
			n.powerOffIndefinitely()
		}
		s.runFor(2 * scenarioRegionLag)
		s.expectWrites()
	}, useRegionLag)
}

func TestRegionLagWaitsBrieflyForReadersOfSilentRelays(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		for _, relay := range s.listRegion("distant")[2:] {
			s.separate(relay, removeNodes(s.nodes, relay)...)
		}
		s.runFor(2 * scenarioRegionLag)
		s.expectWriteWithin(1500 * time.Millisecond)
	}, useRegionLag)
}

func TestPrimaryCutOffFromOtherRegionsHandsOver(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.separate(s.primary, s.listRegion("distant")...)
		s.runFor(2 * scenarioRegionLag)
		s.expectWriteWithin(time.Second)
		s.expect(s.getPrimary() != s.primary, "another primary replies")
		s.expectNoEvent(shard.EventEstablished, func() { s.runFor(5 * time.Second) })
	}, useRegionLag)
}

func TestPrimaryStaysThroughOutageOfOtherRegions(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.expectNoEvent(shard.EventEstablished, func() {
			s.separateDistantRegion()
			s.runFor(3 * time.Second)
			s.expectRecovery()
		})
	}, useRegionLag)
}

func TestRegionLagCountsPrimarysOwnPause(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.allowPromotionOf(s.primary)
		s.separateDistantRegion()
		s.expectWriteWithin(scenarioRegionLag / 4)
		s.primary.pause(scenarioRegionLag)
		s.runFor(scenarioRegionLag)
		s.expectNoWriteFor(time.Second)
	}, useRegionLag, useSteadyLoad)
}

func TestRegionLagCanBeLiftedAndSetAgain(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.separateDistantRegion()
		s.runFor(2 * scenarioRegionLag)
		s.config.maxRegionLag = 0 // This stops the check. The running nodes keep their setting.
		s.store.updatePlan(func(plan *shard.Plan) { plan.MaxRegionLag = shard.RegionLagOff })
		s.expectWrites()
		s.store.updatePlan(func(plan *shard.Plan) { plan.MaxRegionLag = time.Minute })
		s.runFor(10 * time.Millisecond)
		s.expectNoWriteFor(time.Second)
		s.expectRecovery()
	}, useRegionLag)
}
