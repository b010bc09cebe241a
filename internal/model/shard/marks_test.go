package shard

import (
	"fmt"
	"slices"
	"testing"

	"example.com/cascade/internal/model/gtid"
)

func TestMergeKeepsEachProcessAtItsMaximum(t *testing.T) {
	acknowledged := Mark{Node: "a", Incarnation: "1", Reached: gtid.GTID{Epoch: 5, Sequence: 9}, Committed: gtid.GTID{Epoch: 5, Sequence: 8}}
	voted := Mark{Node: "a", Incarnation: "1", Reached: gtid.GTID{Epoch: 6}}
	successor := Mark{Node: "a", Incarnation: "2", Reached: gtid.GTID{Epoch: 7}}
	expected := Marks{successor, {Node: "a", Incarnation: "1", Reached: voted.Reached, Committed: acknowledged.Committed}}
	for _, actual := range []Marks{Marks{acknowledged}.Merge(Marks{successor, voted}), Marks{successor, voted}.Merge(Marks{acknowledged})} {
		if !slices.Equal(actual, expected) {
			t.Errorf("merged=%v, expected %v", actual, expected)
		}
	}
}

func TestRestartsOfOneNodeEvictOnlyItsLowestMarks(t *testing.T) {
	removed := Mark{Node: "removed", Reached: gtid.GTID{Epoch: 1}}
	marks := Marks{removed}
	for epoch := range gtid.Epoch(100) {
		marks = marks.Merge(Marks{{Node: "a", Incarnation: fmt.Sprint(epoch), Reached: gtid.GTID{Epoch: epoch}}})
	}
	if len(marks) != MaxMarksPerNode+1 || marks[MaxMarksPerNode-1].Reached.Epoch != 100-MaxMarksPerNode || marks[MaxMarksPerNode] != removed {
		t.Errorf("marks=%v, expected the highest %d of node=a and then %v", marks, MaxMarksPerNode, removed)
	}
}
