package simulator

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// damageLastFrame powers the node off, and then erases the last frame of its log.
func (s *scenario) damageLastFrame(n *node) {
	log := n.process.log
	lastFrame := log.ListFramesAfter(s.checker.previous[log.Last()], s.config.maxAppendSize)[0]
	n.powerOffIndefinitely()
	n.hasDamagedLog, n.hasLostData = true, true
	for _, segment := range n.disk.find(n.getLayout().LogPath()).entries {
		segment.data = bytes.Replace(segment.data, lastFrame, make([]byte, len(lastFrame)), 1)
		segment.durableData = slices.Clone(segment.data)
	}
}

// eraseSealedCommit leaves the log of a stopped node without a verified commit, as release 0.4.0 does.
func (n *node) eraseSealedCommit() {
	options := n.config.getLogOptions()
	options.FS, options.Directory, options.DropsVerifiedCommit = n.disk, n.getLayout().LogPath(), true
	options.OnUnsealed = func(gtid.Sequence, bool) error { return nil }
	if log, err := wal.Open(options); err != nil || log.Close() != nil {
		n.failf("scenario", "reopen the log of node=%s: %v", n.id, err)
	}
}

// The voters that return are a majority, and their logs have every frame.
func TestVoterWithDamagedSyncPointKeepsItsVote(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.waitUntilIdle(s.primary)
		for _, voter := range s.nodes {
			voter.powerOffIndefinitely()
		}
		damaged := s.others[0]
		file := damaged.disk.find(damaged.getLayout().LogPath()).entries["synced"]
		clear(file.data[:512])
		clear(file.durableData[:512])
		damaged.restorePower()
		s.primary.restorePower()
		s.expectWriteWithin(resumeTimeout)
	}, useThreeVoters, useOnlyVoters)
}

func TestVoterWithDamagedFrameElectsLogThatHasIt(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		damaged := s.others[0]
		s.waitUntilIdle(s.primary)
		s.primary.powerOffIndefinitely()
		s.damageLastFrame(damaged)
		s.expectNoEvent(shard.EventNewIncarnation, func() {
			damaged.restorePower()
			s.expectWriteWithin(resumeTimeout)
		})
		s.expect(s.statistics["damaged_log"] == 1, "the start finds the damage")
		s.expectRecovery()
	}, useThreeVoters, useOnlyVoters)
}

// No mark and no verified commit knows of the last write, which only the damaged voter and the lost primary had.
func TestVoterWithDamagedFrameElectsNoLogThatLacksIt(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		damaged, lagging := s.others[0], s.others[1]
		s.waitUntilIdle(s.primary)
		lagging.powerOffIndefinitely()
		s.losePrimaryAfterLastWrite(getSyncedCommit)
		s.damageLastFrame(damaged)
		lagging.restorePower()
		for range 2 { // The second start finds no damage any more.
			damaged.restorePower()
			s.expectNoWriteFor(10 * time.Second)
			s.expect(len(damaged.getStatus().Inherited) == 0, "no recovery takes the log for complete")
			damaged.powerOffIndefinitely()
		}
		s.expectRecovery()
	}, useThreeVoters, useOnlyVoters)
}

func TestDamageCostsVoteBeforeFormatVersion5(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		damaged := s.others[0]
		s.waitUntilIdle(s.primary)
		s.primary.powerOffIndefinitely()
		s.damageLastFrame(damaged)
		damaged.restorePower()
		s.expectNoWriteFor(10 * time.Second)
		s.expectRecovery()
	}, useThreeVoters, useOnlyVoters, func(c *config) { c.formatVersion = shard.FormatVersion4 })
}

// Only the seal has the verified commit, as after a power loss that closely follows a flush.
func TestVoterWithDamagedAppliedFramesIsElectedWithSealedCommit(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		source, lagging := s.others[0], s.others[1]
		lagging.powerOffIndefinitely()
		s.runFor(1500 * time.Millisecond)
		s.primary.powerOffIndefinitely()
		s.runFor(2 * maintenanceInterval)
		state := source.process.directory.State()
		state.HasUnverifiedBase, state.Election = true, new(*state.Election)
		state.Election.VerifiedCommit = gtid.GTID{}
		s.expect(source.process.directory.SaveState(state) == nil, "the state can be saved")
		source.losePower(0)
		lagging.restorePower()
		s.expectWriteWithin(resumeTimeout)
	}, useThreeVoters, useOnlyVoters, func(c *config) { c.segmentSize, c.retentionSize = 512, 1024 })
}
