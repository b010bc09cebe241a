// Package durability defines when a transaction is durable. Commit, read
// confirmation and the revocation of a primary all derive from one predicate,
// Configuration.IsSatisfied, so they cannot disagree.
package durability

import (
	"fmt"
	"slices"
)

// Rule says which members of an ack set must hold a frame before it commits.
// Every rule needs the primary and a second failure domain.
type Rule string

const (
	// Majority needs a majority of the ack set, in at least two zones.
	Majority Rule = "majority"
	// CrossZone needs the primary and one member in another zone.
	CrossZone Rule = "cross_zone"
	// CrossRegion needs the primary and one member in another region.
	CrossRegion Rule = "cross_region"
	// All needs the whole ack set, in at least two zones.
	All Rule = "all"
)

// Rules lists every rule, the default first.
var Rules = []Rule{Majority, CrossZone, CrossRegion, All}

// ParseRule returns the rule with the given name.
func ParseRule(name string) (Rule, error) {
	if !slices.Contains(Rules, Rule(name)) {
		return "", fmt.Errorf("unknown durability rule=%q: expected one of %v", name, Rules)
	}
	return Rule(name), nil
}

// Member is one incarnation of a voter.
type Member struct {
	ID          string `json:"id"`
	Incarnation string `json:"incarnation"`
	Zone        string `json:"zone"`
	Region      string `json:"region"`
}

// Configuration says whose acknowledgements count, and how many are needed.
type Configuration struct {
	// Primary is the ID of a member of AckSet, or empty if there is none yet.
	Primary string `json:"primary"`
	// AckSet is sorted by ID and holds each ID once.
	AckSet []Member `json:"ack_set"`
	Rule   Rule     `json:"rule"`
}

// FindMember returns the member of the ack set with the given ID.
func (c Configuration) FindMember(id string) (Member, bool) {
	index := slices.IndexFunc(c.AckSet, func(member Member) bool { return member.ID == id })
	if index < 0 {
		return Member{}, false
	}
	return c.AckSet[index], true
}

// Equal reports whether both configurations are the same.
func (c Configuration) Equal(other Configuration) bool {
	return c.Primary == other.Primary && c.Rule == other.Rule && slices.Equal(c.AckSet, other.AckSet)
}

// IsSatisfied reports whether the members for which isHolder returns true
// satisfy the rule. It is monotone, and false unless the primary is a holder.
func (c Configuration) IsSatisfied(isHolder func(Member) bool) bool {
	primary, found := c.FindMember(c.Primary)
	if !found || !isHolder(primary) {
		return false
	}
	holderCount, crossesZone, crossesRegion := 0, false, false
	for _, member := range c.AckSet {
		if isHolder(member) {
			holderCount++
			crossesRegion = crossesRegion || member.Region != primary.Region
			crossesZone = crossesZone || crossesRegion || member.Zone != primary.Zone
		}
	}
	switch c.Rule {
	case Majority:
		return crossesZone && holderCount > len(c.AckSet)/2
	case CrossZone:
		return crossesZone
	case CrossRegion:
		return crossesRegion
	case All:
		return crossesZone && holderCount == len(c.AckSet)
	}
	return false
}

// IsSatisfiable reports whether the whole ack set satisfies the rule.
func (c Configuration) IsSatisfiable() bool {
	return c.IsSatisfied(func(Member) bool { return true })
}

// IsRevoked reports whether the members that are not fenced can no longer
// satisfy the rule (F2). Every set of holders that ever satisfied it then
// contains a fenced member.
func (c Configuration) IsRevoked(isFenced func(Member) bool) bool {
	return !c.IsSatisfied(func(member Member) bool { return !isFenced(member) })
}

// FindWatermark returns the highest value that members satisfying the rule
// have all reached, given each member's progress, or 0 if there is none.
func FindWatermark[T ~uint64](c Configuration, getProgress func(Member) T) T {
	var watermark T
	for _, member := range c.AckSet {
		value := getProgress(member)
		if value > watermark && c.IsSatisfied(func(holder Member) bool { return getProgress(holder) >= value }) {
			watermark = value
		}
	}
	return watermark
}
