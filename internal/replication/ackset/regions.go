package ackset

import (
	"slices"

	"example.com/cascade/internal/model/durability"
)

// This file holds what Choose does only under RegionMajority, where no region may have half of
// the ack set (A7). A failed member may therefore have to stay, and a working voter to stay out.

func (v View) getRegionInclusion(voter Voter) inclusion {
	isLive := func(other Voter) bool { return other.Member.Region == voter.Member.Region && !v.isLost(other) }
	switch {
	case isRestored(voter):
		return excluded
	case voter.IsMember && v.IsNewEpoch:
		return includedByDefault
	case voter.IsDrained:
		return excludedByDefault
	case voter.State == StateFailed && (voter.Member.Region == v.Primary.Region || slices.ContainsFunc(v.Voters, isLive)):
		return excludedByDefault
	}
	return includedByDefault // The members of a lost region stay.
}

// regionCost is a part of a candidate's cost. It is zero under the other rules, and for a new epoch.
type regionCost struct {
	// criticalRegionCount counts the regions whose loss the other dependable members would not survive.
	criticalRegionCount int
	drainedCount        int
	// omittedCount counts the dependable voters that are no members.
	omittedCount int
}

// isLost also holds for a voter that is about to fail like another of its region, so that a region's loss is one change.
func (v View) isLost(voter Voter) bool {
	return voter.State == StateFailed || voter.IsUnreachable && slices.ContainsFunc(v.Voters, func(other Voter) bool {
		return other.IsMember && other.State == StateFailed && other.Member.Region == voter.Member.Region
	})
}

func (v View) isDependable(voter Voter) bool { return !v.isLost(voter) && !voter.IsDrained }

func (c candidate) computeRegionCost() (cost regionCost) {
	if c.Rule != durability.RegionMajority || c.view.IsNewEpoch {
		return cost
	}
	isPresent := c.selectMembers(c.view.isDependable)
	var regions []string
	for _, lost := range c.AckSet {
		if !slices.Contains(regions, lost.Region) && !c.IsSatisfied(func(member durability.Member) bool { return member.Region != lost.Region && isPresent(member) }) {
			regions = append(regions, lost.Region)
		}
	}
	cost.criticalRegionCount, cost.drainedCount = len(regions), c.countVoters(func(v Voter) bool { return v.IsDrained })
	for _, voter := range c.view.Voters {
		if c.view.isDependable(voter) && !slices.Contains(c.voters, voter) {
			cost.omittedCount++
		}
	}
	return cost
}
