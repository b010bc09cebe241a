package controller

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

func TestEpochWithoutEventIsReportedOnce(t *testing.T) {
	var history gtid.Set
	for _, epoch := range []gtid.Epoch{8, 16, 24, 32} {
		history = history.Extend(gtid.GTID{Epoch: epoch, Sequence: gtid.Sequence(epoch)})
	}
	tracker := newPromotionTracker(16)
	for round, expected := range [][]gtid.Epoch{nil, {24}, nil} {
		if actual := tracker.takeUnreported(history); !slices.Equal(actual, expected) {
			t.Errorf("takeUnreported() = %v in round=%d; expected %v", actual, round, expected)
		}
		tracker.admitEvent(shard.Event{Kind: shard.EventFailover, Epoch: 32}) // It arrives a round late.
	}
}

func TestFailoverCauseTellsFalseAlarmFromCrash(t *testing.T) {
	event := shard.Event{Time: time.Unix(100, 0), Kind: shard.EventFailover, Epoch: 16, Duration: 30 * time.Millisecond, PreviousPrimary: "a"}
	for expected, previous := range map[string]nodeapi.NodeStatus{
		"false alarm":      {StartedAt: time.Unix(1, 0), Status: shard.Status{PrimaryEpoch: 16}},
		"has restarted":    {StartedAt: time.Unix(101, 0), Status: shard.Status{PrimaryEpoch: 16}},
		"has not rejoined": {StartedAt: time.Unix(1, 0), Status: shard.Status{PrimaryEpoch: 8}},
	} {
		if actual := describeFailoverCause(planner.Shard{Health: map[string]planner.Health{"a": {Status: previous}}}, event); !strings.Contains(actual, expected) {
			t.Errorf("describeFailoverCause() = %q; expected %q", actual, expected)
		}
	}
}

func TestElectionDuringDrainIsNoFalseAlarm(t *testing.T) {
	var view planner.Shard
	view.Layout = topology.NewLayout([]topology.NodeSpec{{ID: "v1", Drained: true}}, "")
	event := shard.Event{Kind: shard.EventFailover, PreviousPrimary: "v1", Time: time.Now(), Duration: time.Millisecond}
	if cause := describeFailoverCause(view, event); !strings.Contains(cause, "drained") {
		t.Errorf("cause=%q; expected the drain", cause)
	}
}
