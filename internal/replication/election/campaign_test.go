package election

import (
	"testing"

	"example.com/cascade/internal/model/durability"
)

func TestLogIsComparedAgainWithLaterVote(t *testing.T) {
	newVote := func(id string) Ballot {
		return Ballot{Voter: Voter{Member: durability.Member{ID: id}}, IsRestarted: true}
	}
	campaign, owner := NewCampaign(0), newVote("owner")
	campaign.AddVote(owner)
	campaign.Comparison.Begin("owner")
	campaign.Comparison.Finish("owner", nil, campaign.Votes)
	if campaign.AddVote(owner); !campaign.Comparison.IsAccepted(owner) {
		t.Error("a repeated vote has invalidated the comparison")
	}
	if campaign.AddVote(newVote("late")); campaign.Comparison.IsAccepted(owner) {
		t.Error("the log is accepted without a comparison with the late vote")
	}
}

func TestPrefixMustWinWithoutSource(t *testing.T) {
	reconfigure := func(b *Ballot) { b.Log.Configuration = "later" }
	unverify := func(b *Ballot) { b.IsRestarted = true }
	for name, testCase := range map[string]struct {
		votes    Tally
		expected string
	}{
		"quorum":                {Tally{newBallot("a", 2, 9), newBallot("b", 2, 6), newBallot("c", 2, 7)}, "c"},
		"no quorum":             {Tally{newBallot("a", 2, 9), newBallot("b", 2, 6)}, ""},
		"another configuration": {Tally{newBallot("a", 2, 9, reconfigure), newBallot("b", 2, 6), newBallot("c", 2, 7)}, ""},
		"earlier epoch":         {Tally{newBallot("a", 2, 9), newBallot("b", 1, 6), newBallot("c", 1, 7)}, ""},
		"unverified source":     {Tally{newBallot("a", 2, 9, unverify), newBallot("b", 2, 6), newBallot("c", 2, 7)}, ""},
		"unverified voter":      {Tally{newBallot("a", 2, 9), newBallot("b", 2, 6), newBallot("c", 2, 7, unverify)}, ""},
	} {
		campaign := Campaign{Votes: testCase.votes}
		prefix, found := campaign.ChoosePrefix("b", "a")
		if found != (testCase.expected != "") || found && prefix.Member.ID != testCase.expected {
			t.Errorf("case=%q gives voter=%s found=%t, expected voter=%q", name, prefix.Member.ID, found, testCase.expected)
		}
	}
}
