package cli

import (
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
)

func TestTreePrintsEveryNodeOnce(t *testing.T) {
	shard := adminapi.ShardStatus{Primary: "p"}
	for _, edge := range [][2]string{
		{"cycle1", "cycle2"}, {"cycle2", "cycle1"}, {"leaf", "orphan"}, {"orphan", ""},
		{"p", ""}, {"r10", "v1"}, {"r2", "v1"}, {"v1", "p"}, {"v2", "p"},
	} {
		shard.Nodes = append(shard.Nodes, adminapi.NodeStatus{ID: edge[0], Parent: edge[1]})
	}
	var output strings.Builder
	printTree(&output, shard)

	var firstColumn []string
	for line := range strings.Lines(output.String()) {
		if cell, _, isRow := strings.Cut(line, "\t"); isRow {
			firstColumn = append(firstColumn, cell)
		}
	}
	const expected = `NODE
p
├─ v1
│  ├─ r2
│  └─ r10
└─ v2
orphan
└─ leaf
cycle1
└─ cycle2`
	if actual := strings.Join(firstColumn, "\n"); actual != expected {
		t.Errorf("printTree drew\n%s\nexpected\n%s", actual, expected)
	}
}

func TestStatusShowsMissingInformationAsSuch(t *testing.T) {
	nodes := []adminapi.NodeStatus{{ID: "p", LagMs: 111}, {ID: "r", State: adminapi.StateUnreachable, LagMs: 20_000}}
	for _, testCase := range []struct {
		shard                adminapi.ShardStatus
		expected, unexpected string
	}{
		{adminapi.ShardStatus{Writable: true, Primary: "p", Nodes: nodes}, "at least 20s", "last known"},
		{adminapi.ShardStatus{Unknown: true, Primary: "r", Nodes: nodes}, "UNKNOWN", "NO FURTHER FAILURE"},
		{adminapi.ShardStatus{Unknown: true, Primary: "r", Nodes: nodes}, "last known", "at least"},
	} {
		for _, showsTrees := range []bool{false, true} {
			var output strings.Builder
			err := printStatus(&output, adminapi.Status{Shards: []adminapi.ShardStatus{testCase.shard}}, showsTrees)
			if text := output.String(); err != nil || !strings.Contains(text, testCase.expected) || strings.Contains(text, testCase.unexpected) {
				t.Errorf("printStatus() = %v; expected %q and not %q in:\n%s", err, testCase.expected, testCase.unexpected, text)
			}
		}
	}
}
