package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/cascade/internal/base/suspension"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/timeouts"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/peer"
	"example.com/cascade/internal/replication/protocol"
	"example.com/cascade/internal/replication/rebuild"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/serving/executor"
	"example.com/cascade/internal/serving/server"
)

// maxTailBacklog is about 12 MB of payments, and several times what a voter
// that streams from another voter trails the primary by at full load.
const maxTailBacklog = 50_000

// instance is one incarnation of a replica, from opening its data to closing it.
type instance struct {
	*node
	disk
	ctx context.Context
	// stop ends the instance. The first cause is its result.
	stop       context.CancelCauseFunc
	goroutines sync.WaitGroup
	// diskUsers is held by readers outside goroutines, and locked for good by close.
	diskUsers sync.RWMutex

	// mutex serializes the replica's steps. Nothing waits for the disk or the
	// network while holding it.
	mutex    sync.Mutex
	replica  *protocol.Replica
	progress shard.Progress
	// isSyncClaimed is set from when a step finds that a voter must sync its log until that sync has ended.
	isSyncClaimed bool
	// memberIDs is the membership from which the transport's peers were last built.
	memberIDs []string

	commit                                       atomic.Uint64
	urgentSync, lazySync, committed, viewChanged wakeup.Signal

	transport *peer.Transport
	executor  *executor.Executor
	server    *server.Server
	donor     *snapshot.Donor
	repairs   *rebuild.Replica
	applier   applier
	registry  *prometheus.Registry

	suspensions *suspension.Tracker
	// clientHealth is what status shows. By admissionHealth, new clients are refused.
	clientHealth, admissionHealth clientHealth
	// isLeaving is set while the node waits for its clients to move, before it stops.
	isLeaving atomic.Bool
	// waitPercent is that of election.Service.
	waitPercent atomic.Int64
}

// runInstance returns nil once ctx has ended, or the reason to stop earlier.
func (n *node) runInstance(ctx context.Context) error {
	peerListener, err := n.Network.ListenPeers(n.spec.Peer.Listen)
	if err != nil {
		return fmt.Errorf("listen for peers: %w", err)
	}
	defer func() { _ = peerListener.Close() }()
	d, err := n.openDisk()
	if err != nil {
		return err
	}
	clientListener, err := net.Listen("tcp", n.spec.Client.Listen)
	if err != nil {
		return errors.Join(fmt.Errorf("listen for clients: %w", err), d.close())
	}
	defer func() { _ = clientListener.Close() }()

	i := n.newInstance(context.WithoutCancel(ctx), d)
	n.instance.Store(i)
	i.startReplication(peerListener)
	i.startServing(clientListener)
	select {
	case <-ctx.Done():
		i.transferLeadership()
	case <-i.ctx.Done():
	}
	i.stop(nil)
	cause := context.Cause(i.ctx)
	if errors.Is(cause, context.Canceled) {
		cause = nil
	}
	return errors.Join(cause, i.close())
}

func (n *node) newInstance(ctx context.Context, d disk) *instance {
	settings := n.Cluster.Settings
	n.startShardClock(d.engine, false)
	i := &instance{
		node: n, disk: d, registry: prometheus.NewRegistry(), suspensions: suspension.NewTracker(suspension.ReadTotal),
		urgentSync: wakeup.New(), lazySync: wakeup.New(), committed: wakeup.New(), viewChanged: wakeup.New(),
	}
	i.ctx, i.stop = context.WithCancelCause(ctx)
	i.repairs = i.newRepairs()
	i.transport = peer.New(i.ctx, peer.Options{
		ClusterID: n.Cluster.ID, Shard: n.spec.Shard, NodeID: n.NodeID, Log: d.log, Dial: n.Network.Dial, DialDistant: n.Network.DialDistant,
		Format: n, Step: i.step, StepAndSync: i.stepAndSync, CatchUpLimiter: n.limiter, Counters: &n.counters, Logger: n.Logger,
	})
	i.replica = protocol.New(protocol.Options{
		ID:               n.NodeID,
		Identity:         fmt.Sprintf("cluster=%s shard=%d", n.Cluster.ID, n.spec.Shard),
		Log:              d.log,
		Effects:          effects{i.transport, i},
		IsRebuildBlocked: func() bool { return n.diskReport.get().RebuildError != "" },
		ReadClock:        func() time.Duration { return time.Since(n.startedAt) + i.suspensions.GetTotal() },
		ShardClock:       n.shardClock,
		GetService:       i.getService,
		GetApplied:       d.engine.AppliedSequence,
		State:            n.directory.State(),
		HostMarks:        n.getHostMarks(),
		OwnsIncarnation:  n.ownsIncarnation,
		Random:           rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Timeouts:         timeouts.Compute(settings.FailureTimeout, timeouts.DefaultClientTimeout),
		MinAckSetSize:    settings.MinAckSetSize,
		MaxTailBacklog:   maxTailBacklog,

		SkipsSharedEpochs: true,
	})
	i.executor = executor.New(executor.Options{
		Shard: n.spec.Shard, Engine: d.engine, Replicator: i, ShardClock: n.shardClock, CheckSpace: i.checkSpace,
		RequiresTimedKeys: settings.PaymentIDs == config.PaymentIDsUUIDv7,
		BatchInterval:     settings.FrameInterval, Registerer: i.registry,
	})
	i.server = server.New(server.Options{
		NodeID: n.NodeID, Shard: n.spec.Shard, Executor: i.executor, Engine: d.engine, Log: d.log, Routes: n.routes.Load,
		ReportUnreachable: i.reportUnreachable, Suspensions: i.suspensions,
		ClusterID: n.Cluster.ID, VerifyRoutes: n.routes.RequestVerification, GetConnectivity: n.getConnectivity,
		Users: n.Cluster.Security.Users, AnonymousRole: n.Cluster.Security.AnonymousRole,
		MaxConnections: settings.MaxConnections, MaxStaleness: settings.MaxStaleness,
		GetTLSConfig: n.Network.NewServerTLS(tls.NoClientCert), Dial: n.Network.Dial,
		BufferSize: int(settings.ClientBufferSize), Registerer: i.registry, Logger: n.Logger,
	})
	i.donor = snapshot.NewDonor(snapshot.DonorOptions{
		FS: n.FS, Directory: n.directory.ExportsPath(), Engine: d.engine, Log: d.log, Commit: i.getCommit, GetSavedCommit: i.getCommitForReceiver,
		ClusterID: n.Cluster.ID, Shard: n.spec.Shard, Limiter: n.limiter, Logger: n.Logger,
	})
	return i
}

