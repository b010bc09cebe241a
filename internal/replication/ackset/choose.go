package ackset

import (
	"slices"

	"example.com/cascade/internal/model/durability"
)

// maxCandidateCount bounds the search. It covers every set while at most ten voters are optional.
const maxCandidateCount = 1 << 10

// Choose returns the ack set that view should have: of the candidates that meet
// every constraint, the one with the lowest cost. If there is none, the present ack set stays.
//
// A new epoch always has a result. That is not viable if the voters that could make it so are
// not caught up. The primary then commits nothing until it has added the first ones that are.
func Choose(view View) (configuration durability.Configuration, found bool) {
	var lowestCost []int
	for _, c := range listCandidates(view) {
		if slices.ContainsFunc(constraints, func(isMet constraint) bool { return !isMet(c) }) {
			continue
		}
		if cost := c.computeCost(); !found || slices.Compare(cost, lowestCost) < 0 {
			configuration, lowestCost, found = c.Configuration, cost, true
		}
	}
	return configuration, found
}

// Cache is Choose for a caller whose view rarely changes. The zero value is empty.
type Cache struct {
	view          View
	configuration durability.Configuration
	found         bool
}

// Choose returns the result of Choose, which must not be modified.
func (c *Cache) Choose(view View) (durability.Configuration, bool) {
	if old := c.view; old.Requirements != view.Requirements || old.Primary != view.Primary || old.IsNewEpoch != view.IsNewEpoch || !slices.Equal(old.Voters, view.Voters) {
		c.view = view
		c.configuration, c.found = Choose(view)
	}
	return c.configuration, c.found
}

// candidate is one possible ack set.
type candidate struct {
	durability.Configuration
	view *View
	// voters holds the members other than the primary.
	voters []Voter
	// deviationCount is the number of voters that are in it, or not, against their default.
	deviationCount int
}

// inclusion says whether a voter is in the candidates.
type inclusion uint8

const (
	excluded inclusion = iota
	excludedByDefault
	includedByDefault
	included
)

// getInclusion takes whether the working undrained voters are too few for a viable ack set.
func (v View) getInclusion(voter Voter, isDegraded bool) inclusion {
	switch {
	case v.Rule == durability.RegionMajority:
		return v.getRegionInclusion(voter)
	case voter.State != StateFailed && (!voter.IsDrained || voter.IsMember && v.IsNewEpoch):
		return included // A member that only lags or is late stays, because a failover may need it.
	case isDegraded && (!voter.IsDrained || isWorking(voter)):
		return includedByDefault // Whichever of these return or stay can then commit.
	case !voter.IsMember || voter.IsDrained && !v.IsNewEpoch:
		return excluded
	case v.IsNewEpoch && v.Rule == durability.Majority:
		return includedByDefault // The lost primary may only have paused.
	}
	return excludedByDefault
}

// listCandidates returns the default ack set, and then the others in the order of their deviationCount.
func listCandidates(view View) []candidate {
	isDegraded := !view.IsViable(view.buildConfiguration(view.Voters, func(v Voter) bool { return isWorking(v) && isUndrained(v) }))
	var candidates []candidate
	// Each element lists the indexes of the voters that deviate, in ascending order.
	deviations := [][]int{nil}
	for len(candidates) < min(len(deviations), maxCandidateCount) {
		deviating := deviations[len(candidates)]
		c := candidate{view: &view, deviationCount: len(deviating)}
		for index, voter := range view.Voters {
			inclusion := view.getInclusion(voter, isDegraded)
			if (inclusion >= includedByDefault) != slices.Contains(deviating, index) {
				c.voters = append(c.voters, voter)
			}
			if isOptional := inclusion != included && inclusion != excluded; isOptional && (deviating == nil || index > deviating[len(deviating)-1]) {
				deviations = append(deviations, append(slices.Clip(deviating), index))
			}
		}
		c.Configuration = view.buildConfiguration(c.voters, func(Voter) bool { return true })
		candidates = append(candidates, c)
	}
	return candidates
}

// constraint reports whether a candidate is permitted.
type constraint func(candidate) bool

var constraints = []constraint{isViableOrFirst, restoresOnlyBesideSubstitute}

// isViableOrFirst keeps a running primary from moving to an ack set that cannot commit (A1).
func isViableOrFirst(c candidate) bool {
	return c.view.IsNewEpoch || c.view.IsPermitted(c.Configuration)
}

// restoresOnlyBesideSubstitute permits a removed voter that is not caught up only where it lets a substitute
// be switched off later, and where nothing waits for it. Every later frame needs a quorum of these electors (A5).
func restoresOnlyBesideSubstitute(c candidate) bool {
	return c.countVoters(isRestored) == 0 || c.countVoters(isSubstitute) > 0 && c.canCommit(isWorking) && c.canElect(isWorking)
}

// computeCost returns the key that orders candidates. The first element that differs decides.
func (c candidate) computeCost() []int {
	canSpareDrained := c.canElect(isUndrained) && c.canCommit(isUndrained)
	regionCost := c.computeRegionCost()
	return []int{
		// Without such a quorum, not even a later change could commit.
		costUnless(c.canElect(isAnswering)),
		// Commits need not wait.
		costUnless(c.view.IsPermitted(c.Configuration)),
		costUnless(c.canCommit(isWorking)),
		costUnless(c.view.IsViable(c.view.buildConfiguration(c.voters, isWorking))),
		// A failed member may return long before a snapshot ends.
		costUnless(c.canElect(func(v Voter) bool { return v.State != StateRebuilding })),
		costUnless(c.canCommit(isAnswering)),
		// Drained voters may be switched off.
		costUnless(c.canElect(isUndrained)),
		costUnless(canSpareDrained),
		costUnless(canSpareDrained) * c.countVoters(func(v Voter) bool { return v.IsDrained && !v.IsMember }),
		// No single member or zone decides elections.
		costUnless(!c.NeedsTieBreaker()),
		regionCost.criticalRegionCount, regionCost.drainedCount, regionCost.omittedCount,
		c.deviationCount,
		// Of equal sets, the present one stays.
		c.countVoters(func(v Voter) bool { return !v.IsMember }),
	}
}

func costUnless(condition bool) int {
	if condition {
		return 0
	}
	return 1
}

// canCommit reports whether the primary and the selected members satisfy the rule.
func (c candidate) canCommit(isSelected func(Voter) bool) bool {
	return c.IsSatisfied(c.selectMembers(isSelected))
}

// canElect reports whether the primary and the selected members are a quorum.
func (c candidate) canElect(isSelected func(Voter) bool) bool {
	return c.ListElectors().HasQuorum(c.selectMembers(isSelected))
}

func (c candidate) selectMembers(isSelected func(Voter) bool) func(durability.Member) bool {
	return func(member durability.Member) bool {
		return member.ID == c.Primary || slices.ContainsFunc(c.voters, func(v Voter) bool { return v.Member.ID == member.ID && isSelected(v) })
	}
}

func (c candidate) countVoters(isCounted func(Voter) bool) (count int) {
	for _, voter := range c.voters {
		if isCounted(voter) {
			count++
		}
	}
	return count
}
