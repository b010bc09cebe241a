package simulator

import (
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// rollback is a disk that went back to the time of incarnation.
type rollback struct {
	incarnation string
	// promisedEpoch and last describe that disk.
	promisedEpoch gtid.Epoch
	last          gtid.GTID
}

// isProvenBy restates E12 for the disk of node id, so that the checker does not trust package election.
func (r rollback) isProvenBy(id string, marks shard.Marks) bool {
	return slices.ContainsFunc(marks, func(mark shard.Mark) bool {
		return mark.Node == id && mark.Incarnation == r.incarnation &&
			(mark.Reached.Epoch > max(r.promisedEpoch, r.last.Epoch) || mark.Committed.Compare(r.last) > 0)
	})
}

// unwitnessedRollback ends a run that has left the fault model: no witness that
// answered a restarted voter knew more than its old disk (E12).
type unwitnessedRollback struct{}

// rollBack restores the node's image. It mostly waits until the store can prove
// the loss, so that few runs leave the fault model.
func (n *node) rollBack(duration time.Duration) bool {
	r := rollback{n.image.state.Incarnation, n.image.state.PromisedEpoch, n.image.history.Last()}
	if !r.isProvenBy(n.id, n.store.marks.Marks) && !n.drawChance(0.2) {
		return false
	}
	n.rollbacks, n.hasOldDisk = append(n.rollbacks, r), true
	n.replaceDisk(n.image.root, duration)
	return true
}

// checkInheritance checks that an old disk is refused if a witness that answered knows of it (E12).
func (c *checker) checkInheritance(p *process) {
	inherited := p.replica.GetStatus().Inherited
	isOld := false
	for _, r := range p.rollbacks {
		if !slices.Contains(inherited, r.incarnation) {
			continue
		}
		if isOld = true; r.isProvenBy(p.id, p.answeredMarks) {
			c.failf("E12", "node=%s inherits incarnation=%s on a disk that a witness has shown to be old", p.id, r.incarnation)
		}
	}
	if isOld {
		panic(unwitnessedRollback{})
	}
	for _, incarnation := range inherited {
		c.logs[incarnationKey{p.id, incarnation}] = p.log
	}
	c.checkDurability()
}

// checkLostIncarnation checks that a node with an origin erases its predecessors only for a cause (D2, E12).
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
	case p.wasRebuilt,
		len(c.epochs) > gtid.RecentEpochCount && strings.Contains(event.Detail, "fork point"):
		p.destroyIncarnation()
	case !p.hasLostData:
		c.failf("E12", "node=%s has an intact disk, but %s", p.id, event.Detail)
	}
}

// checkElected checks that a winner has everything that older epochs have committed (E7).
func (c *checker) checkElected(owner *epochOwner) {
	if last := c.getLastCommitted(); owner.start.Epoch > c.commitEpoch && c.findAncestor(owner.start, last.Sequence) != last {
		c.failf("E7", "candidate=%s started its epoch at %s in a log that lacks committed frame=%s", owner.process.id, owner.start, last)
	}
	if c.newestElected == nil || owner.start.Epoch > c.newestElected.start.Epoch {
		c.newestElected = owner
	}
}

// checkElectedCommit follows each commit of p, the primary of epoch.
func (c *checker) checkElectedCommit(p *process, epoch gtid.Epoch) {
	c.commitEpoch = epoch
	if c.newestElected != nil {
		c.checkElected(c.newestElected)
	}
	if payload := p.log.Checkpoint().Configuration; payload != p.committedConfiguration {
		p.committedConfiguration = payload
		if membership, _ := durability.ParseMembership(payload); membership.Epoch == epoch {
			c.configuration = membership.Current
		}
	}
	if len(c.configuration.AckSet) < c.config.minAckSetSize {
		c.failf("A1", "primary=%s commits by %+v with min_ack_set_size=%d", p.id, c.configuration, c.config.minAckSetSize)
	}
}

// checkRecord checks that the store hears only of epochs that have committed.
func (c *checker) checkRecord(record shard.Record) {
	if record.Origin == nil {
		return
	}
	if record.PrimaryEpoch <= record.Origin.Epoch {
		c.statistics["origin"]++
	} else if owner := c.epochs[record.PrimaryEpoch]; owner == nil || owner.process.id != record.Primary || !c.isCommitted(owner.start) {
		c.failf("P2", "the store publishes %s, whose epoch has not committed", formatRecord(record))
	}
}

// canElectWithout reports whether the live nodes other than excluded would win
// an election, once they have inherited the incarnations that no fault destroyed.
// It reads no node's predecessors, so that losing one by mistake fails P4.
func (s *simulation) canElectWithout(origin shard.Origin, excluded []*node) bool {
	voters := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool {
		return n.isDead || n.lastBooted == nil || slices.Contains(excluded, n)
	})
	return slices.ContainsFunc(voters, func(source *node) bool {
		log := source.lastBooted.log.Checkpoint()
		membership, _ := origin.GetMembership(log)
		return slices.ContainsFunc(membership.ListMembers(), source.canAnswerFor) && isElectionWon(membership, func(member durability.Member) bool {
			n := s.findNode(member.ID)
			return slices.Contains(voters, n) && n.canAnswerFor(member) && n.lastBooted.log.Last().Compare(log.History.Last()) <= 0
		})
	})
}

// canAnswerFor reports whether member is an incarnation of n that no fault has destroyed.
func (n *node) canAnswerFor(member durability.Member) bool {
	return slices.Index(n.incarnations, member.Incarnation) > slices.Index(n.incarnations, n.destroyedIncarnation)
}

// isElectionWon restates E7, so that a stricter election fails P4.
func isElectionWon(membership durability.Membership, hasVoted func(durability.Member) bool) bool {
	listAbsent := func(members []durability.Member) []durability.Member {
		return slices.DeleteFunc(slices.Clone(members), hasVoted)
	}
	lacksQuorum := func(electors durability.Electors) bool { return 2*len(listAbsent(electors)) >= len(electors) }
	current := membership.Current
	return !isRuleMet(current, listAbsent(current.AckSet)) && !lacksQuorum(current.ListElectors()) && !slices.ContainsFunc(membership.Previous, lacksQuorum)
}

// checkConfiguration checks that the last configuration frame of p's log is in force (E1).
func (c *checker) checkConfiguration(p *process) {
	position := p.log.Last()
	for position.Sequence > 0 && c.configurations[position] == "" {
		position = c.previous[position]
	}
	if actual := p.log.Checkpoint().Configuration; actual != c.configurations[position] {
		c.failf("E1", "node=%s has configuration=%s, expected that of frame=%s", p.id, actual, position)
	}
}
