package planner

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/slotload"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
)

// newSplitFleet returns shardCount shards, and a spare host with nodeCount nodes beside each of their hosts.
func newSplitFleet(shardCount, nodeCount int) SpareView {
	var shards []Shard
	for id := range shardCount {
		shards = append(shards, newShard(id))
	}
	view := newSpareView(shards, 0)
	for _, model := range shards[0].Layout.ListNodes() {
		for index := range nodeCount {
			node := topology.NodeSpec{ID: fmt.Sprintf("spare-%s-%d", model.ID, index), Host: "spare-" + model.ID, Zone: model.Zone, Region: model.Region}
			view.Spares = append(view.Spares, Spare{Node: node, Reachable: true, Status: nodeapi.SpareStatus{Build: shard.CurrentBuild}})
		}
	}
	return view
}

func removeSpareHosts(view *SpareView, hosts ...string) {
	view.Spares = slices.DeleteFunc(view.Spares, func(spare Spare) bool { return slices.Contains(hosts, spare.Node.Host) })
}

// newReadySplit returns the split of shard 0 into shard 1, whose nodes have all caught up.
func newReadySplit(t *testing.T) SplitView {
	t.Helper()
	fleet := newSplitFleet(1, 1)
	child, err := NewSplitPlanner(fleet, 1).PlanChild(fleet.Shards[0])
	if err != nil {
		t.Fatal(err)
	}
	child.Shard = StartSplit(fleet.Shards[0], child, hashslot.Ranges{{First: 100, Last: 199}}, "split", "operation", "store")
	child.Record.Revision, child.Health = 1, map[string]Health{}
	record := child.Record
	child = settle(setCondition(child, Stable, listIDs(child.Layout.ListNodes())...))
	origin := shard.Origin{Epoch: record.Epoch, SplitID: record.SplitID, Configuration: child.Record.Configuration}
	for index := range origin.Configuration.AckSet {
		origin.Configuration.AckSet[index].Incarnation = "first"
	}
	child.Record = record
	for id := range child.Health {
		child = changeHealth(child, id, func(health *Health) {
			health.Status.ID, health.Status.Parent, health.Status.Durable.Election = id, "v1", &shard.ElectionState{Origin: origin}
		})
	}
	source := fleet.Shards[0]
	for id := range source.Health {
		source = changeHealth(source, id, func(health *Health) {
			health.Status.RoutedSplits = []topology.RoutedSplit{{Split: child.Layout.Split.Split}}
		})
	}
	return SplitView{Source: source, Child: child}
}

func (v SplitView) withPhase(phase topology.SplitPhase) SplitView {
	v.Child.Layout = *v.editLayout(func(_ *topology.Layout, state *topology.SplitState) { state.Phase = phase }).Layout
	return v
}

func reportFork(s Shard, id string, request split.Split, sequence gtid.Sequence) Shard {
	return changeHealth(s, id, func(health *Health) {
		health.Status.Ownership = split.NewOwnership(s.ID, 1, []split.Fork{{Split: request, Last: gtid.GTID{Epoch: 1, Sequence: sequence}}})
	})
}

func TestChildrenOfWholeFleetHaveItsShapeAndShareNothing(t *testing.T) {
	const shardCount = 64
	view := newSplitFleet(shardCount, shardCount)
	splits, isUsed, primaryCounts := NewSplitPlanner(view, shardCount), map[string]bool{}, map[string]int{}
	countShape := func(s Shard) map[string]int {
		counts := map[string]int{}
		for _, node := range s.Layout.Nodes {
			counts[fmt.Sprint(node.Region, node.Zone, node.Role, node.Promotable)]++
		}
		return counts
	}
	for _, source := range view.Shards {
		child, err := splits.PlanChild(source)
		if err != nil || child.ID != shardCount+source.ID || !maps.Equal(countShape(child), countShape(source)) {
			t.Fatalf("shard=%d: child=%d has shape=%v, error=%v", source.ID, child.ID, countShape(child), err)
		}
		isHostUsed := map[string]bool{}
		for id, node := range child.Layout.Nodes {
			if isUsed[id] || isHostUsed[node.Host] || node.Shard != child.ID {
				t.Fatalf("child=%d has node=%+v, which is in use, or whose host is", child.ID, node)
			}
			isUsed[id], isHostUsed[node.Host] = true, true
		}
		primaryCounts[child.Layout.Nodes[child.Layout.PreferredPrimary].Host]++
	}
	if counts := slices.Collect(maps.Values(primaryCounts)); len(counts) != 5 || slices.Max(counts)-slices.Min(counts) > 1 {
		t.Errorf("primary_counts=%v; expected equal shares of five hosts", primaryCounts)
	}
	if _, err := splits.PlanChild(view.Shards[0]); err == nil {
		t.Error("a child was planned without free spare nodes")
	}
}

