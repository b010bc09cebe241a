// Package nodetest simulates nodes in memory, so that tests can run real controllers on a large fleet.
package nodetest

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// simulatedSuffix ends the admin address of a simulated node.
const simulatedSuffix = ".simulated:1"

// Fleet serves the admin API of every node of a cluster.
type Fleet struct {
	Shards []*Shard

	ctx         context.Context
	connections chan net.Conn
}

// AddShard adds five voters in zones a, a, b, b and c, and to each region two
// relays and readerCount readers, with IDs such as s0-v1 and s0-east-relay1.
func AddShard(cluster *config.Cluster, shardID int, regions []string, readerCount int) {
	addNode := func(name string, role shard.Role, zone, region string) {
		id := fmt.Sprintf("s%d-%s", shardID, name)
		cluster.Nodes = append(cluster.Nodes, config.Node{
			Process: config.Process{ID: id, Host: name, Zone: zone, Region: region},
			Shard:   shardID, Role: role, Admin: config.NewEndpoint(id + simulatedSuffix),
		})
	}
	for index, zone := range []string{"a", "a", "b", "b", "c"} {
		addNode(fmt.Sprint("v", index+1), shard.RoleVoter, zone, "home")
	}
	for _, region := range regions {
		addNode(region+"-relay1", shard.RoleRelay, region+"-a", region)
		addNode(region+"-relay2", shard.RoleRelay, region+"-b", region)
		for index := range readerCount {
			addNode(fmt.Sprint(region, "-reader", index+1), shard.RoleReader, region+"-a", region)
		}
	}
}

// Start simulates the nodes that AddShard added to cluster, until ctx ends.
func Start(ctx context.Context, t testing.TB, cluster *config.Cluster, store *metadata.Store) *Fleet {
	f := &Fleet{ctx: ctx, connections: make(chan net.Conn)}
	for id := range cluster.ShardCount {
		shard := &Shard{
			id: id, store: store, events: make(map[string][]shard.Event),
			IsDown: make(map[string]bool), IsSilent: make(map[string]bool), IsDivergent: make(map[string]bool),
		}
		f.Shards = append(f.Shards, shard)
		go store.WatchShard(ctx, id, func(view topology.ShardView) { shard.Change(ctx, func() { shard.observe(view) }) })
	}
	f.serveNodes(t, cluster)
	return f
}

// Dial connects to a simulated node in memory, and to any other address over TCP.
func (f *Fleet) Dial(ctx context.Context, address string) (net.Conn, error) {
	if !strings.HasSuffix(address, simulatedSuffix) {
		return network.DialTCP(ctx, address)
	}
	client, server := net.Pipe()
	select {
	case f.connections <- server:
		return client, nil
	case <-f.ctx.Done():
		return nil, f.ctx.Err()
	}
}

// Accept implements net.Listener for all nodes.
func (f *Fleet) Accept() (net.Conn, error) {
	select {
	case connection := <-f.connections:
		return connection, nil
	case <-f.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (f *Fleet) Close() error { return nil }

// Addr implements net.Listener.
func (f *Fleet) Addr() net.Addr { return &net.TCPAddr{} }

func (f *Fleet) serveNodes(t testing.TB, cluster *config.Cluster) {
	handlers := make(map[string]http.HandlerFunc)
	for _, spec := range cluster.Nodes {
		served, mux := node{f.Shards[spec.Shard], spec.ID}, http.NewServeMux()
		nodeapi.Register(mux, served)
		handlers[spec.Admin.Address] = func(writer http.ResponseWriter, request *http.Request) {
			served.mutex.Lock()
			isDown, isSilent := served.IsDown[served.nodeID], served.IsSilent[served.nodeID]
			served.mutex.Unlock()
			if isSilent {
				<-request.Context().Done()
			}
			if isDown || isSilent {
				panic(http.ErrAbortHandler)
			}
			mux.ServeHTTP(writer, request)
		}
	}
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handlers[request.Host](writer, request)
	})}
	go func() { _ = server.Serve(f) }()
	t.Cleanup(func() { _ = server.Close() })
}
