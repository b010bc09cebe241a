// Package peer carries the protocol's messages and streams over
// sockets. It makes no decisions: it implements the network half of
// protocol.Effects and passes everything that arrives to the protocol.
//
// Each stream has a connection of its own, opened by the child, so a slow
// child delays nobody else. Control messages share one connection for each
// ordered pair of voters, and never queue behind frames.
//
// Waking a thread costs more than a packet does. So the goroutine that produces
// a packet also sends it, and the one that receives a frame also syncs it.
package peer

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
	"example.com/cascade/internal/replication/tree"
)

// connectTimeout bounds a dial, and the wait for a new connection's hello. It only frees resources:
// the protocol gives up a stream sooner, and dialRepeatedly replaces a lost dial.
const connectTimeout = 30 * time.Second

// Counters are totals that outlive a Transport.
type Counters struct {
	StreamOpens atomic.Uint64
	BytesSent   atomic.Uint64
}

// Options configures a Transport.
type Options struct {
	ClusterID string
	Shard     int
	NodeID    string
	Log       *wal.Log
	Format    Format
	// DialDistant replaces Dial for a stream from another region.
	Dial, DialDistant network.DialFunc
	// Step calls its argument with exclusive access to the replica.
	// StepAndSync may also sync what that has appended, on the caller's goroutine.
	Step, StepAndSync func(func(*protocol.Replica))
	// CatchUpLimiter is the node's budget, in bytes, for downstreams that are behind.
	CatchUpLimiter *rate.Limiter
	Counters       *Counters
	Logger         *slog.Logger
}

// Peer is another node of the shard, or of the other side of a split.
type Peer struct {
	// IsRelative is true for the latter, which is in Shard. It and this node only stream committed frames from each other (H2).
	IsRelative   bool
	Shard        int
	Address      string
	Zone, Region string
	// MayVote permits control messages and acknowledgements.
	MayVote bool
	// IsWarm keeps a control connection open, so that a failover dials nothing.
	IsWarm bool
	// Admission says which of the node's certificates are valid.
	Admission network.Admission
}

// Transport connects one replica to the other nodes of its shard.
type Transport struct {
	options      Options
	ctx          context.Context
	goroutines   sync.WaitGroup
	catchUpReads *semaphore.Weighted
	// versionErrors spaces the log lines about an incompatible peer, which keeps dialing.
	versionErrors rate.Sometimes
	// heartbeat is nil unless the replica has set one.
	heartbeat        atomic.Pointer[heartbeat]
	heartbeatChanged wakeup.Signal

	mutex            sync.Mutex
	peers            map[string]Peer
	callers          []*caller
	controlLinks     map[string]*controlLink
	streams          map[tree.StreamID]*stream
	downstreams      map[tree.DownstreamID]*downstream
	lastDownstreamID tree.DownstreamID
	parentState      tree.ParentState
	dueSenders       []*sender
	// isBusy is set while frames follow each other within batchInterval, which idleTimer measures.
	isBusy    bool
	idleTimer *time.Timer
}

// New returns a Transport that works until ctx ends.
func New(ctx context.Context, options Options) *Transport {
	t := &Transport{
		options:          options,
		ctx:              ctx,
		catchUpReads:     semaphore.NewWeighted(maxCatchUpReads),
		versionErrors:    rate.Sometimes{Interval: 10 * time.Second},
		controlLinks:     map[string]*controlLink{},
		streams:          map[tree.StreamID]*stream{},
		downstreams:      map[tree.DownstreamID]*downstream{},
		heartbeatChanged: wakeup.New(),
	}
	t.idleTimer = time.AfterFunc(batchInterval, t.shipAfterIdle)
	t.goroutines.Go(t.runHeartbeats)
	return t
}

// SetPeers replaces the shard's nodes, by ID.
func (t *Transport) SetPeers(peers map[string]Peer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, link := range t.controlLinks {
		if !reflect.DeepEqual(peers[id], t.peers[id]) {
			link.cancel()
			delete(t.controlLinks, id)
		}
	}
	t.peers = peers
	t.disconnectUnauthorized()
	for id, peer := range peers {
		if peer.IsWarm && id != t.options.NodeID {
			t.getControlLink(id)
		}
	}
}

// Serve accepts other nodes' connections until the Transport's context ends.
func (t *Transport) Serve(listener net.Listener) error {
	return network.Serve(t.ctx, listener, t.options.Logger, t.serveConnection)
}

// Wait returns once the Transport's goroutines have ended. Call it after its
// context has ended and its effects are no longer used.
func (t *Transport) Wait() { t.goroutines.Wait() }

func (t *Transport) serveConnection(ctx context.Context, socket net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := newConnection(ctx, socket, &t.options.Counters.BytesSent)

	var greeting hello
	timer := time.AfterFunc(connectTimeout, cancel)
	if err := c.readPacket(&greeting); err != nil || !timer.Stop() {
		return
	}
	c.socket.BufferWrites() // Reading the hello has completed the TLS handshake.
	if expected := t.newHello(greeting.From, t.options.NodeID); greeting.identity != expected.identity {
		t.options.Logger.Warn("refused peer connection", "received", fmt.Sprintf("%+v", greeting.identity), "expected", fmt.Sprintf("%+v", expected.identity))
		return
	}
	if t.awaitSubscription(ctx, cancel, c, greeting) != nil {
		return
	}
	admitted := &caller{id: greeting.From, subscription: greeting.Subscription, disconnect: cancel}
	if greeting.Subscription == nil {
		admitted.controlSocket = c.socket
	}
	if err := t.admit(ctx, socket, admitted); err != nil {
		t.options.Logger.Warn("refused peer connection", "error", err)
		return
	}
	if err := t.checkVersions(c, greeting); err != nil {
		t.versionErrors.Do(func() { t.options.Logger.Error("refused peer connection", "error", err) })
		return
	}
	c.format = peerFormat{ctx, t, greeting.From, false}
	if greeting.Subscription != nil {
		t.serveDownstream(ctx, cancel, c, *greeting.Subscription)
	} else {
		t.receiveMessages(c, greeting.From)
	}
}

func (t *Transport) isDistant(id string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.peers[id].Region != t.peers[t.options.NodeID].Region
}

// connect opens a connection to the node id, which is closed when ctx ends.
func (t *Transport) connect(ctx context.Context, id string, subscription *tree.Subscription) (*connection, error) {
	t.mutex.Lock()
	peer, found := t.peers[id]
	t.mutex.Unlock()
	if !found {
		return nil, fmt.Errorf("node=%s is not a member of shard=%d", id, t.options.Shard)
	}
	dialCtx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	dial := t.options.Dial
	if subscription == nil {
		dial = t.dialRepeatedly
	} else if t.isDistant(id) {
		dial = t.options.DialDistant
	}
	socket, err := dial(dialCtx, peer.Address)
	if err != nil {
		return nil, err
	}
	c := newConnection(ctx, socket, &t.options.Counters.BytesSent)
	c.socket.BufferWrites()
	greeting := t.newHello(t.options.NodeID, id)
	if greeting.Subscription = subscription; peer.IsRelative {
		greeting.Shard = peer.Shard
	}
	err = c.sendPacket(greeting)
	c.format = peerFormat{ctx, t, id, subscription != nil}
	return c, err
}

func (t *Transport) newHello(from, to string) hello {
	return hello{
		Version: t.options.Format.FormatVersion(), Build: shard.CurrentBuild,
		identity: identity{ClusterID: t.options.ClusterID, Shard: t.options.Shard, From: from, To: to},
	}
}
