package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
)

// expectThroughout runs the simulation for duration, and expects isTrue to hold all the time.
func (s *scenario) expectThroughout(duration time.Duration, expectation string, isTrue func() bool) {
	for end := s.now + duration; s.now < end; s.runFor(time.Millisecond) {
		s.expect(isTrue(), expectation)
	}
}

func (s *scenario) waitUntilAckSetHas(memberCount int) {
	s.waitUntil(fmt.Sprint("the ack set has member_count=", memberCount), func() bool { return len(s.store.record.AckSet) == memberCount })
}

func (n *node) isMember() bool {
	_, found := n.store.record.FindMember(n.id)
	return found
}

func TestSlowPrimaryRemovesNoVoter(t *testing.T) {
	t.Parallel()
	for name, slowDown := range map[string]func(*node, time.Duration){
		"link":      (*node).throttleLink,
		"processor": (*node).throttleProcessor,
		"disk":      func(n *node, duration time.Duration) { n.diskStalledUntil = n.now + duration },
	} {
		for _, rule := range []durability.Rule{durability.Majority, durability.All} {
			t.Run(name+"/"+string(rule), func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					// In half of the timings the primary has to stay.
					s.store.updatePlan(func(plan *shard.Plan) { plan.FailoverPaused = s.drawChance(0.5) })
					s.runFor(10 * time.Millisecond)
					slowDown(s.primary, forever)
					s.expectThroughout(15*time.Second, "the healthy voters stay in the ack set", func() bool {
						return !slices.ContainsFunc(s.others, func(voter *node) bool { return !voter.isMember() })
					})
					s.expectRecovery()
				}, func(c *config) { c.rule = rule })
			})
		}
	}
}

func TestDrainLeavesThreeMembers(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.store.updatePlan(func(plan *shard.Plan) {
			plan.Peers[s.others[0].index].Drained, plan.Peers[s.others[1].index].Drained = true, true
		})
		s.waitUntilAckSetHas(3)
		s.expectWrites()
	})
}

func TestZoneLossIsSurvivedWhileThirdZoneCatchesUp(t *testing.T) {
	t.Parallel()
	for _, zone := range [][]string{{"voter1", "voter4"}, {"voter2", "voter5"}} {
		runScenario(t, func(s *scenario) {
			voter := s.findNode("voter3")
			voter.powerOffIndefinitely()
			s.runFor(5 * time.Second)
			s.interruptAtEvent(shard.EventReparented, voter.restorePower, func(*node) {
				for _, id := range zone {
					s.findNode(id).powerOffIndefinitely()
				}
			})
			s.expect(voter.getStatus().Parent != s.primary.id, "the voter catches up from another node than the primary")
			s.expectWriteWithin(2 * time.Second)
		}, useOnlyVoters)
	}
}

// The dead voter of the third zone stays a member, so the two survivors cannot rule out a primary elected by the other three.
func TestTwoOfFiveVotersWaitForThird(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		tieBreaker := s.findNode("voter3")
		tieBreaker.powerOffIndefinitely()
		s.runFor(10 * time.Second)
		s.findNode("voter1").powerOffIndefinitely()
		s.findNode("voter2").powerOffIndefinitely()
		s.expectNoWriteFor(5 * time.Second)
		tieBreaker.restorePower()
		s.expectWriteWithin(resumeTimeout)
	}, useOnlyVoters)
}

// A forced failover's first votes are those of its source and of a survivor that is fetching a snapshot.
func TestElectionAwaitsNoSnapshotAfterLateVotes(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{3 * time.Second, 10 * time.Second} {
		for _, isLinkCut := range []bool{false, true} {
			t.Run(fmt.Sprintf("delay=%s,is_link_cut=%t", delay, isLinkCut), func(t *testing.T) {
				runScenario(t, func(s *scenario) { s.forceFailoverWithLateVotes(delay, isLinkCut) }, useDistantZones, useShortRetention)
			})
		}
	}
}

// forceFailoverWithLateVotes drops the current survivors' votes until delay after the lagging one's. With isLinkCut,
// the winner hears nothing else from them either. It expects a commit while the snapshot is still stalled.
func (s *scenario) forceFailoverWithLateVotes(delay time.Duration, isLinkCut bool) {
	s.startController()
	voters := s.listVoters()
	survivors, lagging := removeNodes(s.nodes, voters...), s.findNode("reader1")
	s.stallSnapshot(lagging)
	for _, n := range voters {
		s.separate(n, survivors...)
		s.separateFromStore(n)
	}
	s.runFor(3 * time.Second)
	var firstVoteAt time.Duration
	s.network.interceptMessage = func(from, to *node, message protocol.Message) bool {
		if message.Vote == nil || !slices.Contains(survivors, from) {
			return false
		}
		if from == lagging && firstVoteAt == 0 {
			firstVoteAt = s.now
			for _, late := range removeNodes(survivors, lagging, to) {
				if isLinkCut {
					s.network.cutBothWays(late.index, to.index, delay)
				}
			}
		}
		return from != lagging && (firstVoteAt == 0 || s.now < firstVoteAt+delay)
	}
	branchCount := len(s.checker.branches)
	s.controller.submitRecovery(adminapi.Request{Kind: adminapi.KindForceFailover, AcceptDataLoss: true})
	s.waitUntil("the lagging survivor votes", func() bool { return firstVoteAt > 0 })
	s.waitUntil("the current survivors commit", func() bool { return len(s.checker.branches) > branchCount && s.checker.commitEpoch != 0 })
}

// The two current survivors of a forced failover would satisfy the rule, but are too few.
func TestNewEpochCommitsNothingBelowMinimumSize(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.startController()
		survivors := removeNodes(s.nodes, s.listVoters()...)
		lagging := survivors[:2]
		for _, n := range lagging {
			s.stallSnapshot(n)
		}
		s.schedule(20*time.Second, func() { lagging[0].isSnapshotStalled = false })
		s.forceFailoverTo(survivors...)
		s.expect(!lagging[0].isSnapshotStalled && !lagging[1].isMember(), "the survivors commit once one snapshot has ended")
	}, useDistantZones, useShortRetention, func(c *config) { c.minAckSetSize = 3 })
}
