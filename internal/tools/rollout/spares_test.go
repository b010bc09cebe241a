package rollout

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/shard"
)

// The host a has a member and a free spare node, b has an unusable one that runs, and c one that is down.
func TestSpareNodesAreRestartedOrNamed(t *testing.T) {
	for ignoredID, expectedError := range map[string]string{"": "", "b-1": "node=b-1 has not restarted"} {
		var mutex sync.Mutex
		var drainTargets []string
		restartCounts := map[string]int64{}
		getStartTime := func(id string) time.Time { return time.Unix(1+restartCounts[id], 0) }
		mux := http.NewServeMux()
		mux.Handle("GET /v1/status", jsonhttp.Handle(func(*http.Request) (adminapi.Status, error) {
			mutex.Lock()
			defer mutex.Unlock()
			member := adminapi.NodeStatus{ID: "a-1", Host: "a", State: shard.StateStreaming, StartedAt: getStartTime("a-1")}
			return adminapi.Status{Shards: []adminapi.ShardStatus{{Writable: true, Nodes: []adminapi.NodeStatus{member}}}, Spares: []adminapi.SpareStatus{
				{ID: "a-1", Host: "a", State: adminapi.SpareMember, IsRunning: true, StartedAt: getStartTime("a-1")},
				{ID: "a-2", Host: "a", State: adminapi.SpareFree, IsRunning: true, StartedAt: getStartTime("a-2")},
				{ID: "b-1", Host: "b", State: adminapi.SpareUnusable, IsRunning: true, StartedAt: getStartTime("b-1")},
				{ID: "c-1", Host: "c", State: adminapi.SpareUnreachable},
			}}, nil
		}))
		mux.Handle("POST /v1/operations", jsonhttp.Handle(func(request *http.Request) (adminapi.Operation, error) {
			body, err := jsonhttp.Decode[adminapi.Request](request)
			mutex.Lock()
			defer mutex.Unlock()
			drainTargets = append(drainTargets, body.Target)
			return adminapi.Operation{State: adminapi.StateSucceeded}, err
		}))
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		rollout := Rollout{
			Admin: adminapi.NewClient(adminapi.Options{URLs: []string{server.URL}}), Timeout: time.Millisecond, Report: func(string) {},
			Restart: func(_ context.Context, step Step) error {
				mutex.Lock()
				defer mutex.Unlock()
				for _, id := range step.IDs {
					if id != ignoredID {
						restartCounts[id]++
					}
				}
				return nil
			},
		}
		steps, err := rollout.Plan(t.Context())
		if err != nil || len(steps) != 3 || !slices.Equal(steps[0].IDs, []string{"a-1", "a-2"}) || !slices.Equal(steps[2].SkippedIDs, []string{"c-1"}) {
			t.Fatalf("steps=%+v, error=%v; expected each spare node once", steps, err)
		}
		if err := rollout.Run(t.Context(), steps); (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
			t.Errorf("error=%v, expected %q", err, expectedError)
		}
		if !slices.Equal(slices.Compact(drainTargets), []string{"a"}) {
			t.Errorf("drain_targets=%v, expected only the host with a member", drainTargets)
		}
	}
}
