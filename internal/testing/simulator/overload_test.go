package simulator

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

// shareProcessors makes every voter wait for a processor as long as waitPercent says.
func (s *scenario) shareProcessors(waitPercent int) {
	for _, voter := range s.nodes {
		voter.service.WaitPercent = waitPercent
	}
	s.runFor(100 * time.Millisecond)
}

// setChannelCount gives every voter the count that it would have as the primary.
func (s *scenario) setChannelCount(channelCount int) {
	for _, voter := range s.nodes {
		voter.service.ChannelCount = channelCount
	}
	s.runFor(100 * time.Millisecond)
}

// stallPrimaryRepeatedly expects no election, while the primary stalls for duration about twice a second.
func (s *scenario) stallPrimaryRepeatedly(duration time.Duration) {
	s.expectNoEvent(shard.EventEstablished, func() {
		for range 10 {
			s.primary.pause(duration)
			s.runFor(duration + 400*time.Millisecond)
		}
	})
}

// The followers answer at once whenever they are asked, as they do at some moments on a saturated machine.
func TestSaturatedVotersKeepTheirPrimary(t *testing.T) {
	t.Parallel()
	for name, slowDown := range map[string]func(*scenario){
		"stalls": func(s *scenario) { s.stallPrimaryRepeatedly(200 * time.Millisecond) },
		"latency": func(s *scenario) {
			s.primary.service.ReadLatency = 400 * time.Millisecond
			s.expectNoEvent(shard.EventEstablished, func() { s.runFor(3 * time.Second) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.shareProcessors(election.SaturatedWaitPercent)
				slowDown(s)
				s.primary.service.ReadLatency = 0
				s.shareProcessors(0)
				s.primary.powerOffIndefinitely()
				s.expectWriteWithin(80 * time.Millisecond)
			}, useOnlyVoters, useSteadyLoad)
		})
	}
}

// Five voters on two cores wait six times as long as they run, and still elect within milliseconds.
func TestBusyProcessorsCostNoLongTimeout(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.shareProcessors(600)
		s.primary.powerOffIndefinitely()
		s.expectWriteWithin(80 * time.Millisecond)
	}, useOnlyVoters, useSteadyLoad)
}

func TestPrimaryThatAloneIsSaturatedIsReplacedAtOnce(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.primary.service.WaitPercent, s.primary.service.StolenPercent = election.SaturatedWaitPercent, 200
		s.runFor(time.Second)
		s.primary.pause(200 * time.Millisecond)
		s.expectWriteWithin(35 * time.Millisecond)
	}, useOnlyVoters, useSteadyLoad)
}

func TestEquallyStarvedHostsKeepTheirPrimaryThroughBriefStalls(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.starveHostsExcept(nil)
		s.runFor(100 * time.Millisecond)
		s.stallPrimaryRepeatedly(30 * time.Millisecond)
	}, useOnlyVoters, useSteadyLoad)
}

func TestPrimaryWithManyChannelsOutlastsBriefDelays(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.setChannelCount(63)
		s.stallPrimaryRepeatedly(70 * time.Millisecond)
		s.primary.service.ReadLatency = 45 * time.Millisecond
		s.expectNoEvent(shard.EventEstablished, func() { s.runFor(2 * time.Second) })
		s.primary.powerOffIndefinitely()
		s.expectWriteWithin(150 * time.Millisecond)
	}, useOnlyVoters, useSteadyLoad)
}

func TestPrimaryWithManyChannelsLeavesOnlySeverelyStarvedHost(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.setChannelCount(63)
		s.primary.service.StolenPercent = 90
		s.expectNoEvent(shard.EventEstablished, func() { s.runFor(6 * time.Second) })
		s.primary.service.StolenPercent = 110
		s.runFor(3 * time.Second)
		s.expect(s.getPrimary() != s.primary, "another voter leads")
	}, useOnlyVoters, useSteadyLoad)
}

func TestPrimaryWithManyChannelsOutlastsOneLateCommit(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.setChannelCount(15)
		s.runFor(2 * time.Second)
		s.expectNoEvent(shard.EventEstablished, func() {
			var restores []func()
			for _, c := range s.primary.process.downstreams {
				cursor := c.shipper.Cursor
				c.shipper.Cursor, restores = stalledCursor{}, append(restores, func() { c.shipper.Cursor = cursor })
			}
			s.runFor(60 * time.Millisecond)
			for _, restore := range restores {
				restore()
			}
			s.runFor(time.Second)
		})
	}, useOnlyVoters, useSteadyLoad)
}

func TestFewChannelsDelayNoFailover(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.setChannelCount(3)
		s.primary.powerOffIndefinitely()
		s.expectWriteWithin(35 * time.Millisecond)
	}, useOnlyVoters, useSteadyLoad)
}

// Each voter is stopped for a fifth of the time, one after the other, so a quorum is always running.
func TestFailureAmongStarvedVotersCostsNoLongTimeout(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		for range 30 {
			for _, voter := range s.nodes {
				voter.pause(40 * time.Millisecond)
				s.runFor(40 * time.Millisecond)
			}
		}
		s.getPrimary().powerOffIndefinitely()
		s.expectWriteWithin(100 * time.Millisecond)
	}, useOnlyVoters, useSteadyLoad)
}

// The limit is that of TestFewChannelsDelayNoFailover, plus 20 ms of timeout and the 10 ms by which its ticks may be later.
func TestSevenChannelsDelayFailoverOnlyByTheirCost(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.setChannelCount(7)
		s.primary.powerOffIndefinitely()
		s.expectWriteWithin(65 * time.Millisecond)
	}, useOnlyVoters, useSteadyLoad)
}
