package simulator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
)

// rollBackVolume restores the node's image while its machine keeps running.
func (n *node) rollBackVolume() {
	marks := n.hostMarks
	n.replaceDisk(n.image.root, 0)
	n.hostMarks = marks
}

func TestVolumeRollbackIsNoticedWithoutOtherHolders(t *testing.T) {
	t.Parallel()
	for index, role := range []string{"primary", "follower"} {
		t.Run(role, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				follower := s.findVoterInOtherZone(s.primary)
				holders := []*node{s.primary, follower, removeNodes(s.others, follower)[0]}
				rolledBack, lagging := holders[index], removeNodes(s.others, holders...)
				for _, n := range lagging {
					s.separate(n, s.nodes...)
				}
				s.separateFromStore(s.primary)
				s.captureImage(rolledBack)
				s.expectWrites()
				for _, n := range removeNodes(holders, rolledBack) {
					n.powerOffIndefinitely()
				}
				rolledBack.rollBackVolume()
				for _, n := range lagging {
					n.losePower(0) // Otherwise the frames in flight would arrive.
				}
				s.network.heal()
				s.expectNoWriteFor(resumeTimeout)
				s.expectRecovery()
			}, useOnlyVoters)
		})
	}
}

func TestVolumeRollbackPastUndeliveredVoteIsNoticed(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		candidate, voter := s.others[0], s.others[1]
		s.allowPromotionOf(candidate)
		s.network.interceptMessage = func(_, _ *node, message protocol.Message) bool { return message.Vote != nil }
		s.clients.isStopped = true
		s.waitUntilIdle(s.primary)
		s.captureImage(voter)
		s.interruptAtEvent(shard.EventAbandoned, s.primary.powerOffIndefinitely, func(*node) {})
		count := s.statistics[string(shard.EventNewIncarnation)]
		voter.rollBackVolume()
		s.runFor(100 * time.Millisecond)
		s.expect(s.statistics[string(shard.EventNewIncarnation)] > count, "the old disk is refused")
	})
}

func TestHostMarkOfOtherDiskIsIgnored(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		for _, n := range s.nodes {
			n.kill()
			n.hostMarks = shard.Marks{{Node: n.id, Incarnation: "restored", Reached: gtid.GTID{Epoch: s.epoch.NextGeneration()}}}
			n.start()
		}
		s.expectWriteWithin(time.Second)
	}, useOnlyVoters)
}

// No mark exceeds the old disk, but the relays and readers have the write that it lacks.
func TestRolledBackVoterElectsNoLogThatReplicaExceeds(t *testing.T) {
	t.Parallel()
	testRollbackBesideReplicas(t, getKnownCommit, 0, func(*node) {})
}

func TestRolledBackVoterElectsNoLogThatRestartedReplicaExceeds(t *testing.T) {
	t.Parallel()
	testRollbackBesideReplicas(t, getKnownCommit, 0, func(replica *node) {
		replica.kill()
		replica.eraseSealedCommit()
		replica.start()
	})
}

func TestRolledBackVoterElectsNoLogThatRebootedReplicaExceeds(t *testing.T) {
	t.Parallel()
	testRollbackBesideReplicas(t, getKnownCommit, 1500*time.Millisecond, func(replica *node) {
		replica.losePower(0)
		replica.eraseSealedCommit()
	})
}

// The replicas lose power before the periodic save, so only their seals have the commit.
func TestRollbackIsNoticedBesideRebootedReplicas(t *testing.T) {
	t.Parallel()
	testRollbackBesideReplicas(t, getSyncedCommit, 0, func(replica *node) { replica.losePower(0) })
}

// The reader has applied and sealed frames that no voter has, and the election needs every running voter.
func TestErrantReplicaBlocksNoElectionOfRestartedVoters(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.expectWrites()
		for _, voter := range s.listVoters() {
			voter.powerOffIndefinitely()
		}
		reader := s.findNode("reader1")
		reader.kill()
		s.expect(reader.appendForgedFrames(100, true), "frames can be forged")
		reader.start()
		for _, voter := range s.listVoters()[2:] {
			voter.restorePower()
		}
		s.expectWriteWithin(resumeTimeout)
	})
}

// getProgressEnd selects how far a node must be with a write.
type getProgressEnd func(shard.Progress) gtid.Sequence

