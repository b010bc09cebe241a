package simulator

import (
	"slices"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// checkElected checks that a winner has everything that older epochs have committed (F4).
func (c *checker) checkElected(owner *epochOwner) {
	b := c.findBranch(owner.start.Epoch)
	if last := b.getLastCommitted(); owner.start.Epoch > b.commitEpoch && c.findAncestor(owner.start, last.Sequence) != last {
		c.failf("F4", "candidate=%s started its epoch at %s in a log that lacks committed frame=%s", owner.process.id, owner.start, last)
	}
	if b.newestElected == nil || owner.start.Epoch > b.newestElected.start.Epoch {
		b.newestElected = owner
	}
}

// checkElectedCommit follows each commit of p, the primary of epoch.
func (c *checker) checkElectedCommit(p *process, epoch gtid.Epoch) {
	b := c.findBranch(epoch)
	b.commitEpoch = epoch
	if b.newestElected != nil {
		c.checkElected(b.newestElected)
	}
	if payload := p.log.Checkpoint().Configuration; payload != p.committedConfiguration {
		p.committedConfiguration = payload
		if membership, _ := durability.ParseMembership(payload); membership.Epoch == epoch {
			b.configuration = membership.Current
			c.checkRegionsAreSpared(p, b.configuration)
		}
	}
	if len(b.configuration.AckSet) < c.config.minAckSetSize {
		c.failf("A1", "primary=%s commits by %+v with min_ack_set_size=%d", p.id, b.configuration, c.config.minAckSetSize)
	}
}

// checkRecord checks that the store hears only of epochs that have committed.
func (c *checker) checkRecord(record shard.Record) {
	if c.origin = record.Origin; record.Origin == nil {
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
func (s *simulation) canElectWithout(excluded ...*node) bool {
	origin := s.checker.origin
	if origin == nil {
		return true
	}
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

// isElectionWon restates F4, so that a stricter election fails P4.
func isElectionWon(membership durability.Membership, hasVoted func(durability.Member) bool) bool {
	listAbsent := func(members []durability.Member) []durability.Member {
		return slices.DeleteFunc(slices.Clone(members), hasVoted)
	}
	lacksQuorum := func(electors durability.Electors) bool { return 2*len(listAbsent(electors)) >= len(electors) }
	current := membership.Current
	return !isRuleMet(current, listAbsent(current.AckSet)) && !lacksQuorum(current.ListElectors()) && !slices.ContainsFunc(membership.Previous, lacksQuorum)
}

// checkConfiguration checks that the last configuration frame of p's log is in force (A3).
func (c *checker) checkConfiguration(p *process) {
	position := p.log.Last()
	for position.Sequence > 0 && c.configurations[position] == "" {
		position = c.previous[position]
	}
	if actual := p.log.Checkpoint().Configuration; actual != c.configurations[position] {
		c.failf("A3", "node=%s has configuration=%s, expected that of frame=%s", p.id, actual, position)
	}
}
