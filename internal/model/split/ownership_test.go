package split

import (
	"encoding/json"
	"reflect"
	"testing"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
)

func newFork(source, child, firstSlot, lastSlot int, last gtid.GTID) Fork {
	return Fork{Last: last, Split: Split{
		ID: "split", Source: source, Child: child, Slots: hashslot.Ranges{{First: firstSlot, Last: lastSlot}}, ChildEpoch: last.Epoch.ComputeForkEpoch(0),
	}}
}

// Shard 0 has the children 1 and 2, and shard 2 the child 3.
var testForks = []Fork{
	newFork(0, 1, 0, 99, gtid.GTID{Epoch: 5, Sequence: 10}),
	newFork(0, 2, 100, 299, gtid.GTID{Epoch: 5, Sequence: 20}),
	newFork(2, 3, 200, 299, gtid.GTID{Epoch: gtid.Epoch(5).ComputeForkEpoch(7), Sequence: 30}),
}

func TestOwnershipExcludesSlotsOfOtherShards(t *testing.T) {
	for shard, expected := range map[int]string{0: "300-16383", 1: "0-99", 2: "100-199", 3: "200-299"} {
		encoded, _ := json.Marshal(NewOwnership(shard, 1, testForks))
		var ownership *Ownership
		if err := json.Unmarshal(encoded, &ownership); err != nil || !reflect.DeepEqual(ownership, NewOwnership(shard, 1, testForks)) {
			t.Fatalf("decode ownership=%s: error=%v", encoded, err)
		}
		if actual := hashslot.CollectRanges(func(slot int) bool { return !ownership.Excludes(slot) }).String(); actual != expected {
			t.Errorf("shard=%d has slots=%s; expected %s", shard, actual, expected)
		}
	}
}

func TestTokenOfAncestorEndsAtItsFork(t *testing.T) {
	grandchild := NewOwnership(3, 1, testForks)
	for token, expected := range map[gtid.Token]gtid.GTID{
		{Shard: 0, GTID: gtid.GTID{Epoch: 5, Sequence: 15}}:                       {Epoch: 5, Sequence: 15},
		{Shard: 0, GTID: gtid.GTID{Epoch: 9, Sequence: 25}}:                       testForks[1].Last,
		{Shard: 2, GTID: gtid.GTID{Epoch: testForks[2].Last.Epoch, Sequence: 99}}: testForks[2].Last,
		{Shard: 1, GTID: gtid.GTID{Epoch: 5, Sequence: 5}}:                        {},
	} {
		if actual, _ := grandchild.TranslateToken(token); actual != expected {
			t.Errorf("token=%s becomes gtid=%s; expected %s", token, actual, expected)
		}
	}
}

func TestTokenOfAnotherClusterIsNotTakenForTheFork(t *testing.T) {
	foreign := gtid.Token{GTID: gtid.GTID{Epoch: testForks[1].Last.Epoch + 1<<31, Sequence: 15}}
	if actual, _ := NewOwnership(3, 1, testForks).TranslateToken(foreign); actual != foreign.GTID {
		t.Errorf("token=%s becomes gtid=%s; expected it unchanged, which no history of this cluster contains", foreign, actual)
	}
}

func TestInvalidSplitIsRefused(t *testing.T) {
	for name, change := range map[string]func(*Split){
		"no id":          func(s *Split) { s.ID = "" },
		"lower child":    func(s *Split) { s.Source = s.Child },
		"ordinary epoch": func(s *Split) { s.ChildEpoch = s.ChildEpoch.NextGeneration() },
		"no slots":       func(s *Split) { s.Slots = nil },
		"slot too high":  func(s *Split) { s.Slots = hashslot.Ranges{{First: 0, Last: hashslot.Count}} },
		"many ranges":    func(s *Split) { s.Slots = hashslot.CollectRanges(func(slot int) bool { return slot%2 == 0 }) },
	} {
		fork := testForks[0]
		change(&fork.Split)
		encoded, _ := json.Marshal(Ownership{Forks: []Fork{fork}})
		if fork.Validate() == nil || json.Unmarshal(encoded, new(Ownership)) == nil {
			t.Errorf("%s: the split is accepted", name)
		}
	}
}
