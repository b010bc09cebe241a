package simulator

import (
	"errors"
	"testing"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// The tests in this file show the README's known issues, and are expected to fail.

// runFailingScenario skips t if script violates check, and fails t otherwise.
func runFailingScenario(t *testing.T, check string, script func(*scenario), edits ...func(*config)) {
	t.Helper()
	err := runScenarioSeed(0, script, edits...)
	if violation, found := errors.AsType[*ViolationError](err); !found || violation.Check != check {
		t.Fatalf("error=%v, expected a violation of check=%s; if the bug is fixed, use runScenario", err, check)
	}
	t.Skipf("expected failure: %v", err)
}

// The rolled-back machine has restarted too, so the three running voters see exactly what they would if the write had never happened.
func TestRollbackIsNoticedWithoutOtherHolders(t *testing.T) {
	runFailingScenario(t, "durability", func(s *scenario) {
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
}

func TestSchedulingDelayDeposesNoPrimary(t *testing.T) {
	runFailingScenario(t, "scenario", func(s *scenario) {
		s.runFor(time.Second)
		s.expectNoEvent(shard.EventEstablished, func() {
			s.primary.pause(30 * time.Millisecond)
			s.runFor(time.Second)
		})
	}, useOnlyVoters, useSteadyLoad)
}

// The voters that return are a majority, and their logs have every frame.
func TestVoterWithDamagedSyncPointKeepsItsVote(t *testing.T) {
	newScript := func(flippedBits byte) func(*scenario) {
		return func(s *scenario) {
			for _, voter := range s.nodes {
				voter.powerOffIndefinitely()
			}
			damaged := s.others[0]
			file := damaged.disk.find(damaged.getLayout().LogPath()).entries["synced"]
			value := file.data[9] ^ flippedBits
			file.data[9], file.durableData[9] = value, value
			damaged.hasDamagedLog = flippedBits != 0
			damaged.restorePower()
			s.primary.restorePower()
			s.expectWriteWithin(resumeTimeout)
		}
	}
	runScenario(t, newScript(0), useThreeVoters, useOnlyVoters)
	runFailingScenario(t, "scenario", newScript(1), useThreeVoters, useOnlyVoters)
}

// TestVoterWithDamagedAppliedFramesIsElectedBesideLaggingOne is the same case with a verified commit, which earlier releases do not save.
func TestVoterWithDamagedAppliedFramesIsElectedWithoutVerifiedCommit(t *testing.T) {
	newScript := func(isDamaged bool) func(*scenario) {
		return func(s *scenario) {
			source, lagging := s.others[0], s.others[1]
			lagging.powerOffIndefinitely()
			s.runFor(1500 * time.Millisecond)
			s.primary.powerOffIndefinitely()
			s.runFor(2 * maintenanceInterval)
			state := source.process.directory.State()
			state.HasUnverifiedBase, state.Election = isDamaged, new(*state.Election)
			state.Election.VerifiedCommit, source.hostMarks[0].VerifiedCommit = gtid.GTID{}, gtid.GTID{}
			s.expect(source.process.directory.SaveState(state) == nil, "the state can be saved")
			source.kill()
			source.start()
			lagging.restorePower()
			s.expectWriteWithin(resumeTimeout)
		}
	}
	useShortLog := func(c *config) { c.segmentSize, c.retentionSize = 512, 1024 }
	runScenario(t, newScript(false), useThreeVoters, useOnlyVoters, useShortLog)
	runFailingScenario(t, "scenario", newScript(true), useThreeVoters, useOnlyVoters, useShortLog)
}

// Each writer reaches only one voter, and reports to it while another one leads.
func TestPrimaryIsStableIfNoVoterIsReachableForAllWriters(t *testing.T) {
	newScript := func(writerCount int) func(*scenario) {
		return func(s *scenario) {
			sendReports := func() {
				for end := s.now + 4*time.Second; s.now < end; s.runFor(250 * time.Millisecond) {
					for _, reachable := range s.others[:writerCount] {
						if primary := s.getPrimary(); primary != nil && primary != reachable {
							reachable.process.step(func() { reachable.process.replica.ReportUnreachable(primary.process.log.Last().Epoch, true) })
						}
					}
				}
			}
			sendReports()
			s.expectNoEvent(shard.EventEstablished, sendReports)
		}
	}
	runScenario(t, newScript(1), useOnlyVoters, useSteadyLoad)
	runFailingScenario(t, "scenario", newScript(2), useOnlyVoters, useSteadyLoad)
}

// TestRolledBackVoterElectsNoLogThatRebootedReplicaExceeds is the same case with a later power loss of the relays and readers.
func TestRollbackIsNoticedBesideRebootedReplicas(t *testing.T) {
	runFailingScenario(t, "E7", func(s *scenario) {
		rolledBack, holder, lagging := s.findNode("voter2"), s.findNode("voter3"), s.listVoters()[3:]
		for _, n := range lagging {
			n.powerOffIndefinitely()
		}
		s.captureImage(rolledBack)
		s.extendLog(s.primary, 1)
		s.runFor(50 * time.Millisecond)
		s.primary.powerOffIndefinitely()
		holder.powerOffIndefinitely()
		for _, n := range removeNodes(s.nodes, s.listVoters()...) {
			n.losePower(0)
		}
		s.checker.lostCopy = lostCopy{rolledBack.id, s.checker.getLastCommitted()}
		rolledBack.replaceDisk(rolledBack.image.root, 0)
		for _, n := range lagging {
			n.restorePower()
		}
		s.runFor(resumeTimeout)
	})
}
