package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
)

// The target's request deposes the primary, and then the disks stall for longer than its campaign lasts.
func TestStalledSwitchoverCompletesWhileFailoverIsPaused(t *testing.T) {
	t.Parallel()
	for _, stallDuration := range []time.Duration{400 * time.Millisecond, 3 * time.Second} {
		t.Run(stallDuration.String(), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.store.updatePlan(func(plan *shard.Plan) { plan.FailoverPaused = true })
				s.runFor(time.Second)
				target, isStalled := s.others[0], false
				s.network.interceptMessage = func(_, _ *node, message protocol.Message) bool {
					if message.TimeoutNow != nil && !isStalled {
						isStalled = true
						for _, n := range s.nodes {
							n.diskStalledUntil = s.now + stallDuration
						}
					}
					return false
				}
				s.requestSwitchover(target.id)
				s.waitUntil("the primary asks the target to run", func() bool { return isStalled })
				s.runFor(stallDuration)
				s.expectWriteWithin(3 * time.Second)
				s.expect(s.getPrimary() == target, "the target leads")

				target.powerOffIndefinitely()
				s.expectNoEvent(shard.EventRevoked, func() { s.runFor(5 * time.Second) })
				s.store.updatePlan(func(plan *shard.Plan) { plan.FailoverPaused = false })
				s.expectRecovery()
			})
		})
	}
}

func TestFailedSwitchoverEndsWithPrimaryWhileFailoverIsPaused(t *testing.T) {
	t.Parallel()
	for _, isDrained := range []bool{false, true} {
		t.Run(fmt.Sprint("drained=", isDrained), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.store.updatePlan(func(plan *shard.Plan) {
					plan.FailoverPaused, plan.Peers = true, slices.Clone(plan.Peers)
					plan.Peers[s.primary.index].Drained = isDrained
				})
				s.runFor(time.Second)
				target, isDeposed := s.others[0], false
				s.network.interceptMessage = func(from, to *node, message protocol.Message) bool {
					if message.Vote == nil || to != target {
						return false
					}
					isDeposed = isDeposed || from == s.primary
					return true
				}
				s.requestSwitchover(target.id)
				s.waitUntil("the primary votes for the target", func() bool { return isDeposed })
				target.powerOffIndefinitely()
				s.expectWriteWithin(8 * time.Second)

				s.getPrimary().kill()
				s.expectNoEvent(shard.EventRevoked, func() { s.runFor(15 * time.Second) })
			})
		})
	}
}
