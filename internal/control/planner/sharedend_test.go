package planner

import (
	"errors"
	"fmt"
	"maps"
	"slices"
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

// lostFork is a split that has forked at sequence 50, after which both sides have lost their home region.
type lostFork struct {
	sides [2]Shard
	fork  split.Fork
}

// newLostFork gives the survivors of each side logs up to its sequence. With 0 it has none.
func newLostFork(t *testing.T, sequences [2]gtid.Sequence) lostFork {
	view := newReadySplit(t).withPhase(topology.SplitDone)
	state := view.Child.Layout.Split
	state.Fork = &split.Fork{Split: state.Split, Last: gtid.GTID{Epoch: 1, Sequence: 50}}
	lost := lostFork{[2]Shard{view.Source, view.Child}, *state.Fork}
	for index, sequence := range sequences {
		lost.sides[index] = setCondition(lost.sides[index], Down, listIDs(lost.sides[index].selectNodes(func(node topology.NodeSpec) bool {
			return node.Region == "home" || sequence == 0
		}))...)
		lost.changeLogs(index, func(status *shard.Status) {
			status.History, status.Commit, status.Parent = gtid.Set{}.Extend(gtid.GTID{Epoch: 1, Sequence: max(sequence, 1)}), sequence, ""
			if sequence >= 50 {
				status.Ownership = split.NewOwnership(index, 1, []split.Fork{lost.fork})
			}
		})
	}
	return lost
}

func (l *lostFork) changeLogs(index int, change func(*shard.Status)) {
	for id := range l.sides[index].Health {
		l.sides[index] = changeHealth(l.sides[index], id, func(health *Health) { change(&health.Status.Status) })
	}
}

// impose makes the side one that a forced failover has continued from sequence.
func (l *lostFork) impose(index int, sequence gtid.Sequence) {
	last, epoch := gtid.GTID{Epoch: 1, Sequence: sequence}, l.fork.ChildEpoch.NextGeneration()
	l.sides[index].Record.Epoch = epoch
	l.changeLogs(index, func(status *shard.Status) {
		status.History = gtid.Set{}.Extend(last).Extend(gtid.GTID{Epoch: epoch, Sequence: 90})
		status.Ownership = split.NewOwnership(index, 1, []split.Fork{{Split: l.fork.Split, Last: last, IsImposed: true}})
	})
}

// describePlan returns the last sequence that each recovered shard takes, and its group, for a forced failover of shardID.
func (l *lostFork) describePlan(shardID int, allowsUnshared bool) (description string, err error) {
	view := NewForkView(l.sides[:], 1)
	request := adminapi.Request{Kind: adminapi.KindForceFailover, Shard: &shardID, AcceptDataLoss: true, ConfirmStopped: []string{"home"}, AllowUnshared: allowsUnshared}
	sources, _ := view.ChooseRecoverySources(request, []int{shardID})
	frames, err := view.PlanSharedFrames(request, sources)
	var parts []string
	for _, id := range slices.Sorted(maps.Keys(frames)) {
		parts = append(parts, fmt.Sprintf("%d takes %d in %v%s", id, frames[id].End.Sequence, frames[id].Group, strings.Repeat(" warned", len(frames[id].Warnings))))
	}
	return strings.Join(parts, ", "), err
}

func TestForcedFailoverBeforeForkNeedsTheOtherSide(t *testing.T) {
	purgeChild := func(l *lostFork) { l.changeLogs(1, func(status *shard.Status) { status.LogBase = 45 }) }
	replaceSource := func(l *lostFork) { l.sides[0].Record.Epoch = l.fork.ChildEpoch.NextGeneration() }
	for _, test := range []struct {
		name      string
		sequences [2]gtid.Sequence
		change    func(*lostFork)
		shardID   int
		// expected is the plan with --allow-unshared. Without it, one with a warning is refused.
		expected string
	}{
		{"own fork", [2]gtid.Sequence{60, 0}, nil, 0, "0 takes 0 in [0]"},
		{"fork of the child", [2]gtid.Sequence{40, 50}, nil, 0, "0 takes 50 in [0]"},
		{"fork of the source", [2]gtid.Sequence{60, 40}, nil, 1, "1 takes 50 in [1]"},
		{"longer child", [2]gtid.Sequence{40, 45}, nil, 0, "0 takes 45 in [0 1], 1 takes 0 in [0 1]"},
		{"longer source", [2]gtid.Sequence{45, 40}, nil, 0, "0 takes 0 in [0 1], 1 takes 45 in [0 1]"},
		{"equal logs", [2]gtid.Sequence{40, 40}, nil, 1, "0 takes 0 in [0 1], 1 takes 0 in [0 1]"},
		{"no node of the child", [2]gtid.Sequence{40, 0}, nil, 0, "0 takes 0 in [0] warned"},
		{"purged frames", [2]gtid.Sequence{40, 50}, purgeChild, 0, "0 takes 0 in [0] warned"},
		{"imposed end", [2]gtid.Sequence{40, 45}, func(l *lostFork) { l.impose(1, 45) }, 0, "0 takes 45 in [0]"},
		{"log beyond the imposed end", [2]gtid.Sequence{48, 45}, func(l *lostFork) { l.impose(1, 45) }, 0, "0 takes 0 in [0] warned"},
		{"replaced log with the fork", [2]gtid.Sequence{60, 45}, func(l *lostFork) { l.impose(1, 45); replaceSource(l) }, 0, "0 takes 0 in [0] warned"},
		{"replaced log of the other side", [2]gtid.Sequence{60, 40}, replaceSource, 1, "0 takes 0 in [0 1], 1 takes 50 in [0 1]"},
		{"replaced log beside an original child", [2]gtid.Sequence{60, 0}, replaceSource, 0, "0 takes 0 in [0]"},
		{"fork of a deposed primary", [2]gtid.Sequence{60, 50}, func(l *lostFork) {
			l.changeLogs(0, func(status *shard.Status) {
				status.Commit, status.Ownership = 40, split.NewOwnership(0, 1, []split.Fork{{Split: l.fork.Split, Last: gtid.GTID{Epoch: 1, Sequence: 55}}})
			})
		}, 0, "0 takes 0 in [0] warned"},
	} {
		t.Run(test.name, func(t *testing.T) {
			lost := newLostFork(t, test.sequences)
			if test.change != nil {
				test.change(&lost)
			}
			if actual, err := lost.describePlan(test.shardID, true); actual != test.expected || err != nil {
				t.Errorf("plan=%q, error=%v; expected %q", actual, err, test.expected)
			}
			isRefused := strings.Contains(test.expected, "warned")
			if actual, err := lost.describePlan(test.shardID, false); errors.Is(err, ErrUnsharedEnds) != isRefused || !isRefused && actual != test.expected {
				t.Errorf("without --allow-unshared: plan=%q, error=%v; expected a refusal: %t", actual, err, isRefused)
			}
		})
	}
}

// The child has one survivor, which is too few for its recovery, and has more frames than the source's.
func TestConsentDiscardsNoFramesOfAReachableNode(t *testing.T) {
	lost := newLostFork(t, [2]gtid.Sequence{40, 45})
	survivors := listIDs(lost.sides[1].selectNodes(func(node topology.NodeSpec) bool { return node.Region != "home" }))
	lost.sides[1] = setCondition(lost.sides[1], Down, survivors[1:]...)
	if plan, err := lost.describePlan(0, true); err == nil || !strings.Contains(err.Error(), "node="+survivors[0]) {
		t.Errorf("plan=%q, error=%v; expected a refusal that names node=%s", plan, err, survivors[0])
	}
}

func TestSourceThatTakesFramesReopensItsSplit(t *testing.T) {
	lost := newLostFork(t, [2]gtid.Sequence{40, 50})
	if layout := ReopenSplit(lost.sides[0], lost.sides[1], adminapi.SharedFrames{End: lost.fork.Last, Shard: 1}).Layout; layout == nil || layout.Source == nil {
		t.Errorf("layout=%+v; expected one that names the source", layout)
	}
}
