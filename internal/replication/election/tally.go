// Package election holds the decisions of an election among a shard's voters:
// when to suspect the primary, who runs, who has won, and when a primary steps down.
// An Elector reads a View
// and returns Actions, which package protocol carries out. Nothing here has I/O, a clock or a goroutine.
// Comments cite the rules of docs/protocol.md.
package election

import (
	"slices"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
)

// Voter is a process, and the earlier incarnations that it answers for (D10).
type Voter struct {
	Member    durability.Member
	Inherited []string `cbor:",omitempty"`
}

// AnswersFor reports whether the voter's votes and acknowledgements count as member's.
func (v Voter) AnswersFor(member durability.Member) bool {
	return member.ID == v.Member.ID && (member.Incarnation == v.Member.Incarnation || slices.Contains(v.Inherited, member.Incarnation))
}

// Ballot describes a voter in a vote or a pre-vote.
type Ballot struct {
	Voter
	// Epoch is the voter's promised epoch.
	Epoch gtid.Epoch
	Log   gtid.Checkpoint
	// IsRestarted is true if the voter has followed no primary since it started.
	IsRestarted bool
	Penalty     CandidatePenalty `cbor:"Handicap"`
	Condition   Condition        `cbor:",omitempty"`
	// KnownCommit is the latest GTID that a mark store has reported as committed to a restarted voter (D10).
	KnownCommit gtid.GTID `cbor:",omitzero"`
	// TornEnd, unless zero, is the end of a batch that the voter lacks, and that it may have acknowledged (D13).
	TornEnd gtid.GTID `cbor:",omitzero"`
	// Membership is the one in force at the end of Log. The receiver sets it.
	Membership durability.Membership `cbor:"-"`
}

// Tally holds at most one ballot for each node.
type Tally []Ballot

// Add records ballot in place of any earlier one of its node.
func (t *Tally) Add(ballot Ballot) {
	t.Remove(ballot.Member.ID)
	*t = append(*t, ballot)
}

// Remove forgets the ballot of node id.
func (t *Tally) Remove(id string) {
	*t = slices.DeleteFunc(*t, func(ballot Ballot) bool { return ballot.Member.ID == id })
}

// Find returns the ballot of node id.
func (t Tally) Find(id string) (Ballot, bool) {
	index := slices.IndexFunc(t, func(ballot Ballot) bool { return ballot.Member.ID == id })
	if index < 0 {
		return Ballot{}, false
	}
	return t[index], true
}

// Filter returns the ballots for which isKept is true.
func (t Tally) Filter(isKept func(Ballot) bool) Tally {
	return slices.DeleteFunc(slices.Clone(t), func(ballot Ballot) bool { return !isKept(ballot) })
}

// Includes reports whether some ballot answers for member.
func (t Tally) Includes(member durability.Member) bool {
	return slices.ContainsFunc(t, func(ballot Ballot) bool { return ballot.AnswersFor(member) })
}

// ListMembers returns the voters' present incarnations.
func (t Tally) ListMembers() []durability.Member {
	members := make([]durability.Member, len(t))
	for index, ballot := range t {
		members[index] = ballot.Member
	}
	return members
}

// KeepIncarnations returns configuration with each voter under the first incarnation in
// members that it answers for. Epochs that never commit then add no incarnation to a log (F5).
func (t Tally) KeepIncarnations(configuration durability.Configuration, members []durability.Member) durability.Configuration {
	configuration.AckSet = slices.Clone(configuration.AckSet)
	for _, ballot := range t {
		index, inheritedIndex := slices.Index(configuration.AckSet, ballot.Member), slices.IndexFunc(members, ballot.AnswersFor)
		if index >= 0 && inheritedIndex >= 0 {
			configuration.AckSet[index].Incarnation = members[inheritedIndex].Incarnation
		}
	}
	return configuration
}

// FindMostAdvanced returns the first ballot with the highest last GTID. The tally must not be empty.
func (t Tally) FindMostAdvanced() Ballot {
	return slices.MaxFunc(t, func(a, b Ballot) int { return a.Log.History.Last().Compare(b.Log.History.Last()) })
}

// FindWinningLog returns a log that holds every committed frame: the most
// advanced one among votes that win by that log's membership (F4).
//
// Ignoring a vote is always safe, since it could have been lost. That keeps a
// log from deciding if its voter counts nowhere, or its membership lacks votes.
func (t Tally) FindWinningLog() (Ballot, bool) {
	isMember := func(vote Ballot) bool {
		return slices.ContainsFunc(t, func(other Ballot) bool { return slices.ContainsFunc(other.Membership.ListMembers(), vote.AnswersFor) })
	}
	for votes := t.Filter(isMember); len(votes) > 0; {
		best := votes.FindMostAdvanced()
		// Votes can win without a committed frame only if a disk was rolled back (D10).
		counted := votes.Filter(func(vote Ballot) bool { return vote.KnownCommit.Compare(best.Log.History.Last()) <= 0 })
		// A torn batch may have been committed, unless every member has answered without it (D13).
		if slices.ContainsFunc(best.Membership.ListMembers(), func(member durability.Member) bool { return !counted.Includes(member) }) {
			counted = counted.listCertainFor(best)
		}
		if best.Membership.IsWonBy(counted.Includes) {
			return best, true
		}
		votes.Remove(best.Member.ID)
	}
	return Ballot{}, false
}

// listCertainFor returns the votes without a torn batch that best's log lacks.
func (t Tally) listCertainFor(best Ballot) Tally {
	return t.Filter(func(vote Ballot) bool { return vote.TornEnd.Compare(best.Log.History.Last()) <= 0 })
}

// FindDroppedEnd returns the last end of a torn batch, if best has won only because no member has that batch. Otherwise it returns zero.
func (t Tally) FindDroppedEnd(best Ballot) (end gtid.GTID) {
	if best.Membership.IsWonBy(t.listCertainFor(best).Includes) {
		return end
	}
	for _, vote := range t {
		end = gtid.Max(end, vote.TornEnd)
	}
	return end
}

// maxCheapCopy is the number of transactions that fit into a vote, if they are payments.
const maxCheapCopy = 1000

// IsCloseTo reports whether a brief copy, and no truncation, makes b's log equal to best's.
func (b Ballot) IsCloseTo(best Ballot) bool {
	last := b.Log.History.Last()
	return best.Log.History.Contains(last) && last.Sequence+maxCheapCopy >= best.Log.History.Last().Sequence
}
