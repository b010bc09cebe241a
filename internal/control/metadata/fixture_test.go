package metadata_test

import (
	"context"
	"encoding/json"
	"os"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/cascade/internal/control/etcdmember/storetest"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// TestCreateFixture in test/upgrade writes the fixture.
func TestReadsRecordsOfVersion2(t *testing.T) {
	t.Parallel()
	cluster := storetest.NewCluster(t, 1)
	cluster.ID = "upgrade-fixture"
	storetest.StartMember(t, cluster, 0)
	store := storetest.Connect(t, cluster, nil)
	var values map[string][]byte
	if err := json.Unmarshal(must(os.ReadFile("testdata/version2.json")), &values); err != nil {
		t.Fatal(err)
	}
	putValues(t, cluster, values)

	stored := must(store.ReadShard(t.Context(), 0))
	record := stored.Record
	if record.Origin == nil || record.Origin.StoreID != record.StoreID || record.RecoverySource != nil || len(record.AckSet) != 5 {
		t.Errorf("record=%+v, expected an origin, no recovery source and 5 members", record)
	}
	if stored.Layout.FormatVersion != shard.FormatVersion2 || stored.Layout.Nodes[record.Primary].Role != shard.RoleVoter {
		t.Errorf("layout=%+v, expected format version 2 and voter=%q", stored.Layout, record.Primary)
	}
	if marks := must(store.ReadMarks(t.Context(), 0)); len(marks) == 0 || marks[0].Reached.Epoch == 0 || marks[0].Incarnation == "" {
		t.Errorf("marks=%+v, expected an incarnation and its epoch", marks)
	}
	waitForRoutes := collect(t, func(ctx context.Context, onChange func(*topology.Routes)) { store.WatchRoutes(ctx, nil, onChange) })
	waitForRoutes(func(routes *topology.Routes) bool { return len(routes.Shards[0].Nodes) == len(stored.Layout.Nodes) })
}

func putValues(t *testing.T, cluster *config.Cluster, values map[string][]byte) {
	writer := must(clientv3.New(clientv3.Config{Endpoints: cluster.ListStoreAddresses()}))
	defer writer.Close()
	for key, value := range values {
		must(writer.Put(t.Context(), key, string(value)))
	}
}
