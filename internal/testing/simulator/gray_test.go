package simulator

import (
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
	"example.com/cascade/internal/replication/protocol"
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

// The primary's links stop passing frames. If its vote is among the first that win, the candidate
// begins to copy its uncommitted frames, without which the votes that follow win.
func TestCandidateCopiesNoLogOverBadLinkOfOldPrimary(t *testing.T) {
	t.Parallel()
	newScript := func(lateVoterCount, voteFrameCount int) func(*scenario) {
		return func(s *scenario) {
			s.preferHostOf(s.others[3])
			s.runFor(2 * time.Second)
			hasWon := false
			s.network.interceptMessage = func(from, _ *node, message protocol.Message) (isDropped bool) {
				if message.Vote != nil && from == s.primary {
					message.Vote.Frames = message.Vote.Frames[:min(voteFrameCount, len(message.Vote.Frames))] // At full load they exceed the size of a vote.
					return lateVoterCount == 0
				}
				return message.Vote != nil && !hasWon && slices.Contains(s.others[:lateVoterCount], from)
			}
			stallFrames := func() {
				for _, c := range s.primary.process.downstreams {
					c.shipper.Cursor = stalledCursor{}
				}
			}
			s.interruptAtEvent(shard.EventRevoked, stallFrames, func(*node) {
				hasWon = true
				s.separate(s.primary, s.others...)
			})
			s.expectNoEvent(shard.EventAbandoned, func() {
				s.expectWriteWithin(25 * time.Millisecond)
				s.runFor(time.Second)
			})
		}
	}
	runScenario(t, newScript(0, 0), useOnlyVoters, useSteadyLoad)
	runScenario(t, newScript(2, 0), useOnlyVoters, useSteadyLoad)
	runScenario(t, newScript(2, 1), useOnlyVoters, useSteadyLoad)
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
