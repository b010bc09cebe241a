package simulator

import (
	"slices"

	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/tree"
)

// checker sees every node at once, and checks the safety promises at each step.
type checker struct {
	*simulation
	// branch is the last of branches. Only a recovery that may lose writes adds one.
	*branch
	branches []*branch
	// previous maps the end of each frame that ever existed to its predecessor.
	previous map[gtid.Position]gtid.Position
	// configurations holds the payload of each configuration frame.
	configurations map[gtid.Position]string
	// isForged marks the frames that a fault planted on a disk.
	isForged map[gtid.Position]bool
	// adoptedFrameCount counts the forged frames in the history. A failover that
	// needs a restarted voter cannot tell them from a dead primary's last frames.
	adoptedFrameCount int
	epochs            map[gtid.Epoch]*epochOwner
	// logs holds the log that each incarnation last booted with.
	logs map[incarnationKey]*wal.Log
	// successorLogs holds the log of the last process that inherited each incarnation. It differs from logs while that log is damaged (D7).
	successorLogs map[incarnationKey]*wal.Log
	// lostCopy is set by a scenario in which a voter inherits on a disk that lacks a committed frame.
	lostCopy lostCopy
	// origin is that of the last record written, which a restore of the store does not undo.
	origin *shard.Origin
	// highestRecoveryEpoch is the highest that a recovery has stored.
	highestRecoveryEpoch gtid.Epoch
	// highestLayoutRevision is the highest that a controller has written.
	highestLayoutRevision int64
}

// epochOwner is the process that built an epoch's first frame.
type epochOwner struct {
	process *process
	start   gtid.Position
}

// lostCopy makes node id count as a holder while the history ends at position.
type lostCopy struct {
	id       string
	position gtid.Position
}

type incarnationKey struct{ id, incarnation string }

func newChecker(s *simulation) checker {
	first := &branch{history: []gtid.Position{{}}}
	return checker{
		simulation: s, branch: first, branches: []*branch{first}, previous: map[gtid.Position]gtid.Position{},
		configurations: map[gtid.Position]string{},
		isForged:       map[gtid.Position]bool{}, epochs: map[gtid.Epoch]*epochOwner{}, logs: map[incarnationKey]*wal.Log{},
		successorLogs: map[incarnationKey]*wal.Log{},
	}
}

// isCommitted also holds for a frame that a recovery has lost.
func (c *checker) isCommitted(position gtid.Position) bool {
	return slices.ContainsFunc(c.branches, func(b *branch) bool { return b.contains(position) })
}

// findEpoch returns the epoch in which sequence was committed, or 0.
func (c *checker) findEpoch(sequence gtid.Sequence) gtid.Epoch {
	for _, position := range c.history[min(int(sequence), len(c.history)):] {
		if position.Epoch > 0 {
			return position.Epoch
		}
	}
	return 0
}

// findAncestor returns the end of the last frame at or before sequence, in the log that ends at position.
func (c *checker) findAncestor(position gtid.Position, sequence gtid.Sequence) gtid.Position {
	for position.Sequence > sequence {
		position = c.previous[position]
	}
	return position
}

// checkAppend checks that one process builds all the frames of an epoch (P2).
func (c *checker) checkAppend(p *process, f frame.Frame) {
	position := f.Position()
	if _, exists := c.previous[position]; exists {
		return
	}
	c.previous[position] = f.Previous()
	if f.Kind() == frame.KindConfiguration {
		c.configurations[position] = string(f.Payload())
	}
	if owner := c.epochs[position.Epoch]; owner == nil {
		owner = &epochOwner{process: p, start: position}
		c.epochs[position.Epoch] = owner
		c.checkElected(owner)
	} else if owner.process != p {
		c.failf("P2", "node=%s built frame=%s in an epoch that node=%s started at %s", p.id, position, owner.process.id, owner.start)
	}
}

// commit extends the history to position, whose log must contain the history (P1).
func (c *checker) commit(id string, position gtid.Position) {
	c.extendBranch(c.findBranch(position.Epoch), id, position)
}

func (c *checker) extendBranch(b *branch, id string, position gtid.Position) {
	last := b.getLastCommitted()
	if c.findAncestor(position, last.Sequence) != last {
		c.failf("P1", "primary=%s committed a log that ends at %s and lacks committed frame=%s", id, position, last)
	}
	b.history = append(b.history, make([]gtid.Position, position.Sequence-last.Sequence)...)
	b.recordCommitTimes(c.now)
	for ; position != last; position = c.previous[position] {
		b.history[position.Sequence] = position
		if c.isForged[position] {
			c.adoptedFrameCount++
			c.statistics["adopted_forged_frame"]++
		}
	}
	c.observeSplitCommit(b.getLastCommitted())
}

// checkDurability checks the invariant from which P1 follows: the members whose
// disks hold the whole history satisfy the published rule. An incarnation that
// is lost can answer no fence, and so keeps the log that it last had.
func (c *checker) checkDurability() { c.checkDurabilityUpTo(c.getLastCommitted()) }

