package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
)

func useSteadyLoad(c *config) { c.requestInterval, c.segmentSize = time.Millisecond, 1<<16 }

func (s *scenario) countElections() int { return s.statistics[string(shard.EventEstablished)] }

// expectWriteWithin expects a write that is sent from now on to be acknowledged within limit.
func (s *scenario) expectWriteWithin(limit time.Duration) {
	startedAt := s.now
	s.runFor(limit)
	s.expect(s.clients.lastWriteSentAt > startedAt, fmt.Sprintf("a write is acknowledged within %s", limit))
}

func (s *scenario) expectNoWriteFor(duration time.Duration) {
	startedAt := s.now
	s.runFor(duration)
	s.expect(s.clients.lastWriteSentAt <= startedAt, "no write is acknowledged")
}

func TestWriteGapWithoutStore(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(s *scenario){
		"crash":      func(s *scenario) { s.primary.kill() },
		"power_loss": func(s *scenario) { s.primary.powerOffIndefinitely() },
		"pause":      func(s *scenario) { s.primary.pause(forever) },
		"cannot_send": func(s *scenario) {
			for _, other := range s.others {
				s.network.cut(s.primary.index, other.index, forever)
			}
		},
		"cannot_receive": func(s *scenario) {
			for _, other := range s.others {
				s.network.cut(other.index, s.primary.index, forever)
			}
		},
		"zone_loss": func(s *scenario) {
			for index, peer := range s.store.plan.Peers {
				if peer.Zone == s.store.plan.Peers[s.primary.index].Zone {
					s.nodes[index].powerOffIndefinitely()
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.store.disconnect(forever)
				fail(s)
				s.expectWriteWithin(50 * time.Millisecond)
				s.expect(len(s.checker.configuration.AckSet) == 5, "the new epoch keeps every member")
				s.expectRecovery()
			}, useSteadyLoad)
		})
	}
}

func TestAckSetChangesAndRestartsNeedNoStore(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.store.disconnect(forever)
		for _, voter := range s.listVoters() {
			voter.powerOffIndefinitely()
			if isTieBreaker := voter.id == "voter3"; !isTieBreaker {
				s.waitUntil("the dead voter is removed", func() bool { return len(s.checker.configuration.AckSet) == 4 })
			}
			s.expectWrites()
			voter.restorePower()
			s.waitUntilBooted(voter)
			s.waitUntil("the new incarnation is added", func() bool { return slices.Contains(s.checker.configuration.AckSet, voter.getMember()) })
			s.expect(len(s.checker.configuration.AckSet) == 5, "every voter is a member")
		}
		s.expectRecovery()
	})
}

func TestSequentialFailuresLeaveTwoVotersWriting(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		first := s.findVoterInOtherZone(s.primary)
		survivors := []*node{first, s.findVoterInOtherZone(first)}
		for _, voter := range append(removeNodes(s.others, survivors...), s.primary) {
			voter.powerOffIndefinitely()
			s.runFor(3 * time.Second)
			s.expectWrites()
		}
		s.expect(len(s.store.record.AckSet) == 3, "the last dead voter stays a member (A1)")
	})
}

func TestOneBadLinkChangesNoPrimary(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.expectNoEvent(shard.EventDeposed, func() {
			for _, voter := range s.others {
				s.network.cutBothWays(s.primary.index, voter.index, time.Second)
				s.runFor(2 * time.Second)
			}
		})
	})
}

func TestVoteWaitsForDurablePromise(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.waitUntilIdle(s.primary)
		s.others[0].diskStalledUntil = s.now + forever
		s.primary.powerOffIndefinitely()
		s.expectNoEvent(shard.EventRevoked, func() { s.runFor(time.Second) })
		s.expectRecovery()
	}, useThreeVoters)
}

func TestMinorityCannotFinishItsOwnChanges(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		minorityVoter := s.findVoterInOtherZone(s.primary)
		majority := removeNodes(s.others, minorityVoter)
		drain := func(voters ...*node) {
			s.store.updatePlan(func(plan *shard.Plan) {
				for _, voter := range voters {
					plan.Peers[voter.index].Drained = true
				}
			})
		}
		// Only the primary and minorityVoter get the frame that makes them two of three.
		s.interruptAtEvent(shard.EventAckSetChanged, func() { drain(majority[1:]...) }, func(*node) {
			s.separate(s.primary, majority...)
			s.separate(minorityVoter, majority...)
			s.separateFromStore(s.primary, minorityVoter)
		})
		s.waitUntil("the majority elects a primary", func() bool { return s.getPrimary() == majority[0] })
		drain(majority[0])
		s.primary.process.step(func() { s.primary.process.replica.HandlePlan(s.store.plan) })
		s.runFor(5 * time.Second)
		s.expectRecovery()
	}, useOnlyVoters)
}

