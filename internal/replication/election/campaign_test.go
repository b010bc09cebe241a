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