func (c *checker) checkDurabilityUpTo(last gtid.Position) {
	if c.clusterShard == nil || c.clusterShard.creation == nil || c.clusterShard.creation.oracle.firstWriteAt != 0 || c.commitEpoch != 0 {
		c.checkHolders(last)
		return
	}
	// A child holds its history by its own rule from its first commit on. Until then its source must, unless a forced failover has lost that.
	if source := &c.clusterShard.creation.source.checker; source.contains(last) {
		source.checkDurabilityUpTo(last) // The source may be such a child too.
	} else if !slices.ContainsFunc(source.branches, func(b *branch) bool { return b.contains(last) }) {
		c.failf("durability", "the child has inherited frame=%s, which its source has never committed", last)
	}
}

// checkHolders checks that the rule is met for the history up to last.
func (c *checker) checkHolders(last gtid.Position) {
	record := c.store.record
	if c.controller != nil {
		record = c.controller.store.record
	}
	if record.RecoverySource != nil || record.Primary == "" && record.PrimaryEpoch > c.commitEpoch {
		return // No failover counts the old ack set after a recovery. checkCandidate and checkElected cover the source.
	}
	holders := slices.DeleteFunc(slices.Clone(c.configuration.AckSet), func(member durability.Member) bool {
		key := incarnationKey{member.ID, member.Incarnation}
		return !hasSynced(c.logs[key], last) && !hasSynced(c.successorLogs[key], last) && c.lostCopy != lostCopy{member.ID, last}
	})
	if last.Sequence > 0 && !isRuleMet(c.configuration, holders) {
		c.failf("durability", "committed frame=%s is durable only on %v, with %+v", last, holders, c.configuration)
	}
}

func hasSynced(log *wal.Log, last gtid.Position) bool {
	return log != nil && log.Synced() >= last.Sequence && log.History().MayContain(last.GTID)
}

// isRuleMet restates the rules, so that the checker does not trust package durability.
// A zone's name is unique only within its region.
func isRuleMet(configuration durability.Configuration, holders []durability.Member) bool {
	countOthers := func(isSame func(a, b durability.Member) bool) int {
		return len(slices.CompactFunc(slices.Clone(holders), isSame)) - 1
	}
	if !configuration.IsPrimaryOptional && !slices.ContainsFunc(holders, func(holder durability.Member) bool { return holder.ID == configuration.Primary }) ||
		countOthers(func(a, b durability.Member) bool { return a.Zone == b.Zone && a.Region == b.Region }) == 0 {
		return false
	}
	switch configuration.Rule {
	case durability.Majority:
		return 2*len(holders) > len(configuration.AckSet)
	case durability.RegionMajority:
		return 2*len(holders) > len(configuration.AckSet) && countOthers(func(a, b durability.Member) bool { return a.Region == b.Region }) > 0
	case durability.All:
		return len(holders) == len(configuration.AckSet)
	case durability.CrossRegion:
		return countOthers(func(a, b durability.Member) bool { return a.Region == b.Region }) > 0
	default:
		return true
	}
}

// checkProgress compares what a replica publishes with the history.
func (c *checker) checkProgress(p *process, progress *shard.Progress) {
	if epoch := progress.LeaderEpoch; epoch != 0 && epoch != p.progress.LeaderEpoch {
		if owner := c.epochs[epoch]; owner == nil || owner.process != p {
			c.failf("P2", "node=%s acts as the primary of epoch=%d, which this process has not started", p.id, epoch)
		}
	}
	if c.config.maxRegionLag > 0 {
		c.recordSyncedFrames(p, progress.Synced)
	}
	if c.controller != nil {
		c.recordSyncedFrames(p, progress.Synced)
		c.checkReadableBranch(p, progress)
	}
	isNewlyReadable := progress.Readable && !p.progress.Readable
	if p.progress.LeaderEpoch != 0 && progress.LeaderEpoch == 0 && progress.Readable && progress.ReadableFrom < p.progress.Commit {
		c.failf("P3", "node=%s serves reads from sequence=%d, after it showed sequence=%d as the primary", p.id, progress.ReadableFrom, p.progress.Commit)
	}
	if isNewlyReadable && progress.LeaderEpoch == 0 && progress.ReadableFrom < p.lowestParentCommit {
		c.failf("D4", "node=%s serves reads from sequence=%d, before it has caught up with any parent", p.id, progress.ReadableFrom)
	}
	if progress.Commit == p.progress.Commit && !isNewlyReadable {
		return
	}
	position := c.findAncestor(p.log.Last(), progress.Commit)
	switch {
	case position.Sequence != progress.Commit || progress.Commit < p.progress.Commit:
		c.failf("P3", "node=%s moved commit from %d to %d in a log with a frame at %s", p.id, p.progress.Commit, progress.Commit, position)
	case c.isCommittedFor(p, progress, position):
	case progress.LeaderEpoch == 0 && c.isSharedFrame(p, position):
		c.extendBranch(c.findBranch(p.getOriginEpoch()), p.id, position)
	case c.isForged[position] && position == p.storage.applied.Position() && !progress.Readable:
		// A fault put the frame into storage, and the node does not expose it.
	case progress.LeaderEpoch != 0:
		c.commit(p.id, position)
		c.checkElectedCommit(p, progress.LeaderEpoch)
		c.checkDurability()
	default:
		c.failf("P3", "node=%s takes frame=%s as committed, but the history ends at %s without it", p.id, position, c.getLastCommitted())
	}
}

