package shard

import (
	"cmp"
	"slices"

	"example.com/cascade/internal/model/gtid"
)

const (
	// MaxMarksPerNode is how many incarnations of one node keep their marks.
	MaxMarksPerNode = 8
	// maxMarkedNodeCount exceeds any shard's voters, so that only nodes that
	// stopped voting long ago lose their marks.
	maxMarkedNodeCount = 16
)

// Mark is what one process is known to have made durable (D9).
type Mark struct {
	Node        string `json:"node"`
	Incarnation string `json:"incarnation"`
	// Reached is its highest epoch, and the last sequence of that epoch that it
	// acknowledged, committed or not. After only a vote the sequence is 0.
	Reached gtid.GTID `json:"reached"`
	// Committed is the last committed transaction that it acknowledged.
	Committed gtid.GTID `json:"committed,omitzero"`
	// VerifiedCommit is the latest value for ElectionState.VerifiedCommit. Only a host mark has it (D11).
	VerifiedCommit gtid.GTID `json:"verified_commit,omitzero" cbor:"-"`
}

// Marks holds at most one mark for each process, the highest first. It must not be modified.
type Marks []Mark

// Merge returns the maximum of both for each process. Beyond the limits it drops the lowest marks.
func (m Marks) Merge(other Marks) Marks {
	merged := slices.Clone(m)
	for _, mark := range other {
		index := slices.IndexFunc(merged, func(old Mark) bool { return old.Node == mark.Node && old.Incarnation == mark.Incarnation })
		if index < 0 {
			merged = append(merged, mark)
			continue
		}
		old := &merged[index]
		old.Reached, old.Committed = gtid.Max(old.Reached, mark.Reached), gtid.Max(old.Committed, mark.Committed)
	}
	slices.SortFunc(merged, func(a, b Mark) int {
		return cmp.Or(b.Reached.Compare(a.Reached), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Incarnation, b.Incarnation))
	})
	markCounts := map[string]int{}
	return slices.DeleteFunc(merged, func(mark Mark) bool {
		if count := markCounts[mark.Node]; count == MaxMarksPerNode || count == 0 && len(markCounts) == maxMarkedNodeCount {
			return true
		}
		markCounts[mark.Node]++
		return false
	})
}

// StoredMarks is the store's copy of the marks.
type StoredMarks struct {
	// StoreID names the store to which a primary last wrote them. A rebuilt or
	// restored store has another identity, and is no mark store until then (S7).
	StoreID string `json:"store_id"`
	Marks   Marks  `json:"marks"`
}

// ConvertToMarks returns what the watermarks prove, in no particular order.
func (w Watermarks) ConvertToMarks() (marks Marks) {
	for id, watermark := range w {
		committed := gtid.GTID{Epoch: watermark.Epoch, Sequence: watermark.Sequence}
		marks = append(marks, Mark{Node: id, Incarnation: watermark.Incarnation, Reached: committed, Committed: committed})
	}
	return marks
}
