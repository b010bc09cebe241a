package planner

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

func TestUnsafeRequestsAreRefused(t *testing.T) {
	healthy := newShard(0)
	zoneDrained := mustExecute(t, healthy, newDrain("b"))
	zoneDown := settle(setCondition(healthy, Down, "v3", "v4"))
	primaryDown := setCondition(healthy, Down, "v1")
	testCases := []struct {
		shard          Shard
		request        adminapi.Request
		expectedReason string
	}{
		{healthy, newReparent("v1", "v2"), "is the primary"},
		{healthy, newReparent("v2", "v2"), "its own parent"},
		{healthy, newReparent("v2", "absent"), "not a node of this shard"},
		{healthy, newReparent(healthy.Layout.Parents["east-reader0"], "east-reader0"), "cycle"},
		{zoneDrained, newReparent("east-relay1", "v3"), "is drained"},
		{zoneDown, newReparent("east-relay1", "v3"), "v3 is unreachable"},
		{zoneDown, newDrain("c"), "writes would stop"},
		{zoneDrained, newDrain("a"), "writes would stop"},
		{healthy, newDrain("home"), "writes would stop"},
		{zoneDrained, adminapi.Request{Kind: adminapi.KindRemoveNode, Nodes: []string{"v5"}}, "writes would stop"},
		{zoneDrained, adminapi.Request{Kind: adminapi.KindSetRole, Nodes: []string{"v5"}, Role: shard.RoleReader}, "writes would stop"},
		{healthy, adminapi.Request{Kind: adminapi.KindSetRule, Rule: durability.CrossRegion}, "cannot meet rule=cross_region"},
		{healthy, adminapi.Request{Kind: adminapi.KindAddNode, Node: &topology.NodeSpec{ID: "v2"}}, "already exists"},
		{healthy, newSwitchover("east-relay1"), "only a voter"},
		{zoneDrained, newSwitchover("v3"), "is drained"},
		{zoneDown, newSwitchover("v3"), "v3 is unreachable"},
		{primaryDown, newSwitchover(""), "missing voters: v1"},
		{Shard{}, newSwitchover(""), "cascade bootstrap"},
	}
	for _, testCase := range testCases {
		if _, err := execute(testCase.shard, testCase.request); err == nil || !strings.Contains(err.Error(), testCase.expectedReason) {
			t.Errorf("%v returned %v; expected a refusal with %q", testCase.request, err, testCase.expectedReason)
		}
	}
}

func TestDeadVoterCanBeRemovedFromDegradedShard(t *testing.T) {
	shard := settle(setCondition(newShard(0), Down, "v2", "v3", "v4"))
	shard = mustExecute(t, shard, adminapi.Request{Kind: adminapi.KindRemoveNode, Nodes: []string{"v3"}})
	if _, isMember := shard.Layout.Nodes["v3"]; isMember {
		t.Error("v3 is still a member")
	}
}

func TestReplacementCountsNewVoter(t *testing.T) {
	shardView := mustExecute(t, newShard(0), newDrain("b"))
	added := topology.NodeSpec{ID: "v6", Role: shard.RoleVoter, Zone: "c", Region: "home", Promotable: true}
	if shardView = mustExecute(t, shardView, adminapi.Request{Kind: adminapi.KindReplaceNode, Nodes: []string{"v5"}, Node: &added}); !shardView.isInAckSet("v6") || shardView.isInAckSet("v5") {
		t.Errorf("ack_set=%v; expected v6 in place of v5", shardView.Record.AckSet)
	}
}

func TestPreviewNamesEveryChange(t *testing.T) {
	shard := mustExecute(t, newShard(0), newDrain("v4"))
	steps, err := PlanSteps(newDrain("a"), []Shard{shard}, map[int]topology.Shard{0: shard.Shard})
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{
		"drain v1, v2", "remove v1, v2 from the ack set", "switch over from v1 to " + steps[0].Successor, NoToleranceWarning + "v3 or v5",
	} {
		if !slices.Contains(steps[0].Changes, expected) {
			t.Errorf("changes=%q; expected %q among them", steps[0].Changes, expected)
		}
	}
}

func TestStageWaitsForNodesAndNoticesLaterChange(t *testing.T) {
	shard := newShard(0)
	stage := BuildStages(newReparent("v5", "v2"), adminapi.Step{})[0]
	var err error
	if shard.Layout, err = stage.Apply(shard); err != nil {
		t.Fatal(err)
	}
	for expected, state := range map[string]Shard{
		"v5 streams from v1, not from v2": shard, "": settle(shard),
	} {
		if progress, err := stage.Check(state); progress.Pending != expected || err != nil {
			t.Errorf("Check() = %+v, %v; expected pending=%q", progress, err, expected)
		}
	}
	if _, err := stage.Check(mustExecute(t, settle(shard), newReparent("v5", "v3"))); !errors.Is(err, ErrSuperseded) {
		t.Errorf("Check() after another move = %v; expected ErrSuperseded", err)
	}
}

func TestResumedSwitchoverIsNotRepeated(t *testing.T) {
	shard := newShard(0)
	stage := BuildStages(newSwitchover(""), adminapi.Step{Epoch: 1, Primary: "v1", Successor: "v4"})[0]
	if progress, err := stage.Check(shard); progress.Successor != "v4" || err != nil {
		t.Errorf("Check() = %+v, %v; expected successor v4", progress, err)
	}
	shard.Record.PrimaryEpoch = 2
	if progress, err := stage.Check(settle(shard)); progress.Successor != "v4" || err != nil {
		t.Errorf("Check() after a canceled switchover = %+v, %v; expected successor v4", progress, err)
	}
	shard.Record.PrimaryEpoch, shard.Record.Primary = 3, "v3"
	if progress, err := stage.Check(settle(shard)); progress != (Progress{}) || err != nil {
		t.Errorf("Check() in a later epoch = %+v, %v; expected nothing pending", progress, err)
	}
}

func TestVoterWithFullDiskIsLastSuccessor(t *testing.T) {
	fillDisk := func(health *Health) { health.Status.Disk.Space = nodeapi.SpaceFull }
	shard := newShard(0)
	for _, id := range []string{"v3", "v4", "v5"} {
		shard = changeHealth(shard, id, fillDisk)
	}
	// Zone a, with v1 and v2, has three primaries.
	load := countPrimaries(map[int]topology.Shard{0: shard.Shard, 1: shard.Shard, 2: shard.Shard})
	if successor, err := shard.chooseSuccessor(matchNode("v1"), load.getCost); successor != "v2" {
		t.Errorf("chooseSuccessor = %q, %v; expected v2, which alone has space", successor, err)
	}
	shard = changeHealth(shard, "v2", fillDisk)
	if _, err := shard.chooseSuccessor(matchNode("v1"), load.getCost); err != nil {
		t.Errorf("chooseSuccessor among full disks: %v", err)
	}
	if successors := balancePrimaries([]Shard{shard}, load); len(successors) > 0 {
		t.Errorf("balancePrimaries = %v, expected no move to a full disk", successors)
	}
}