func TestOnlyReadersOfChildShareHost(t *testing.T) {
	view := newSplitFleet(1, 2)
	removeSpareHosts(&view, "spare-east-reader0")
	child, err := NewSplitPlanner(view, 1).PlanChild(view.Shards[0])
	if lines := DescribeSplit(adminapi.Split{}, child); err != nil || !strings.Contains(lines[len(lines)-1], "zone=east0 has too few spare hosts") {
		t.Errorf("changes=%q, error=%v; expected a warning", lines, err)
	}
	removeSpareHosts(&view, "spare-v1")
	if _, err := NewSplitPlanner(view, 1).PlanChild(view.Shards[0]); err == nil || !strings.Contains(err.Error(), "lacks 1 in zone=a (voter)") {
		t.Errorf("error=%v; expected the missing voter", err)
	}
}

func TestChildTakesNumberOfCanceledSplitOnlyOnceItsNodesAreErased(t *testing.T) {
	canceled := newReadySplit(t)
	canceled.Child.Layout = *canceled.ApplyResult(split.Result{}).Layout
	view := newSplitFleet(1, 2)
	view.Shards = append(view.Shards, canceled.Child)
	expectChild := func(expected int) {
		t.Helper()
		if child, err := NewSplitPlanner(view, 1).PlanChild(view.Shards[0]); err != nil || child.ID != expected {
			t.Fatalf("child=%d, error=%v; expected child=%d", child.ID, err, expected)
		}
	}
	view.Spares[0].Status = nodeapi.SpareStatus{Build: shard.CurrentBuild, Assignment: &nodeapi.Assignment{Shard: 1, SplitID: "split"}, MayHaveFork: true}
	if requests := view.PlanSpareRequests(); len(requests) > 0 {
		t.Fatalf("requests=%+v would erase a node that may have the fork", requests)
	}
	view.Spares[0].Status.MayHaveFork = false
	if requests := view.PlanSpareRequests(); len(requests) != 1 || !requests[0].IsRelease {
		t.Fatalf("requests=%+v; expected one release", requests)
	}
	view = applyReplacements(view)
	expectChild(2)
	view.Spares[0].Status.Assignment = nil
	view = applyReplacements(view)
	expectChild(1)
}

func TestSplitIsRefusedWithItsCause(t *testing.T) {
	for expected, change := range map[string]func(*SpareView){
		"needs format_version=5":  func(view *SpareView) { view.Shards[0].Layout.FormatVersion = shard.FormatVersion4 },
		"needs a working primary": func(view *SpareView) { view.Shards[0] = setCondition(view.Shards[0], Down, "v1") },
		"is paused":               func(view *SpareView) { view.Shards[0].Layout.Paused = true },
		"nodes=[v5] are drained":  func(view *SpareView) { view.Shards[0] = mustExecute(t, view.Shards[0], newDrain("v5")) },
		"are replacing nodes":     func(view *SpareView) { view.Shards[0].Layout.Replacements["spare"] = topology.Replacement{} },
		"is copying":              func(view *SpareView) { view.Shards = append(view.Shards, newReadySplit(t).Child) },
	} {
		view := newSplitFleet(1, 1)
		change(&view)
		if err := NewSplitPlanner(view, 1).CheckSource(view.Shards[0]); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected %q", err, expected)
		}
	}
}

func TestDefaultSlotsSkipThoseOfEarlierSplits(t *testing.T) {
	view := newSplitFleet(1, 0)
	view.Shards[0] = reportFork(view.Shards[0], "v1", split.Split{Child: 1, Slots: hashslot.Ranges{{First: 10_000, Last: 11_999}}}, 100)
	if slots, err := NewSplitPlanner(view, 1).ChooseSlots(0, nil, slotload.Report{}); err != nil || slots.String() != "7192-9999,12000-16383" {
		t.Errorf("slots=%s, error=%v", slots, err)
	}
}

