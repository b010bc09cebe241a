package protocol

import (
	"errors"
	"testing"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/tree"
)

func TestForkSearch(t *testing.T) {
	const leaderText = "1-40:1-500,48:501-600"
	for _, testCase := range []struct {
		name, own         string
		commit, forkPoint gtid.Sequence
		maxStepCount      int
		isErrant          bool
	}{
		{"in an exact epoch", "1-40:1-500,48:501-700", 10, 600, 0, false},
		{"at the end of a summary", "1:1-100,40:101-550", 10, 500, 0, false},
		{"inside the leader's summary", "1:1-100,8:101-200", 150, 177, 6, false},
		{"inside both summaries", "1-9:1-190,10:191-200", 0, 3, 8, false},
		{"the whole log is committed", "1:1-100,8:101-200", 200, 177, 0, true},
		{"the leader excludes a committed frame", "1:1-100,8:101-550", 520, 177, 0, true},
		{"equal GTIDs", "1-40:1-500,48:501-550", 10, 540, 0, true},
	} {
		own, ownErr := gtid.ParseSet(testCase.own)
		history, leaderErr := gtid.ParseSet(leaderText)
		if err := errors.Join(ownErr, leaderErr); err != nil {
			t.Fatal(err)
		}
		var search forkSearch
		refusal, stepCount := tree.Refusal{Epoch: 48, History: history}, 0
		for search.recordConflict("leader", refusal, own.Last().Sequence, own, testCase.commit); search.IsOpen(); stepCount++ {
			if middle := search.GetMiddle(); middle <= testCase.forkPoint {
				search.RecordMatch(middle)
			} else {
				search.recordConflict("leader", refusal, middle, own, testCase.commit)
			}
		}
		if search.IsContradictory() != testCase.isErrant || !testCase.isErrant && search.High != testCase.forkPoint || stepCount > testCase.maxStepCount {
			t.Errorf("%s: search=%+v after step_count=%d, expected %+v", testCase.name, search, stepCount, testCase)
		}
	}
}
