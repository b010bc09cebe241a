package lineage

import (
	"testing"

	"example.com/cascade/internal/model/gtid"
)

// The start times in the store identities order the conflicting histories against their epochs.
var (
	ownHistory     = HistoryID{gtid.Epoch(0).NextGeneration() + 500, "bb-20"}
	earlierHistory = HistoryID{ownHistory.OriginEpoch + 100, "cc-10"}
	laterHistory   = HistoryID{ownHistory.OriginEpoch - 100, "aa-30"}
	nextHistory    = HistoryID{ownHistory.OriginEpoch.NextGeneration() + 7, "aa-10"}
)

func TestHistoriesAreOrderedByGenerationAndThenByStart(t *testing.T) {
	for _, testCase := range []struct {
		local, remote HistoryID
		expectedOrder Order
		isReplaced    bool
	}{
		{ownHistory, ownHistory, Same, false},
		{ownHistory, nextHistory, Older, true},
		{nextHistory, ownHistory, Newer, false},
		{ownHistory, HistoryID{}, Newer, false},
		{ownHistory, earlierHistory, Conflicting, false},
		{ownHistory, laterHistory, Conflicting, true},
		{HistoryID{1, "aa-10"}, HistoryID{2, "bb-20"}, Conflicting, false},
	} {
		order, isReplaced := Compare(testCase.local, testCase.remote), testCase.remote.Replaces(testCase.local)
		if order != testCase.expectedOrder || isReplaced != testCase.isReplaced {
			t.Errorf("order=%d and is_replaced=%t; expected %+v", order, isReplaced, testCase)
		}
	}
}
