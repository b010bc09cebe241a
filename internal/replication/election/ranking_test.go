package election

import (
	"slices"
	"testing"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

func TestRankSuccessors(t *testing.T) {
	// Each case is worse than the one before.
	testCases := []struct {
		id   string
		edit func(*Successor)
	}{
		{"best", func(s *Successor) { s.Condition.StalledPercent += stalledPercentStep - 1 }},
		{"feeds_relay", func(s *Successor) { s.ChildCount = 1 }},
		{"in_failed_zone", func(s *Successor) { s.Zone = "a" }},
		{"unplanned", func(s *Successor) { s.IsPlannedSuccessor = false }},
		{"starved", func(s *Successor) { s.Condition.StalledPercent += stalledPercentStep }},
		{"outside_primary_region", func(s *Successor) { s.Region = "east" }},
		{"distant", func(s *Successor) { s.Region = "west" }},
		{"non_member", func(s *Successor) { s.IsMember = false }},
		{"previous", func(*Successor) {}},
		{"cold", func(s *Successor) { s.Condition.IsCold = true }},
		{"unhealthy", func(s *Successor) { s.Penalty = PenaltyUnhealthy }},
		{"behind", func(s *Successor) { s.IsBehind, s.Last, s.Penalty = true, 9000, PenaltyUnhealthy }},
		{"further_behind", func(s *Successor) { s.IsBehind, s.Last = true, 5000 }},
		{"failed", func(s *Successor) { s.Penalty = PenaltyFailed }},
		{"unusable", func(s *Successor) { s.Penalty = PenaltyUnusable }},
	}
	var expected []Successor
	for _, testCase := range testCases {
		successor := Successor{Peer: shard.Peer{ID: testCase.id, Zone: "b", Region: "home", IsPlannedSuccessor: true}, IsMember: true, Condition: Condition{StalledPercent: 5}}
		testCase.edit(&successor)
		expected = append(expected, successor)
	}
	actual := slices.Clone(expected)
	slices.Reverse(actual)
	Succession{Previous: shard.Peer{ID: "previous", Zone: "a", Region: "east"}, Preferred: "feeds_relay", PrimaryRegion: "home"}.RankSuccessors(actual)
	if !slices.Equal(actual, expected) {
		t.Errorf("RankSuccessors = %+v, expected %+v", actual, expected)
	}
}

func TestEqualSuccessorsRotate(t *testing.T) {
	successors := []Successor{{Peer: shard.Peer{ID: "a"}}, {Peer: shard.Peer{ID: "b"}}, {Peer: shard.Peer{ID: "c"}}}
	winCounts := map[string]int{}
	for epoch := range gtid.Epoch(90) {
		Succession{Epoch: epoch}.RankSuccessors(successors)
		winCounts[successors[0].ID]++
	}
	if min(winCounts["a"], winCounts["b"], winCounts["c"]) < 20 {
		t.Errorf("win_counts=%v, expected about 30 each", winCounts)
	}
}

func TestRacingCandidatesGetDistinctEpochs(t *testing.T) {
	for highest := range gtid.Epoch(40) {
		epochs := []gtid.Epoch{GetNextEpoch(highest, 0, 0), GetNextEpoch(highest, 0, 6), GetNextEpoch(highest, 1, 0), GetNextEpoch(highest, 5, 6), highest}
		for index, epoch := range epochs[1:] {
			if epoch >= epochs[index] {
				t.Errorf("epochs=%v, expected a falling order", epochs)
			}
		}
	}
}
