package controller

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/topology"
)

func TestNodeOfAnotherClusterIsNoMember(t *testing.T) {
	for clusterID, isMember := range map[string]bool{"first": true, "": true, "second": false} {
		err := newObserver(nil, "first", 2).checkIdentity(topology.NodeSpec{ID: "v1"}, nodeapi.NodeStatus{ID: "v1", ClusterID: clusterID})
		if (err == nil) != isMember {
			t.Errorf("checkIdentity() = %v for cluster_id=%q", err, clusterID)
		}
	}
}

func TestRecoveryPlansWithDistantNodeThatHasJustReturned(t *testing.T) {
	var isRunning atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if !isRunning.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		time.Sleep(4 * unreachableWait)
		_ = json.NewEncoder(writer).Encode(nodeapi.NodeStatus{ID: "r1"})
	}))
	defer server.Close()
	client := nodeapi.NewClient(server.Client(), func(string) string { return server.URL })
	c := &controller{observer: newObserver(client, "", 2), operations: &operationStore{}}
	stored := fleet{0: {Layout: topology.NewLayout([]topology.NodeSpec{{ID: "r1"}}, "")}}
	c.observer.observe(t.Context(), stored, 0)
	isRunning.Store(true)
	shards, err := c.observeRequestedShards(t.Context(), adminapi.Request{Kind: adminapi.KindForceFailover, Shard: new(0)}, stored)
	if err != nil || !shards[0].Health["r1"].Reachable {
		t.Errorf("observeRequestedShards() = %+v, %v; expected r1 to be reachable", shards, err)
	}
}

func TestJitterOfCurrentAtIsNoAdvance(t *testing.T) {
	node, start := &observedNode{}, time.Now()
	hasAdvanced := func(offset time.Duration) bool {
		var status nodeapi.NodeStatus
		status.CurrentAt, node.poll, node.health.AdvancedAt = start.Add(offset), &poll{done: make(chan struct{})}, time.Time{}
		node.finishPoll(status, nil)
		return !node.health.AdvancedAt.IsZero()
	}
	hasAdvanced(0)
	for _, offset := range []time.Duration{-time.Nanosecond, time.Nanosecond, -time.Millisecond, 50 * time.Millisecond} {
		if hasAdvanced(offset) {
			t.Errorf("offset=%v counts as an advance", offset)
		}
	}
	if !hasAdvanced(600*time.Millisecond) && !hasAdvanced(1200*time.Millisecond) {
		t.Error("frequent polls hide an advance")
	}
}
