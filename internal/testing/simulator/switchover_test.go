package simulator

import (
	"fmt"
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
	"example.com/cascade/internal/replication/protocol"
)

// The target stalls with the primary's request unread, until long after the switchover has failed.
func TestFailedSwitchoverDeposesNoPrimaryLater(t *testing.T) {
	t.Parallel()
	const stallDuration = 10 * time.Second
	for _, isPaused := range []bool{false, true} {
		t.Run(fmt.Sprint("failover_paused=", isPaused), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.store.updatePlan(func(plan *shard.Plan) { plan.FailoverPaused = isPaused })
				s.runFor(time.Second)
				target := drawElement(s.random, s.others...)
				s.network.interceptMessage = func(_, _ *node, message protocol.Message) bool {
					if message.TimeoutNow != nil && !target.process.isPaused() {
						target.pause(stallDuration)
					}
					return false
				}
				s.requestSwitchover(target.id)
				s.waitUntil("the target stalls", target.process.isPaused)
				s.network.interceptMessage = nil
				s.expect(s.runUntil(time.Second, func() bool { return !s.primary.process.replica.IsCoordinating() }), "the switchover ends")
				s.expectNoEvent(shard.EventDeposed, func() {
					s.expectWriteWithin(time.Second)
					s.runFor(2 * stallDuration)
					s.expectRecovery()
				})
				s.expect(s.getPrimary() == s.primary, "the primary has kept its role")
			})
		})
	}
}

// The target precedes the primary in the plan, so its epoch would be above the primary's next one.
func TestCanceledSwitchoverOutranksEpochOfTarget(t *testing.T) {
	t.Parallel()
	const stallDuration = 10 * time.Second
	runScenario(t, func(s *scenario) {
		primary, target := s.others[len(s.others)-1], s.primary
		s.switchOverTo(primary)
		s.runFor(time.Second)
		// The request is the only message that the target finds when it resumes.
		s.network.interceptMessage = func(_, to *node, message protocol.Message) bool {
			if message.TimeoutNow != nil && !target.process.isPaused() {
				target.pause(stallDuration)
			}
			return to == target && target.process.isPaused() && message.TimeoutNow == nil
		}
		s.requestSwitchover(target.id)
		s.waitUntil("the target stalls", target.process.isPaused)
		s.waitUntil("the switchover ends", func() bool { return !primary.process.replica.IsCoordinating() })
		s.expectNoEvent(shard.EventDeposed, func() { s.runFor(2 * stallDuration) })
		s.expect(s.getPrimary() == primary, "the primary has kept its role")
	})
}

// Under cross_zone the primary and one voter can commit, but cannot elect.
func TestSwitchoverStaysOpenUntilItCanBeCanceled(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		kept := s.findVoterInOtherZone(s.primary)
		stalled := removeNodes(s.others, kept)
		s.network.interceptMessage = func(_, _ *node, message protocol.Message) bool {
			for _, n := range stalled {
				if message.TimeoutNow != nil && !n.process.isPaused() {
					n.pause(1500 * time.Millisecond)
				}
			}
			return message.TimeoutNow != nil
		}
		s.requestSwitchover(stalled[0].id)
		s.waitUntil("the target stalls", stalled[0].process.isPaused)
		s.runFor(time.Second)
		s.network.interceptMessage = nil
		s.expectWriteWithin(300 * time.Millisecond)
		s.expect(s.primary.process.replica.IsCoordinating(), "the switchover has no result yet")
		s.waitUntil("the primary starts a new epoch", func() bool { return s.checker.commitEpoch > s.epoch })
		s.expect(s.getPrimary() == s.primary, "the primary has kept its role")
	}, useOnlyVoters, func(c *config) { c.rule = "cross_zone" })
}

// startCampaign makes candidate run without the primary's knowledge.
func (s *scenario) startCampaign(candidate *node) {
	record := s.store.record
	candidate.deliverMessage(s.primary.id, protocol.Message{StoreID: record.StoreID, Origin: record.Origin, TimeoutNow: &election.TimeoutNow{Epoch: s.epoch}})
}

func TestPrimaryThatIsNoLongerVoterHandsOver(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.store.updatePlan(func(plan *shard.Plan) {
			peer := &plan.Peers[s.primary.index]
			peer.Role, peer.Promotable, peer.Parent = shard.RoleReader, false, s.others[0].id
		})
		s.waitUntil("a voter leads", func() bool { return s.getPrimary() != s.primary })
		s.expectWrites()
	})
}
