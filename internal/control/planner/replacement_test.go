package planner

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// newSpareView returns shards, and nodeCount spare nodes on each of hosts, which are named ZONE or ZONE2.
func newSpareView(shards []Shard, nodeCount int, hosts ...string) SpareView {
	view := SpareView{Shards: shards, ReplaceAfter: time.Minute, Now: time.Unix(1000, 0)}
	for index := range shards {
		shards[index].Layout.FormatVersion = shard.MaxFormatVersion
	}
	for _, host := range hosts {
		for index := range nodeCount {
			node := topology.NodeSpec{ID: fmt.Sprintf("%s-%d", host, index+1), Host: host, Zone: host[:1], Region: "home"}
			view.Spares = append(view.Spares, Spare{Node: node, Reachable: true, Status: nodeapi.SpareStatus{Build: shard.CurrentBuild}})
		}
	}
	return advanceTime(view, 0)
}

func advanceTime(view SpareView, duration time.Duration) SpareView {
	view.Now = view.Now.Add(duration)
	view.AbsentSince = view.TrackAbsences()
	return view
}

func loseNodes(shard Shard, ids ...string) Shard { return repair(setCondition(shard, Down, ids...)) }

// applyReplacements returns view after one round, in which no new node answers yet.
func applyReplacements(view SpareView) SpareView {
	changes := view.PlanReplacements()
	view.Shards = slices.Clone(view.Shards)
	for _, change := range changes {
		view.Shards[change.Shard.ID].Layout = change.Layout
	}
	return view
}

func listSpareIDs(shard Shard) []string { return slices.Sorted(maps.Keys(shard.Layout.Replacements)) }

func TestReplacementWaitsForItsConditions(t *testing.T) {
	for name, test := range map[string]struct {
		change     func(*SpareView)
		isExpected bool
	}{
		"overdue":       {func(*SpareView) {}, true},
		"early":         {func(view *SpareView) { view.Now = view.Now.Add(-time.Second) }, false},
		"paused":        {func(view *SpareView) { view.Shards[0].Layout.Paused = true }, false},
		"operation":     {func(view *SpareView) { view.HasOperation = map[int]bool{0: true} }, false},
		"format 4":      {func(view *SpareView) { view.Shards[0].Layout.FormatVersion = shard.FormatVersion4 }, false},
		"no primary":    {func(view *SpareView) { view.Shards[0] = setCondition(view.Shards[0], Down, "v1") }, false},
		"silent spare":  {func(view *SpareView) { view.Spares[0].Reachable = false }, false},
		"spare in use":  {func(view *SpareView) { view.Spares[0].Status.Assignment = &nodeapi.Assignment{Shard: 7} }, false},
		"revoked spare": {func(view *SpareView) { view.Shards[0].Layout.RevokeCertificates("c-1") }, false},
		"host in use":   {func(view *SpareView) { view.Spares[0].Node.Host = "host-v5" }, false},
		"primary hears it": {func(view *SpareView) {
			view.Shards[0] = changeHealth(view.Shards[0], "v1", func(health *Health) { health.Status.HeardChildren = []string{"v5"} })
		}, false},
	} {
		view := advanceTime(newSpareView([]Shard{loseNodes(newShard(0), "v5")}, 1, "c"), time.Minute)
		if test.change(&view); (len(view.PlanReplacements()) > 0) != test.isExpected {
			t.Errorf("case=%q: changes=%d, expected a replacement: %t", name, len(view.PlanReplacements()), test.isExpected)
		}
	}
}

func TestScarceSparesGoToLeastTolerantShardsAndSpreadOverHosts(t *testing.T) {
	view := newSpareView([]Shard{loseNodes(newShard(0), "v5"), loseNodes(newShard(1), "v5", "v2"), loseNodes(newShard(2), "v3")}, 1, "c")
	view.Shards[1].Record.AckSet = newShard(1).Record.AckSet
	if view = applyReplacements(advanceTime(view, time.Minute)); len(listSpareIDs(view.Shards[0])) > 0 || !slices.Equal(listSpareIDs(view.Shards[1]), []string{"c-1"}) {
		t.Errorf("shard 0 has spares=%v and shard 1 spares=%v, expected c-1 in shard 1", listSpareIDs(view.Shards[0]), listSpareIDs(view.Shards[1]))
	}
	view = newSpareView([]Shard{loseNodes(newShard(0), "v5"), loseNodes(newShard(1), "v5")}, 2, "c", "c2")
	view = applyReplacements(advanceTime(view, time.Minute))
	if ids := slices.Concat(listSpareIDs(view.Shards[0]), listSpareIDs(view.Shards[1])); !slices.Equal(ids, []string{"c-1", "c2-1"}) {
		t.Errorf("spares=%v, expected one on each host", ids)
	}
}

func TestRemovalOfOldNodeKeepsSpareOnlyIfOperatorAddedNoOther(t *testing.T) {
	for _, hasOwnReplacement := range []bool{false, true} {
		view := applyReplacements(advanceTime(newSpareView([]Shard{loseNodes(newShard(0), "v5")}, 1, "c"), time.Minute))
		layout := view.Shards[0].Layout
		if delete(layout.Nodes, "v5"); hasOwnReplacement {
			layout.AddNode(topology.NodeSpec{ID: "v6", Role: shard.RoleVoter, Host: "host-v6", Zone: "c", Region: "home"})
		}
		if spare := applyReplacements(view).Shards[0].Layout.Nodes["c-1"]; spare.ID == "" || spare.Drained != hasOwnReplacement {
			t.Errorf("has_own_replacement=%t: spare=%+v", hasOwnReplacement, spare)
		}
	}
}

func TestOnlyWithdrawnSpareIsReleased(t *testing.T) {
	view := newSpareView([]Shard{newShard(0)}, 1, "c")
	view.Spares[0].Status.Assignment = &nodeapi.Assignment{ID: "first"}
	if requests := view.PlanSpareRequests(); len(requests) > 0 {
		t.Errorf("requests=%+v for a node that an old layout may merely lack", requests)
	}
	view.Shards[0].Layout.Withdrawn["c-1"] = true
	if requests := view.PlanSpareRequests(); len(requests) != 1 || !requests[0].IsRelease || requests[0].Assignment.ID != "first" {
		t.Errorf("requests=%+v, expected the release of the first assignment", requests)
	}
	view.Shards[0] = setCondition(view.Shards[0], Down, "v1")
	if requests := view.PlanSpareRequests(); len(requests) > 0 {
		t.Errorf("requests=%+v while no primary is known to hold the data", requests)
	}
}

func TestSpareStaysVoterIfOldVoterIsDemoted(t *testing.T) {
	view := applyReplacements(advanceTime(newSpareView([]Shard{loseNodes(newShard(0), "v5")}, 1, "c"), time.Minute))
	setRole(view.Shards[0].Layout, view.Shards[0].Layout.Nodes["v5"], shard.RoleReader)
	view.Shards[0] = repair(setCondition(view.Shards[0], Stable, "v5", "c-1"))
	if layout := applyReplacements(view).Shards[0].Layout; len(layout.Replacements) > 0 || !isVoter(layout.Nodes["c-1"]) || layout.Nodes["c-1"].Drained {
		t.Errorf("replacements=%v and spare=%+v; expected a voter that replaces nothing", layout.Replacements, layout.Nodes["c-1"])
	}
}
