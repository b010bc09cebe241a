package simulator

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/shard"
)

func useSingleFsync(c *config) { c.usesSingleFsync, c.segmentSize = true, 1<<18 }

func TestSingleFsyncSeeds(t *testing.T) {
	totals := runSeeds(t, RunSingleFsync)
	if totals["seeds"] < defaultSeedCount || *isSafetyOnly {
		return
	}
	for _, name := range []string{string(shard.EventTornBatch), "damaged_log", "resumed_with_dead_nodes", "completed_force_failover"} {
		if totals[name] == 0 {
			t.Errorf("no seed reached %s", name)
		}
	}
}

func (s *scenario) getLastFrame(n *node) frame.Frame {
	log := n.process.log
	return log.ListFramesAfter(s.checker.previous[log.Last()], s.config.maxAppendSize)[0]
}

// zeroFrom powers the node off, and leaves its log as if nothing from f on had been written, except the intent record.
func (s *scenario) zeroFrom(n *node, f frame.Frame) {
	n.kill()
	n.disk.replaceContents(n.disk.root)
	n.powerOffIndefinitely()
	for _, segment := range n.disk.find(n.getLayout().LogPath()).entries {
		if offset := bytes.Index(segment.data, f); offset >= 0 {
			clear(segment.data[offset:])
			clear(segment.durableData[offset:])
			return
		}
	}
	s.expect(false, "node="+n.id+" has written the frame")
}

// tearWriteEverywhere leaves every voter off, with an intent record of a write that none of them has synced.
func (s *scenario) tearWriteEverywhere() {
	s.waitUntilIdle(s.primary)
	for _, voter := range s.nodes {
		voter.syncDelay = time.Second
	}
	s.clients.isStopped = true
	s.extendLog(s.primary, 1)
	torn := s.getLastFrame(s.primary)
	s.runFor(5 * time.Millisecond)
	for _, voter := range s.nodes {
		s.zeroFrom(voter, torn)
		voter.syncDelay = 0
	}
	s.clients.isStopped = false
	s.clients.sendRequests()
}

// zeroCommittedWrite commits a write without lagging, of which no mark and no verified commit knows. It then zeroes the copy of damaged.
func (s *scenario) zeroCommittedWrite(damaged, lagging *node) {
	s.waitUntilIdle(s.primary)
	lagging.powerOffIndefinitely()
	s.losePrimaryAfterLastWrite(getSyncedCommit)
	damaged.hasDamagedLog, damaged.hasLostData = true, true
	s.zeroFrom(damaged, s.getLastFrame(damaged))
	lagging.restorePower()
}

func TestTornBatchIsDroppedOnceEveryMemberHasVoted(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.tearWriteEverywhere()
		s.expectNoEvent(shard.EventNewIncarnation, func() {
			for _, voter := range s.others {
				voter.restorePower()
			}
			s.expectNoWriteFor(10 * time.Second)
			s.primary.restorePower()
			s.expectWriteWithin(resumeTimeout)
		})
		s.expect(s.statistics[string(shard.EventTornBatch)] > 0, "the winner reports the torn batch")
		s.expectRecovery()
		s.primary.powerOffIndefinitely()
		s.expectWriteWithin(time.Second)
	}, useOnlyVoters, useSingleFsync)
}

func TestTornBatchIsKeptIfMemberWithEmptyDiskVotes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.zeroCommittedWrite(s.others[0], s.others[1])
		s.others[0].restorePower()
		s.primary.replaceDisk(newDirectory(), 0)
		s.primary.restorePower()
		s.expectNoWriteFor(10 * time.Second)
	}, useThreeVoters, useOnlyVoters, useSingleFsync)
}

func TestVoterWithTornBatchElectsLogThatHasIt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		torn := s.others[0]
		s.losePrimaryAfterLastWrite(getSyncedCommit)
		s.zeroFrom(torn, s.getLastFrame(torn))
		torn.hasLostData = true
		s.expectNoEvent(shard.EventTornBatch, func() {
			torn.restorePower()
			s.expectWriteWithin(resumeTimeout)
		})
		s.expectRecovery()
	}, useThreeVoters, useOnlyVoters, useSingleFsync)
}

func TestVoterWithZeroedBatchElectsNoLogThatLacksIt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		damaged := s.others[0]
		s.zeroCommittedWrite(damaged, s.others[1])
		for range 2 { // The second start finds no torn batch any more.
			damaged.restorePower()
			s.expectNoWriteFor(10 * time.Second)
			s.expect(len(damaged.getStatus().Inherited) == 0, "no recovery takes the log for complete")
			damaged.powerOffIndefinitely()
		}
		s.expect(s.statistics["damaged_log"] == 0, "the batch looks torn")
		s.expectRecovery()
	}, useThreeVoters, useOnlyVoters, useSingleFsync)
}

// Release 0.4.0 can neither read such a segment, nor apply D13.
func TestSingleFsyncWaitsForFormatVersion5(t *testing.T) {
	runScenario(t, func(s *scenario) {
		hasIntentSegment := func() bool {
			log := s.primary.disk.find(s.primary.getLayout().LogPath())
			return slices.ContainsFunc(log.listNames(), func(name string) bool {
				data := log.entries[name].data
				return bytes.HasPrefix(data, []byte("CSCD-LOG")) && data[16] == 2
			})
		}
		s.expect(!hasIntentSegment(), "no segment has version 2")
		s.activateFormat()
		s.waitUntil("a segment has version 2", hasIntentSegment)
	}, useOnlyVoters, useSingleFsync, func(c *config) { c.formatVersion = shard.FormatVersion4 })
}
