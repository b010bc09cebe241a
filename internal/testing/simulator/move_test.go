package simulator

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/tree"
)

// giveAddressToCopy starts a block-level copy of original on another machine, and gives it the address.
// The original runs on with its open streams, and with the network links of neighbor.
func (s *scenario) giveAddressToCopy(original, neighbor *node) (successor *node) {
	s.captureImage(original)
	successor = original.startClone(original)
	successor.machineID, successor.isClone, successor.hasLostData = "another machine", false, true
	s.nodes[original.index], s.clones[len(s.clones)-1] = successor, original
	original.index = neighbor.index
	return successor
}

// The primary commits with the original, while the other voter reaches only the copy.
func TestCopyAtAddressOfRunningVoterElectsNobody(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		original, other := s.others[0], s.others[1]
		s.separate(s.primary, other)
		s.network.cutBothWays(s.primary.index, s.network.getStoreIndex(), time.Hour)
		successor := s.giveAddressToCopy(original, s.primary)
		s.separate(s.primary, successor)
		s.runFor(resumeTimeout)
		s.expect(other.getStatus().Role != shard.RolePrimary && successor.getStatus().Role != shard.RolePrimary, "the copy's side has no primary")
		s.expect(strings.Contains(successor.getStatus().Detail, "--confirm-stopped machine"), "the copy shows the remedy")
	}, useThreeVoters, useOnlyVoters)
}

func TestMovedDiskRejoinsThroughPrimary(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		moved := s.others[0]
		moved.moveDisk(0)
		moved.confirmsMoves = false
		s.waitUntilBooted(moved)
		s.waitUntil("it is a member", func() bool { return slices.Contains(s.store.record.AckSet, moved.getMember()) })
		s.waitUntil("its disk no longer counts as moved", func() bool { return moved.process.directory.State().MovedFrom == "" })
		s.primary.powerOffIndefinitely()
		moved.losePower(0)
		s.expectWriteWithin(resumeTimeout)
	}, useThreeVoters, useOnlyVoters)
}

// The originals could all still run, and commit among themselves.
func TestVotersThatHaveAllMovedNeedConfirmation(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		for _, voter := range s.listVoters() {
			voter.moveDisk(0)
			voter.confirmsMoves = false
		}
		s.expectThroughout(resumeTimeout, "no moved voter inherits", func() bool {
			return !slices.ContainsFunc(s.listVoters(), func(n *node) bool { return n.getRunningProcess() != nil && len(n.getStatus().Inherited) > 0 })
		})
		for _, voter := range s.listVoters() {
			voter.confirmsMoves = true
			voter.losePower(0)
		}
		s.expectWriteWithin(resumeTimeout)
	})
}

// All three addresses now belong to moved disks, and one original still reaches the others.
func TestOriginalOfMovedVotersAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		original, rest := s.others[0], []*node{s.primary, s.others[1]}
		epoch := original.process.directory.State().PromisedEpoch
		for _, voter := range rest {
			voter.moveDisk(0)
		}
		s.giveAddressToCopy(original, s.primary)
		s.expectThroughout(resumeTimeout, "the original acknowledges to no later leader", func() bool {
			return !slices.ContainsFunc(original.process.streams, func(c *connection) bool { return c.mode == tree.ModeTail && c.epoch > epoch })
		})
		s.expectWrites()
	}, useThreeVoters, useOnlyVoters)
}

// runUnconfirmedMoves is Run with an operator who confirms moved disks only after the last fault (D12).
func runUnconfirmedMoves(seed uint64, trace io.Writer) (Statistics, error) {
	random := newRandom(seed)
	s := newSimulation(drawConfig(random), random, trace)
	move := fault{"unconfirmed_move", func(n *node, duration time.Duration) {
		n.moveDisk(duration)
		n.confirmsMoves = false
	}}
	return s.statistics, s.run(func() {
		s.schedule(s.drawDuration(0, 8*time.Second), s.activateFormat)
		s.runFor(s.drawDuration(0, time.Second))
		s.runFaults(append(s.drawFaults(faults), move, move), 8*time.Second)
		for _, n := range s.nodes {
			n.confirmsMoves = true
			if p := n.process; p != nil && p.directory != nil && p.directory.State().MovedFrom != "" {
				n.kill()
			}
		}
		s.checkAfterFaults()
	})
}

func TestUnconfirmedMoveSeeds(t *testing.T) {
	t.Parallel()
	runSeedRange(t, runUnconfirmedMoves, *seedCount/2)
}