func TestSplitAdvances(t *testing.T) {
	describe := func(action SplitAction) string {
		switch {
		case action.IsFork:
			return "fork"
		case action.IsAbort:
			return "abort"
		case action.Layout != nil:
			return string(action.Layout.Split.Phase)
		}
		return "wait"
	}
	loseChildNodes := func(ids ...string) func(*SplitView) {
		return func(view *SplitView) { view.Child = setCondition(view.Child, Down, ids...) }
	}
	for name, test := range map[string]struct {
		change   func(*SplitView)
		expected string
	}{
		"ready":           {func(*SplitView) {}, "forking"},
		"intent stored":   {func(view *SplitView) { *view = view.withPhase(topology.SplitForking) }, "fork"},
		"one voter down":  {loseChildNodes("spare-v2-0"), "forking"},
		"two voters down": {loseChildNodes("spare-v2-0", "spare-v3-0"), "wait"},
		"reader down":     {loseChildNodes("spare-west-reader0-0"), "forking"},
		"reader copying": {func(view *SplitView) {
			view.Child = changeHealth(view.Child, "spare-west-reader0-0", func(health *Health) { health.Status.State = shard.StateRebuilding })
		}, "wait"},
		"full disk": {func(view *SplitView) {
			view.Child = changeHealth(view.Child, "spare-v2-0", func(health *Health) { health.Status.Disk.Space = nodeapi.SpaceFull })
		}, "wait"},
		"no source primary": {func(view *SplitView) { view.Source, view.EndReason = setCondition(view.Source, Down, "v1"), "canceled" }, "wait"},
		"canceled":          {func(view *SplitView) { view.EndReason = "canceled" }, "abort"},
		"other rule":        {func(view *SplitView) { view.Source.Layout.Rule = durability.CrossRegion }, "abort"},
		"canceled, but the child has the fork": {func(view *SplitView) {
			view.Child, view.EndReason = reportFork(view.Child, "spare-v5-0", view.Child.Layout.Split.Split, 101), "canceled"
		}, "forked"},
		"canceled, and the fork is uncommitted": {func(view *SplitView) {
			view.Source, view.EndReason = reportFork(view.Source, "v1", view.Child.Layout.Split.Split, 101), "canceled"
		}, "abort"},
	} {
		view := newReadySplit(t)
		if test.change(&view); describe(view.Advance()) != test.expected {
			t.Errorf("case=%q: action=%+v, expected %s", name, view.Advance(), test.expected)
		}
	}
}

func TestForcedFailoverImposesOnlySplitThatMayHaveForked(t *testing.T) {
	view := newReadySplit(t)
	if state := SettleSplit(view.Source, view.Child, nil).Layout.Split; state.Fork != nil || state.CancelReason == "" {
		t.Errorf("state=%+v; expected a cancellation", state)
	}
	view = view.withPhase(topology.SplitForking)
	if state := SettleSplit(view.Source, view.Child, nil).Layout.Split; state.Fork == nil || !state.Fork.IsImposed {
		t.Errorf("state=%+v; expected an imposed fork", state)
	}
}

// A joint recovery has fenced the child's nodes, and has failed before it stored anything. The source has a primary again.
func TestSplitEndsAfterFailedRecoveryHasFencedItsChild(t *testing.T) {
	view := newReadySplit(t).withPhase(topology.SplitForking)
	for id := range view.Child.Health {
		view.Child = changeHealth(view.Child, id, func(health *Health) {
			health.Status.State, health.Status.Durable.StoreID = shard.StateStarting, "recovery"
		})
	}
	if action := view.Advance(); !action.IsAbort {
		t.Errorf("action=%+v, expected an abort", action)
	}
}

// A voter catches up from another region if only that still has the frames. It then returns to the source's primary.
func TestSplitWaitsForVoterThatStreamsFromAnotherRegion(t *testing.T) {
	ready := newReadySplit(t)
	region := ready.Source.Layout.Nodes[ready.Source.Record.Primary].Region
	isRemote := func(node topology.NodeSpec) bool { return node.Region != region }
	for _, node := range ready.Child.Layout.ListNodes() {
		for _, parent := range slices.Concat(ready.Source.Layout.ListNodes(), ready.Child.Layout.ListNodes()) {
			view := newReadySplit(t)
			view.Child = changeHealth(view.Child, node.ID, func(health *Health) { health.Status.Parent = parent.ID })
			pending := view.describePendingCopy()
			if shouldWait := isVoter(node) && !isRemote(node) && isRemote(parent); (pending != "") != shouldWait {
				t.Errorf("node=%s with parent=%s gives pending=%q, expected a wait=%t", node.ID, parent.ID, pending, shouldWait)
			}
		}
	}
	if !slices.ContainsFunc(ready.Source.Layout.ListNodes(), isRemote) {
		t.Error("the source has no node in another region")
	}
}