func (i *instance) startReplication(peerListener net.Listener) {
	i.viewChanged.Notify()
	i.spawn(i.engine.Supervise)
	i.spawn(i.runClock)
	i.spawn(i.watchContention)
	i.spawn(i.runSyncer)
	i.spawn(i.runApplier)
	i.spawn(i.runMaintenance)
	i.spawn(func(context.Context) error { return i.transport.Serve(peerListener) })
}

func (i *instance) startServing(clientListener net.Listener) {
	i.spawn(i.watchClientHealth)
	i.spawn(i.awaitShardClock)
	i.spawn(i.executor.Run)
	i.spawn(func(ctx context.Context) error { return i.server.Serve(ctx, clientListener) })
}

// spawn runs task in the background. An error stops the instance.
func (i *instance) spawn(task func(context.Context) error) {
	i.goroutines.Go(func() {
		if err := task(i.ctx); err != nil {
			i.stop(err)
		}
	})
}

func (i *instance) close() error {
	// Wait out the last step, after which no effect can start a goroutine.
	i.mutex.Lock()
	i.progress = shard.Progress{}
	i.mutex.Unlock()
	i.goroutines.Wait()
	i.transport.Wait()
	i.donor.Close()
	i.diskUsers.Lock()
	return i.disk.close()
}

// runClock feeds the replica time, and the store's view of its shard.
func (i *instance) runClock(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for previous := time.Now(); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
			i.step(func(replica *protocol.Replica) {
				i.suspensions.Poll()
				now := time.Now()
				replica.Tick(now.Sub(previous), now)
				previous = now
				if view := i.view.Load(); view != nil && !slices.Equal(i.memberIDs, replica.ListMemberIDs()) {
					i.updatePeers(view)
				}
				timer.Reset(replica.TickInterval())
			})
		case <-i.viewChanged:
			i.applyView()
		}
	}
}

func (i *instance) applyView() {
	view := i.view.Load()
	if view == nil {
		return
	}
	i.step(func(replica *protocol.Replica) {
		i.updatePeers(view)
		replica.HandleEvidence(i.evidence.get())
		replica.HandleRecord(view.Record)
		plan := view.Plan
		plan.Peers = countHostPrimaries(view, i.routes.Load(), i.spec.Shard)
		plan.FormatVersion = max(plan.FormatVersion, i.FormatVersion()) // A peer may be ahead of the store.
		replica.HandlePlan(plan)
	})
}

// updatePeers must be called within a step.
func (i *instance) updatePeers(view *topology.ShardView) {
	i.memberIDs = i.replica.ListMemberIDs()
	i.transport.SetPeers(i.listPeers(view, i.memberIDs))
}

func (i *instance) getCommit() gtid.Sequence { return gtid.Sequence(i.commit.Load()) }

func (i *instance) getProgress() shard.Progress {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.progress
}

// Propose implements executor.Replicator.
func (i *instance) Propose(epoch gtid.Epoch, first gtid.Sequence, count int, payload []byte) error {
	i.startShardClock(i.engine, true) // The time of a new record must not start it.
	return i.propose(frame.Header{Kind: frame.KindTransactions, Epoch: epoch, Count: count, Time: i.shardClock.Now().Latest}, first, payload)
}

// ProposeChecksum implements executor.Replicator.
func (i *instance) ProposeChecksum(epoch gtid.Epoch, first gtid.Sequence) error {
	return i.propose(frame.Header{Kind: frame.KindChecksum, Epoch: epoch, Count: 1, Time: time.Now()}, first, nil)
}

// ProposeControlFrame implements executor.Replicator.
func (i *instance) ProposeControlFrame(epoch gtid.Epoch, first gtid.Sequence) error {
	err := shard.ErrNotPrimary
	i.step(func(replica *protocol.Replica) { err = replica.ProposeControlFrame(epoch, first) })
	return err
}

func (i *instance) propose(header frame.Header, first gtid.Sequence, payload []byte) error {
	err := shard.ErrNotPrimary
	// Copying and hashing megabytes within a step would delay heartbeats.
	if last := i.log.Last(); last.Sequence+1 == first && last.Epoch == header.Epoch {
		proposed := frame.Build(last, header, payload)
		i.step(func(replica *protocol.Replica) { err = replica.Propose(proposed) })
	}
	return err
}

// RequestConfirmation implements executor.Replicator.
func (i *instance) RequestConfirmation(epoch gtid.Epoch) (round uint64, err error) {
	err = shard.ErrNotPrimary
	i.step(func(replica *protocol.Replica) { round, err = replica.RequestConfirmation(epoch) })
	return round, err
}
