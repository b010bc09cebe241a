package protocol

import (
	"errors"
	"testing"

	"example.com/cascade/internal/model/gtid"
)

func TestFindForkPoint(t *testing.T) {
	const leaderText = "1-40:1-500,48:501-600"
	for _, testCase := range []struct {
		name, own   string
		commit      gtid.Sequence
		isConfirmed bool
		// expected is 0 if the fork point is unknown.
		expected gtid.Sequence
	}{
		{"in an exact epoch", "1-40:1-500,48:501-700", 10, false, 600},
		{"at the end of a summary", "1:1-100,40:101-550", 10, false, 500},
		{"inside a summary, leader unconfirmed", "1:1-100,8:101-200", 150, false, 0},
		{"inside a summary, leader confirmed", "1:1-100,8:101-200", 150, true, 150},
		{"the whole log is committed, so it is errant", "1:1-100,8:101-200", 200, true, 0},
		{"the leader excludes a committed frame", "1:1-100,8:101-550", 520, true, 0},
	} {
		own, ownErr := gtid.ParseSet(testCase.own)
		leader, leaderErr := gtid.ParseSet(leaderText)
		if err := errors.Join(ownErr, leaderErr); err != nil {
			t.Fatal(err)
		}
		actual, isKnown := findForkPoint(own, leader, testCase.commit, testCase.isConfirmed)
		if isKnown != (testCase.expected != 0) || isKnown && actual != testCase.expected {
			t.Errorf("%s: fork_point=%d is_known=%t, expected %d", testCase.name, actual, isKnown, testCase.expected)
		}
	}
}
