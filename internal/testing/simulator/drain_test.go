package simulator

import (
	"fmt"
	"testing"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

func TestDrainedVotersCanBeSwitchedOffWhileTheySubstitute(t *testing.T) {
	t.Parallel()
	for _, rule := range []durability.Rule{durability.Majority, durability.CrossZone, durability.All} {
		t.Run(string(rule), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				voters := s.listVoters() // Their zones are a, b, c, a, b.
				s.expect(s.primary == voters[0], "the first voter leads")
				restarted, drained := voters[1], []*node{voters[2], voters[4]}
				s.store.updatePlan(func(plan *shard.Plan) {
					plan.Peers[drained[0].index].Drained, plan.Peers[drained[1].index].Drained = true, true
				})
				s.waitUntilAckSetHas(3)
				restarted.powerOffIndefinitely()
				s.runFor(4 * time.Second)
				s.expectWriteWithin(time.Second)
				for _, voter := range drained {
					voter.powerOffIndefinitely()
				}
				restarted.restorePower()
				s.expectWriteWithin(10 * time.Second)
			}, useOnlyVoters, func(c *config) { c.rule = rule })
		})
	}
}

func TestDrainedVotersCanBeSwitchedOffAfterFailover(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		rule           durability.Rule
		drainedIndexes []int
	}{
		"majority":          {durability.Majority, []int{0, 3}},
		"cross_zone":        {durability.CrossZone, []int{0, 3}},
		"all":               {durability.All, []int{0, 3}},
		"majority of two":   {durability.Majority, []int{0, 3, 4}},
		"cross_zone of two": {durability.CrossZone, []int{0, 3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				voters := s.listVoters() // Their zones are a, b, c, a, b.
				primary := voters[2]
				s.switchOverTo(primary)
				s.store.updatePlan(func(plan *shard.Plan) {
					for _, index := range testCase.drainedIndexes {
						plan.Peers[voters[index].index].Drained = true
					}
				})
				s.waitUntilAckSetHas(len(voters) - len(testCase.drainedIndexes))
				s.runFor(time.Second)
				primary.powerOffIndefinitely()
				s.runFor(4 * time.Second)
				s.expectWriteWithin(time.Second)
				for _, index := range testCase.drainedIndexes {
					voters[index].powerOffIndefinitely()
				}
				s.runFor(3 * time.Second)
				primary.restorePower()
				s.expectWriteWithin(10 * time.Second)
			}, useOnlyVoters, func(c *config) { c.rule = testCase.rule })
		})
	}
}

// Three undrained voters in two zones run at the end. The primary had removed one of them before the substitute joined.
func TestDrainedSubstituteCanBeSwitchedOffAfterTwoFailures(t *testing.T) {
	t.Parallel()
	for _, rule := range []durability.Rule{durability.Majority, durability.CrossZone} {
		for _, hasSwitchover := range []bool{false, true} {
			t.Run(fmt.Sprintf("rule=%s,has_switchover=%t", rule, hasSwitchover), func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					voters := s.listVoters() // Their zones are a, b, c, a, b.
					drained, returning, lost := voters[2], voters[1], voters[4]
					s.store.updatePlan(func(plan *shard.Plan) { plan.Peers[drained.index].Drained = true })
					for _, voter := range []*node{returning, lost, drained} {
						s.runFor(6 * time.Second)
						if voter == lost && hasSwitchover {
							s.switchOverTo(voters[3]) // Only the marks tell this primary the removed incarnation.
						}
						voter.powerOffIndefinitely()
					}
					s.runFor(6 * time.Second)
					returning.restorePower()
					s.expectWriteWithin(resumeTimeout)
					s.waitUntil("the substitute leaves", func() bool { return !drained.isMember() })
				}, useOnlyVoters, func(c *config) { c.rule = rule })
			})
		}
	}
}
