package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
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
	runScenario(t, func(s *scenario) {
		s.store.updatePlan(func(plan *shard.Plan) {
			plan.Peers[s.others[0].index].Drained, plan.Peers[s.others[1].index].Drained = true, true
		})
		s.waitUntilAckSetHas(3)
		s.expectWrites()
	})
}

func TestZoneLossIsSurvivedWhileThirdZoneCatchesUp(t *testing.T) {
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
