package planner

import (
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
)

func listRegionIDs(s Shard, regions ...string) (ids []string) {
	for _, region := range regions {
		ids = append(ids, listIDs(s.selectInRegion(region, func(topology.NodeSpec) bool { return true }))...)
	}
	return ids
}

func loseRegions(s Shard, regions ...string) Shard {
	return setCondition(s, Down, listRegionIDs(s, regions...)...)
}

func changeRegion(s Shard, region string, change func(*Health)) Shard {
	for _, id := range listRegionIDs(s, region) {
		s = changeHealth(s, id, change)
	}
	return s
}

func TestForkNeedsCopyInEachRegion(t *testing.T) {
	cutOff := func(view *SplitView, regions ...string) {
		view.Source, view.Child = loseRegions(view.Source, regions...), loseRegions(view.Child, regions...)
	}
	for name, test := range map[string]struct {
		change          func(*SplitView)
		expectedPending string
	}{
		"only the source is current there": {func(view *SplitView) { view.Child = loseRegions(view.Child, "east") }, "region=east"},
		"cut off after the copy":           {func(view *SplitView) { cutOff(view, "east") }, ""},
		"cut off before the copy": {func(view *SplitView) {
			view.Child = changeRegion(view.Child, "east", func(health *Health) { health.Status.CurrentAt = time.Time{} })
			cutOff(view, "east")
		}, "region=east"},
		"the source's nodes have been down since before the split": {func(view *SplitView) {
			view.Source = changeRegion(loseRegions(view.Source, "east"), "east", func(health *Health) { health.Status.RoutedSplits = nil })
		}, "have not learned of the split"},
		"max_region_lag without another region": {func(view *SplitView) {
			view.Source.Layout.MaxRegionLag, view.Child.Layout.MaxRegionLag = time.Second, time.Second
			cutOff(view, "east", "west")
		}, "max_region_lag"},
	} {
		view := newReadySplit(t).withPhase(topology.SplitForking)
		test.change(&view)
		if action := view.Advance(); action.IsFork != (test.expectedPending == "") || !strings.Contains(action.Pending, test.expectedPending) {
			t.Errorf("case=%q: action=%+v, expected pending=%q", name, action, test.expectedPending)
		}
	}
}

func TestSourceKeepsItsCopyUntilEachRegionHasTheChild(t *testing.T) {
	view := newReadySplit(t).withPhase(topology.SplitForked)
	state, layout := view.Child.Layout.Split, view.Child.Layout
	view.Child.Record.Primary, view.Child.Record.PrimaryEpoch = layout.PreferredPrimary, state.ChildEpoch
	view.Child = settle(view.Child)
	for id := range view.Child.Health {
		view.Child = changeHealth(view.Child, id, func(health *Health) { health.Status.SplitPhase = split.PhaseActive })
	}
	healthy := view
	view.Source, view.Child = loseRegions(view.Source, "east"), loseRegions(view.Child, "east")
	action := view.Advance()
	if action.Layout == nil || action.Layout.Split.Phase != topology.SplitDone || action.Layout.Source == nil {
		t.Fatalf("action=%+v; expected the end of the split, with the source kept", action)
	}
	view.Child.Layout, healthy.Child.Layout = *action.Layout, *action.Layout
	if status, isListed := view.Describe(); view.Advance().Layout != nil || !isListed || !strings.Contains(status.Detail, "region=east") {
		t.Errorf("status=%+v; expected a wait for region=east", status)
	}
	if action := healthy.Advance(); action.Layout == nil || action.Layout.Source != nil {
		t.Errorf("action=%+v; expected the child to be detached once east has returned", action)
	}
}

