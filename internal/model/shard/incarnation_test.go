package shard

import "testing"

func TestMayPrecede(t *testing.T) {
	start := func(random uint64, predecessors ...Predecessor) Predecessor {
		return Predecessor{Incarnation: NewIncarnation(predecessors, random)}
	}
	first, oldRelease := start(1), Predecessor{Incarnation: "0123456789abcdef"}
	second := start(2, first)
	testCases := []struct {
		name                string
		predecessor, marked Predecessor
		expected            bool
	}{
		{"next start", first, second, true},
		{"later start that has dropped it", first, start(3, second), true},
		{"start after a downgrade and an upgrade", second, start(3, first, second, oldRelease), true},
		{"start of an old release", second, oldRelease, true},
		{"start after an old release", oldRelease, start(3, oldRelease), true},
		{"start after a restore", Predecessor{Incarnation: RestoredPrefix + "A"}, first, true},
		{"earlier start", second, first, false},
		{"other start from the same copy of the disk", second, start(3, first), false},
		{"two starts that a rollback has undone", second, start(4, start(3, first)), false},
		{"start of a release without ancestry", second, Predecessor{Incarnation: "0000000000000009-0001-3"}, true},
		{"later start on another disk", first, start(4, start(3)), false},
	}
	for _, testCase := range testCases {
		if actual := testCase.predecessor.MayPrecede(Mark{Incarnation: testCase.marked.Incarnation}); actual != testCase.expected {
			t.Errorf("%s: MayPrecede = %t, expected %t", testCase.name, actual, testCase.expected)
		}
	}
}
