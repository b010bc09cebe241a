package simulator

import (
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
)

// expectDiskRefused restores voter's image, and expects a mark store to disprove it.
func (s *scenario) expectDiskRefused(voter *node) {
	count := s.statistics["refused_disk"]
	voter.replaceDisk(voter.image.root, 0)
	s.runFor(100 * time.Millisecond)
	s.expect(s.statistics["refused_disk"] > count, "the old disk is refused")
}

func TestRestartedShardWaitsForMarkStore(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(s *scenario){
		"store":  func(s *scenario) { s.network.heal() },
		"member": func(s *scenario) { s.primary.restorePower() },
		"region": func(s *scenario) {
			s.findNode("reader2").restorePower()
			s.findNode("relay1").restorePower()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.store.disconnect(forever)
				s.primary.losePowerEverywhere(0)
				for _, n := range removeNodes(removeNodes(s.nodes, s.others...), s.findNode("reader1")) {
					n.powerOffIndefinitely()
				}
				s.expectNoWriteFor(10 * time.Second)
				restore(s)
				s.expectWriteWithin(3 * time.Second)
			})
		})
	}
}

// Every voter restarts after each epoch's first frame is synced by its leader, and before it commits.
func TestUncommittedEpochsDoNotGrowState(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		voters := s.listVoters()
		restartVoters := func() {
			s.network.heal()
			for _, n := range voters {
				n.kill()
				n.start()
			}
		}
		for index := range 80 {
			s.allowPromotionOf(voters[index%len(voters)])
			s.interruptAtEvent(shard.EventEstablished, restartVoters, func(n *node) { s.separate(n, voters...) })
		}
		for _, n := range voters {
			status := n.getStatus()
			s.expect(len(status.Membership.Previous) <= 1 && len(status.Durable.Election.Predecessors) <= 65, "configurations and predecessors are bounded")
		}
		s.expectRecovery()
	}, useThreeVoters, useOnlyVoters)
}

func TestShardRestartsPromptlyWithoutOneVoter(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.primary.losePowerEverywhere(0)
		s.primary.powerOffIndefinitely()
		s.expectWriteWithin(time.Second)
	})
}

func TestDistantMarkStoreRefusesRolledBackShard(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.store.disconnect(forever)
		for _, voter := range s.listVoters() {
			s.captureImage(voter)
		}
		s.runFor(4 * time.Second)
		s.primary.losePowerEverywhere(0)
		for _, voter := range s.listVoters() {
			voter.replaceDisk(voter.image.root, 0)
		}
		s.expectNoWriteFor(10 * time.Second)
	})
}

func TestLostUncommittedAcknowledgementLeavesMark(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		voter := s.others[0]
		for _, other := range s.others[1:] {
			other.diskStalledUntil = s.now + forever
		}
		s.runFor(20 * time.Millisecond)
		s.captureImage(voter)
		s.extendLog(s.primary, 1)
		s.runFor(20 * time.Millisecond)
		s.expectDiskRefused(voter)
	})
}

func TestLostVoteLeavesMark(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		candidate, voter := s.others[0], s.others[1]
		s.allowPromotionOf(candidate)
		s.network.interceptMessage = func(from, _ *node, message protocol.Message) bool { return message.Vote != nil && from != voter }
		s.clients.isStopped = true
		s.waitUntilIdle(s.primary)
		s.captureImage(voter)
		s.interruptAtEvent(shard.EventAbandoned, s.primary.powerOffIndefinitely, func(*node) {})
		s.expectDiskRefused(voter)
	})
}

func TestReaderOfLaterGenerationRefusesButDeposesNobody(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		later := protocol.Message{StoreID: "other", Origin: &shard.Origin{Epoch: s.epoch.NextGeneration(), StoreID: "other"}}
		s.expectNoEvent(shard.EventDeposed, func() {
			s.primary.deliverMessage("reader1", later)
			s.expectWrites()
		})
		s.network.interceptMessage = func(from, to *node, _ protocol.Message) bool {
			if to.id == "reader1" {
				s.schedule(time.Millisecond, func() { from.deliverMessage(to.id, later) })
			}
			return to.id == "reader1"
		}
		s.primary.losePowerEverywhere(0)
		s.expectNoWriteFor(10 * time.Second)
	})
}

