package controller

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/etcdmember/storetest"
	"example.com/cascade/internal/model/config"
)

func TestDrainSeesConcurrentDrainInStore(t *testing.T) {
	s := startSimulation(t, newSmallCluster(t, 1), nil)
	ready := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer ready.Close()
	cluster := *s.cluster
	cluster.ExternalStore, cluster.Controllers = nil, storetest.NewCluster(t, 3).Controllers
	for index, host := range []string{"v1", "v3", "v5"} {
		cluster.Controllers[index].Host, cluster.Controllers[index].Admin = host, config.NewEndpoint(ready.Listener.Addr().String())
	}
	connections, err := network.New(network.Options{})
	if err != nil {
		t.Fatal(err)
	}
	drain := &execution{
		controller: &controller{Options: Options{Cluster: &cluster, Network: connections}, fleet: newFleetReader(s.store, &cluster)},
		request:    adminapi.Request{Kind: adminapi.KindDrain, Target: "v1"},
	}
	if err := drain.confirmShutdown(s.ctx); err != nil {
		t.Fatal(err)
	}
	s.execute(adminapi.Request{Kind: adminapi.KindDrain, Target: "v3"})
	if err := drain.confirmShutdown(s.ctx); err == nil || !strings.Contains(err.Error(), "would lose its quorum") {
		t.Errorf("confirmShutdown() = %v after a drain of the second controller's host, expected a refusal", err)
	}
}
