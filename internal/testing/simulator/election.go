package simulator

import (
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

// rollback is a disk that went back to the time of incarnation.
type rollback struct {
	incarnation string
	// isKnownToStore is true if the store's marks proved the loss at that moment.
	isKnownToStore bool
}

// unwitnessedRollback ends a run that has left the fault model: no witness that
// answered a restarted voter knew more than its old disk (E12).
type unwitnessedRollback struct{}

// rollBack restores the node's image. It mostly waits until the store can prove
// the loss, so that few runs leave the fault model.
func (n *node) rollBack(duration time.Duration) bool {
	state, last := n.image.state, n.image.history.Last()
	isKnownToStore := slices.ContainsFunc(n.store.marks.Marks, func(mark shard.Mark) bool {
		return mark.Node == n.id && mark.Incarnation == state.Incarnation &&
			(mark.Reached.Epoch > max(state.PromisedEpoch, last.Epoch) || mark.Committed.Compare(last) > 0)
	})
	if !isKnownToStore && !n.drawChance(0.2) {
		return false
	}
	n.rollbacks, n.hasOldDisk = append(n.rollbacks, rollback{state.Incarnation, isKnownToStore}), true
	n.replaceDisk(n.image.root, duration)
	return true
}

// checkInheritance checks that old disks are refused, and intact ones are not (E12).
func (c *checker) checkInheritance(p *process, event shard.Event) {
	switch {
	case event.Kind == shard.EventInherited:
		inherited := p.replica.GetStatus().Inherited
		for _, r := range p.rollbacks {
			if !slices.Contains(inherited, r.incarnation) {
				continue
			}
			if r.isKnownToStore && strings.HasSuffix(event.Detail, "store_answered=true") {
				c.failf("E12", "node=%s inherits incarnation=%s on a disk that the store knows to be old", p.id, r.incarnation)
			}
			panic(unwitnessedRollback{})
		}
		for _, incarnation := range inherited {
			c.logs[incarnationKey{p.id, incarnation}] = p.log
		}
		c.checkDurability()
	case event.Kind == shard.EventNewIncarnation && p.lastBooted == p:
		c.statistics["refused_disk"]++
		if p.destroyedIncarnation == "" && c.statistics[string(shard.EventRebuild)] == 0 {
			c.failf("E12", "node=%s has an intact disk, but %s", p.id, event.Detail)
		}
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

// checkReportedRecord checks that the store hears only of epochs that have committed.
func (c *checker) checkReportedRecord(record shard.Record) {
	if record.PrimaryEpoch <= record.Origin.Epoch {
		c.statistics["origin"]++
	} else if owner := c.epochs[record.PrimaryEpoch]; owner == nil || owner.process.id != record.Primary || !c.isCommitted(owner.start) {
		c.failf("P2", "the store publishes %s, whose epoch has not committed", formatRecord(record))
	}
}

// canElectWithout reports whether the live nodes other than excluded would win
// an election, once they have inherited the incarnations that no fault destroyed.
func (s *simulation) canElectWithout(origin shard.Origin, excluded []*node) bool {
	var votes election.Tally
	for _, n := range s.nodes {
		if n.isDead || n.lastBooted == nil || slices.Contains(excluded, n) {
			continue
		}
		destroyed := n.incarnations[:slices.Index(n.incarnations, n.destroyedIncarnation)+1]
		vote := election.Ballot{Voter: election.Voter{Member: durability.Member{ID: n.id}}, Log: n.lastBooted.log.Checkpoint()}
		vote.Inherited = slices.DeleteFunc(append(n.lastBooted.directory.State().Election.ListPredecessors(), n.incarnation),
			func(incarnation string) bool { return slices.Contains(destroyed, incarnation) })
		vote.Membership, _ = origin.GetMembership(vote.Log)
		votes.Add(vote)
	}
	_, isWon := votes.FindWinningLog()
	return isWon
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
