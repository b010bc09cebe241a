package simulator

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
	"example.com/cascade/internal/replication/protocol"
)

func TestCandidateCopiesOnlyTheReportedLog(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		candidate, source := s.others[0], s.others[1]
		s.allowPromotionOf(candidate)
		s.leaveBehind(candidate)
		s.captureImage(source)
		s.extendLog(s.primary, 100) // They leave the log's memory, so that the vote carries none.
		s.expectWrites()
		s.interruptAtEvent(shard.EventRevoked, s.primary.powerOffIndefinitely, func(*node) {
			request := election.VoteRequest{Epoch: candidate.getStatus().Durable.PromisedEpoch, ReplacedEpoch: s.epoch}
			source.kill()
			source.replaceDisk(source.image.root, 0)
			source.markAsCopy(source.disk.root)
			s.schedule(50*time.Millisecond, func() {
				source.deliverMessage(candidate.id, protocol.Message{Origin: s.store.record.Origin, VoteRequest: &request})
			})
		})
		s.runFor(time.Second)
		s.expectRecovery()
	}, useThreeVoters)
}

func TestVoterVotesOnceInEachEpoch(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		voter, candidate := s.others[0], s.others[1]
		hasVoted := false
		s.network.interceptMessage = func(_, to *node, message protocol.Message) bool {
			hasVoted = hasVoted || to == candidate && message.Vote != nil && message.Vote.Epoch == s.epoch
			return false
		}
		request := election.VoteRequest{Epoch: s.epoch, Incarnation: candidate.getStatus().Durable.Incarnation}
		voter.deliverMessage(candidate.id, protocol.Message{Origin: s.store.record.Origin, VoteRequest: &request})
		s.runFor(time.Second)
		s.expect(!hasVoted, "the second candidate of the epoch gets no vote")
	})
}

func TestVotesCountByTheNewestConfiguration(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		candidate, removed, lagging, current := s.others[0], s.others[1], s.others[2], s.others[3]
		s.allowPromotionOf(candidate)
		s.separate(candidate, s.nodes...)
		s.separate(removed, s.nodes...)
		s.waitUntilAckSetHas(3)
		s.expectWrites()
		s.separate(lagging, s.nodes...)
		s.expectWrites()
		s.primary.powerOffIndefinitely()
		current.powerOffIndefinitely()
		// The rest are a majority of the candidate's ack set, but not of the newer one.
		s.network.heal()
		s.expectNoEvent(shard.EventEstablished, func() { s.runFor(3 * time.Second) })
		s.expectRecovery()
	})
}

func TestDiscardedFrameReturnsInLaterEpoch(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		discarder, candidate := s.others[0], s.others[1]
		s.allowPromotionOf(candidate)
		s.separate(s.primary, s.others[1:]...)
		s.extendLog(s.primary, 1)
		discarded := s.primary.process.log.Last()
		s.runFor(10 * time.Millisecond)
		s.network.interceptMessage = func(from, to *node, message protocol.Message) bool {
			return from == discarder || message.Announcement != nil && to != discarder
		}
		s.interruptAtEvent(shard.EventEstablished, s.primary.powerOffIndefinitely, func(*node) { s.separate(candidate, s.others[2:]...) })
		s.waitUntil("the frame is discarded", func() bool { return !discarder.process.log.History().Contains(discarded.GTID) })
		// The next election needs the old primary, which still has the frame.
		candidate.powerOffIndefinitely()
		discarder.powerOffIndefinitely()
		s.network.heal()
		s.separate(candidate, s.nodes...)
		s.allowPromotionOf(s.others[2])
		s.primary.restorePower()
		s.expectWrites()
		s.expect(s.checker.isCommitted(discarded), "the discarded frame is committed")
		s.runFor(2 * maintenanceInterval)
		s.expectRecovery()
	})
}

func TestErrantLogIsNotChosenIfOthersSuffice(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
		for _, isErrantNeeded := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,errant_needed=%t", name, isErrantNeeded), func(t *testing.T) {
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
					if isErrantNeeded {
						s.others[1].restorePower()
						s.others[2].restorePower()
						s.runFor(10 * time.Second)
					}
					s.expectRecovery()
				}, func(c *config) { c.retentionSize = 4096 })
			})
		}
	}
}

func TestErrantLogIsNotChosenAfterShardRestart(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		errant := s.others[0]
		errant.kill()
		s.expect(errant.appendForgedFrames(100, false), "frames can be forged")
		s.expectWrites()
		s.primary.losePowerEverywhere(0)
		s.expectRecovery()
	})
}

// The winner meets the rule only with a voter that is fetching a snapshot, until the lost primary returns.
// One that is not drained stays a member, as the tie-breaker.
func TestReturnedPrimaryAwaitsNoSnapshot(t *testing.T) {
	t.Parallel()
	for _, rule := range []durability.Rule{durability.Majority, durability.CrossZone, durability.All} {
		for _, voterCount := range []int{3, 5} {
			for _, isDrained := range []bool{true, false} {
				for _, returns := range []bool{true, false} {
					t.Run(fmt.Sprintf("rule=%s,voter_count=%d,is_drained=%t,returns=%t", rule, voterCount, isDrained, returns), func(t *testing.T) {
						t.Parallel()
						runScenario(t, func(s *scenario) { s.losePrimaryBesideSnapshots(isDrained, returns) },
							useOnlyVoters, useShortRetention, func(c *config) { c.rule, c.voterCount = rule, voterCount })
					})
				}
			}
		}
	}
}

// losePrimaryBesideSnapshots stops the primary while only one other voter is current. It expects
// a commit once the primary is back if returns is true, and otherwise once the snapshots have ended.
func (s *scenario) losePrimaryBesideSnapshots(isDrained, returns bool) {
	rebuilding := removeNodes(s.others, s.findVoterInOtherZone(s.primary))
	for _, n := range rebuilding {
		s.store.updatePlan(func(plan *shard.Plan) { plan.Peers[n.index].Drained = isDrained })
		s.stallSnapshot(n)
	}
	finishSnapshots := func() {
		for _, n := range rebuilding {
			n.isSnapshotStalled = false
		}
	}
	s.expectWrites()
	epoch, primary := s.checker.commitEpoch, s.getPrimary()
	s.interruptAtEvent(shard.EventEstablished, primary.powerOffIndefinitely, func(*node) {
		if returns {
			primary.restorePower()
		} else {
			s.schedule(time.Second, finishSnapshots)
		}
	})
	s.waitUntil("a later epoch commits", func() bool { return s.checker.commitEpoch > epoch })
	finishSnapshots()
	s.expectRecovery()
}
