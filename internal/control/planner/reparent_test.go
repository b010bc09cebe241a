package planner

import (
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/topology"
)

func TestMovedVoterStaysInAckSet(t *testing.T) {
	healthy := newShard(0)
	for name, shard := range map[string]Shard{
		"another is moved":   mustExecute(t, healthy, newReparent("v4", "v2")),
		"another is drained": mustExecute(t, healthy, newDrain("v4")),
		"another is down":    setCondition(healthy, Down, "v4"),
	} {
		moved := mustExecute(t, shard, newReparent("v5", "v2"))
		if moved.GetPlannedParent("v5") != "v2" || !moved.isInAckSet("v5") {
			t.Errorf("%s: parent=%s ack_set=%v; expected v2, and a set with v5", name, moved.GetPlannedParent("v5"), moved.Record.AckSet)
		}
		mustExecute(t, moved, newSwitchover("v5"))
	}
}

func TestDrainToThreeVotersWarns(t *testing.T) {
	shard := newShard(0)
	for target, isWarningExpected := range map[string]bool{"v3": false, "b": true} {
		steps, err := PlanSteps(newDrain(target), []Shard{shard}, map[int]topology.Shard{0: shard.Shard})
		if err != nil || strings.Contains(strings.Join(steps[0].Changes, ";"), "warning: only 3 voters") != isWarningExpected {
			t.Errorf("drain of target=%s has steps=%+v, %v; expected a warning: %t", target, steps, err, isWarningExpected)
		}
	}
}

func TestAcceptedReparentOutlastsFailures(t *testing.T) {
	stage := BuildStages(newReparent("v5", "v2"), adminapi.Step{})[0]
	shard := setCondition(newShard(0), Down, "v2")
	var err error
	if shard.Layout, err = stage.Apply(shard); err != nil {
		t.Fatal(err)
	}
	elected := shard
	elected.Record.Primary = "v5"
	for name, testCase := range map[string]struct {
		shard     Shard
		isPending bool
	}{
		"the parent is down":      {repair(shard), true},
		"the parent has returned": {repair(setCondition(shard, Stable, "v2")), false},
		"the node is elected":     {repair(elected), false},
	} {
		if progress, err := stage.Check(testCase.shard); err != nil || (progress.Pending != "") != testCase.isPending {
			t.Errorf("%s: progress=%+v, %v; expected is_pending=%t", name, progress, err, testCase.isPending)
		}
	}
}

func TestRelayBehindFullLinkKeepsItsReaders(t *testing.T) {
	for isLinkLimited, expected := range map[bool]Condition{true: Suspect, false: Lagging} {
		shard := changeHealth(newShard(0), "east-relay1", func(health *Health) {
			health.Status.LagMs, health.Status.IsLinkLimited = 2*maxLagMs, isLinkLimited
		})
		if actual := findOutcome(shard, "east-relay1"); actual != expected {
			t.Errorf("condition=%d with is_link_limited=%t, expected %d", actual, isLinkLimited, expected)
		}
	}
}
