package simulator

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/shard"
)

// plantErrantFrames stops the primary for good, and lets another program extend the log of a voter that the failover needs.
func (s *scenario) plantErrantFrames(isApplied bool) (errant *node) {
	errant = s.others[0]
	s.waitUntilIdle(s.primary)
	s.primary.powerOffIndefinitely()
	errant.kill()
	errant.leavesSeal = true
	s.expect(errant.appendForgedFrames(5, isApplied), "frames can be forged")
	return errant
}

func TestErrantFramesOfNeededVoterAreNotAdopted(t *testing.T) {
	t.Parallel()
	for restartCount := range 3 {
		t.Run(fmt.Sprint("restart_count=", restartCount), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				errant := s.plantErrantFrames(false)
				for range restartCount {
					s.interruptAtEvent(shard.EventBooted, errant.start, (*node).kill)
					s.runFor(time.Millisecond)
				}
				errant.start()
				s.runFor(resumeTimeout)
				s.expectWriteWithin(time.Second)
				s.expect(s.checker.adoptedFrameCount == 0, "the forged frames are not in the history")
			}, useThreeVoters, useOnlyVoters)
		})
	}
}

func TestVoterWithErrantStorageDoesNotVote(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.plantErrantFrames(true).start()
		s.expectNoWriteFor(resumeTimeout)
		s.expectRecovery()
		s.expect(s.checker.adoptedFrameCount == 0, "the forged frames are not in the history")
	}, useThreeVoters, useOnlyVoters)
}

// An earlier release seals nothing, and may have acknowledged what it appended.
func TestFramesOfEarlierReleaseAreKept(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		directory := s.others[0].process.directory
		s.waitUntil("the state is saved", s.others[0].process.stateWorker.isIdle)
		voter := s.plantErrantFrames(false)
		state := directory.State()
		state.SealsLog = false
		s.expect(directory.SaveState(state) == nil, "the state can be saved")
		voter.start()
		s.waitUntil("the frames are committed", func() bool { return s.checker.adoptedFrameCount == 5 })
	}, useThreeVoters, useOnlyVoters)
}

// The snapshot has frames that were acknowledged later, but not their seal.
func TestSnapshotFromMiddleOfSyncIsRefused(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		voter, lagging := s.others[0], s.others[1]
		s.separate(lagging, s.nodes...)
		path := voter.getLayout().LogPath() + "/synced"
		oldSeal, err := fsutil.ReadFile(voter.disk, path)
		s.expect(err == nil, "the seal can be read")
		s.expectWrites()
		s.primary.powerOffIndefinitely()
		voter.kill()
		s.expect(fsutil.WriteFile(voter.disk, path, oldSeal) == nil, "the seal can be written")
		voter.destroyIncarnation()
		voter.start()
		lagging.losePower(0) // Otherwise the frames in flight would arrive.
		s.network.heal()
		s.expectNoWriteFor(resumeTimeout)
		s.expectRecovery()
	}, useThreeVoters, useOnlyVoters)
}

func TestVoterWithErrantStorageAndHigherPromiseRejoins(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		errant := s.others[0]
		directory := errant.process.directory
		s.waitUntilIdle(s.primary)
		s.waitUntil("the state is saved", errant.process.stateWorker.isIdle)
		errant.kill()
		errant.leavesSeal = true
		s.expect(errant.appendForgedFrames(5, true), "frames can be forged")
		state := directory.State()
		state.PromisedEpoch += 100
		s.expect(directory.SaveState(state) == nil, "the state can be saved")
		errant.start()
		s.expectRecovery()
		s.expect(s.checker.adoptedFrameCount == 0, "the forged frames are not in the history")
	}, useThreeVoters, useOnlyVoters)
}

// Damage makes the log start after its errant frames, where no other log can be compared with it.
func TestDamageHidesNoErrantFramesFromElection(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		errant := s.others[0]
		s.waitUntilIdle(s.primary)
		errant.kill()
		s.expectWrites()
		s.primary.powerOffIndefinitely()
		s.expect(errant.appendForgedFrames(300, true), "frames can be forged")
		marker := []byte("forged by " + errant.id)
		for _, file := range errant.disk.find(errant.getLayout().LogPath()).entries {
			if offset := bytes.LastIndex(file.data, marker); offset >= 0 {
				file.data[offset], file.durableData[offset] = 'F', 'F'
			}
		}
		errant.hasDamagedLog = true
		errant.start()
		s.expectNoWriteFor(resumeTimeout)
		s.expectRecovery()
	}, useThreeVoters, useOnlyVoters)
}

// A start that finds damage in applied frames sets HasUnverifiedBase. The two running voters are a majority, and have every frame.
func TestVoterWithDamagedAppliedFramesIsElectedBesideLaggingOne(t *testing.T) {
	t.Parallel()
	newScript := func(isDamaged bool) func(*scenario) {
		return func(s *scenario) {
			source, lagging := s.others[0], s.others[1]
			lagging.powerOffIndefinitely()
			s.runFor(1500 * time.Millisecond)
			s.primary.powerOffIndefinitely()
			s.runFor(2 * maintenanceInterval)
			state := source.process.directory.State()
			state.HasUnverifiedBase = isDamaged
			s.expect(source.process.directory.SaveState(state) == nil, "the state can be saved")
			source.kill()
			source.start()
			lagging.restorePower()
			s.expectWriteWithin(resumeTimeout)
		}
	}
	useShortLog := func(c *config) { c.segmentSize, c.retentionSize = 512, 1024 }
	runScenario(t, newScript(false), useThreeVoters, useOnlyVoters, useShortLog)
	runScenario(t, newScript(true), useThreeVoters, useOnlyVoters, useShortLog)
}
