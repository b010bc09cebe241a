package election

import (
	"slices"
	"testing"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
)

func newMember(id string) durability.Member {
	return durability.Member{ID: id, Incarnation: "1", Zone: id}
}

func newMembership(ids ...string) durability.Membership {
	configuration := durability.Configuration{Primary: ids[0], Rule: durability.Majority, IsPrimaryOptional: true}
	for _, id := range ids {
		configuration.AckSet = append(configuration.AckSet, newMember(id))
	}
	return durability.Membership{Current: configuration}
}

// newBallot has a log of epoch 1 up to sequence 5, and then of epoch up to sequence.
func newBallot(id string, epoch gtid.Epoch, sequence gtid.Sequence, edits ...func(*Ballot)) Ballot {
	history := gtid.Set{}.Extend(gtid.GTID{Epoch: 1, Sequence: 5}).Extend(gtid.GTID{Epoch: epoch, Sequence: sequence})
	ballot := Ballot{Voter: Voter{Member: newMember(id)}, Log: gtid.Checkpoint{History: history}, Membership: newMembership("a", "b", "c")}
	for _, edit := range edits {
		edit(&ballot)
	}
	return ballot
}

func restartVoter(b *Ballot) { b.Member.Incarnation, b.IsRestarted = "2", true }

func TestFindWinningLog(t *testing.T) {
	inherit := func(b *Ballot) { b.Inherited = []string{"1"} }
	grow := func(b *Ballot) { b.Membership = b.Membership.Change(1, newMembership("a", "b", "c", "d", "e").Current) }
	testCases := []struct {
		name     string
		votes    Tally
		expected string
	}{
		{"no quorum", Tally{newBallot("b", 1, 9)}, ""},
		{"later epoch beats longer log", Tally{newBallot("b", 1, 90), newBallot("c", 2, 6)}, "c"},
		{"new incarnation", Tally{newBallot("b", 1, 9), newBallot("c", 1, 10, restartVoter)}, ""},
		{"inherited incarnation", Tally{newBallot("b", 1, 9), newBallot("c", 1, 10, restartVoter, inherit)}, "c"},
		{"log of a voter that counts nowhere", Tally{newBallot("a", 1, 8), newBallot("b", 1, 9), newBallot("d", 1, 90)}, "b"},
		{"membership of the most advanced log", Tally{newBallot("b", 1, 9), newBallot("c", 1, 10, grow)}, ""},
		{"its new member", Tally{newBallot("b", 1, 9), newBallot("c", 1, 10, grow), newBallot("d", 1, 6)}, "c"},
	}
	for _, testCase := range testCases {
		if best, isWon := testCase.votes.FindWinningLog(); best.Member.ID != testCase.expected || isWon != (testCase.expected != "") {
			t.Errorf("%s: log of voter=%q is_won=%t, expected voter=%q", testCase.name, best.Member.ID, isWon, testCase.expected)
		}
	}
}

func TestComparisonExcludesTheSideInDoubt(t *testing.T) {
	owner, other := newBallot("owner", 1, 90, restartVoter), newBallot("other", 1, 9, restartVoter)
	testCases := []struct {
		name                string
		votes               Tally
		conflicts, expected []string
	}{
		{"no conflict", Tally{owner, other}, nil, nil},
		{"unreadable log", Tally{owner, other}, []string{"owner"}, []string{"owner"}},
		{"verified log", Tally{owner, newBallot("other", 1, 9)}, []string{"other"}, []string{"owner"}},
		{"verified logs on both sides", Tally{owner, newBallot("other", 1, 9), newBallot("third", 1, 20)}, []string{"other"}, []string{"other"}},
		{"lone pair", Tally{owner, other}, []string{"other"}, []string{"owner", "other"}},
		{"two against one", Tally{owner, other, newBallot("third", 1, 20, restartVoter)}, []string{"other"}, []string{"other"}},
	}
	for _, testCase := range testCases {
		var comparison Comparison
		if comparison.IsAccepted(owner) || !comparison.Begin("owner") || comparison.Begin("owner") {
			t.Fatal("expected one query before a restarted voter's log is accepted")
		}
		excluded := comparison.Finish("owner", testCase.conflicts, testCase.votes)
		if !slices.Equal(excluded, testCase.expected) || comparison.IsAccepted(owner) != (testCase.conflicts == nil) {
			t.Errorf("%s: excluded=%v is_accepted=%t, expected excluded=%v", testCase.name, excluded, comparison.IsAccepted(owner), testCase.expected)
		}
	}
}
