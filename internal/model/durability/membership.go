package durability

import (
	"slices"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/split"
)

// Electors is an odd number of members, so that any two quorums of them share one.
type Electors []Member

// HasQuorum reports whether isPresent holds for more than half of the electors.
func (e Electors) HasQuorum(isPresent func(Member) bool) bool {
	return 2*countMembers(e, isPresent) > len(e)
}

// ListElectors returns the ack set, less one member of a largest zone if its size
// is even. That member is the primary if possible, whose loss causes elections.
func (c Configuration) ListElectors() Electors {
	if len(c.AckSet)%2 == 1 || len(c.AckSet) == 0 {
		return c.AckSet
	}
	getScore := func(member Member) int {
		score := 2 * c.countZoneMembers(member)
		if member.ID == c.Primary {
			score++
		}
		return score
	}
	excluded := slices.MaxFunc(c.AckSet, func(a, b Member) int { return getScore(a) - getScore(b) })
	return slices.DeleteFunc(slices.Clone(c.AckSet), func(member Member) bool { return member == excluded })
}

// NeedsTieBreaker reports whether the ack set has only two members or, under Majority,
// two zones of equal size. One of the two alone then decides each election (A1).
func (c Configuration) NeedsTieBreaker() bool {
	isUneven := func(member Member) bool { return 2*c.countZoneMembers(member) != len(c.AckSet) }
	return len(c.AckSet) <= 2 || c.Rule == Majority && !slices.ContainsFunc(c.AckSet, isUneven)
}

func (c Configuration) countZoneMembers(member Member) int {
	return countMembers(c.AckSet, func(other Member) bool { return other.Zone == member.Zone && other.Region == member.Region })
}

// Membership is the payload of a configuration frame. A log's last one is in
// force, whether or not it is committed (A3). It must not be modified.
type Membership struct {
	// Epoch is that of the frame.
	Epoch   gtid.Epoch    `json:"epoch"`
	Current Configuration `json:"current"`
	// Previous holds the electors of each configuration that Current is replacing.
	Previous []Electors `json:"previous,omitempty"`
	// RuleSource is the plan from which a primary took Current.Rule. Earlier releases record none.
	RuleSource PlanVersion `json:"-"`
	// Ownership is nil until the log has had a split (H1).
	Ownership *split.Ownership `json:"-"`
}

// PlanVersion identifies a plan. The revisions of different stores are unrelated.
type PlanVersion struct {
	StoreID  string `json:"store_id"`
	Revision int64  `json:"revision"`
}

// Change returns the membership with which the leader of epoch moves to next.
// It lists the replaced electors even if they stay the same, because a rule
// such as CrossZone can be satisfied without a quorum (A4).
func (m Membership) Change(epoch gtid.Epoch, next Configuration) Membership {
	previous, replaced := slices.Clip(m.Previous), m.Current.ListElectors()
	if !slices.ContainsFunc(previous, func(electors Electors) bool { return slices.Equal(electors, replaced) }) {
		previous = append(previous, replaced)
	}
	return Membership{epoch, next, previous, m.RuleSource, m.Ownership}
}

// Finalize returns the membership that follows m once its frame is committed (A6).
func (m Membership) Finalize() Membership {
	return Membership{Epoch: m.Epoch, Current: m.Current, RuleSource: m.RuleSource, Ownership: m.Ownership}
}

// IsSatisfied reports whether holders suffice to commit or to confirm (A5).
func (m Membership) IsSatisfied(isHolder func(Member) bool) bool {
	return m.Current.IsSatisfied(isHolder) && m.hasPreviousQuorums(isHolder)
}

// IsWonBy reports whether voters suffice to replace the primary (F4).
func (m Membership) IsWonBy(hasVoted func(Member) bool) bool {
	return m.Current.IsRevoked(hasVoted) && m.Current.ListElectors().HasQuorum(hasVoted) && m.hasPreviousQuorums(hasVoted)
}

func (m Membership) hasPreviousQuorums(isPresent func(Member) bool) bool {
	return !slices.ContainsFunc(m.Previous, func(electors Electors) bool { return !electors.HasQuorum(isPresent) })
}

// ListMembers returns each incarnation that counts, the current ack set first.
func (m Membership) ListMembers() []Member {
	members := slices.Clip(m.Current.AckSet)
	for _, electors := range m.Previous {
		for _, member := range electors {
			if !slices.Contains(members, member) {
				members = append(members, member)
			}
		}
	}
	return members
}

// FindJointWatermark is FindWatermark for a membership (A5).
func FindJointWatermark[T ~uint64](m Membership, getProgress func(Member) T) T {
	return findHighest(m.ListMembers(), getProgress, func(value T) bool {
		return m.IsSatisfied(func(holder Member) bool { return getProgress(holder) >= value })
	})
}

func countMembers(members []Member, isCounted func(Member) bool) (count int) {
	for _, member := range members {
		if isCounted(member) {
			count++
		}
	}
	return count
}
