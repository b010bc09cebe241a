package simulator

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
	"example.com/cascade/internal/replication/protocol"
)

func TestContendedPrimaryWithHealthySuccessorsIsReplacedAtOnce(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.primary.service.WaitPercent, s.others[0].service.WaitPercent = election.MaxWaitPercent, election.MaxWaitPercent
		s.runFor(time.Second)
		s.primary.pause(100 * time.Millisecond)
		s.expectWriteWithin(35 * time.Millisecond)
	}, useOnlyVoters, useSteadyLoad)
}

// Every voter is slow about twice a second, so none counts as healthy.
func TestFailureBesideUnhealthyVotersCostsNoLongTimeout(t *testing.T) {
	t.Parallel()
	const stall = 35 * time.Millisecond
	for name, slowDown := range map[string]func(*node){
		"disk":      func(n *node) { n.diskStalledUntil = n.now + stall },
		"processor": func(n *node) { n.pause(stall) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				for range 8 {
					for _, voter := range s.nodes {
						slowDown(voter)
						s.runFor(100 * time.Millisecond)
					}
				}
				s.getPrimary().powerOffIndefinitely()
				s.expectWriteWithin(80 * time.Millisecond)
			}, useOnlyVoters, useSteadyLoad)
		})
	}
}

func TestFailureOfWinnerCostsOneMoreShortTimeout(t *testing.T) {
	t.Parallel()
	for _, kind := range []shard.EventKind{shard.EventPrimaryLost, shard.EventRevoked, shard.EventFailover} {
		t.Run(string(kind), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.runFor(time.Second)
				failedAt := s.now
				s.interruptAtEvent(kind, s.primary.powerOffIndefinitely, (*node).powerOffIndefinitely)
				s.expectWriteWithin(failedAt + 70*time.Millisecond - s.now)
			}, useOnlyVoters, useSteadyLoad)
		})
	}
}

func TestOneStalledVoterMakesNoWriteLate(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.runFor(time.Second)
		for range 30 {
			drawElement(s.random, s.getPrimary(), drawElement(s.random, s.nodes...)).pause(s.drawDuration(10*time.Millisecond, 100*time.Millisecond))
			s.expectWriteWithin(40 * time.Millisecond)
			s.runFor(300 * time.Millisecond)
		}
	}, useOnlyVoters, useSteadyLoad)
}

// The voter stalls with the pre-votes on their way, and resumes after the election.
func TestStalledVoterRunsOnNoOldPreVotes(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		stalled := s.others[0]
		s.preferHostOf(stalled)
		s.runFor(time.Second)
		s.network.interceptMessage = func(from, _ *node, message protocol.Message) bool {
			if message.PreVote != nil && from == stalled {
				s.network.interceptMessage = nil
				stalled.pause(50 * time.Millisecond)
			}
			return false
		}
		electionCount := s.countElections()
		s.primary.powerOffIndefinitely()
		s.expectNoEvent(shard.EventAbandoned, func() { s.runFor(time.Second) })
		s.expect(s.countElections() == electionCount+1 && s.getPrimary() != stalled, "one other voter is elected")
	}, useOnlyVoters, useSteadyLoad)
}

// The first-ranked candidate's requests arrive just after another has won, and before one voter has heard of that.
// The winner cannot commit without that voter, and the candidate cannot win without the winner or its follower.
func TestCandidateThatOvertakesUncommittedWinnerGetsItsVotes(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		candidate := s.others[0]
		s.preferHostOf(candidate)
		s.runFor(time.Second)
		failedAt := s.now
		hasWinner := false
		s.network.interceptMessage = func(from, to *node, message protocol.Message) (isDropped bool) {
			return !hasWinner && (from == candidate && to != from || message.Announcement != nil)
		}
		s.interruptAtEvent(shard.EventEstablished, s.primary.powerOffIndefinitely, func(winner *node) {
			hasWinner = true
			s.network.cutBothWays(winner.index, removeNodes(s.others, candidate, winner)[0].index, 10*time.Millisecond)
		})
		s.runFor(failedAt + 60*time.Millisecond - s.now)
		s.expect(s.clients.lastWriteSentAt > failedAt, "a write is acknowledged within 60ms")
	}, useOnlyVoters, useSteadyLoad)
}

