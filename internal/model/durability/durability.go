// Package durability defines when a transaction is durable. Commit, read
// confirmation and the revocation of a primary all derive from one predicate,
// Configuration.IsSatisfied, so they cannot disagree.
package durability

import (
	"cmp"
	"fmt"
	"slices"
)

// Rule says which members of an ack set must hold a frame before it commits.
// Every rule needs two failure domains.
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
	// RegionMajority needs a majority of the ack set, in at least two regions. No region may have half of the ack set.
	RegionMajority Rule = "region_majority"
)

// Rules lists every rule, the default first.
var Rules = []Rule{Majority, CrossZone, CrossRegion, All, RegionMajority}

// ParseRule returns the rule with the given name.
func ParseRule(name string) (Rule, error) {
	if !slices.Contains(Rules, Rule(name)) {
		return "", fmt.Errorf("unknown durability rule=%q: expected one of %v", name, Rules)
	}
	return Rule(name), nil
}

// IsMajority reports whether the rule counts a majority, of which the primary need not be a part.
func (r Rule) IsMajority() bool { return r == Majority || r == RegionMajority }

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
	// IsPrimaryOptional lets a majority commit a frame before the primary has synced it.
	IsPrimaryOptional bool `json:"primary_optional,omitempty"`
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
	return c.Primary == other.Primary && c.Rule == other.Rule && c.IsPrimaryOptional == other.IsPrimaryOptional && slices.Equal(c.AckSet, other.AckSet)
}

// IsSatisfied reports whether the members for which isHolder returns true
// satisfy the rule. It is monotone.
func (c Configuration) IsSatisfied(isHolder func(Member) bool) bool {
	var first *Member
	holderCount, hasPrimary, crossesZone, crossesRegion := 0, false, false, false
	for index := range c.AckSet {
		if member := &c.AckSet[index]; isHolder(*member) {
			first = cmp.Or(first, member)
			holderCount++
			hasPrimary = hasPrimary || member.ID == c.Primary
			crossesRegion = crossesRegion || member.Region != first.Region
			crossesZone = crossesZone || crossesRegion || member.Zone != first.Zone
		}
	}
	if !hasPrimary && !c.IsPrimaryOptional {
		return false
	}
	switch c.Rule {
	case Majority:
		return crossesZone && holderCount > len(c.AckSet)/2
	case RegionMajority:
		return crossesRegion && 2*holderCount > len(c.AckSet)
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

// FindCriticalRegion returns a region without which the other members can neither commit nor
// elect, if the rule forbids such a region (A7). Those are the regions with half of the ack set or more.
func (c Configuration) FindCriticalRegion() (region string, found bool) {
	if c.Rule != RegionMajority {
		return "", false
	}
	for _, member := range c.AckSet {
		if 2*countMembers(c.AckSet, func(other Member) bool { return other.Region == member.Region }) >= len(c.AckSet) {
			return member.Region, true
		}
	}
	return "", false
}

// CheckRegions returns an error if the rule forbids a shard whose voters are the ack set.
// promotableRegions holds the region of each voter that can become the primary.
func (c Configuration) CheckRegions(promotableRegions []string) error {
	if region, found := c.FindCriticalRegion(); found {
		return fmt.Errorf("region=%s has %d of the %d voters, and rule=%s needs fewer than half in each region, such as 1+1+1 or 2+2+1",
			region, countMembers(c.AckSet, func(member Member) bool { return member.Region == region }), len(c.AckSet), c.Rule)
	}
	if c.Rule == RegionMajority && !slices.ContainsFunc(promotableRegions, func(region string) bool { return region != promotableRegions[0] }) {
		return fmt.Errorf("rule=%s needs voters that can become the primary in at least two regions", c.Rule)
	}
	return nil
}

// IsRevoked reports whether the members that are not fenced can no longer
// satisfy the rule (F4). Every set of holders that ever satisfied it then
// contains a fenced member.
func (c Configuration) IsRevoked(isFenced func(Member) bool) bool {
	return !c.IsSatisfied(func(member Member) bool { return !isFenced(member) })
}

// FindWatermark returns the highest value that members satisfying the rule
// have all reached, given each member's progress, or 0 if there is none.
func FindWatermark[T ~uint64](c Configuration, getProgress func(Member) T) T {
	return findHighest(c.AckSet, getProgress, func(value T) bool {
		return c.IsSatisfied(func(holder Member) bool { return getProgress(holder) >= value })
	})
}

// findHighest returns the highest progress of a member that isAccepted, or 0.
func findHighest[T ~uint64](members []Member, getProgress func(Member) T, isAccepted func(T) bool) T {
	var watermark T
	for _, member := range members {
		value := getProgress(member)
		if value > watermark && isAccepted(value) {
			watermark = value
		}
	}
	return watermark
}

// ListIDs returns the ID of each member.
func ListIDs(members []Member) []string {
	ids := make([]string, len(members))
	for index, member := range members {
		ids[index] = member.ID
	}
	return ids
}
