package simulator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
	"example.com/cascade/internal/replication/tree"
)

func (n *node) showsUnconfirmedAddress() bool {
	return strings.Contains(n.getStatus().Detail, "no other process runs with this node's id")
}

// The primary reaches only the clone, and the other voter only the original.
func TestCloneOfSilentVoterAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		original, other := s.others[0], s.others[1]
		s.separate(original, s.nodes...)
		s.runFor(3 * time.Second)
		s.captureImage(original)
		original.startClone(s.primary).machineID = "another machine"
		s.runFor(12 * time.Second)
		s.network.heal()
		s.separate(s.primary, original, other)
		s.expectWrites()
		s.expect(s.getPrimary() != s.primary, "the side of the original leads")
		s.expectRecovery()
	}, useThreeVoters, useOnlyVoters)
}

// A node without an origin keeps its incarnation through a start, so the two processes even have one name.
func TestCloneWithIncarnationOfOriginalAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	for seed := range *scenarioSeedCount {
		config := newScenarioConfig()
		config.voterCount = 3
		s := &scenario{simulation: newSimulation(config, newRandom(seed), getTrace())}
		err := s.run(func() {
			voters := s.listVoters()
			first, original, other := voters[0], voters[1], voters[2]
			s.network.interceptMessage = func(_, _ *node, message protocol.Message) bool { return message.Introduction != nil }
			s.waitUntilBooted(original)
			s.captureImage(original)
			clone := original.startClone(first)
			s.waitUntilBooted(clone)
			s.expect(clone.incarnation == original.incarnation, "both processes have one incarnation")
			s.expectRecovery()
			s.separate(first, original, other)
			s.expectWrites()
			s.expect(s.getPrimary() != first, "the side of the original leads")
		})
		if err != nil {
			t.Fatalf("seed=%d: %v", seed, err)
		}
	}
}

func TestCloneCostsOriginalNoVote(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		original := s.others[0]
		original.kill()
		original.image = &diskImage{root: original.disk.root.clone()}
		original.startClone(original)
		s.runFor(10 * time.Second)
		s.primary.powerOffIndefinitely()
		original.start()
		s.expectWriteWithin(resumeTimeout)
	}, useThreeVoters, useOnlyVoters)
}

func TestSecondProcessOfVoterChangesNoAckSet(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		voter := s.others[0]
		s.captureImage(voter)
		s.runFor(time.Second)
		s.expectNoEvent(shard.EventAckSetChanged, func() {
			voter.startClone(voter)
			s.runFor(3 * time.Second)
		})
		s.expect(s.clones[0].showsUnconfirmedAddress(), "the second process shows why it does not count")
	}, useOnlyVoters)
}

func TestSecondProcessDoesNotReplacePausedVoter(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		voter := s.others[0]
		s.captureImage(voter)
		s.runFor(time.Second)
		clone := voter.startClone(voter)
		s.runFor(time.Second)
		voter.pause(time.Second)
		s.expectThroughout(5*time.Second, "the voter stays a member", func() bool { return slices.Contains(s.store.record.AckSet, voter.getMember()) })
		s.expect(voter.getStatus().Parent == s.primary.id, "the voter follows the primary")
		s.expect(clone.showsUnconfirmedAddress(), "the second process shows why it does not count")
	}, useOnlyVoters)
}

// The leader's query can overtake its refusal.
func TestAdmittedVoterForgetsRefusalAsDuplicate(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		voter := s.others[0]
		s.network.interceptMessage = func(_, to *node, message protocol.Message) bool { return to == voter && message.MarkQuery != nil }
		for _, c := range s.primary.process.downstreams {
			if c.child.node == voter {
				voter.process.step(func() {
					voter.process.replica.HandleRefusal(c.streamID, tree.Refusal{Reason: tree.RefusalDuplicate})
				})
			}
		}
		s.expect(voter.showsUnconfirmedAddress(), "the refused voter must confirm its address")
		s.runFor(time.Second)
		s.expect(voter.getStatus().State == shard.StateStreaming, "the voter follows the primary again")
	}, useOnlyVoters)
}

func TestVotersKeepVotesOnOtherMachines(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.primary.powerOffIndefinitely()
		s.others[0].powerOffIndefinitely()
		for _, voter := range s.others[1:] {
			voter.moveDisk(0)
		}
		s.expectNoEvent(shard.EventNewIncarnation, func() { s.expectWriteWithin(resumeTimeout) })
	})
}

func TestOldSnapshotOnAnotherMachineHasNoVote(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		moved, lagging := s.others[0], s.others[1]
		lagging.powerOffIndefinitely()
		s.captureImage(moved)
		s.runFor(markTimeout)
		s.primary.powerOffIndefinitely()
		moved.replaceDisk(moved.image.root, 0)
		moved.machineID = "another machine"
		lagging.restorePower()
		s.expectNoWriteFor(resumeTimeout)
		s.expectRecovery()
	}, useThreeVoters, useOnlyVoters)
}