// getKnownCommit includes frames that a relay or reader has only in memory.
func getKnownCommit(progress shard.Progress) gtid.Sequence { return progress.Commit }

func getSyncedCommit(progress shard.Progress) gtid.Sequence {
	return min(progress.Commit, progress.Synced)
}

// losePrimaryAfterLastWrite powers the primary off as soon as getEnd has reached one more write on every running node.
func (s *scenario) losePrimaryAfterLastWrite(getEnd getProgressEnd) {
	s.clients.isStopped = true
	s.extendLog(s.primary, 1)
	last := s.primary.process.log.Last().Sequence
	s.waitUntil("every running node has the write", func() bool {
		return !slices.ContainsFunc(s.nodes, func(n *node) bool {
			return n.process != nil && getEnd(n.process.progress) < last
		})
	})
	s.primary.powerOffIndefinitely()
	s.clients.isStopped = false
	s.clients.sendRequests()
}

// testRollbackBesideReplicas calls restartReplica for each relay and reader once the voters have been down for restartDelay.
func testRollbackBesideReplicas(t *testing.T, getEnd getProgressEnd, restartDelay time.Duration, restartReplica func(*node)) {
	runScenario(t, func(s *scenario) {
		rolledBack, holder, lagging := s.findNode("voter2"), s.findNode("voter3"), s.listVoters()[3:]
		for _, n := range lagging {
			n.powerOffIndefinitely()
		}
		s.captureImage(rolledBack)
		s.losePrimaryAfterLastWrite(getEnd)
		holder.powerOffIndefinitely()
		if restartDelay > 0 {
			rolledBack.pause(forever)
			s.runFor(restartDelay)
		}
		for _, replica := range removeNodes(s.nodes, s.listVoters()...) {
			restartReplica(replica)
		}
		s.checker.lostCopy = lostCopy{rolledBack.id, s.checker.getLastCommitted()}
		rolledBack.replaceDisk(rolledBack.image.root, 0)
		for _, n := range lagging {
			n.restorePower()
		}
		s.runFor(10 * time.Second) // The voters may copy the write from a relay, and then elect.
		s.expectRecovery()
	})
}

// The holders are voters outside the ack set, whose votes do not count.
func TestRolledBackVoterElectsNoLogThatRestartedDrainedVoterExceeds(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		rolledBack, lagging, drained := s.findNode("voter2"), s.findNode("voter3"), s.listVoters()[3:]
		s.store.updatePlan(func(plan *shard.Plan) {
			for _, n := range drained {
				plan.Peers[n.index].Drained = true
			}
		})
		s.waitUntilAckSetHas(3)
		s.runFor(time.Second)
		lagging.powerOffIndefinitely()
		s.captureImage(rolledBack)
		s.losePrimaryAfterLastWrite(getKnownCommit)
		for _, n := range drained {
			n.kill()
			n.start()
		}
		s.checker.lostCopy = lostCopy{rolledBack.id, s.checker.getLastCommitted()}
		rolledBack.replaceDisk(rolledBack.image.root, 0)
		lagging.restorePower()
		s.runFor(10 * time.Second)
		s.expectRecovery()
	}, useOnlyVoters)
}

// This is the limit that docs/guarantees.md states. The rolled-back machine has restarted too, so the three running
// voters see exactly what they would if the write had never happened. The checker must see the loss.
func TestCheckerSeesRollbackThatNoRunningNodeCanDisprove(t *testing.T) {
	t.Parallel()
	err := runScenarioSeed(0, func(s *scenario) {
		rolledBack := s.findVoterInOtherZone(s.primary)
		holder := removeNodes(s.others, rolledBack)[0]
		lagging := removeNodes(s.others, rolledBack, holder)
		for _, n := range lagging {
			s.separate(n, s.nodes...)
		}
		s.separateFromStore(s.primary)
		s.captureImage(rolledBack)
		s.expectWrites()
		s.primary.powerOffIndefinitely()
		holder.powerOffIndefinitely()
		rolledBack.replaceDisk(rolledBack.image.root, 0)
		for _, n := range lagging {
			n.losePower(0) // Otherwise the frames in flight would arrive.
		}
		s.network.heal()
		s.expectNoWriteFor(resumeTimeout)
	}, useOnlyVoters)
	if violation, found := errors.AsType[*ViolationError](err); !found || violation.Check != "durability" {
		t.Fatalf("error=%v, expected a violation of check=durability", err)
	}
}
