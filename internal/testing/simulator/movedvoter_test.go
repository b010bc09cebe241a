package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

func useModerateLoad(c *config) { c.requestInterval, c.segmentSize = 8*time.Millisecond, 1<<16 }

// chain moves voter under parent, and waits until the primary sends it no more frames.
func (s *scenario) chain(voter, parent *node) {
	voter.reparent(parent.id)
	s.waitUntil("only the parent feeds node="+voter.id, func() bool {
		return voter.getStatus().Parent == parent.id && !slices.Contains(s.getPrimary().getStatus().Children, voter.id)
	})
}

// expectWriteLatency runs action and 3 s more, and expects that one primary commits every write within limit.
func (s *scenario) expectWriteLatency(limit time.Duration, action func()) {
	s.clients.maxWriteLatency = 0
	s.expectNoEvent(shard.EventEstablished, func() {
		action()
		s.runFor(3 * time.Second)
		s.expectWriteWithin(100 * time.Millisecond)
	})
	s.expect(s.clients.maxWriteLatency <= limit, fmt.Sprintf("write_latency=%s is at most %s", s.clients.maxWriteLatency, limit))
}

func TestMovedVoterOutlivesTwoOthers(t *testing.T) {
	t.Parallel()
	// The voters' zones are a, b, c, a, b. The first leads, and the third moves under the fourth.
	for name, lostIndexes := range map[string][]int{"zone": {1, 4}, "primary_and_parent": {0, 3}, "parent_and_another": {3, 1}} {
		for _, isMovedFirst := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/is_moved_first=%t", name, isMovedFirst), func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					voters := s.listVoters()
					if isMovedFirst {
						s.chain(voters[2], voters[3])
					}
					for _, index := range lostIndexes {
						voters[index].powerOffIndefinitely()
					}
					s.runFor(100 * time.Millisecond)
					voters[2].reparent(voters[3].id)
					for range 4 {
						s.expectWriteWithin(time.Second)
					}
				}, useOnlyVoters)
			})
		}
	}
}

func TestMoveBesideSlowVotersDelaysNoWrite(t *testing.T) {
	t.Parallel()
	for _, parent := range []string{"voter2", "voter4", "reader1"} {
		t.Run(parent, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				voters := s.listVoters()
				voters[1].throttleLink(forever)
				voters[1].diskStalledUntil, voters[4].diskStalledUntil = forever, forever
				s.expectWriteLatency(10*time.Millisecond, func() { voters[2].reparent(parent) })
			}, useModerateLoad)
		})
	}
}

func TestMovedVoterLeavesFaultyParentPromptly(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(parent, voter *node){
		"crash":      func(parent, _ *node) { parent.kill() },
		"power_loss": func(parent, _ *node) { parent.powerOffIndefinitely() },
		"slow_link":  func(parent, _ *node) { parent.throttleLink(forever) },
		"cut_link":   func(parent, voter *node) { parent.network.cut(parent.index, voter.index, forever) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				// Each commit needs a voter below the faulty one.
				parent := s.others[0]
				s.chain(s.others[1], parent)
				s.chain(s.others[2], s.others[1])
				s.others[3].powerOffIndefinitely()
				s.expectWriteLatency(25*time.Millisecond, func() { fail(parent, s.others[1]) })
				s.expectRecovery()
				s.chain(s.others[1], parent)
			}, useModerateLoad, useOnlyVoters, func(c *config) { c.zoneLatency /= 2 })
		})
	}
}

func TestMovedVoterTakesNoUncommittedFrameFromErrantParent(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		parent, voter := s.others[0], s.others[1]
		s.chain(voter, parent)
		s.clients.isStopped = true
		s.waitUntilIdle(s.primary)
		parent.kill()
		s.waitUntilAckSetHas(4)
		s.expect(parent.appendForgedFrames(20, false), "frames can be forged")
		s.separate(parent, s.primary)
		parent.start()
		s.runFor(2 * time.Second)
		s.expect(voter.getStatus().ParentError == "parent is unavailable", "the unverified parent refuses the voter")
	}, useOnlyVoters)
}

func TestVoterMovesBeforeFormatVersion3(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		voter, parent := s.others[0], s.others[1]
		s.expectWriteLatency(10*time.Millisecond, func() { voter.reparent(parent.id) })
		s.expect(voter.isMember() && voter.getStatus().Parent == parent.id, "the voter has moved, and is a member")
		s.expect(s.statistics["chained_downstream"] == 0, "the primary still sends it every frame")
		s.activateFormat()
		s.chain(voter, parent)
	}, useModerateLoad, useOnlyVoters, func(c *config) { c.rule, c.formatVersion = durability.All, shard.FormatVersion2 })
}