func TestRecoveryWithoutStoreUndoesNoFork(t *testing.T) {
	const imposed, canceled, refused = "imposed", "canceled", "refused"
	emptyEast := func(view *SplitView) {
		view.Child = changeRegion(loseRegions(view.Child, "west"), "east", func(health *Health) { health.Status.History = gtid.Set{} })
	}
	changeSurvivors := func(view *SplitView, change func(*Health)) { view.Source = changeRegion(view.Source, "east", change) }
	for name, test := range map[string]struct {
		change   func(*SplitView)
		expected string
	}{
		"the child has a copy":        {func(*SplitView) {}, imposed},
		"the child is down":           {func(view *SplitView) { view.Child = loseRegions(view.Child, "east", "west") }, refused},
		"one region never had a copy": {emptyEast, canceled},
		"a node that is down may have a copy": {func(view *SplitView) {
			emptyEast(view)
			view.Child = setCondition(view.Child, Down, listRegionIDs(view.Child, "east")[0])
		}, refused},
		"its empty nodes have never read the store": {func(view *SplitView) {
			emptyEast(view)
			view.Child = changeRegion(view.Child, "east", func(health *Health) { health.Status.State = shard.StateStarting })
		}, canceled},
		"a second lost region may have imposed the fork": {func(view *SplitView) {
			emptyEast(view)
			view.Source = loseRegions(view.Source, "west")
		}, refused},
		"one node of the second lost region has returned": {func(view *SplitView) {
			emptyEast(view)
			returned := listRegionIDs(view.Source, "west")[0]
			health := view.Source.Health[returned]
			view.Source = loseRegions(view.Source, "west")
			view.Source.Health[returned] = health
		}, refused},
		"the routes show the fork": {func(view *SplitView) {
			emptyEast(view)
			changeSurvivors(view, func(health *Health) { health.Status.RoutedSplits[0].HasForked = true })
		}, refused},
		"the log has the abort": {func(view *SplitView) {
			changeSurvivors(view, func(health *Health) { health.Status.Ownership = split.NewOwnership(0, 1, nil) })
		}, canceled},
		"routes of release 0.5.0": {func(view *SplitView) {
			changeSurvivors(view, func(health *Health) { health.Status.RoutedSplits = nil })
		}, refused},
	} {
		view := newReadySplit(t)
		routes := topology.NewRoutes(1)
		*routes.AddShard(1) = topology.ShardRoute{Nodes: view.Child.Layout.ListNodes(), Source: view.Child.Layout.Source}
		view.Source = changeRegion(view.Source, "west", func(health *Health) { health.Status.RoutedSplits = nil })
		changeSurvivors(&view, func(health *Health) {
			health.Status.SplitChildren, health.Status.RoutedSplits = []int{1}, routes.ListSplits(0)
		})
		view.Source, view.Child = loseRegions(view.Source, "home"), loseRegions(view.Child, "home")
		view.Source.Record, view.Child.Record, view.Child.Layout.Split, view.Child.Layout.Source = shard.Record{}, shard.Record{}, nil, nil
		test.change(&view)

		forks, request := NewForkView([]Shard{view.Source, view.Child}, 1).ImposeLostSplits(), adminapi.Request{ConfirmStopped: []string{"home", "east", "west"}}
		_, err := forks.DescribeSplitsOf(view.Source, request)
		actual := canceled
		if err != nil {
			actual = refused
		} else if known := forks.ListForksOf(0); len(known) == 1 && known[0].Slots.String() == "100-199" && !forks.LacksSlots(1, request) {
			actual = imposed
		}
		if actual != test.expected {
			t.Errorf("case=%q: the split is %s with error=%v, expected %s", name, actual, err, test.expected)
		}
		request.AllowUnshared = true
		if lines, err := forks.DescribeSplitsOf(view.Source, request); err != nil || actual == refused && !strings.Contains(strings.Join(lines, ""), "empty the data directories") {
			t.Errorf("case=%q: --allow-unshared gives lines=%q and error=%v", name, lines, err)
		}
	}
}

func TestSplitOfOutdatedSourceIsNotCurrent(t *testing.T) {
	view := newReadySplit(t)
	for _, isRestored := range []bool{false, true} {
		if view.Source.Restored = isRestored; NewForkView([]Shard{view.Source, view.Child}, 1).HasCurrentSplit(1) == isRestored {
			t.Errorf("is_restored=%t: the split counts as current: %[1]t", isRestored)
		}
	}
}