// isCommittedFor reports whether p may publish position as committed without extending the history.
// A frame that a recovery has lost qualifies only on a node that has not adopted the origin of that
// recovery, or that has found it in its storage and does not expose it.
func (c *checker) isCommittedFor(p *process, progress *shard.Progress, position gtid.Position) bool {
	if progress.LeaderEpoch != 0 {
		return c.findBranch(progress.LeaderEpoch).contains(position)
	}
	if position == p.storage.applied.Position() && !progress.Readable {
		return c.isCommitted(position)
	}
	first := slices.Index(c.branches, c.findBranch(p.getOriginEpoch()))
	return slices.ContainsFunc(c.branches[first:], func(b *branch) bool { return b.contains(position) })
}

// getOriginEpoch returns the epoch of the origin on the node's disk, or 0.
func (p *process) getOriginEpoch() gtid.Epoch {
	if state := p.directory.State().Election; state != nil {
		return state.Origin.Epoch
	}
	return 0
}

func (c *checker) checkApply(p *process, f frame.Frame) {
	if !c.isCommitted(f.Position()) || f.Previous() != p.storage.applied.Position() {
		c.failf("P3", "node=%s applies frame=%s after %s, which is not a prefix of the history", p.id, f.Position(), p.storage.applied.Position())
	}
}

func (c *checker) checkAppendMessage(p *process, mode tree.Mode, frames []frame.Frame) {
	if count := len(frames); count > 0 && mode == tree.ModeCommitted && !c.isCommitted(frames[count-1].Position()) {
		c.failf("C4", "node=%s ships uncommitted frame=%s down the tree", p.id, frames[count-1].Position())
	}
}

func (c *checker) checkReply(p *process, r request) {
	b := c.findBranch(r.epoch)
	if b.revokedAt != 0 && r.sentAt > b.revokedAt {
		c.failf("S3", "node=%s answered a request in epoch=%d, whose voters count as revoked since time=%s", p.id, r.epoch, b.revokedAt)
	}
	if !b.contains(r.position) {
		c.failf("P1", "node=%s replied from frame=%s, which is not in the history", p.id, r.position)
	}
	if r.position.Sequence < r.acknowledged {
		c.failf("P3", "node=%s served a read at %s that was sent after sequence=%d was acknowledged", p.id, r.position, r.acknowledged)
	}
}

func (c *checker) checkEvent(p *process, event shard.Event) {
	switch {
	case p.isClone: // No vote can come from its disk, so that holds nothing for any member (D3).
	case event.Kind == shard.EventBooted:
		c.logs[incarnationKey{p.id, p.incarnation}] = p.log
		c.checkConfiguration(p)
		c.checkDurability()
	case event.Kind == shard.EventInherited:
		c.checkInheritance(p)
	case event.Kind == shard.EventNewIncarnation:
		c.checkLostIncarnation(p, event)
	case event.Kind == shard.EventErrant && !p.isErrant() && !c.hasLostFrame(p, event.Epoch):
		c.failf("T4", "node=%s is declared errant, but no fault has changed its log", p.id)
	}
}

// hasLostFrame reports whether p takes a frame as committed that a recovery has removed from the branch of epoch.
func (c *checker) hasLostFrame(p *process, epoch gtid.Epoch) bool {
	position := c.findAncestor(p.log.Last(), p.progress.Commit)
	return len(c.branches) > 1 && c.isCommitted(position) && !c.findBranch(epoch).contains(position)
}

// hasErrantFrame reports whether the log that ends at position has a forged frame
// outside the history, or a genuine one whose GTID an adopted frame has taken.
func (c *checker) hasErrantFrame(position gtid.Position) bool {
	for ; !c.isCommitted(position); position = c.previous[position] {
		if c.isForged[position] || c.adoptedFrameCount > 0 && c.findEpoch(position.Sequence) == position.Epoch {
			return true
		}
	}
	return false
}

// checkDiscards checks that the audit lists no committed frame as discarded (F6).
func (c *checker) checkDiscards(n *node) {
	err := wal.ReadFinalDiscards(n.disk, n.getLayout().DiscardPath(), func(f frame.Frame) error {
		c.statistics["final_discard"]++
		if c.isCommitted(f.Position()) {
			c.failf("F6", "node=%s reports committed frame=%s as discarded", n.id, f.Position())
		}
		return nil
	})
	if err != nil {
		c.failf("F6", "read the discard files of node=%s: %v", n.id, err)
	}
}
