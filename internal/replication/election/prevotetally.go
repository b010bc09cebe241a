package election

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
)

// PreVotes collects the voters that suspect the leader (F7). Nobody raises a
// promise until they could win, so a voter with a bad link disturbs nothing.
type PreVotes struct {
	ballots   Tally
	expiresAt map[string]time.Duration
	// winnableAt is since when the ballots would win, if isWinnable.
	winnableAt time.Duration
	isWinnable bool
}

// Add counts ballot until expiresAt.
func (p *PreVotes) Add(ballot Ballot, expiresAt time.Duration) {
	if p.expiresAt == nil {
		p.expiresAt = map[string]time.Duration{}
	}
	p.ballots.Add(ballot)
	p.expiresAt[ballot.Member.ID] = expiresAt
}

// Retract forgets the ballot of node id.
func (p *PreVotes) Retract(id string) {
	p.ballots.Remove(id)
	if _, isWon := p.ballots.FindWinningLog(); !isWon {
		p.isWinnable = false
	}
}

// Expire forgets the ballots that were not repeated in time.
func (p *PreVotes) Expire(now time.Duration) {
	for _, ballot := range p.ballots.Filter(func(ballot Ballot) bool { return now > p.expiresAt[ballot.Member.ID] }) {
		p.Retract(ballot.Member.ID)
	}
}

// ListBallots returns the ballots that count. The result must not be modified.
func (p *PreVotes) ListBallots() Tally { return p.ballots }

// FindWinningLog is that of Tally. It also returns since when it has found one.
func (p *PreVotes) FindWinningLog(now time.Duration) (best Ballot, winnableAt time.Duration, isWon bool) {
	if !p.isWinnable {
		p.winnableAt = now
	}
	best, p.isWinnable = p.ballots.FindWinningLog()
	return best, p.winnableAt, p.isWinnable
}

// HasMember reports whether the log of some pre-vote names an incarnation of node id.
func (p *PreVotes) HasMember(id string) bool {
	return slices.ContainsFunc(p.ballots, func(ballot Ballot) bool {
		return slices.Contains(durability.ListIDs(ballot.Membership.ListMembers()), id)
	})
}
