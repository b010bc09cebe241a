package election

import (
	"slices"

	"example.com/cascade/internal/model/gtid"
)

// Comparison checks a restarted voter's log against the other votes before it
// may be chosen, since no primary has verified it (F3).
type Comparison struct {
	// Excluded lists the voters whose logs may be errant. They do not count, but may follow.
	Excluded []string
	// pending is the voter whose report is awaited, and consistent the last one without conflicts.
	pending, consistent string
}

// ListTrusted returns the votes that are not excluded.
func (c *Comparison) ListTrusted(votes Tally) Tally {
	return votes.Filter(func(vote Ballot) bool { return !slices.Contains(c.Excluded, vote.Member.ID) })
}

// IsAccepted reports whether vote's log may be chosen.
func (c *Comparison) IsAccepted(vote Ballot) bool {
	return !vote.IsRestarted || c.consistent == vote.Member.ID
}

// Begin reports whether owner has yet to be asked to compare its log.
func (c *Comparison) Begin(owner string) bool {
	isNew := c.pending != owner
	c.pending = owner
	return isNew
}

// Retry makes the next Begin ask again.
func (c *Comparison) Retry() { c.pending = "" }

// Finish takes the voters whose logs conflict with owner's, or owner itself if
// it cannot read its log. It excludes, and returns, the voters that are in doubt.
// That is always safe, since the remaining votes must win by themselves.
func (c *Comparison) Finish(owner string, conflicts []string, votes Tally) (excluded []string) {
	switch {
	case owner != c.pending:
		return nil
	case len(conflicts) == 0:
		c.consistent = owner
		return nil
	case slices.Contains(conflicts, owner):
		excluded = []string{owner}
	default:
		excluded = c.listDivergentVoters(owner, conflicts, votes)
	}
	c.Excluded, c.pending = append(c.Excluded, excluded...), ""
	return excluded
}

// listDivergentVoters returns the side of a conflict that is probably errant, or both.
func (c *Comparison) listDivergentVoters(owner string, conflicts []string, votes Tally) []string {
	var ownerLog gtid.Set
	var conflictEnd gtid.Sequence
	var conflictEpoch gtid.Epoch
	hasVerifiedConflict := false
	for _, vote := range votes {
		switch {
		case vote.Member.ID == owner:
			ownerLog = vote.Log.History
		case slices.Contains(conflicts, vote.Member.ID):
			hasVerifiedConflict = hasVerifiedConflict || !vote.IsRestarted
			last := vote.Log.History.Last()
			conflictEnd, conflictEpoch = max(conflictEnd, last.Sequence), max(conflictEpoch, last.Epoch)
		}
	}
	// Logs that agree with the owner's beyond the conflict decide it, unless they
	// are outnumbered: an unpublished epoch may have copied errant frames to them.
	matchingVotes := c.ListTrusted(votes).Filter(func(vote Ballot) bool {
		id := vote.Member.ID
		return id != owner && !slices.Contains(conflicts, id) && ownerLog.CommonPrefix(vote.Log.History) >= conflictEnd
	})
	isVerified := func(vote Ballot) bool { return !vote.IsRestarted || vote.Log.History.Last().Epoch > conflictEpoch } // By a primary, or by a later election.
	switch {
	case hasVerifiedConflict && !slices.ContainsFunc(matchingVotes, isVerified):
		return []string{owner}
	case len(matchingVotes) > 0 && len(matchingVotes)+1 >= len(conflicts):
		return conflicts
	case len(conflicts) == 1:
		return []string{owner, conflicts[0]}
	}
	return []string{owner}
}
