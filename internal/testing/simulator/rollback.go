package simulator

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// markTimeout is how long a mark may take to reach the disk of every mark store (D9).
const markTimeout = 4 * time.Second

// rollback is a disk that went back to the time of incarnation.
type rollback struct {
	incarnation string
	// promisedEpoch and last describe that disk.
	promisedEpoch gtid.Epoch
	last          gtid.GTID
}

// isProvenBy restates D10 for the disk of node id, so that the checker does not trust package election.
func (r rollback) isProvenBy(id string, marks shard.Marks) bool {
	return slices.ContainsFunc(marks, func(mark shard.Mark) bool {
		return mark.Node == id && mark.Incarnation == r.incarnation &&
			(mark.Reached.Epoch > max(r.promisedEpoch, r.last.Epoch) || mark.Committed.Compare(r.last) > 0)
	})
}

// unmarkedRollback ends a run that has left the fault model: no mark store that
// answered a restarted voter knew more than its old disk (D10).
type unmarkedRollback struct{}

// rollBack restores the node's image. It mostly waits until the store can prove
// the loss, so that few runs leave the fault model.
func (n *node) rollBack(duration time.Duration) bool {
	// A disk whose log was damaged answers for the end that it had, and its votes count for no shorter log (D7).
	r := rollback{n.image.state.Incarnation, n.image.state.PromisedEpoch, gtid.Max(n.image.history.Last(), n.image.state.EndBeforeDamage)}
	if !r.isProvenBy(n.id, n.store.marks.Marks) && !n.drawChance(0.2) {
		return false
	}
	n.rollbacks, n.hasOldDisk = append(n.rollbacks, r), true
	n.replaceDisk(n.image.root, duration)
	return true
}

// checkInheritance checks that an old disk is refused if a mark store that answered knows of it (D10).
func (c *checker) checkInheritance(p *process) {
	inherited := p.replica.ListInherited()
	isOld := false
	for _, r := range p.rollbacks {
		if !slices.Contains(inherited, r.incarnation) {
			continue
		}
		if isOld = true; r.isProvenBy(p.id, p.answeredMarks) {
			c.failf("D10", "node=%s inherits incarnation=%s on a disk that a mark store has shown to be old", p.id, r.incarnation)
		}
	}
	if isOld {
		panic(unmarkedRollback{})
	}
	for _, incarnation := range inherited {
		c.successorLogs[incarnationKey{p.id, incarnation}] = p.log
	}
	// The predecessors of a damaged log keep their own, like any lost incarnation, until the node claims to have their frames (D7).
	for _, incarnation := range p.replica.GetStatus().Inherited {
		c.logs[incarnationKey{p.id, incarnation}] = p.log
	}
	c.checkDurability()
}

// checkLostIncarnation checks that a node with an origin erases its predecessors only for a cause (D2, D10).
func (c *checker) checkLostIncarnation(p *process, event shard.Event) {
	if p.lastBooted == p {
		c.statistics["refused_disk"]++
	}
	switch state := p.directory.State(); {
	case state.Incarnation == "" && (p.hasDamagedLog || p.hasForgedDisk):
		p.destroyIncarnation() // An earlier fault has come to light.
	case state.Election == nil && state.StoreID != "" && state.StoreID != c.store.record.StoreID:
		p.destroyIncarnation() // Only the lost store could check this disk.
	case state.Election == nil:
	case state.Incarnation == "" && p.wasErrant:
		p.destroyIncarnation()
	case !p.hasLostData:
		c.failf("D10", "node=%s has an intact disk, but %s", p.id, event.Detail)
	}
}

// recordAck keeps the simulator's own marks, of the committed frames that members have
// acknowledged to primary p. Whatever p then tells a mark store or a voter must prove as much (D9).
func (c *checker) recordAck(p *process, voter durability.Member, synced gtid.Sequence) {
	committed := gtid.GTID{Epoch: p.progress.LeaderEpoch, Sequence: min(synced, p.progress.Commit)}
	if committed.Epoch == 0 || committed.Epoch != c.commitEpoch || c.findEpoch(committed.Sequence) != committed.Epoch || committed.Sequence == 0 ||
		p.committedConfiguration != p.log.Checkpoint().Configuration || !slices.Contains(c.configuration.AckSet, voter) {
		return
	}
	p.expectedMarks = slices.DeleteFunc(slices.Clone(p.expectedMarks), func(mark shard.Mark) bool { return mark.Incarnation == voter.Incarnation })
	p.expectedMarks = append(p.expectedMarks, shard.Mark{Node: voter.ID, Incarnation: voter.Incarnation, Reached: committed, Committed: committed})
}

// checkMarksSpread checks, on a converged shard, that every mark store learns what each voter has acknowledged (D9).
func (s *simulation) checkMarksSpread() {
	if s.waitForMarks(maxMessageDelay) {
		return
	}
	// No packet that the last fault delayed is still in flight.
	if !s.waitForMarks(markTimeout) {
		s.failf("D9", "after timeout=%s, some mark store has no mark of a committed frame for some voter%s", markTimeout, s.describeShard())
	}
}

// waitForMarks reports whether every mark store learns within timeout that each voter has what is committed now.
func (s *simulation) waitForMarks(timeout time.Duration) bool {
	committed := s.checker.getLastCommitted().GTID
	isComplete := func(marks shard.Marks) bool {
		return !slices.ContainsFunc(s.listVoters(), func(n *node) bool {
			return !slices.ContainsFunc(marks, func(mark shard.Mark) bool { return mark.Node == n.id && mark.Committed.Compare(committed) >= 0 })
		})
	}
	lacksMarks := func(n *node) bool { return !isComplete(n.lastBooted.directory.State().Election.Marks) }
	return s.runUntil(timeout, func() bool { return isComplete(s.store.marks.Marks) && !slices.ContainsFunc(s.nodes, lacksMarks) })
}
