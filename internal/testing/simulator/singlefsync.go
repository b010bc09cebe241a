package simulator

import (
	"io"
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

// syncFaults strike while a write is being synced, which faults at random times rarely do.
var syncFaults = []fault{
	{"power_loss_in_sync", injectInSync((*node).losePower)},
	{"power_loss_everywhere_in_sync", injectInSync((*node).losePowerEverywhere)},
	{"reordered_writes_everywhere", injectInSync(func(n *node, duration time.Duration) {
		for _, voter := range n.listVoters() {
			voter.keepOnlyLastLogWrites()
		}
		n.losePowerEverywhere(duration)
	})},
}

// keepOnlyLastLogWrites must precede a power loss. Of each file's unsynced writes only the sectors of the last survive, which in a sync is the intent record.
func (n *node) keepOnlyLastLogWrites() {
	if directory := n.disk.find(n.getLayout().LogPath()); directory != nil {
		for _, file := range directory.entries {
			if len(file.dirty) > 0 {
				last := file.dirty[len(file.dirty)-1]
				file.dirty = []extent{{last.start / sectorSize * sectorSize, min((last.end+sectorSize-1)/sectorSize*sectorSize, len(file.data))}}
				file.sync()
				file.data = slices.Clone(file.durableData)
			}
		}
	}
}

func injectInSync(inject func(*node, time.Duration)) func(*node, time.Duration) {
	return func(n *node, duration time.Duration) {
		if primary := n.findPrimary(); primary != nil && primary.getRunningProcess() != nil {
			p := primary.process
			p.step(func() { n.clients.sendWrite(p) })
			n.runFor(n.drawDuration(0, n.config.zoneLatency+n.config.syncLatency))
		}
		inject(n, duration)
	}
}

// RunSingleFsync is Run or RunOperations for a shard with the setting single_fsync (D13).
func RunSingleFsync(seed uint64, trace io.Writer) (Statistics, error) {
	random := newRandom(seed)
	config := drawConfig(random)
	config.usesSingleFsync, config.formatVersion = true, drawElement(random, shard.FormatVersion4, shard.MaxFormatVersion, shard.MaxFormatVersion)
	if random.IntN(5) == 0 {
		s := newSimulation(config.addSpareVoters(), random, trace)
		s.startControllerWithSpares()
		return s.statistics, s.run(s.runOperationsScript)
	}
	s := newSimulation(config, random, trace)
	return s.statistics, s.run(func() {
		s.schedule(s.drawDuration(0, 3*time.Second), s.activateFormat)
		s.runFor(time.Second)
		for range s.random.IntN(4) {
			s.injectSyncFault()
			s.runFor(s.drawSkewedDuration(3 * time.Second))
		}
		if s.drawChance(0.7) {
			s.injectFaults()
		}
		s.injectSyncFault()
		s.checkAfterFaults()
	})
}

func (s *simulation) injectSyncFault() {
	chosen, n, duration := drawElement(s.random, syncFaults...), s.drawNode(), s.drawSkewedDuration(time.Second)
	s.tracef("FAULT", "%s node=%s duration=%s", chosen.name, n.id, duration)
	chosen.inject(n, duration)
}

// recordUnsyncedEnd notes the frames that the end of process p may tear.
func (n *node) recordUnsyncedEnd(p *process) {
	if p.replica != nil && p.log.Synced() < p.log.Last().Sequence {
		n.unsyncedEnds = append(n.unsyncedEnds, p.log.Last().GTID)
	}
}

// isBlockedByTornBatch restates D13, from the simulator's own record of interrupted syncs. An election
// needs a voter whose batch no sound log reaches, while some member cannot say that it lacks that batch.
func (s *simulation) isBlockedByTornBatch() bool {
	if !s.config.usesSingleFsync || s.checker.origin == nil {
		return false
	}
	isSound := func(n *node, member durability.Member) bool {
		return !n.isDead && n.lastBooted != nil && !n.isErrant() && !s.hasConflictingLog(n) && n.canAnswerFor(member)
	}
	var doubtful []*node
	hasSilentMember := false
	for _, n := range s.nodes {
		if n.isDead || n.lastBooted == nil {
			continue
		}
		membership, _ := s.checker.origin.GetMembership(n.lastBooted.log.Checkpoint())
		members := membership.ListMembers()
		for _, end := range n.unsyncedEnds {
			if !slices.ContainsFunc(members, func(member durability.Member) bool {
				holder := s.findNode(member.ID)
				return isSound(holder, member) && holder.lastBooted.log.Last().Compare(end) >= 0
			}) {
				doubtful = append(doubtful, n)
				hasSilentMember = hasSilentMember || slices.ContainsFunc(members, func(member durability.Member) bool { return !isSound(s.findNode(member.ID), member) })
			}
		}
	}
	return hasSilentMember && !s.canElectWithout(doubtful...)
}
