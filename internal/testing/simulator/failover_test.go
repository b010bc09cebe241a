package simulator

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
)

// holdNomination kills the primary, and lets coordinator run a failover up to
// its nomination of another voter. It returns that message, undelivered.
func (s *scenario) holdNomination(coordinator *node) protocol.Message {
	var held protocol.Message
	s.network.interceptMessage = func(_, to *node, message protocol.Message) bool {
		if message.Nomination != nil {
			held = message
		}
		return message.Nomination != nil || message.PreVote != nil && to != coordinator
	}
	s.primary.powerOffIndefinitely()
	s.waitUntil("a candidate is nominated", func() bool { return held.Nomination != nil })
	// No further attempt starts.
	s.network.interceptMessage = func(_, _ *node, message protocol.Message) bool {
		return message.Nomination != nil || message.PreVote != nil
	}
	return held
}

func TestNominationIsVoidAfterRestart(t *testing.T) {
	runScenario(t, func(s *scenario) {
		candidate, coordinator := s.others[0], s.others[1]
		s.allowPromotionOf(candidate)
		s.waitUntilIdle(s.primary)
		nomination := s.holdNomination(coordinator)
		// The candidate ships its epoch-start frame, and may then lose it.
		candidate.diskStalledUntil = s.now + 20*time.Millisecond
		candidate.deliverMessage(coordinator.id, nomination)
		s.runFor(10 * time.Millisecond)
		candidate.losePower(0)
		s.waitUntilBooted(candidate)
		candidate.deliverMessage(coordinator.id, nomination)
		s.expectRecovery()
	}, useThreeVoters, useStoreElection)
}

func TestNominationIsVoidAfterDiskLoss(t *testing.T) {
	runScenario(t, func(s *scenario) {
		candidate, coordinator := s.others[0], s.others[1]
		s.allowPromotionOf(candidate)
		s.leaveBehind(coordinator)
		nomination := s.holdNomination(coordinator)
		candidate.emptyDisk(0)
		s.waitUntilBooted(candidate)
		candidate.deliverMessage(coordinator.id, nomination)
		s.runFor(time.Second)
		s.expectRecovery()
	}, useThreeVoters, useStoreElection)
}

func TestCandidateCopiesOnlyTheReportedLog(t *testing.T) {
	runScenario(t, func(s *scenario) {
		candidate, source := s.others[0], s.others[1]
		s.allowPromotionOf(candidate)
		s.leaveBehind(candidate)
		s.captureImage(source)
		s.expectWrites()
		nomination := s.holdNomination(source)
		source.replaceDisk(source.image.root, 0)
		source.machineID = "another machine"
		s.waitUntilBooted(source)
		candidate.deliverMessage(source.id, nomination)
		s.runFor(time.Second)
		s.expectRecovery()
	}, useThreeVoters, useStoreElection)
}

func TestReplyToEarlierFenceIsIgnored(t *testing.T) {
	runScenario(t, func(s *scenario) {
		coordinator, successor, holder := s.primary, s.others[0], s.others[1]
		var earlierReply protocol.Message
		s.network.interceptMessage = func(from, _ *node, message protocol.Message) bool {
			if from == holder && message.FenceReply != nil {
				earlierReply = message
			}
			return false
		}
		s.requestSwitchover(successor.id)
		s.waitUntil("the successor leads", func() bool { return s.getPrimary() == successor })
		s.expectRecovery()
		s.leaveBehind(coordinator)
		s.network.interceptMessage = func(from, to *node, message protocol.Message) bool {
			if message.Fence != nil && to == holder {
				s.schedule(0, func() { coordinator.deliverMessage(holder.id, earlierReply) })
			}
			return to == holder
		}
		successor.powerOffIndefinitely()
		s.runFor(time.Second)
		s.expectRecovery()
	}, useThreeVoters, useStoreElection)
}

func TestRestartedVotersWaitForMoreReplies(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.primary.powerOffIndefinitely()
		s.others[0].losePower(0)
		s.waitUntil("the primary is revoked", func() bool { return s.statistics[string(shard.EventRevoked)] == 2 })
		s.runFor(4 * time.Second)
		s.expect(s.getPrimary() == s.primary, "no successor is published yet (F2)")
		s.expectWrites()
	}, useThreeVoters, useStoreElection)
}

