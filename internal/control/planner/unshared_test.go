package planner

import (
	"strings"
	"testing"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
)

// newForkSide returns a shard whose primary has the fork of shard 1 at last, after the sequences 1 to 10 of epoch 1.
func newForkSide(shardID int, last gtid.GTID, isImposed bool) Shard {
	health := Health{Reachable: true}
	health.Status.Status = shard.Status{
		State: shard.StateLeading, PrimaryEpoch: last.Epoch, History: gtid.Set{}.Extend(gtid.GTID{Epoch: 1, Sequence: 10}).Extend(last),
		Ownership: split.NewOwnership(shardID, 1, []split.Fork{{Split: split.Split{Child: 1}, Last: last, IsImposed: isImposed}}),
	}
	health.Status.Durable.Election = &shard.ElectionState{}
	side := Shard{ID: shardID, Health: map[string]Health{"primary": health}}
	side.Layout.Split = &topology.SplitState{}
	return side
}

func TestUnsharedHistoryNamesTheRangeOfEachSide(t *testing.T) {
	fork, previous, earlier, deposed := gtid.GTID{Epoch: 2, Sequence: 20}, gtid.GTID{Epoch: 2, Sequence: 19}, gtid.GTID{Epoch: 2, Sequence: 18}, gtid.GTID{Epoch: 1, Sequence: 19}
	for name, test := range map[string]struct {
		source, child Shard
		expected      []string
	}{
		"same fork":             {newForkSide(0, fork, false), newForkSide(1, fork, false), nil},
		"same imposed fork":     {newForkSide(0, earlier, true), newForkSide(1, earlier, true), nil},
		"only the fork is lost": {newForkSide(0, previous, true), newForkSide(1, fork, false), nil},
		"source is behind":      {newForkSide(0, earlier, true), newForkSide(1, fork, false), []string{"only shard 1 has those after gtid=2:18 up to gtid=2:20"}},
		"child is behind":       {newForkSide(0, previous, true), newForkSide(1, earlier, true), []string{"only shard 0 has those after gtid=2:18 up to gtid=2:19"}},
		"deposed primary": {newForkSide(0, deposed, true), newForkSide(1, fork, false), []string{
			"only shard 0 has those after gtid=1:10 up to gtid=1:19", "only shard 1 has those after gtid=1:10 up to gtid=2:20",
		}},
	} {
		unshared, isKnown := SplitView{Source: test.source, Child: test.child}.FindUnsharedHistory()
		if !isKnown || (unshared == nil) != (test.expected == nil) {
			t.Fatalf("%s: unshared=%v is_known=%t, expected %q", name, unshared, isKnown, test.expected)
		}
		for _, text := range test.expected {
			if !strings.Contains(unshared.Error(), text) || strings.Count(unshared.Error(), "only shard") != len(test.expected) {
				t.Errorf("%s: unshared=%v, expected %q", name, unshared, test.expected)
			}
		}
	}
}

func TestAcceptanceCoversOnlyOneUnsharedHistory(t *testing.T) {
	view := SplitView{Source: newForkSide(0, gtid.GTID{Epoch: 2, Sequence: 15}, true), Child: newForkSide(1, gtid.GTID{Epoch: 2, Sequence: 20}, false)}
	unshared, _ := view.FindUnsharedHistory()
	view.Child.Layout = *view.AcceptUnsharedHistory(unshared).Layout
	if unshared, isKnown := view.FindUnsharedHistory(); unshared != nil || !isKnown {
		t.Errorf("unshared=%v is_known=%t after its acceptance", unshared, isKnown)
	}
	view.Source = newForkSide(0, gtid.GTID{Epoch: 2, Sequence: 12}, true)
	if unshared, _ := view.FindUnsharedHistory(); unshared == nil {
		t.Error("the acceptance covers a later loss")
	}
	view.Source.Health = nil
	if _, isKnown := view.FindUnsharedHistory(); isKnown {
		t.Error("is_known=true without a primary of the source")
	}
}
