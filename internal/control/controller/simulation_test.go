package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/etcdmember/storetest"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

const (
	// simulatedSuffix ends the admin address of a simulated node, which is served in memory.
	simulatedSuffix = ".simulated:1"
	testTimeout     = 2 * time.Minute
	pollInterval    = 20 * time.Millisecond
)

// simulation runs real controllers and a real store against simulated nodes.
type simulation struct {
	*testing.T
	ctx     context.Context
	cluster *config.Cluster
	store   *metadata.Store
	client  *adminapi.Client
	shards  []*simulatedShard
	// stops ends each controller by ID.
	stops       map[string]func()
	connections chan net.Conn
}

// simulatedShard stands in for all the nodes of a shard. They follow the layout at once.
type simulatedShard struct {
	id    int
	store *metadata.Store

	mutex sync.Mutex
	view  metadata.ShardView
	// Nodes that are down close connections, silent ones do not answer, and
	// divergent ones give another checksum.
	isDown, isSilent, isDivergent map[string]bool
	events                        map[string][]shard.Event
	// onSwitchover, unless nil, runs before each switchover.
	onSwitchover func(ctx context.Context) error
}

// addShard adds five voters in zones a, a, b, b and c, and to each region two
// relays and readerCount readers, with IDs such as s0-v1 and s0-east-relay1.
func addShard(cluster *config.Cluster, shardID int, regions []string, readerCount int) {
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

// newSmallCluster returns a cluster with two controllers and nine nodes in each shard.
func newSmallCluster(t *testing.T, shardCount int) *config.Cluster {
	t.Parallel()
	cluster := storetest.NewCluster(t, 2)
	cluster.ShardCount = shardCount
	for shard := range shardCount {
		addShard(cluster, shard, []string{"east"}, 2)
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
		stops: make(map[string]func()), connections: make(chan net.Conn),
	}
	for id := range cluster.ShardCount {
		shard := &simulatedShard{
			id: id, store: s.store, events: make(map[string][]shard.Event),
			isDown: make(map[string]bool), isSilent: make(map[string]bool), isDivergent: make(map[string]bool),
		}
		s.shards = append(s.shards, shard)
		go s.store.WatchShard(ctx, id, func(view metadata.ShardView) { shard.change(ctx, func() { shard.observe(view) }) })
	}
	s.serveNodes()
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
	network, err := network.New(network.Options{Dial: s.dial})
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

func (s *simulation) dial(ctx context.Context, address string) (net.Conn, error) {
	if !strings.HasSuffix(address, simulatedSuffix) {
		return network.DialTCP(ctx, address)
	}
	client, server := net.Pipe()
	select {
	case s.connections <- server:
		return client, nil
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
}

// Accept, Close and Addr make the simulation the listener of all its nodes.
func (s *simulation) Accept() (net.Conn, error) {
	select {
	case connection := <-s.connections:
		return connection, nil
	case <-s.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (s *simulation) Close() error   { return nil }
func (s *simulation) Addr() net.Addr { return &net.TCPAddr{} }

func (s *simulation) serveNodes() {
	handlers := make(map[string]http.HandlerFunc)
	for _, spec := range s.cluster.Nodes {
		node, mux := simulatedNode{s.shards[spec.Shard], spec.ID}, http.NewServeMux()
		nodeapi.Register(mux, node)
		handlers[spec.Admin.Address] = func(writer http.ResponseWriter, request *http.Request) {
			node.mutex.Lock()
			isDown, isSilent := node.isDown[node.nodeID], node.isSilent[node.nodeID]
			node.mutex.Unlock()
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
	go func() { _ = server.Serve(s) }()
	s.Cleanup(func() { _ = server.Close() })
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

// change applies edit and then does what the shard's voters would.
func (s *simulatedShard) change(ctx context.Context, edit func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	edit()
	primary, kind := s.view.Record.Primary, shard.EventAckSetChanged
	if primary == "" || s.isDown[primary] {
		primary, kind = s.view.Plan.PreferredPrimary, shard.EventFailover
		if s.isDown[primary] {
			primary = s.listAckSet("")[0].ID
		}
	}
	s.publish(ctx, primary, kind)
}

func (s *simulatedShard) observe(view metadata.ShardView) {
	if view.Record.Revision < s.view.Record.Revision {
		view.Record = s.view.Record
	}
	s.view = view
}

func (s *simulatedShard) listAckSet(primary string) (members []durability.Member) {
	for _, peer := range s.view.Plan.Peers {
		if peer.ID == primary || peer.Role == shard.RoleVoter && !peer.Drained && peer.Parent == "" && !s.isDown[peer.ID] {
			members = append(members, durability.Member{ID: peer.ID, Zone: peer.Zone, Region: peer.Region})
		}
	}
	return members
}

func (s *simulatedShard) publish(ctx context.Context, primary string, kind shard.EventKind) {
	record := s.view.Record
	record.Configuration = durability.Configuration{Primary: primary, AckSet: s.listAckSet(primary), Rule: s.view.Plan.Rule}
	if record.Equal(s.view.Record.Configuration) {
		return
	}
	if primary != s.view.Record.Primary {
		record.Epoch, record.PrimaryEpoch = record.Epoch+1, record.Epoch+1
	}
	for ctx.Err() == nil {
		if current, err := s.store.SwapShard(ctx, s.id, record); err == nil {
			s.view.Record = current
			s.events[primary] = append(s.events[primary], shard.Event{Time: time.Now(), Kind: kind, Epoch: record.Epoch, Duration: 250 * time.Millisecond})
			return
		}
	}
}

// simulatedNode implements nodeapi.Node.
type simulatedNode struct {
	*simulatedShard
	nodeID string
}

var simulatedChecksumGTID = gtid.GTID{Epoch: 1, Sequence: 7}

func (n simulatedNode) GetStatus() nodeapi.NodeStatus {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	status := nodeapi.NodeStatus{ID: n.nodeID, Shard: n.id, Events: n.events[n.nodeID]}
	status.State, status.Primary, status.PrimaryEpoch = shard.StateStarting, n.view.Record.Primary, n.view.Record.PrimaryEpoch
	for _, peer := range n.view.Plan.Peers {
		switch {
		case peer.ID != n.nodeID:
		case peer.ID == status.Primary:
			status.Role, status.State = shard.RolePrimary, shard.StateLeading
		case peer.Parent == "":
			status.Role, status.State, status.Parent = peer.Role, shard.StateStreaming, status.Primary
		case n.isDown[peer.Parent]:
			status.Role, status.State = peer.Role, shard.StateConnecting
		default:
			status.Role, status.State, status.Parent = peer.Role, shard.StateStreaming, peer.Parent
		}
	}
	return status
}

func (n simulatedNode) Switchover(ctx context.Context, request nodeapi.SwitchoverRequest) (nodeapi.SwitchoverResult, error) {
	n.mutex.Lock()
	onSwitchover := n.onSwitchover
	n.mutex.Unlock()
	if onSwitchover != nil {
		if err := onSwitchover(ctx); err != nil {
			return nodeapi.SwitchoverResult{}, err
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.view.Record.Primary != n.nodeID || n.view.Record.PrimaryEpoch != request.Epoch || request.Target == "" {
		return nodeapi.SwitchoverResult{}, shard.ErrNotPrimary
	}
	n.publish(context.WithoutCancel(ctx), request.Target, shard.EventSwitchover)
	return nodeapi.SwitchoverResult{Primary: n.view.Record.Primary, Epoch: n.view.Record.PrimaryEpoch}, nil
}

func (n simulatedNode) ProposeChecksum(context.Context) (gtid.GTID, error) {
	return simulatedChecksumGTID, nil
}

func (n simulatedNode) GetChecksum(context.Context, gtid.Sequence) (nodeapi.Checksum, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return nodeapi.Checksum{GTID: simulatedChecksumGTID, Hash: fmt.Sprint(n.isDivergent[n.nodeID])}, nil
}

func (n simulatedNode) AdoptStore(context.Context, nodeapi.AdoptStoreRequest) (nodeapi.NodeStatus, error) {
	return nodeapi.NodeStatus{}, errors.ErrUnsupported // test/operations recovers real nodes.
}
