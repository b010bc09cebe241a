package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/lineage"
)

// The tests in test/upgrade serve this directory after a forced recovery, which replaces what is read here.
func TestReadsStateViewAndRoutesOfVersion2(t *testing.T) {
	const directory = "../../test/upgrade/testdata/version2"
	state, err := datadir.Layout{FS: vfs.Default, Path: directory}.ReadState()
	if err != nil || state.FormatVersion != shard.FormatVersion2 || state.PromisedEpoch == 0 || state.Election == nil {
		t.Fatalf("state=%+v with error %v, expected a promise and an election state", state, err)
	}
	if election := state.Election; election.Origin.StoreID != state.StoreID || !election.HasInherited || len(election.Marks) == 0 {
		t.Errorf("election=%+v, expected an origin, HasInherited and marks", election)
	}

	h := new(Host)
	h.FS, h.NodeID, h.Cluster, h.spec.DataDirectory = vfs.Default, "s0-voter1", &config.Cluster{ID: "upgrade-fixture"}, directory
	view, err := newCacheFile[lineage.ViewFilter](h, viewFileName).read()
	if err != nil || view.RecordRevision == 0 || !state.Election.Origin.IsSame(view.Record.Origin) || view.Nodes[h.NodeID].PeerAddress == "" ||
		view.Plan.FormatVersion != shard.FormatVersion2 {
		t.Errorf("view=%+v with error %v, expected a record, a plan and the nodes", view, err)
	}
	routes, err := newCacheFile[topology.Routes](h, routesFileName).read()
	if err != nil || len(routes.Shards) != 1 || len(routes.Shards[0].Nodes) == 0 {
		t.Errorf("routes=%+v with error %v, expected one shard with nodes", routes, err)
	}
}