// The frames that a voter drops without a known fork point may include the one
// that replaced a configuration, in which it would then vote again.
func TestTruncationAtUnknownForkPointRestoresNoOldQuorum(t *testing.T) {
	t.Parallel()
	testTruncationAtUnknownForkPoint(t, nil)
	// MarkReport.Commit would stop that vote too, but earlier releases send none.
	testTruncationAtUnknownForkPoint(t, func(_, _ *node, message protocol.Message) bool {
		if message.MarkReport != nil {
			message.MarkReport.Commit = gtid.GTID{}
		}
		return false
	})
}

func testTruncationAtUnknownForkPoint(t *testing.T, interceptMessage func(from, to *node, message protocol.Message) bool) {
	runScenario(t, func(s *scenario) {
		survivors := []*node{s.primary, s.findVoterInOtherZone(s.primary)}
		stale := removeNodes(s.others, survivors...)
		voter := stale[0]
		voter.applyStalledUntil = s.now + forever
		s.runFor(100 * time.Millisecond)
		stale[1].powerOffIndefinitely()
		stale[2].powerOffIndefinitely()
		s.waitUntil("the dead voters are removed", func() bool { return len(s.store.record.AckSet) == 3 })
		s.switchOverTo(voter)
		s.separate(voter, survivors...)
		s.extendLog(voter, 1)
		s.runFor(10 * time.Millisecond)
		voter.powerOffIndefinitely()
		s.expectWrites()
		for range gtid.RecentEpochCount + 2 {
			s.switchOverTo(removeNodes(survivors, s.getPrimary())[0])
		}
		s.network.heal()
		s.network.interceptMessage = interceptMessage
		s.interruptAtEvent(shard.EventDiscarded, voter.restorePower, func(*node) {
			for _, n := range stale {
				s.separate(n, survivors...)
				n.restorePower()
			}
		})
		s.expectNoEvent(shard.EventEstablished, func() { s.runFor(10 * time.Second) })
		s.expectRecovery()
	}, useOnlyVoters)
}

func (s *scenario) switchOverTo(target *node) {
	s.waitUntil("node="+target.id+" leads", func() bool {
		s.requestSwitchover(target.id)
		return s.store.record.Primary == target.id
	})
}

func TestSwitchoverIsRefusedWithoutQuorum(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		target := s.findVoterInOtherZone(s.primary)
		for _, voter := range removeNodes(s.others, target) {
			voter.powerOffIndefinitely()
		}
		s.runFor(time.Second)
		s.requestSwitchover(target.id)
		s.runFor(time.Second)
		s.expectWriteWithin(time.Second)
	}, func(c *config) { c.rule = durability.CrossZone })
}

func TestVoteOfEarlierCampaignDoesNotCount(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.allowPromotionOf(s.others[0])
		var first protocol.Message
		s.network.interceptMessage = func(from, to *node, message protocol.Message) bool {
			switch {
			case message.Vote == nil:
				return false
			case first.Vote == nil:
				first = message
			case message.Vote.Epoch > first.Vote.Epoch:
				s.schedule(0, func() { to.deliverMessage(from.id, first) })
			}
			return true
		}
		s.primary.powerOffIndefinitely()
		s.expectNoEvent(shard.EventRevoked, func() { s.runFor(3 * time.Second) })
		s.expectRecovery()
	}, useThreeVoters)
}

func TestVoterThatMovesDownTheTreeDoesNotSuspectThePrimary(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		moved := s.others[0]
		moved.reparent(s.others[1].id)
		for range 1000 {
			s.runFor(time.Millisecond)
			s.expect(!moved.process.progress.PrimaryLost, "the moved voter does not suspect the primary")
		}
	}, useSteadyLoad)
}

func TestFirstStartUsesInputsThatPrecedeTheBootView(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		voter, record := s.others[0], s.store.record
		s.separateFromStore(voter)
		s.separate(voter, s.nodes...)
		voter.emptyDisk(0)
		s.waitUntil("the voter has opened its data", func() bool { return voter.getRunningProcess() != nil })
		replica := voter.process.replica
		s.expect(replica.TickInterval() < electionTimeout, "a node without a plan ticks often enough to lead")

		replica.HandlePlan(s.store.plan)
		replica.HandleRecord(record)
		replica.HandleBootView(shard.BootView{Record: shard.Record{Revision: record.Revision - 1, StoreID: record.StoreID, Origin: record.Origin}})
		s.waitUntilBooted(voter)
		s.expect(voter.getStatus().PrimaryEpoch == record.PrimaryEpoch, "the voter knows the primary of the newer record")
	})
}
