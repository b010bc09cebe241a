package incarnation

import (
	"fmt"
	"testing"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

func newMark(incarnation string, epoch gtid.Epoch, sequence gtid.Sequence) shard.Mark {
	return shard.Mark{Node: "a", Incarnation: incarnation, Reached: gtid.GTID{Epoch: epoch, Sequence: sequence}}
}

func TestCountRolledBack(t *testing.T) {
	self := durability.Member{ID: "a", Incarnation: "third"}
	predecessors := []shard.Predecessor{
		{Incarnation: "first", PromisedEpoch: 5, Last: gtid.GTID{Epoch: 5, Sequence: 50}},
		{Incarnation: "second", PromisedEpoch: 7, Last: gtid.GTID{Epoch: 6, Sequence: 60}},
	}
	committed, otherNode := newMark("second", 6, 70), newMark("first", 9, 0)
	committed.Committed, otherNode.Node = committed.Reached, "b"
	testCases := []struct {
		name     string
		mark     shard.Mark
		expected int
	}{
		{"last acknowledgement", newMark("first", 5, 50), 0},
		{"lost acknowledgement", newMark("first", 5, 51), 1},
		{"last vote", newMark("second", 7, 0), 0},
		{"lost vote", newMark("second", 8, 0), 2},
		{"discarded acknowledgement", newMark("second", 6, 70), 0},
		{"lost committed acknowledgement", committed, 2},
		{"present process", newMark("third", 9, 90), 0},
		{"unknown earlier process", newMark("unknown", 4, 40), 0},
		{"unknown later process", newMark("unknown", 6, 55), 1},
		{"other node", otherNode, 0},
	}
	for _, testCase := range testCases {
		if actual := countRolledBack(self, predecessors, shard.Marks{testCase.mark}); actual != testCase.expected {
			t.Errorf("%s: countRolledBack = %d, expected %d", testCase.name, actual, testCase.expected)
		}
	}
}

func TestDroppedMarksCountAsUnknown(t *testing.T) {
	predecessors := []shard.Predecessor{{Incarnation: "oldest", PromisedEpoch: 1}}
	marks := shard.Marks{newMark("oldest", 2, 0)}
	for epoch := gtid.Epoch(10); epoch < 10+shard.MaxMarksPerNode; epoch++ {
		predecessors = append(predecessors, shard.Predecessor{Incarnation: fmt.Sprint(epoch), PromisedEpoch: epoch})
		marks = marks.Merge(shard.Marks{newMark(fmt.Sprint(epoch), epoch, 0)})
	}
	if actual := countRolledBack(newMember("a"), predecessors, marks); actual != 1 {
		t.Errorf("countRolledBack = %d, expected 1", actual)
	}
}

func TestMarkOfReplacedDiskDisprovesNoLaterVoter(t *testing.T) {
	lost := gtid.GTID{Epoch: 15, Sequence: 900}
	marks := shard.Marks{{Node: "a", Incarnation: "lost", Reached: lost, Committed: lost}}
	for endEpoch, expected := range map[gtid.Epoch]int{15: 1, 23: 0} {
		predecessors := []shard.Predecessor{{Incarnation: "empty", EndEpoch: endEpoch, PromisedEpoch: 23}}
		if actual := countRolledBack(newMember("a"), predecessors, marks); actual != expected {
			t.Errorf("countRolledBack with end_epoch=%d = %d, expected %d", endEpoch, actual, expected)
		}
	}
}

func TestCrashLoopKeepsTheMember(t *testing.T) {
	var predecessors []shard.Predecessor
	for index := range 100 {
		predecessors = addPredecessor(shard.ElectionState{Predecessors: predecessors}, shard.Predecessor{Incarnation: fmt.Sprint(index)}, []durability.Member{newMember("a")})
	}
	if len(predecessors) != maxUnnamedCount+1 || predecessors[0].Incarnation != "1" || predecessors[maxUnnamedCount].Incarnation != "99" {
		t.Errorf("predecessors=%v, expected incarnation=1 and then the newest", predecessors)
	}
}

func TestAnswersisComplete(t *testing.T) {
	peers := []shard.Peer{{ID: "a"}, {ID: "b"}, {ID: "c"}, {ID: "reader", Region: "distant"}}
	testCases := []struct {
		name             string
		answered         []string
		hasStoreAnswered bool
		expectedWait     time.Duration
	}{
		{"everyone", []string{"b", "c", "reader"}, true, 0},
		{"all but a member", []string{"b", "reader"}, true, shortAnswerTimeout},
		{"all but the store", []string{"b", "c", "reader"}, false, storeAnswerTimeout},
		{"all but a region", []string{"b", "c"}, true, answerTimeout},
		{"only the store", nil, true, answerTimeout},
		{"only the members", []string{"b", "c"}, false, answerTimeout},
		{"only the other region", []string{"reader"}, false, answerTimeout},
		{"only some members", []string{"b"}, false, time.Minute},
	}
	for _, testCase := range testCases {
		query := answers{self: peers[0], hasStoreAnswered: testCase.hasStoreAnswered}
		for _, id := range testCase.answered {
			query.recordAnswer(id)
		}
		var wait time.Duration
		for wait < time.Minute && !query.isComplete(wait, peers, []durability.Member{newMember("a"), newMember("b"), newMember("c")}) {
			wait += 100 * time.Millisecond
		}
		if wait != testCase.expectedWait {
			t.Errorf("%s: wait=%s, expected %s", testCase.name, wait, testCase.expectedWait)
		}
	}
}

func newMember(id string) durability.Member { return durability.Member{ID: id, Incarnation: "1"} }
