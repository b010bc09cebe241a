package shard

import (
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/gtid"
)

// The tests in this file show known issues of the README, and are expected to fail.

// A mark that MayPrecede accepts counts against the start after the rollback, although the marked process never followed that.
func TestMarkOfUndoneStartDisprovesNoLaterOne(t *testing.T) {
	first := Predecessor{Incarnation: NewIncarnation(nil, 1)}
	afterRollback := Predecessor{Incarnation: NewIncarnation([]Predecessor{first}, 2)}
	isDisprovedAfter := func(undoneCount uint64) bool {
		undone := first
		for index := range undoneCount {
			undone = Predecessor{Incarnation: NewIncarnation([]Predecessor{undone}, 3+index)}
		}
		return afterRollback.MayPrecede(Mark{Incarnation: undone.Incarnation})
	}
	if isDisprovedAfter(9) {
		t.Fatal("the mark counts after undone_count=9")
	}
	isDisproved := isDisprovedAfter(10)
	knownissuetest.ExpectFailure(t, isDisproved, "is_disproved=%t after undone_count=10, expected false", isDisproved)
}

// The voter has missed a forced failover, has discarded its lost frames for the new primary, and has restarted before that primary's first frame.
func TestMarkOfLostFramesDisprovesNoLaterDisk(t *testing.T) {
	lost := gtid.GTID{Epoch: 143, Sequence: 124}
	predecessor := Predecessor{PromisedEpoch: lost.Epoch.NextGeneration() + 1, Last: gtid.GTID{Epoch: 111, Sequence: 86}}
	isCovered := predecessor.Covers(Mark{Reached: lost, Committed: lost})
	knownissuetest.ExpectFailure(t, !isCovered, "predecessor=%+v has is_covered=%t for the mark of gtid=%s, expected true", predecessor, isCovered, lost)
}
