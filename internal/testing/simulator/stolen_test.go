package simulator

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
)

// starveHostsExcept gives every voter but spared a host that withholds as much time as it grants.
func (s *scenario) starveHostsExcept(spared *node) {
	for _, voter := range removeNodes(s.listVoters(), spared) {
		voter.service.StolenPercent = 100
	}
}

func TestPrimaryOnStarvedHostHandsOverOnceToTheBestHost(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		expected := drawElement(s.random, s.others...)
		s.starveHostsExcept(expected)
		s.runFor(4 * time.Second)
		s.expect(s.getPrimary() == expected, "node="+expected.id+" leads")
		s.expectNoEvent(shard.EventEstablished, func() { s.runFor(4 * time.Second) })
	}, useOnlyVoters, useSteadyLoad)
}

func TestEquallyOrBrieflyStarvedHostsKeepTheirPrimary(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.expectNoEvent(shard.EventEstablished, func() {
			s.starveHostsExcept(nil)
			s.runFor(4 * time.Second)
			s.primary.service.StolenPercent = 400
			s.runFor(time.Second)
			s.primary.service.StolenPercent = 100
			s.runFor(time.Second)
		})
	}, useOnlyVoters, useSteadyLoad)
}

func TestFailoverAvoidsStarvedHosts(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		expected := drawElement(s.random, s.others...)
		s.preferHostOf(removeNodes(s.others, expected)[0])
		s.starveHostsExcept(expected)
		s.runFor(100 * time.Millisecond)
		s.primary.powerOffIndefinitely()
		s.runFor(200 * time.Millisecond)
		s.expect(s.getPrimary() == expected, "node="+expected.id+" leads")
	}, useOnlyVoters, useSteadyLoad)
}

func TestSlowPrimaryHandsOverToStarvedHostOnlyIfThatIsStillFaster(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.starveHostsExcept(s.primary)
		s.runFor(100 * time.Millisecond)
		s.primary.service.ReadLatency = 50 * time.Millisecond
		s.expectNoEvent(shard.EventEstablished, func() { s.runFor(time.Second) })
		s.primary.service.ReadLatency = time.Second
		s.runFor(200 * time.Millisecond)
		s.expect(s.getPrimary() != s.primary, "another voter leads")
		s.expectNoEvent(shard.EventEstablished, func() { s.runFor(5 * time.Second) })
	}, useOnlyVoters, useSteadyLoad)
}

func TestReturningVoterCatchesUpFromTheBestHost(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		returning, expected := s.others[0], s.others[1]
		s.starveHostsExcept(expected)
		s.primary.service.StolenPercent = 0
		returning.powerOffIndefinitely()
		s.runFor(3 * time.Second)
		returning.restorePower()
		var parent string
		s.waitUntil("the voter has a parent", func() bool {
			if returning.getRunningProcess() != nil {
				parent = returning.getStatus().Parent
			}
			return parent != ""
		})
		s.expect(parent == expected.id, "the parent is node="+expected.id+", not "+parent)
	}, useOnlyVoters, useSteadyLoad)
}
