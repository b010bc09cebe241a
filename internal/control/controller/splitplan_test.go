package controller

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/topology"
)

func TestSplitSeesSpareThatWasReleasedSinceItsLastPoll(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = json.NewEncoder(writer).Encode(nodeapi.SpareStatus{ID: strings.Split(request.URL.Path, "/")[1]})
	}))
	defer server.Close()
	c := &controller{nodes: nodeapi.NewClient(server.Client(), func(address string) string { return server.URL + "/" + address }), spares: new(spareMemory)}
	for _, id := range []string{"member", "released"} {
		c.spares.spares = append(c.spares.spares, planner.Spare{
			Node: topology.NodeSpec{ID: id, AdminAddress: id}, Reachable: true, Status: nodeapi.SpareStatus{ID: id, Assignment: new(nodeapi.Assignment)},
		})
	}
	spares := c.pollUnlistedSpares(t.Context(), fleet{0: {Layout: topology.NewLayout([]topology.NodeSpec{{ID: "member"}}, "")}})
	if spares[0].Status.Assignment == nil || spares[1].Status.Assignment != nil {
		t.Errorf("spares=%+v, expected a new poll of only the second", spares)
	}
}
