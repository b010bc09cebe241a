// Package ackset decides which voters' acknowledgements count. A new epoch, a running
// primary and the planner all call Choose, each with its own View. The package has no
// I/O or clock, and does not know how a change is carried out. Comments cite the
// rules of docs/protocol.md, and docs/protocol-policy.md explains the choices.
package ackset

import (
	"cmp"
	"slices"

	"example.com/cascade/internal/model/durability"
)

// Requirements are what the operator demands of every ack set.
type Requirements struct {
	Rule    durability.Rule
	MinSize int
}

// BuildConfiguration applies the rule to members, keeping the first incarnation given for each ID.
func (r Requirements) BuildConfiguration(primary string, members []durability.Member) durability.Configuration {
	ackSet := slices.Clone(members)
	slices.SortStableFunc(ackSet, func(a, b durability.Member) int { return cmp.Compare(a.ID, b.ID) })
	ackSet = slices.CompactFunc(ackSet, func(a, b durability.Member) bool { return a.ID == b.ID })
	return durability.Configuration{Primary: primary, AckSet: ackSet, Rule: r.Rule, IsPrimaryOptional: r.Rule.IsMajority()}
}

// IsViable reports whether the members of configuration suffice for commits. Under
// RegionMajority that takes other members beside them, which need not work.
func (r Requirements) IsViable(configuration durability.Configuration) bool {
	return (len(configuration.AckSet) >= r.MinSize || r.Rule == durability.RegionMajority) && configuration.IsSatisfiable()
}

// IsPermitted reports whether a frame may commit under configuration once every member holds it (A1, A7).
func (r Requirements) IsPermitted(configuration durability.Configuration) bool {
	_, hasCriticalRegion := configuration.FindCriticalRegion()
	return len(configuration.AckSet) >= r.MinSize && !hasCriticalRegion && configuration.IsSatisfiable()
}

// State says what a voter can contribute now.
type State uint8

// The states. A voter outside the ack set is either StateWorking or StateFailed.
const (
	// StateWorking is a voter that is caught up, or a member that only lags.
	StateWorking State = iota
	// StateRebuilding is a member that votes, but acknowledges nothing until it has a snapshot.
	StateRebuilding
	// StateSilent is a member whose answer may only be late.
	StateSilent
	// StateFailed is a member that is known to be unusable, or another voter that is not caught up.
	StateFailed
)

// Voter is one incarnation that could be in the ack set.
type Voter struct {
	Member durability.Member
	State  State
	// IsMember is true if the voter counts in the present ack set.
	IsMember bool
	// IsUnreachable is true if a running primary has not heard from it lately, whatever its State.
	IsUnreachable bool
	// IsDrained is true if the plan drains the node, or no longer makes it a voter. It may be switched off at any time.
	IsDrained bool
}

// View is the input of Choose.
type View struct {
	Requirements
	Primary durability.Member
	// Voters holds at most one entry for each node other than Primary.
	Voters []Voter
	// IsNewEpoch is true for an epoch's first configuration (F5).
	IsNewEpoch bool
}

func isWorking(v Voter) bool   { return v.State == StateWorking }
func isAnswering(v Voter) bool { return v.State <= StateRebuilding }
func isUndrained(v Voter) bool { return !v.IsDrained }

// isRestored holds for a failed voter that the primary has removed before.
func isRestored(v Voter) bool { return !v.IsMember && v.State == StateFailed }

// isSubstitute holds for a drained voter that works in place of failed ones.
func isSubstitute(v Voter) bool { return v.IsDrained && isWorking(v) }

// buildConfiguration returns the configuration of the primary and the selected ones of voters.
func (v View) buildConfiguration(voters []Voter, isSelected func(Voter) bool) durability.Configuration {
	members := append(make([]durability.Member, 0, len(voters)+1), v.Primary)
	for _, voter := range voters {
		if isSelected(voter) {
			members = append(members, voter.Member)
		}
	}
	return v.BuildConfiguration(v.Primary.ID, members)
}
