package lineage

import (
	"testing"

	"example.com/cascade/internal/model/gtid"
)

// The start times in the store identities order the conflicting histories against their epochs.
var (
	ownHistory     = newHistory(1, 500, "bb-20")
	earlierHistory = newHistory(1, 600, "cc-10")
	laterHistory   = newHistory(1, 400, "aa-30")
	nextHistory    = newHistory(2, 7, "aa-10", ownHistory)
)

func newHistory(generation, offset gtid.Epoch, storeID string, replaced ...HistoryID) HistoryID {
	history := HistoryID{OriginEpoch: generation*gtid.Epoch(0).NextGeneration() + offset, StoreID: storeID}
	for _, other := range replaced {
		history.ReplacedEpochs = append(history.ReplacedEpochs, other.OriginEpoch)
	}
	return history
}

func TestHistoriesAreOrderedByDescentAndThenByStart(t *testing.T) {
	for name, testCase := range map[string]struct {
		local, remote HistoryID
		expectedOrder Order
		isReplaced    bool
	}{
		"same":                                  {ownHistory, ownHistory, Same, false},
		"descendant with a slow clock":          {ownHistory, nextHistory, Older, true},
		"ancestor with a fast clock":            {nextHistory, ownHistory, Newer, false},
		"no history":                            {ownHistory, HistoryID{}, Newer, false},
		"earlier sibling":                       {ownHistory, earlierHistory, Conflicting, false},
		"later sibling":                         {ownHistory, laterHistory, Conflicting, true},
		"bootstraps":                            {newHistory(0, 1, "aa-10"), newHistory(0, 2, "bb-20"), Conflicting, false},
		"bootstrap with a fast clock":           {newHistory(0, 1, "aa-99"), ownHistory, Older, true},
		"fork with a fast clock":                {HistoryID{OriginEpoch: gtid.Epoch(1).ComputeForkEpoch(3), StoreID: "aa-99"}, nextHistory, Older, true},
		"earlier in a later region's name":      {newHistory(1, 1, "aa-@east@20"), newHistory(1, 2, "bb-@west@10"), Conflicting, false},
		"later in an earlier region's name":     {newHistory(1, 2, "bb-@us-west-2@10"), newHistory(1, 1, "aa-@east@20"), Conflicting, true},
		"earlier standby":                       {ownHistory, newHistory(1, 2, "bb-@east@10"), Conflicting, false},
		"descendant of an earlier sibling":      {ownHistory, newHistory(2, 7, "cc-15", earlierHistory), Conflicting, false},
		"descendant of a later sibling":         {ownHistory, newHistory(2, 7, "aa-40", laterHistory), Conflicting, true},
		"later generation of release 0.5.0":     {ownHistory, newHistory(2, 7, "aa-40"), Older, true},
		"earlier start of release 0.5.0":        {ownHistory, newHistory(2, 7, "cc-15"), Conflicting, false},
		"later sibling with a lower generation": {newHistory(2, 7, "cc-15"), ownHistory, Conflicting, true},
	} {
		order, isReplaced := Compare(testCase.local, testCase.remote), testCase.remote.Replaces(testCase.local)
		if order != testCase.expectedOrder || isReplaced != testCase.isReplaced {
			t.Errorf("%s: order=%d and is_replaced=%t; expected %+v", name, order, isReplaced, testCase)
		}
	}
}
