package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/test/bufconn"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/discovery"
)

const (
	testVoterCount   = 3
	socketBufferSize = 64 << 10
)

// openRuntime returns a runtime that runs nothing yet.
func openRuntime(t testing.TB, fileSystem vfs.FS, root, id string, dial network.DialFunc) *ReplicaRuntime {
	t.Helper()
	settings := config.Settings{MemoryBudget: 64 << 20, LogRetention: 64 << 30}
	h := &Host{Options: Options{Cluster: &config.Cluster{ID: "test", Settings: settings}, NodeID: id, FS: fileSystem, Logger: slog.New(slog.DiscardHandler)}}
	h.startedAt, h.routesKnown, h.limiter = time.Now(), make(chan struct{}), rate.NewLimiter(100<<20, catchUpBurstSize)
	h.metrics, h.routes = newMetrics(h), discovery.NewTable("test", 0, nil)
	h.routes.OnChange = h.handleRoutes
	h.diskMetrics = newDiskMetrics(h.metrics.registry, &h.diskReport)
	var err error
	h.Network, err = network.New(network.Options{Dial: dial})
	requireNoError(t, err)
	requireNoError(t, h.openDirectory(filepath.Join(root, id)))
	h.shardClock = h.loadShardClock()
	d, err := h.openDisk()
	requireNoError(t, err)
	h.runtime.Store(h.newRuntime(t.Context(), d))
	return h.runtime.Load()
}

// testShard is the replication of a shard's voters in one process. It is also their store.
type testShard struct {
	t      testing.TB
	voters []*testVoter

	mutex sync.Mutex
	view  topology.ShardView
}

// testVoter is a runtime with the faults that it suffers.
type testVoter struct {
	*ReplicaRuntime
	listener *bufconn.Listener
	// isDeaf delays the reads of the connections that it has dialed, which include its streams.
	isDeaf atomic.Bool
	// beforeSync, unless nil, precedes each fdatasync of a log segment.
	beforeSync atomic.Pointer[func() error]
	dialed     sync.Map
	shutDown   func() error
}

// startShard returns once a primary has committed a write. Its network is in memory.
func startShard(t testing.TB, disk vfs.FS, root string) *testShard {
	s := &testShard{t: t, view: topology.ShardView{
		Record: shard.Record{Revision: 1, StoreID: "store", Configuration: durability.Configuration{Rule: durability.Majority}},
		Plan:   shard.Plan{Rule: durability.Majority, FormatVersion: shard.MaxFormatVersion},
		Nodes:  map[string]topology.NodeSpec{},
	}}
	for index := range testVoterCount {
		s.addVoter(disk, root, fmt.Sprint("voter", index))
	}
	s.publishView()
	for _, v := range s.voters {
		v.startReplication(socketListener{v.listener})
		v.spawn(v.proposeControlFrames)
	}
	s.waitUntilApplied(s.write(10), s.voters...)
	return s
}

func (s *testShard) addVoter(disk vfs.FS, root, id string) {
	v := &testVoter{listener: bufconn.Listen(socketBufferSize)}
	v.ReplicaRuntime = openRuntime(s.t, errorfs.Wrap(disk, errorfs.InjectorFunc(v.interceptOperation)), root, id, func(ctx context.Context, address string) (net.Conn, error) {
		return s.dial(ctx, v, address)
	})
	v.host.routes.Swap(topology.NewRoutes(1))
	v.host.records, v.shutDown = s, sync.OnceValue(func() error {
		v.stop(nil)
		return v.close()
	})
	s.t.Cleanup(func() { _ = v.shutDown() }) // A test that fails the disk checks the error itself.
	s.voters = append(s.voters, v)
	s.view.Plan.Peers = append(s.view.Plan.Peers, shard.Peer{ID: id, Role: shard.RoleVoter, Zone: id, Promotable: true})
	s.view.Nodes[id] = topology.NodeSpec{ID: id, Role: shard.RoleVoter, Zone: id, PeerAddress: id}
}

