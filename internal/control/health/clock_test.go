package health

import (
	"slices"
	"testing"

	"example.com/cascade/internal/control/adminapi"
)

func TestClockWarnings(t *testing.T) {
	warnings := listClockWarnings([]adminapi.ShardStatus{
		{ID: 0, Primary: "a", Nodes: []adminapi.NodeStatus{{ID: "a", Host: "db1", ClockOffsetMs: 86_400_000, SteadyClockOffsetMs: -86_400_000}}},
		{ID: 1, Primary: "b", Nodes: []adminapi.NodeStatus{{ID: "b", Host: "db2", ClockOffsetMs: 900, SteadyClockOffsetMs: -7_200_000}}},
		{ID: 2, Primary: "c", Nodes: []adminapi.NodeStatus{{ID: "c", Host: "db2"}, {ID: "d", Host: "db3", ClockOffsetMs: -60_000}}},
	}, "c1")
	expected := []string{
		"the clock differs from that of c1 on db1 (24h0m0s), db3 (-1m0s)",
		"the steady clock, by which payments expire, is over an hour off for shard 1",
	}
	if !slices.Equal(warnings, expected) {
		t.Errorf("warnings=%q, expected %q", warnings, expected)
	}
}
