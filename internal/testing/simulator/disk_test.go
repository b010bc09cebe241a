package simulator

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/shard"
)

func TestOldDiskTakesNewIncarnation(t *testing.T) {
	t.Parallel()
	// Each function leaves the voter with an image, and one kind of evidence against it.
	for name, prepare := range map[string]func(*scenario, *node){
		"earlier_boot": func(s *scenario, voter *node) {
			s.captureImage(voter)
			voter.kill()
			s.expectRecovery()
		},
		"behind_watermark": func(s *scenario, voter *node) {
			s.captureImage(voter)
			s.runFor(2 * time.Second)
		},
		"longer_discarded_suffix": func(s *scenario, voter *node) {
			s.separate(voter, s.others...)
			s.extendLog(voter, 500)
			s.runFor(time.Second)
			s.captureImage(voter)
			s.expectRecovery()
			s.runFor(time.Second)
		},
		"copy_of_files": func(s *scenario, voter *node) {
			s.captureImage(voter)
			voter.markAsCopy(voter.image.root)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				prepare(s, s.primary)
				incarnation := s.primary.incarnation
				s.primary.replaceDisk(s.primary.image.root, 0)
				s.expectRecovery()
				s.expect(s.primary.incarnation != incarnation, "the voter takes a new incarnation")
			})
		})
	}
}

func TestRemovedVoterKeepsItsWatermark(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		voter := s.others[0]
		incarnation := voter.incarnation
		s.captureImage(voter)
		s.runFor(2 * time.Second)
		voter.powerOffIndefinitely()
		s.waitUntilAckSetHas(4)
		s.requestSwitchover("")
		s.runFor(2 * time.Second)
		voter.replaceDisk(voter.image.root, 0)
		s.expectRecovery()
		s.expect(voter.incarnation != incarnation, "the voter takes a new incarnation")
	})
}

func TestRolledBackVoterCatchesUpBeforeItIsAdded(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		voter := s.others[0]
		s.captureImage(voter)
		s.runFor(100 * time.Millisecond)
		s.clients.isStopped = true
		s.waitUntilIdle(s.primary)
		s.runFor(100 * time.Millisecond)
		voter.powerOffIndefinitely()
		s.waitUntilAckSetHas(4)
		// Only the primary knows what the voter has acknowledged.
		s.network.cutBothWays(s.primary.index, s.network.getStoreIndex(), 200*time.Millisecond)
		s.runFor(10 * time.Millisecond)
		s.store.watermarks = nil
		voter.replaceDisk(voter.image.root, 0)
		s.interruptAtEvent(shard.EventBooted, voter.restorePower, func(*node) { voter.diskStalledUntil = forever })
		s.runFor(2 * time.Second)
		s.expect(len(s.store.record.AckSet) == 4, "the voter stays outside the ack set")
	})
}

func TestVoterAcknowledgesNothingUntilBootIsRecorded(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		voter := s.others[0]
		s.separateFromStore(s.primary) // No newer watermark is published.
		s.others[1].powerOffIndefinitely()
		voter.kill()
		image := voter.disk.root.clone()
		voter.start()
		for voter.process.stateWorker.isIdle() {
			s.runFor(10 * time.Microsecond)
		}
		s.separateFromStore(voter)
		s.runFor(200 * time.Millisecond)
		voter.replaceDisk(image, 0)
		s.expectRecovery()
	}, useThreeVoters)
}

func TestOlderSnapshotCostsIncarnation(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		voter, donor := s.others[0], s.findNode("reader1")
		s.separateFromStore(s.primary) // No newer watermark is published.
		donor.applyStalledUntil = forever
		s.leaveBehind(s.others[1])
		state := voter.process.directory.State()
		state.SnapshotFrom = voter.process.log.Last().Sequence + 1
		s.expect(voter.process.directory.SaveState(state) == nil, "the state can be saved")
		// A node that has removed its storage to make room installs any snapshot.
		install := &lifecycle.RestartError{KeepsIncarnation: true, Change: func(directory *datadir.Directory) error { return directory.InstallStaging(false) }}
		voter.destroyIncarnation()
		s.interruptAtEvent(shard.EventBooted, func() { voter.process.stageSnapshot(donor.process, install) }, func(*node) {})
		s.expectRecovery()
	}, useThreeVoters)
}

func TestVoterKeepsLogThatIsAheadOfSnapshot(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		voter, donor := s.others[0], s.findNode("reader1")
		donor.applyStalledUntil = forever
		s.expectWrites()
		restart := lifecycle.RestartWithSnapshot(voter.process.log.Last().GTID)
		s.interruptAtEvent(shard.EventBooted, func() { voter.process.stageSnapshot(donor.process, restart) }, func(*node) { s.primary.powerOffIndefinitely() })
		s.expectWriteWithin(time.Second)
	}, useThreeVoters)
}

func TestFailedSyncEndsProcess(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		voter := s.others[0]
		s.leaveBehind(s.others[1])
		voter.disk.isSyncFailing = true
		s.runFor(100 * time.Millisecond)
		s.expect(s.statistics["exit"] == 1, "the process exits")
		s.expectRecovery()
	}, useThreeVoters)
}

func TestVotersThatAllAwaitSnapshotsElectPrimary(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.clients.isStopped = true
		s.waitUntilIdle(s.primary)
		s.separate(s.others[0], s.others[1])
		// A parent that cannot read its log answers as if it had purged it.
		for _, c := range s.primary.process.downstreams {
			s.primary.process.failDownstream(c, wal.ErrPurged)
		}
		s.runFor(0)
		s.primary.powerOffIndefinitely()
		s.waitUntil("both voters await a snapshot", func() bool { return s.statistics[string(shard.EventRebuild)] == 2 })
		s.network.heal()
		s.waitUntil("one of them leads", func() bool { return s.getPrimary() != s.primary })
	}, useThreeVoters, useOnlyVoters)
}

func TestLogWithDamageInEarlierEpochIsChosen(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		behind, damaged := s.others[0], s.others[1]
		s.waitUntilIdle(s.primary)
		log := behind.process.log
		lastFrame := log.ListFramesAfter(s.checker.previous[log.Last()], 1<<20)[0]
		behind.powerOffIndefinitely()
		s.extendLog(s.primary, 100)
		s.waitUntilIdle(s.primary)
		s.requestSwitchover(damaged.id)
		s.runFor(3 * maintenanceInterval)
		s.expect(s.getPrimary() == damaged, "a new epoch has started")

		s.primary.powerOffIndefinitely()
		damaged.kill()
		for _, segment := range damaged.disk.find(damaged.getLayout().LogPath()).entries {
			segment.data = bytes.Replace(segment.data, lastFrame, make([]byte, len(lastFrame)), 1)
			segment.durableData = slices.Clone(segment.data)
		}
		damaged.start()
		behind.restorePower()
		s.expectWrites()
	}, useThreeVoters, useOnlyVoters)
}