func TestCrashLoopDuringElectionsLosesNoIncarnation(t *testing.T) {
	t.Parallel()
	for _, kind := range []shard.EventKind{shard.EventAbandoned, shard.EventEstablished} {
		t.Run(string(kind), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				for range 25 {
					s.network.interceptMessage = func(_, _ *node, message protocol.Message) bool {
						return message.Vote != nil && kind == shard.EventAbandoned
					}
					s.interruptAtEvent(kind, func() { s.primary.losePowerEverywhere(0) }, func(n *node) { s.separate(n, s.nodes...) })
					s.network.heal()
				}
				s.expectRecovery()
			}, useThreeVoters, useOnlyVoters)
		})
	}
}

func TestLateMarkStoreIsAskedBeforeElection(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		voter, markStore := s.others[0], s.others[1]
		s.store.disconnect(forever)
		s.runFor(100 * time.Millisecond)
		s.captureImage(voter)
		s.runFor(4 * time.Second)
		s.waitUntilIdle(s.primary) // Otherwise the rollback could leave a write with one copy.
		s.primary.powerOffIndefinitely()
		markStore.losePower(0)
		s.network.heal()
		// The node answers only the query for a later history, without which the voter inherits nothing (G4).
		s.network.interceptMessage = func(from, _ *node, _ protocol.Message) bool { return from == markStore }
		voter.replaceDisk(voter.image.root, 0)
		s.runFor(20 * time.Second)
		s.expect(len(voter.getStatus().Inherited) > 0, "the store's outdated marks accept the old disk")
		s.expectNoEvent(shard.EventEstablished, func() {
			s.network.heal()
			s.runFor(5 * time.Second)
		})
		s.expectRecovery()
	}, useThreeVoters, useOnlyVoters)
}

func TestStoreOfLaterGenerationRefusesRestartedVoters(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.primary.losePowerEverywhere(0)
		s.store.record = shard.Record{StoreID: "other", Revision: 1, Epoch: s.epoch.NextGeneration()}
		s.expectNoEvent(shard.EventInherited, func() { s.runFor(10 * time.Second) })
	})
}

func TestVoteOfLostDiskDoesNotDisproveItsReplacement(t *testing.T) {
	t.Parallel()
	for name, loseDisk := range map[string]func(*node){
		"empty": func(n *node) { n.emptyDisk(0) },
		"old":   func(n *node) { n.replaceDisk(n.image.root, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				candidate, voter := s.others[0], s.others[1]
				s.captureImage(voter)
				s.runFor(2 * time.Second)
				// Only these two learn of the candidate's epoch.
				s.separate(candidate, s.others[2:]...)
				s.network.interceptMessage = func(_, to *node, _ protocol.Message) bool { return to != candidate && to != voter }
				s.interruptAtEvent(shard.EventAbandoned, func() { s.startCampaign(candidate) }, func(*node) {})
				s.runFor(time.Second) // The candidate saves the mark of the vote.
				candidate.powerOffIndefinitely()
				loseDisk(voter)
				s.network.heal()
				s.waitUntilBooted(voter)
				s.waitUntil("the voter rejoins", func() bool { return slices.Contains(s.store.record.AckSet, voter.getMember()) })
				s.expect(s.checker.commitEpoch == s.epoch, "the epoch is below that of the lost vote")

				s.primary.losePowerEverywhere(0)
				s.primary.powerOffIndefinitely()
				s.others[2].powerOffIndefinitely()
				candidate.restorePower()
				s.expectWrites()
			})
		})
	}
}

func (n *node) getMember() durability.Member {
	return durability.Member{ID: n.id, Incarnation: n.incarnation, Zone: n.store.plan.Peers[n.index].Zone, Region: n.region}
}
