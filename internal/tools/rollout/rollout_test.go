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
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
)

// nodeEdit changes the status of a node, given the processes that have been restarted.
type nodeEdit func(node *adminapi.NodeStatus, restartedIDs string)

// runRollout restarts the nodes a, b and c of a shard that is writable but not healthy.
func runRollout(t *testing.T, edit nodeEdit) (restartedIDs string, err error) {
	var mutex sync.Mutex
	mux := http.NewServeMux()
	mux.Handle("GET /v1/status", jsonhttp.Handle(func(*http.Request) (adminapi.Status, error) {
		mutex.Lock()
		defer mutex.Unlock()
		status := adminapi.ShardStatus{Writable: true}
		for _, id := range []string{"a", "b", "c"} {
			node := adminapi.NodeStatus{ID: id, Host: id, State: shard.StateStreaming, StartedAt: time.Unix(int64(strings.Count(restartedIDs, id)), 0)}
			edit(&node, restartedIDs)
			status.Nodes = append(status.Nodes, node)
		}
		return adminapi.Status{Shards: []adminapi.ShardStatus{status}}, nil
	}))
	mux.Handle("POST /v1/operations", jsonhttp.Handle(func(*http.Request) (adminapi.Operation, error) {
		return adminapi.Operation{State: adminapi.StateSucceeded}, nil
	}))
	server := httptest.NewServer(mux)
	defer server.Close()
	rollout := Rollout{
		Admin: adminapi.NewClient(adminapi.Options{URLs: []string{server.URL}}), Timeout: time.Millisecond, Report: func(string) {},
		Restart: func(_ context.Context, step Step) error {
			mutex.Lock()
			defer mutex.Unlock()
			restartedIDs += strings.Join(step.IDs, "")
			return nil
		},
	}
	steps, err := rollout.Plan(t.Context())
	if err == nil {
		err = rollout.Run(t.Context(), steps)
	}
	return restartedIDs, err
}

func TestDegradedClusterRestartsWhileEachStepIsSafe(t *testing.T) {
	for name, testCase := range map[string]struct {
		edit                       nodeEdit
		expectedIDs, expectedError string
	}{
		"full disks": {func(node *adminapi.NodeStatus, _ string) { node.Disk.Space = nodeapi.SpaceFull }, "abc", ""},
		"a dead node is skipped": {func(node *adminapi.NodeStatus, _ string) {
			if node.ID == "b" {
				node.State = adminapi.StateUnreachable
			}
		}, "ac", ""},
		"a restarted node stays cold": {func(node *adminapi.NodeStatus, restartedIDs string) {
			node.Disk.IsWarming = restartedIDs == node.ID
		}, "a", "node=a is still loading"},
		"a restarted node fails later": {func(node *adminapi.NodeStatus, restartedIDs string) {
			if node.ID == "a" && restartedIDs == "ab" {
				node.State = adminapi.StateUnreachable
			}
		}, "ab", "node=a has state=unreachable"},
	} {
		restartedIDs, err := runRollout(t, testCase.edit)
		if restartedIDs != testCase.expectedIDs || (err == nil) != (testCase.expectedError == "") || err != nil && !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("%s: restarted ids=%q with error %v; expected %q and %q", name, restartedIDs, err, testCase.expectedIDs, testCase.expectedError)
		}
	}
}

func TestControllerRestartKeepsAMajority(t *testing.T) {
	// Each character is a controller, of which "-" is down.
	for states, isSafeExpected := range map[string]bool{"+": true, "+++": true, "++-": false, "++++-": true, "+++--": false} {
		var current observation
		for _, state := range states {
			current.controllers = append(current.controllers, adminapi.ControllerStatus{Error: strings.Trim(string(state), "+")})
		}
		if err := current.checkSafety(Step{Kind: KindController, IDs: []string{"c1"}}); (err == nil) != isSafeExpected {
			t.Errorf("checkSafety() = %v with controllers=%s; expected is_safe=%t", err, states, isSafeExpected)
		}
	}
}

func TestNodeStepSparesItsControllerWhileAnotherIsDown(t *testing.T) {
	rollout := Rollout{Only: KindNode, Controllers: []Controller{{ID: "c1", Host: "a"}, {ID: "c2", Host: "b"}}}
	steps := rollout.listSteps(observation{
		shards:    []adminapi.ShardStatus{{Nodes: []adminapi.NodeStatus{{ID: "voter", Host: "a"}}}},
		processes: map[string]process{"c2": {failure: context.DeadlineExceeded}},
	})
	if targets := steps[0].listDrainTargets(observation{}); !slices.Equal(targets, []string{"voter"}) {
		t.Errorf("targets=%v; expected only the host's node, since the store needs its controller", targets)
	}
}

func TestShardBelowMinFormatVersionIsRefused(t *testing.T) {
	for version, isRefused := range map[shard.FormatVersion]bool{shard.MinFormatVersion - 1: true, shard.MinFormatVersion: false} {
		err := Rollout{}.checkPlan(t.Context(), observation{shards: []adminapi.ShardStatus{{FormatVersion: version}}}, []Step{{}})
		if (err != nil) != isRefused {
			t.Errorf("format_version=%d gave error=%v, expected is_refused=%t", version, err, isRefused)
		}
	}
}
