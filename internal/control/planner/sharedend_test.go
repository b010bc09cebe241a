package planner

import (
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
)

func TestSplitForksWhileCommitsAreSlow(t *testing.T) {
	view := newReadySplit(t).withPhase(topology.SplitForking)
	setLag := func(s Shard, lagMs float64) Shard {
		for id := range s.Health {
			s = changeHealth(s, id, func(health *Health) { health.Status.LagMs = lagMs })
		}
		return s
	}
	view.Child = setLag(view.Child, 400)
	for sourceLagMs, expected := range map[float64]bool{5: false, 200: true} {
		if view.Source = setLag(view.Source, sourceLagMs); view.Advance().IsFork != expected {
			t.Errorf("source_lag_ms=%v: action=%+v; expected a fork: %t", sourceLagMs, view.Advance(), expected)
		}
	}
}

func TestChildIsNotRecoveredByUncommittedFork(t *testing.T) {
	view := newReadySplit(t).withPhase(topology.SplitForking)
	source := setCondition(view.Source, Down, view.Source.Record.Primary)
	for commit, expected := range map[gtid.Sequence]bool{49: true, 50: false} {
		source = changeHealth(reportFork(source, "v2", view.Child.Layout.Split.Split, 50), "v2", func(health *Health) { health.Status.Commit = commit })
		forks := NewForkView([]Shard{source, view.Child}, 1)
		if actual := forks.LacksSlots(1, adminapi.Request{Shard: new(1)}); actual != expected || len(forks.ListForksOf(0)) != 1 {
			t.Errorf("commit=%d: lacks_slots=%t, forks=%+v; expected %t, and the fork for the source's recovery", commit, actual, forks.ListForksOf(0), expected)
		}
	}
}

func TestForcedFailoverBeforeForkNeedsTheOtherSide(t *testing.T) {
	view := newReadySplit(t).withPhase(topology.SplitDone)
	state, forkedAt := view.Child.Layout.Split, gtid.GTID{Epoch: 1, Sequence: 50}
	state.Fork = &split.Fork{Split: state.Split, Last: forkedAt}
	chosen := gtid.Set{}.Extend(gtid.GTID{Epoch: 1, Sequence: 40})
	child := setCondition(view.Child, Down, listIDs(view.Child.Layout.ListNodes())...)
	for confirmed, isAllowed := range map[string]bool{"v1": false, "home": true} {
		forks := NewForkView([]Shard{view.Source, child}, 1)
		warnings, err := forks.CheckSharedFrames(0, chosen.Last(), adminapi.Request{ConfirmStopped: []string{confirmed}})
		if (err == nil) != isAllowed || (len(warnings) > 0) != isAllowed {
			t.Errorf("confirm_stopped=%s: warnings=%q, error=%v; expected to be allowed with a warning: %t", confirmed, warnings, err, isAllowed)
		}
	}

	survivor := child.Layout.ListNodes()[0].ID
	child = changeHealth(reportFork(child, survivor, state.Split, forkedAt.Sequence), survivor, func(health *Health) {
		health.Reachable, health.Status.History = true, gtid.Set{}.Extend(forkedAt).Extend(gtid.GTID{Epoch: state.ChildEpoch, Sequence: 90})
	})
	forks := NewForkView([]Shard{view.Source, child}, 1)
	frames := forks.PlanSharedFrames(0, chosen)
	if warnings, err := forks.CheckSharedFrames(0, frames.End, adminapi.Request{}); frames.End != forkedAt || err != nil || len(warnings) > 0 {
		t.Errorf("frames=%+v, warnings=%q, error=%v; expected those up to gtid=%s", frames, warnings, err, forkedAt)
	}
	if layout := ReopenSplit(view.Source, child, frames).Layout; layout == nil || layout.Source == nil {
		t.Errorf("layout=%+v; expected one that names the source", layout)
	}
}

func TestForcedFailoverBeforeForkWarnsOfReplacedLogs(t *testing.T) {
	view := newReadySplit(t).withPhase(topology.SplitDone)
	state, forkedAt := view.Child.Layout.Split, gtid.GTID{Epoch: 1, Sequence: 50}
	state.Fork = &split.Fork{Split: state.Split, Last: forkedAt}
	source := changeHealth(view.Source, "v2", func(health *Health) { health.Status.History = gtid.Set{}.Extend(forkedAt) })
	source.Record.Epoch, source.Record.Origin = forkedAt.Epoch.NextGeneration(), &shard.Origin{}
	forks, chosen := NewForkView([]Shard{source, view.Child}, 1), gtid.Set{}.Extend(gtid.GTID{Epoch: 1, Sequence: 40})
	frames := forks.PlanSharedFrames(1, chosen)
	warnings, err := forks.CheckSharedFrames(1, chosen.Last(), adminapi.Request{})
	if frames.End.Sequence != 0 || err != nil || len(warnings) != 1 || !strings.Contains(warnings[0], "replaced nodes of shard 0") {
		t.Errorf("frames=%+v, warnings=%q, error=%v; expected no frames, and a warning of the replaced nodes", frames, warnings, err)
	}
}
