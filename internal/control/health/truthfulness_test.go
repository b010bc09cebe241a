package health

import (
	"slices"
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/topology"
)

func TestShardThatRefusesPaymentsForSpaceIsNotWritable(t *testing.T) {
	status := scenario{edit: func(id string, status *nodeapi.NodeStatus) {
		if id == "a1" {
			status.SpaceRefusal = "the disks of several voters are almost full"
		}
	}}.buildStatus().Shards[0]
	if status.Writable || !status.HasPrimary() || status.Tolerance.NodeCount != 0 || !strings.Contains(status.Warnings[0], "writes are refused: the disks") {
		t.Errorf("writable=%t has_primary=%t tolerance=%+v warnings=%q", status.Writable, status.HasPrimary(), status.Tolerance, status.Warnings)
	}
}

func TestFailoverNeedsLinksBetweenSurvivors(t *testing.T) {
	for name, testCase := range map[string]struct {
		unreachable       map[string][]string
		expectedNodeCount int
		isZoneExpected    bool
	}{
		"zones b and c are partitioned": {map[string][]string{"b1": {"c1"}, "b2": {"c1"}, "c1": {"b1", "b2"}}, 1, false},
		"c1 has just started":           {map[string][]string{"b1": {"c1"}, "b2": {"c1"}}, 2, true},
	} {
		status := scenario{edit: func(id string, status *nodeapi.NodeStatus) { status.UnreachableVoters = testCase.unreachable[id] }}.buildStatus().Shards[0]
		if status.Tolerance.NodeCount != testCase.expectedNodeCount || status.Tolerance.Zone != testCase.isZoneExpected ||
			slices.Contains(status.Warnings, "b1 cannot reach c1") == testCase.isZoneExpected {
			t.Errorf("%s: tolerance=%+v warnings=%q", name, status.Tolerance, status.Warnings)
		}
	}
}

func TestVoterWithStalledDiskIsNotCurrent(t *testing.T) {
	status := scenario{edit: func(id string, status *nodeapi.NodeStatus) { status.IsSyncStalled = id == "b1" }}.buildStatus().Shards[0]
	if node, _ := status.FindNode("b1"); node.Health != adminapi.NodeDegraded || node.Detail == "" {
		t.Errorf("health=%s detail=%q, expected a degraded node with a cause", node.Health, node.Detail)
	}
}

func TestToleranceAndReplacementsAreUnknownWithoutTheCurrentLayout(t *testing.T) {
	for name, revision := range map[string]int64{"never read": 0, "outdated": 1} {
		status := scenario{
			isStoreDown: true,
			edit: func(_ string, status *nodeapi.NodeStatus) {
				status.LayoutStoreID, status.LayoutRevision = "store", 2*revision
			},
			editStored: func(stored *topology.Shard) {
				stored.Layout.Revision, stored.Layout.Replacements = revision, map[string]topology.Replacement{"b2": {OldID: "b1"}}
			},
		}.buildStatus().Shards[0]
		if !status.Writable || status.Healthy || !status.Tolerance.Unknown || status.Tolerance.NodeCount != 0 || len(status.Replacements) > 0 {
			t.Errorf("%s: writable=%t healthy=%t tolerance=%+v replacements=%+v", name, status.Writable, status.Healthy, status.Tolerance, status.Replacements)
		}
	}
}