func (s *testShard) dial(ctx context.Context, from *testVoter, address string) (net.Conn, error) {
	for _, v := range s.voters {
		if v.host.NodeID != address {
			continue
		}
		if connection, err := v.listener.DialContext(ctx); err == nil {
			from.dialed.Store(connection, nil)
			return dialedConnection{connection, from}, nil
		}
	}
	return nil, syscall.ECONNREFUSED
}

type dialedConnection struct {
	net.Conn
	owner *testVoter
}

func (c dialedConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	for c.owner.isDeaf.Load() && c.owner.ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return size, err
}

type socketListener struct{ net.Listener }

func (l socketListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return network.NewSocket(connection), err
}

func (v *testVoter) interceptOperation(operation errorfs.Op) error {
	if intercept := v.beforeSync.Load(); intercept != nil && operation.Kind == errorfs.OpFileSyncData && filepath.Dir(operation.Path) == v.host.directory.LogPath() && filepath.Ext(operation.Path) == ".log" {
		return (*intercept)()
	}
	return nil
}

// proposeControlFrames stands in for the executor.
func (v *testVoter) proposeControlFrames(ctx context.Context) error {
	for wakeup.Sleep(ctx, 10*time.Millisecond) {
		if progress := v.getProgress(); progress.NeedsControlFrame {
			_ = v.ProposeControlFrame(progress.LeaderEpoch, progress.Last+1) // The next pass repeats it.
		}
	}
	return nil
}

func (s *testShard) publishView() {
	for _, v := range s.voters {
		v.host.view.Store(new(s.view))
		v.viewChanged.Notify()
	}
}

func (s *testShard) ReadBoot(context.Context, int, string) (shard.BootView, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return shard.BootView{Record: s.view.Record}, nil
}

func (s *testShard) SwapShard(_ context.Context, _ int, record shard.Record) (shard.Record, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if record.Revision == s.view.Record.Revision {
		record.Revision++
		s.view.Record = record
		s.publishView()
	}
	return s.view.Record, nil
}

func (*testShard) RaiseMarks(context.Context, int, shard.StoredMarks) error { return nil }

func (s *testShard) waitUntil(description string, isDone func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(10 * time.Second); !isDone(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("timeout while waiting for %s", description)
		}
	}
}

// waitForPrimary returns the running voter that accepts writes, and the others.
func (s *testShard) waitForPrimary() (primary *testVoter, others []*testVoter) {
	s.t.Helper()
	s.waitUntil("a primary", func() bool {
		index := slices.IndexFunc(s.voters, func(v *testVoter) bool { return v.ctx.Err() == nil && v.getProgress().Accepting })
		if index >= 0 {
			primary, others = s.voters[index], slices.Concat(s.voters[:index], s.voters[index+1:])
		}
		return index >= 0
	})
	return primary, others
}

// write proposes a frame with one value of valueSize bytes, and returns its sequence.
func (s *testShard) write(valueSize int) (sequence gtid.Sequence) {
	s.t.Helper()
	payload := append(writeset.Write{Kind: writeset.Put, Key: []byte("key"), Value: make([]byte, valueSize)}.Append(nil), 0)
	s.waitUntil("a proposal", func() bool {
		primary, _ := s.waitForPrimary()
		progress := primary.getProgress()
		sequence = progress.Last + 1
		return primary.Propose(progress.LeaderEpoch, sequence, 1, payload) == nil
	})
	return sequence
}

func (s *testShard) waitUntilApplied(sequence gtid.Sequence, voters ...*testVoter) {
	s.t.Helper()
	for _, v := range voters {
		s.waitUntil(fmt.Sprintf("node=%s to apply sequence=%d", v.host.NodeID, sequence), func() bool { return v.engine.AppliedSequence() >= sequence })
	}
}
