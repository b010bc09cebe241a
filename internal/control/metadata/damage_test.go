package metadata

import (
	"context"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

func TestUndecodableRecordFailsOnlyItsShard(t *testing.T) {
	var stored topology.Shard
	err := updateShard(&stored, recordName, &mvccpb.KeyValue{Value: []byte("x"), ModRevision: 7}, &etcdserverpb.ResponseHeader{})
	if err != nil || stored.CheckRecord() == nil || stored.Record.Revision != 7 {
		t.Errorf("update() = %v with shard=%+v; expected an unusable record that a recovery can replace", err, stored)
	}
}

func TestVoterMayWriteOnlyDecodableValues(t *testing.T) {
	policy := NewAccessPolicy(&config.Cluster{ID: "test"}, func(context.Context, string) (*mvccpb.KeyValue, error) { return &mvccpb.KeyValue{}, nil })
	grant, err := policy.buildGrant(t.Context(), topology.NodeSpec{ID: "v1", Role: shard.RoleVoter})
	if err != nil {
		t.Fatal(err)
	}
	for _, key := range []string{policy.formatKey(shardsPrefix, 0, recordName), policy.formatKey(routesPrefix, 0, primaryName)} {
		for value, isAllowed := range map[string]bool{"x": false, `{"epoch":"x"}`: false, `{"epoch":1}`: true} {
			put := &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: []byte(key), Value: []byte(value)}}
			if err := grant.checkOperation(&etcdserverpb.RequestOp{Request: put}); (err == nil) != isAllowed {
				t.Errorf("a write of value=%s to key=%s returned %v", value, key, err)
			}
		}
	}
}

func TestNodeCannotFillTheStore(t *testing.T) {
	policy := NewAccessPolicy(&config.Cluster{ID: "test"}, func(context.Context, string) (*mvccpb.KeyValue, error) { return &mvccpb.KeyValue{}, nil })
	checkPut := func(node topology.NodeSpec, key string, size int) error {
		grant, err := policy.buildGrant(t.Context(), node)
		if err != nil {
			t.Fatal(err)
		}
		put := &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: []byte(key), Value: make([]byte, size)}}
		return grant.checkOperation(&etcdserverpb.RequestOp{Request: put})
	}
	acceptedCount := 0
	for range 100 {
		if checkPut(topology.NodeSpec{ID: "r1", Role: shard.RoleReader}, policy.formatKey(bootPrefix, 0, "r1"), 1<<20) == nil {
			acceptedCount++
		}
	}
	if acceptedCount > 20 {
		t.Errorf("a reader stored %d MiB at once", acceptedCount)
	}
	voter := topology.NodeSpec{ID: "v1", Role: shard.RoleVoter}
	for name, isAllowed := range map[string]bool{"": true, marksName: true, "other": false} {
		if err := checkPut(voter, policy.formatKey(watermarksPrefix, 0, name), 16<<10); (err == nil) != isAllowed {
			t.Errorf("a voter's write of name=%q returned %v", name, err)
		}
	}
}
