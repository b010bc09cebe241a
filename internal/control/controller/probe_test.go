package controller

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/topology"
)

func TestUnansweredProbeDisprovesNoPrimary(t *testing.T) {
	for _, testCase := range []struct {
		name      string
		handle    http.HandlerFunc
		isPending bool
	}{
		{"no witness", func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write([]byte("{}")) }, false},
		{"a release without probes", http.NotFound, false},
		{"no answer", func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, true},
	} {
		server := httptest.NewServer(testCase.handle)
		c := &controller{nodes: nodeapi.NewClient(server.Client(), func(string) string { return server.URL })}
		shard := planner.Shard{Health: map[string]planner.Health{"r1": {Reachable: true}}}
		shard.Layout = topology.NewLayout([]topology.NodeSpec{{ID: "r1"}}, "")
		if pending, err := c.probeHiddenPrimaries(t.Context(), shard); err != nil || (pending != "") != testCase.isPending {
			t.Errorf("with %s, probeHiddenPrimaries() = %q, %v; expected is_pending=%t", testCase.name, pending, err, testCase.isPending)
		}
		server.Close()
	}
}
