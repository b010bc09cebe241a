package devcluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"example.com/cascade/internal/model/config"
)

func writeTopology(t *testing.T, contents string) string {
	path := filepath.Join(t.TempDir(), "topology.yaml")
	if err := os.WriteFile(path, []byte(contents), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestPrepareBuildsTopologies(t *testing.T) {
	file := writeTopology(t, "regions: [{name: r, zones: [{name: a, voters: 1, controllers: 1}, {name: b, voters: 1, readers: 3}]}]")
	testCases := []struct {
		options  Options
		expected map[string]int
	}{
		{Options{}, map[string]int{"controller": 3, "home voter": 5, "east relay": 1, "east reader": 2}},
		{Options{Topology: TopologyFull, ShardCount: 2}, map[string]int{
			"controller": 3, "home voter": 10, "east relay": 4, "east reader": 20, "west relay": 4, "west reader": 20,
		}},
		{Options{Topology: file}, map[string]int{"controller": 1, "r voter": 2, "r reader": 3}},
	}
	for _, testCase := range testCases {
		testCase.options.Directory = t.TempDir()
		cluster, err := Prepare(testCase.options)
		if err != nil {
			t.Fatal(err)
		}
		actual := map[string]int{"controller": len(cluster.Controllers)}
		for _, node := range cluster.Nodes {
			actual[node.Region+" "+string(node.Role)]++
		}
		if difference := cmp.Diff(testCase.expected, actual); difference != "" {
			t.Errorf("topology=%q: %s", testCase.options.Topology, difference)
		}
		if reloaded, err := Prepare(testCase.options); err != nil || !cmp.Equal(cluster, reloaded, cmp.AllowUnexported(config.Node{})) {
			t.Errorf("topology=%q: a second Prepare changed the cluster or failed with %v", testCase.options.Topology, err)
		}
	}
}

func TestPrepareRefusesInvalidOptions(t *testing.T) {
	existing := t.TempDir()
	if _, err := Prepare(Options{Directory: existing}); err != nil {
		t.Fatal(err)
	}
	for expected, options := range map[string]Options{
		"shard_count=1, not 2":           {Directory: existing, ShardCount: 2},
		"8 nodes, not the 29":            {Directory: existing, Topology: TopologyFull},
		"not base_port=1":                {Directory: existing, BasePort: 1},
		"shard_count=-1":                 {ShardCount: -1},
		"base_port=65530":                {BasePort: 65530},
		`topology="huge" is not`:         {Topology: "huge"},
		`regions[0].zones[0].voter="1"`:  {Topology: writeTopology(t, "regions: [{name: r, zones: [{name: a, voter: 1}]}]")},
		`regions[0].zones[0].name="r"`:   {Topology: writeTopology(t, "regions: [{name: r, zones: [{name: r}]}]")},
		"voters of shard 0 span too few": {Topology: writeTopology(t, "regions: [{name: r, zones: [{name: a, voters: 3, controllers: 1}]}]")},
	} {
		if options.Directory == "" {
			options.Directory = t.TempDir()
		}
		if _, err := Prepare(options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Prepare returned %v; expected %s", err, expected)
		}
	}
}