func TestCandidateCannotPublishAfterNewerAllocation(t *testing.T) {
	runScenario(t, func(s *scenario) {
		// The primary, with one voter, revokes itself apart from the other three.
		minorityVoter := s.findVoterInOtherZone(s.primary)
		majority := removeNodes(s.others, minorityVoter)
		partition := func() {
			s.separate(s.primary, majority...)
			s.separate(minorityVoter, majority...)
		}
		var candidate *node
		s.observeEvent = func(n *node, event shard.Event) {
			switch {
			case event.Kind == shard.EventNominated && event.Epoch == 2:
				s.separateFromStore(majority...)
			case event.Kind == shard.EventEstablished && event.Epoch == 2:
				candidate = n
				for _, voter := range majority {
					voter.pause(forever)
				}
			case event.Kind == shard.EventEstablished && event.Epoch == 3:
				s.network.heal()
				partition()
				s.separateFromStore(s.primary)
				candidate.pause(0)
			}
		}
		partition()
		s.waitUntil("two epochs are established", func() bool { return s.statistics[string(shard.EventEstablished)] == 3 })
		s.runFor(time.Second)
		s.expectRecovery()
	}, useStoreElection)
}

func TestDiscardedFrameReturnsInLaterEpoch(t *testing.T) {
	runScenario(t, func(s *scenario) {
		discarder := s.others[0]
		s.separate(s.primary, s.others[1:]...)
		s.extendLog(s.primary, 1)
		discarded := s.primary.process.log.Last()
		s.runFor(10 * time.Millisecond)
		var candidate *node
		s.network.interceptMessage = func(from, to *node, message protocol.Message) bool {
			if message.Announcement != nil {
				candidate = from
				return to != discarder
			}
			return from == discarder || to == discarder
		}
		s.interruptAtEvent(shard.EventDiscarded, s.primary.powerOffIndefinitely, func(*node) {
			// The next revocation needs the old primary, which still has the frame.
			candidate.powerOffIndefinitely()
			removeNodes(s.others, discarder, candidate)[0].powerOffIndefinitely()
			s.network.heal()
			s.primary.restorePower()
		})
		s.expectWrites()
		s.expect(s.checker.isCommitted(discarded), "the discarded frame is committed")
		s.runFor(2 * maintenanceInterval)
		s.expectRecovery()
	}, useStoreElection)
}

func TestErrantLogIsNotChosenIfOthersSuffice(t *testing.T) {
	runScenario(t, func(s *scenario) {
		errant := s.others[0]
		s.network.interceptMessage = func(_, to *node, message protocol.Message) bool { return message.PreVote != nil && to != errant }
		s.waitUntilIdle(s.primary)
		s.primary.powerOffIndefinitely()
		errant.kill()
		s.expect(errant.appendForgedFrames(5, false), "frames can be forged")
		errant.start()
		s.expectWrites()
		s.expectRecovery()
		s.expect(s.checker.adoptedFrameCount == 0, "the forged frames are not in the history")
	})
}

func TestErrantLogIsNotChosenIfItsForkIsHidden(t *testing.T) {
	for name, hideFork := range map[string]func(errant *node){
		"beyond_retention": func(*node) {},
		"unreadable": func(errant *node) {
			directory := errant.disk.find(errant.getLayout().LogPath())
			names := directory.listNames()
			for _, name := range names[:len(names)-4] { // A start verifies the newest segments.
				segment := directory.entries[name]
				segment.data = bytes.ReplaceAll(segment.data, []byte("forged"), []byte("FORGED"))
				segment.durableData = slices.Clone(segment.data)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				errant := s.others[0]
				errant.kill()
				s.expect(errant.appendForgedFrames(500, true), "frames can be forged")
				s.extendLog(s.primary, 10)
				s.expectWrites()
				for _, other := range removeNodes(s.nodes, errant) {
					other.powerOffIndefinitely()
				}
				hideFork(errant)
				errant.start()
				s.runFor(3 * maintenanceInterval)
				s.expectRecovery()
			}, func(c *config) { c.retentionSize = 4096 })
		})
	}
}

func TestErrantLogIsNotChosenAfterShardRestart(t *testing.T) {
	runScenario(t, func(s *scenario) {
		errant := s.others[0]
		errant.kill()
		s.expect(errant.appendForgedFrames(100, false), "frames can be forged")
		s.expectWrites()
		s.primary.losePowerEverywhere(0)
		s.expectRecovery()
	})
}
