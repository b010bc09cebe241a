package election

import (
	"slices"
	"time"

	"example.com/cascade/internal/base/pacing"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/frame"
)

// unverifiedVoteWait is the wait for more votes when only those of restarted voters win (F3).
const unverifiedVoteWait = 200 * time.Millisecond

// Verdict says what a candidate's votes allow.
type Verdict uint8

// The verdicts.
const (
	VerdictLacksVotes      Verdict = iota
	VerdictAwaitsVerified          // the votes win, but more may make a restarted voter's log unnecessary
	VerdictNeedsComparison         // the winning log must first be compared with the others
	VerdictWon
)

// Campaign takes a candidate from its request to the choice of a log (F1, F4, F3). It exists only while its epoch is the promised one.
type Campaign struct {
	Request VoteRequest
	// TimeoutNow is the primary's request that started the campaign, if any.
	TimeoutNow *TimeoutNow
	// Frames holds those of each vote.
	Frames     map[string][]frame.Frame
	Votes      Tally
	Comparison Comparison
	preVoters  []string
	resend     pacing.Pacer
	// lackedVotesAt is the last time that the votes did not win.
	lackedVotesAt time.Duration
	// progress was last seen to change at progressAt.
	progress   int
	progressAt time.Duration
}

// NewCampaign returns a campaign without votes.
func NewCampaign(now time.Duration) Campaign {
	return Campaign{Frames: map[string][]frame.Frame{}, lackedVotesAt: now, progressAt: now}
}

// AddVote counts vote. That of a new voter invalidates the comparisons so far, which its log may contradict.
func (c *Campaign) AddVote(vote Ballot) {
	if _, isRepeated := c.Votes.Find(vote.Member.ID); !isRepeated {
		c.Comparison.pending, c.Comparison.consistent = "", ""
	}
	c.Votes.Add(vote)
}

// MeasureStall returns the time since the last vote, or since copiedCount last changed.
func (c *Campaign) MeasureStall(now time.Duration, copiedCount int) time.Duration {
	if progress := len(c.Votes) + copiedCount; progress != c.progress {
		c.progress, c.progressAt = progress, now
	}
	return now - c.progressAt
}

// ResetStall keeps a deliberate wait until now from counting in MeasureStall.
func (c *Campaign) ResetStall(now time.Duration) { c.progressAt = now }

// ChooseLog returns the log to lead with. isViable says whether the voters could satisfy
// the rule, and isComplete whether every member has voted.
func (c *Campaign) ChooseLog(now time.Duration, candidate durability.Member, isViable, isComplete bool) (Ballot, Verdict) {
	trusted := c.Comparison.ListTrusted(c.Votes)
	best, isWon := trusted.FindWinningLog()
	if !isWon || !c.Votes.Includes(candidate) || !isViable {
		c.lackedVotesAt = now
		return Ballot{}, VerdictLacksVotes
	}
	// No primary has verified the log of a restarted voter, so it is used only if the others do not suffice.
	if verified, found := trusted.Filter(hasVerifiedLog).FindWinningLog(); found {
		return verified, VerdictWon
	}
	if !isComplete && now < c.lackedVotesAt+unverifiedVoteWait {
		c.ResetStall(now)
		return Ballot{}, VerdictAwaitsVerified
	}
	if !c.Comparison.IsAccepted(best) {
		return best, VerdictNeedsComparison
	}
	return best, VerdictWon
}

func hasVerifiedLog(vote Ballot) bool { return !vote.IsRestarted }

// ChoosePrefix returns a log that wins without the vote of source, if that is a prefix of source's under the same configuration,
// and no log concerned is unverified. Any log between the two is then one that candidate might have had when it voted (F5).
func (c *Campaign) ChoosePrefix(candidate, source string) (Ballot, bool) {
	votes := c.Comparison.ListTrusted(c.Votes).Filter(hasVerifiedLog)
	_, hasOwnVote := votes.Find(candidate)
	longest, hasSourceVote := votes.Find(source)
	votes.Remove(source)
	prefix, isWon := votes.FindWinningLog()
	last := prefix.Log.History.Last()
	return prefix, hasOwnVote && hasSourceVote && isWon && prefix.Log.Configuration == longest.Log.Configuration &&
		last.Epoch == longest.Log.History.Last().Epoch && longest.Log.History.Contains(last)
}

// ListVoters returns known and the nodes that the votes' logs name, each once.
func (c *Campaign) ListVoters(known []string) []string {
	ids := slices.Clone(known)
	for _, vote := range c.Votes {
		ids = append(ids, durability.ListIDs(vote.Membership.ListMembers())...)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
