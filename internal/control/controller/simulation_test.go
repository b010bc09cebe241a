package controller

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/etcdmember/storetest"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/nodeapi/nodetest"
	"example.com/cascade/internal/model/config"
)

const (
	testTimeout  = 2 * time.Minute
	pollInterval = 20 * time.Millisecond
)

// simulation runs real controllers and a real store against simulated nodes.
type simulation struct {
	*testing.T
	ctx     context.Context
	cluster *config.Cluster
	store   *metadata.Store
	client  *adminapi.Client
	*nodetest.Fleet
	// stops ends each controller by ID.
	stops map[string]func()
}

// newSmallCluster returns a cluster with two controllers and nine nodes in each shard.
func newSmallCluster(t *testing.T, shardCount int) *config.Cluster {
	t.Parallel()
	cluster := storetest.NewCluster(t, 2)
	cluster.ShardCount = shardCount
	for shard := range shardCount {
		nodetest.AddShard(cluster, shard, []string{"east"}, 2)
	}
	return cluster
}

// startSimulation starts the controllers on an external store, so that stopping
// one leaves the quorum alone, and returns once every shard is healthy.
func startSimulation(t *testing.T, cluster *config.Cluster, httpClient *http.Client) *simulation {
	t.Helper()
	storeCluster := storetest.NewCluster(t, 1)
	storetest.StartMember(t, storeCluster, 0)
	cluster.ExternalStore = storeCluster.ListStoreAddresses()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout+time.Duration(cluster.ShardCount)*time.Second)
	t.Cleanup(cancel)
	s := &simulation{
		T: t, ctx: ctx, cluster: cluster, store: storetest.Connect(t, cluster, nil),
		stops: make(map[string]func()),
	}
	s.Fleet = nodetest.Start(ctx, t, cluster, s.store)
	var urls []string
	for _, controller := range cluster.Controllers {
		s.startController(controller.ID)
		urls = append(urls, "http://"+controller.Admin.Address)
	}
	s.client = adminapi.NewClient(adminapi.Options{URLs: urls, HTTPClient: httpClient})
	s.waitForStatus(func(adminapi.Status) bool { return true })
	s.execute(adminapi.Request{Kind: adminapi.KindBootstrap})
	s.waitForShards(func(shard adminapi.ShardStatus) bool { return shard.Healthy })
	return s
}

func (s *simulation) startController(id string) {
	network, err := network.New(network.Options{Dial: s.Dial})
	if err != nil {
		s.Fatal(err)
	}
	ctx, cancel := context.WithCancel(s.ctx)
	result := make(chan error)
	go func() {
		result <- Run(ctx, Options{Cluster: s.cluster, ControllerID: id, Network: network, Logger: slog.New(slog.DiscardHandler)})
	}()
	s.stops[id] = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			s.Errorf("controller=%s: %v", id, err)
		}
	})
	s.Cleanup(s.stops[id])
}

func (s *simulation) execute(request adminapi.Request) adminapi.Operation {
	s.Helper()
	operation, err := s.client.Execute(s.ctx, request, nil)
	if err != nil {
		s.Fatal(err)
	}
	return operation
}

func (s *simulation) waitUntil(description string, isDone func() bool) {
	s.Helper()
	for !isDone() {
		if !wakeup.Sleep(s.ctx, pollInterval) {
			s.Fatalf("timed out waiting for %s", description)
		}
	}
}

func (s *simulation) waitForStatus(isExpected func(adminapi.Status) bool) (status adminapi.Status) {
	s.Helper()
	s.waitUntil("the expected status", func() bool {
		var err error
		status, err = s.client.GetStatus(s.ctx)
		return err == nil && isExpected(status)
	})
	return status
}

func (s *simulation) waitForShards(isExpected func(adminapi.ShardStatus) bool) adminapi.Status {
	s.Helper()
	return s.waitForStatus(func(status adminapi.Status) bool {
		return !slices.ContainsFunc(status.Shards, func(shard adminapi.ShardStatus) bool { return !isExpected(shard) })
	})
}

func (s *simulation) waitForEvents(filter adminapi.EventFilter, count int) (events []adminapi.Event) {
	s.Helper()
	s.waitUntil(fmt.Sprintf("%d events of kinds=%v", count, filter.Kinds), func() bool {
		events, _ = s.client.ListEvents(s.ctx, filter)
		return len(events) >= count
	})
	return events
}
