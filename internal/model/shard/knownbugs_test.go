package shard

import (
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
)

// The tests in this file show the README's known issues, and are expected to fail.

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
