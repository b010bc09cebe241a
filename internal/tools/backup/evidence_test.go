package backup

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

func TestPruneKeepsIncompleteSnapshotWithinRetention(t *testing.T) {
	for _, directory := range []string{filesDirectory, generationsDirectory} {
		t.Run(directory, func(t *testing.T) {
			f := newFixture(t, t.TempDir())
			f.Commit(1, 500)
			f.backUp()
			name := f.findLargestObject(directory)
			contents, err := f.repository.readBytes(t.Context(), name)
			require(t, err)
			f.deleteObject(name)
			f.Commit(1, 10)
			f.backUp()
			f.prune(30 * day)
			require(t, f.repository.Store.Put(t.Context(), name, int64(len(contents)), bytes.NewReader(contents)))
			f.requireRestore(Target{GTID: newGTID(1, 500)}, newGTID(1, 500))
		})
	}
}

func TestRestoreRefusesResultOfAnotherCluster(t *testing.T) {
	f := newFixture(t, t.TempDir())
	f.Commit(1, 10)
	f.backUp()
	plan, err := f.repository.PlanRestore(t.Context(), Target{})
	require(t, err)
	options := newNodeOptions(vfs.NewMem())
	_, err = plan.Restore(t.Context(), options, snapshottest.MemoryBudget)
	require(t, err)
	options.ClusterID = "regenerated"
	if result, err := plan.Restore(t.Context(), options, snapshottest.MemoryBudget); err == nil {
		t.Fatalf("a restore over another cluster's data returned %+v, expected an error", result)
	}
}

func newDonorStatus(state shard.State, epoch gtid.Epoch, lagMs float64) nodeapi.NodeStatus {
	first := frame.Build(gtid.Position{}, frame.Header{Kind: frame.KindChecksum, Epoch: epoch, Count: 1}, nil)
	return nodeapi.NodeStatus{Status: shard.Status{Role: shard.RoleVoter, State: state, History: first.Extend(gtid.Checkpoint{}).History}, LagMs: lagMs}
}

func TestListDonorsPrefersCurrentHistory(t *testing.T) {
	recovered := gtid.Epoch(1).NextGeneration()
	for name, testCase := range map[string]struct {
		statuses        []nodeapi.NodeStatus
		expectedIndexes []int
	}{
		"replaced history": {[]nodeapi.NodeStatus{
			newDonorStatus(shard.StateStreaming, 1, 0), newDonorStatus(shard.StateLeading, 1, 0), newDonorStatus(shard.StateLeading, recovered, 0),
		}, []int{2}},
		"lagging replica": {[]nodeapi.NodeStatus{
			newDonorStatus(shard.StateStreaming, 1, 60_000), newDonorStatus(shard.StateLeading, 1, 0), newDonorStatus(shard.StateStreaming, 1, 200),
		}, []int{2, 1, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			var known adminapi.ShardStatus
			var urls []string
			for index, status := range testCase.statuses {
				server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(status) }))
				t.Cleanup(server.Close)
				urls = append(urls, server.URL)
				known.Nodes = append(known.Nodes, adminapi.NodeStatus{ID: strconv.Itoa(index), AdminAddress: server.Listener.Addr().String()})
			}
			controller := httptest.NewServer(http.NotFoundHandler())
			t.Cleanup(controller.Close)
			access, err := network.New(network.Options{})
			require(t, err)
			controllers := adminapi.NewClient(adminapi.Options{URLs: []string{controller.URL}, HTTPClient: controller.Client()})
			donors, err := NewNodes(known, access, controllers).ListDonors(t.Context())
			require(t, err)
			var indexes []int
			for _, donor := range donors {
				indexes = append(indexes, slices.Index(urls, donor.URL))
				if expected := testCase.statuses[indexes[len(indexes)-1]].History.Last().Epoch; donor.LastEpoch != expected {
					t.Errorf("last_epoch=%d, expected %d", donor.LastEpoch, expected)
				}
			}
			if !slices.Equal(indexes, testCase.expectedIndexes) {
				t.Fatalf("ListDonors returned the nodes %v, expected %v", indexes, testCase.expectedIndexes)
			}
		})
	}
}