// stopFirstCandidate fails the primary, and stops the first candidate for 100 ms before any of its
// requests has left. That one resumes in a later epoch than the primary that is elected meanwhile.
func (s *scenario) stopFirstCandidate() (candidate *node) {
	s.runFor(time.Second)
	s.network.interceptMessage = func(from, _ *node, message protocol.Message) (isDropped bool) {
		if candidate == nil && message.VoteRequest != nil {
			candidate = from
			s.schedule(0, func() { from.pause(100 * time.Millisecond) })
		}
		return from == candidate && message.VoteRequest != nil
	}
	s.primary.powerOffIndefinitely()
	s.waitUntil("a voter runs", func() bool { return candidate != nil })
	return candidate
}

func TestResumedCandidateDrawsNoClientFromLaterPrimary(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		candidate := s.stopFirstCandidate()
		s.expectThroughout(500*time.Millisecond, "the candidate offers to replace only the failed primary", func() bool {
			progress := candidate.process.progress
			return !progress.IsCandidate || progress.PrimaryEpoch == s.epoch
		})
		s.expectWrites()
	}, useOnlyVoters, useSteadyLoad)
}

// Voters that follow the later primary report slow writes for as long as it writes.
func TestResumedCandidateRejoinsBesideSlowDisks(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		candidate := s.stopFirstCandidate()
		s.expectWrites()
		for range 30 {
			for _, voter := range s.others {
				voter.diskStalledUntil = s.now + 90*time.Millisecond
			}
			s.runFor(100 * time.Millisecond)
		}
		s.expect(candidate.process.directory.State().PromisedEpoch == s.checker.commitEpoch, "the candidate has promised the primary's epoch")
	}, useOnlyVoters, useSteadyLoad)
}

// The winner stops after its first request. Another voter then runs in a lower epoch, and needs the one that has promised.
func TestCandidateBelowPromisesOfStoppedWinnerRunsAgainAtOnce(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.runFor(time.Second)
		var winner *node
		s.network.interceptMessage = func(from, to *node, message protocol.Message) (isDropped bool) {
			if winner != nil || message.VoteRequest == nil || to == s.primary {
				return from == winner
			}
			winner = from
			s.schedule(0, winner.powerOffIndefinitely)
			return false
		}
		s.primary.powerOffIndefinitely()
		s.expectWriteWithin(70 * time.Millisecond)
	}, useOnlyVoters, useSteadyLoad)
}

// The winner stops at any point of its first commit, and only some of its last messages have left.
func TestWinnerThatStopsAmidItsMessagesCostsOneMoreShortTimeout(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.runFor(time.Second)
		failedAt := s.now
		var winner *node
		s.observeEvent = func(n *node, event shard.Event) {
			if event.Kind == shard.EventRevoked && winner == nil {
				winner = n
				s.schedule(s.drawSkewedDuration(3*time.Millisecond), func() { n.pause(time.Second) })
			}
		}
		s.network.interceptMessage = func(from, _ *node, _ protocol.Message) bool { return from == winner && s.drawChance(0.5) }
		s.primary.pause(time.Second)
		s.expectWriteWithin(failedAt + 100*time.Millisecond - s.now)
	}, useOnlyVoters, useSteadyLoad)
}

// A voter that the next election needs gets only the first message of the winner's stream, which has no frame.
func TestFirstAppendMessageOfWinnerSetsShortTimeout(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.runFor(time.Second)
		failedAt := s.now
		var winner *node
		s.observeEvent = func(n *node, event shard.Event) {
			if event.Kind == shard.EventRevoked && winner == nil {
				winner = n
			} else if event.Kind == shard.EventReparented && winner != nil && !winner.isDead {
				for _, c := range n.process.streams {
					c.child.inbox = nil
				}
				s.separate(winner, s.nodes...)
				winner.powerOffIndefinitely()
			}
		}
		s.network.interceptMessage = func(from, _ *node, _ protocol.Message) bool { return from == winner }
		s.primary.powerOffIndefinitely()
		s.expectWriteWithin(failedAt + 70*time.Millisecond - s.now)
	}, useOnlyVoters, useSteadyLoad)
}
