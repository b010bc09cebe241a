package simulator

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

// A capped or lossy link passes heartbeats and pings, but too few frames.
func TestPrimaryWhoseFramesStallMakesNoWriteLate(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.runFor(2 * time.Second)
		for _, c := range s.primary.process.downstreams {
			c.shipper.Cursor = stalledCursor{}
		}
		s.expectWriteWithin(40 * time.Millisecond)
	}, useOnlyVoters, useSteadyLoad)
}

func TestOneSlowSyncOfAllFollowersDeposesNoPrimary(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.expectNoEvent(shard.EventEstablished, func() {
			for range 10 {
				s.runFor(1500 * time.Millisecond)
				stallEnd := s.now + s.drawDuration(20*time.Millisecond, 60*time.Millisecond)
				for _, voter := range s.others {
					voter.diskStalledUntil = stallEnd
				}
			}
		})
	}, useOnlyVoters, useSteadyLoad)
}

// starveVoters lets starved run for 10 ms in every 30, which is too brief a silence for contended voters.
// The primary uses one processor throughout.
func (s *scenario) starveVoters(duration time.Duration, starved ...*node) {
	const interval = 30 * time.Millisecond
	for _, voter := range s.nodes {
		voter.service.WaitPercent = election.MaxWaitPercent
	}
	for start := s.now; s.now < start+duration; {
		for _, voter := range starved {
			voter.pause(interval * 2 / 3)
		}
		for range interval / time.Millisecond {
			s.runFor(time.Millisecond)
			s.primary.service.ProcessorTime += time.Millisecond
		}
	}
}

func TestPrimaryWithManyShortStallsHandsOver(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.starveVoters(3 * time.Second)
		s.starveVoters(time.Second, s.primary)
		s.expect(s.getPrimary() != s.primary, "another voter leads")
	}, useOnlyVoters, useSteadyLoad)
}

func TestVotersWithEquallyManyStallsKeepTheirPrimary(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.starveVoters(time.Second)
		s.expectNoEvent(shard.EventEstablished, func() { s.starveVoters(3*time.Second, s.nodes...) })
	}, useOnlyVoters, useSteadyLoad)
}
