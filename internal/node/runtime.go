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
	"example.com/cascade/internal/base/timerslack"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/timeouts"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/peer"
	"example.com/cascade/internal/replication/protocol"
	"example.com/cascade/internal/replication/rebuild"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/serving/delivery"
	"example.com/cascade/internal/serving/executor"
	"example.com/cascade/internal/serving/server"
)

// maxTailBacklog is about 12 MB of payments, and several times what a voter
// that streams from another voter trails the primary by at full load.
const maxTailBacklog = 50_000

// ReplicaRuntime is one run of a replica, from opening its data to closing it.
type ReplicaRuntime struct {
	host *Host
	disk
	ctx context.Context
	// stop ends the runtime. The first cause is its result.
	stop       context.CancelCauseFunc
	goroutines sync.WaitGroup
	// diskUsers is held by readers outside goroutines, and locked for good by close.
	diskUsers sync.RWMutex
	// unreachableVoters is the last result of runVoterLinkMonitor.
	unreachableVoters atomic.Pointer[[]string]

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
	channels  *delivery.Service
	donor     *snapshot.Donor
	repairs   *rebuild.Replica
	applier   applier
	registry  *prometheus.Registry

	suspensions *suspension.Tracker
	// clientHealth is what status shows. By admissionHealth, new clients are refused.
	clientHealth, admissionHealth clientHealth
	// isLeaving is set while the node waits for its clients to move, before it stops.
	isLeaving atomic.Bool
	// These are those of election.Service.
	waitPercent, stolenPercent atomic.Int64
	channelMeter               channelMeter
}

// runRuntime returns nil once ctx has ended, or the reason to stop earlier.
func (h *Host) runRuntime(ctx context.Context) error {
	peerListener, err := h.Network.ListenPeers(h.spec.Peer.Listen)
	if err != nil {
		return fmt.Errorf("listen for peers: %w", err)
	}
	defer func() { _ = peerListener.Close() }()
	d, err := h.openDisk()
	if err != nil {
		return err
	}
	clientListener, err := net.Listen("tcp", h.spec.Client.Listen)
	if err != nil {
		return errors.Join(fmt.Errorf("listen for clients: %w", err), d.close())
	}
	defer func() { _ = clientListener.Close() }()

	r := h.newRuntime(context.WithoutCancel(ctx), d)
	h.runtime.Store(r)
	r.startReplication(peerListener)
	r.startServing(clientListener)
	select {
	case <-ctx.Done():
		r.transferLeadership()
	case <-r.ctx.Done():
	}
	r.stop(nil)
	cause := context.Cause(r.ctx)
	if errors.Is(cause, context.Canceled) {
		cause = nil
	}
	return errors.Join(cause, r.close())
}

func (h *Host) newRuntime(ctx context.Context, d disk) *ReplicaRuntime {
	settings := h.Cluster.Settings
	h.startShardClock(d.engine, false)
	r := &ReplicaRuntime{
		host: h, disk: d, registry: prometheus.NewRegistry(), suspensions: suspension.NewTracker(suspension.ReadTotal),
		urgentSync: wakeup.New(), lazySync: wakeup.New(), committed: wakeup.New(), viewChanged: wakeup.New(),
	}
	r.ctx, r.stop = context.WithCancelCause(ctx)
	r.repairs = r.newRepairs()
	if frameTime := d.log.ReadFrameTime(d.engine.Applied().Position()); !frameTime.IsZero() {
		r.applier.frameTime.Store(frameTime.UnixNano())
	}
	r.transport = peer.New(r.ctx, peer.Options{
		ClusterID: h.Cluster.ID, Shard: h.spec.Shard, NodeID: h.NodeID, Log: d.log, Dial: h.Network.Dial, DialDistant: h.Network.DialDistant,
		Format: h, Step: r.step, StepAndSync: r.stepAndSync, CatchUpLimiter: h.limiter, Counters: &h.counters, Logger: h.Logger,
	})
	r.replica = protocol.New(protocol.Options{
		ID:               h.NodeID,
		Shard:            h.spec.Shard,
		Identity:         fmt.Sprintf("cluster=%s shard=%d", h.Cluster.ID, h.spec.Shard),
		Log:              d.log,
		Effects:          effects{r.transport, r},
		IsRebuildBlocked: func() bool { return h.diskReport.get().RebuildError != "" },
		ReadClock:        func() time.Duration { return time.Since(h.startedAt) + r.suspensions.GetTotal() },
		ShardClock:       h.shardClock,
		GetService:       r.getService,
		GetApplied:       d.engine.AppliedSequence,
		MaxRegionLag:     h.Cluster.Settings.MaxRegionLag,
		Location:         h.getLocation(),
		State:            h.directory.State(),
		HostMarks:        h.getHostMarks(),
		OwnsIncarnation:  h.ownsIncarnation,
		FenceEvidence:    h.fenceEvidence,
		Random:           rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Timeouts:         timeouts.Compute(settings.FailureTimeout, timeouts.DefaultClientTimeout),
		MinAckSetSize:    settings.MinAckSetSize,
		MaxTailBacklog:   maxTailBacklog,

		SkipsSharedEpochs: true,
	})
	r.executor = executor.New(executor.Options{
		Shard: h.spec.Shard, Engine: d.engine, Replicator: r, ShardClock: h.shardClock, CheckSpace: r.checkSpace,
		GetSlots: h.getSlots, GetPublishedEpoch: func(shard int) gtid.Epoch { return h.routes.Load().GetPublishedEpoch(shard) },
		OnEntries:         r.handleEntries,
		RequiresTimedKeys: settings.PaymentIDs == config.PaymentIDsUUIDv7, PaymentRetention: time.Duration(settings.PaymentRetention),
		BatchInterval: settings.FrameInterval, Registerer: r.registry,
	})
	r.channels = delivery.New(r.ctx, delivery.Options{
		ClusterID: h.Cluster.ID, Shard: h.spec.Shard, Executor: r.executor, Clock: h.shardClock, GetRoutes: h.routes.Load, Dial: h.Network.Dial, Logger: h.Logger,
		LoadMeter: &h.loadMeter, MemoryBudget: getOutboxSize(d.memoryBudget), OnDelivery: r.channelMeter.recordDelivery,
	})
	r.server = server.New(server.Options{
		NodeID: h.NodeID, Shard: h.spec.Shard, Executor: r.executor, Engine: d.engine, Log: d.log, Routes: h.routes.Load, Voters: &h.voters,
		ReportUnreachable: r.reportUnreachable, Suspensions: r.suspensions, Channels: r.channels, LoadMeter: &h.loadMeter,
		ClusterID: h.Cluster.ID, VerifyRoutes: h.routeFeed.RequestVerification, GetConnectivity: h.getConnectivity,
		Users: h.Cluster.Security.Users, AnonymousRole: h.Cluster.Security.AnonymousRole,
		MaxConnections: settings.MaxConnections, MaxStaleness: settings.MaxStaleness,
		GetTLSConfig: h.Network.NewServerTLS(tls.NoClientCert), Dial: h.Network.Dial,
		BufferSize: int(settings.ClientBufferSize), Registerer: r.registry, Logger: h.Logger,
	})
	r.donor = snapshot.NewDonor(snapshot.DonorOptions{
		FS: h.FS, Directory: h.directory.ExportsPath(), Engine: d.engine, Log: d.log, Commit: r.getCommit, GetSavedCommit: r.getCommitForReceiver,
		GetChildLimit: r.getChildLimit,
		ClusterID:     h.Cluster.ID, Shard: h.spec.Shard, Limiter: h.limiter, Logger: h.Logger,
	})
	return r
}

func (r *ReplicaRuntime) startReplication(peerListener net.Listener) {
	r.viewChanged.Notify()
	r.spawn(r.engine.Supervise)
	r.spawn(r.runClock)
	r.spawn(r.watchContention)
	r.spawn(r.runSyncer)
	r.spawn(r.runApplier)
	r.spawn(r.runMaintenance)
	r.spawn(func(context.Context) error { return r.transport.Serve(peerListener) })
}

func (r *ReplicaRuntime) startServing(clientListener net.Listener) {
	r.spawn(r.watchClientHealth)
	r.spawn(r.awaitShardClock)
	r.spawn(r.executor.Run)
	r.spawn(r.channels.Run)
	r.spawn(func(ctx context.Context) error { return r.server.Serve(ctx, clientListener) })
}

// spawn runs task in the background. An error stops the runtime.
func (r *ReplicaRuntime) spawn(task func(context.Context) error) {
	r.goroutines.Go(func() {
		if err := task(r.ctx); err != nil {
			r.stop(err)
		}
	})
}

func (r *ReplicaRuntime) close() error {
	// Wait out the last step, after which no effect can start a goroutine.
	r.mutex.Lock()
	r.progress = shard.Progress{}
	r.mutex.Unlock()
	r.goroutines.Wait()
	r.transport.Wait()
	r.donor.Close()
	r.diskUsers.Lock()
	return r.disk.close()
}

// runClock feeds the replica time, and the store's view of its shard.
func (r *ReplicaRuntime) runClock(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for previous := time.Now(); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
			timerslack.ResetThread()
			r.step(func(replica *protocol.Replica) {
				r.suspensions.Poll()
				now := time.Now()
				replica.Tick(now.Sub(previous), now)
				previous = now
				if view := r.host.view.Load(); view != nil && !slices.Equal(r.memberIDs, replica.ListMemberIDs()) {
					r.updatePeers(view)
				}
				timer.Reset(replica.TickInterval())
			})
		case <-r.viewChanged:
			r.applyView()
		}
	}
}

func (r *ReplicaRuntime) applyView() {
	view := r.host.view.Load()
	if view == nil {
		return
	}
	r.step(func(replica *protocol.Replica) {
		r.updatePeers(view)
		replica.HandleEvidence(r.host.evidence.get())
		replica.HandleRecord(view.Record)
		plan := view.Plan
		plan.FormatVersion = max(plan.FormatVersion, r.host.FormatVersion()) // A peer may be ahead of the store.
		r.host.addSplitPlan(&plan)
		replica.HandlePlan(plan)
	})
}

// updatePeers must be called within a step.
func (r *ReplicaRuntime) updatePeers(view *topology.ShardView) {
	r.memberIDs = r.replica.ListMemberIDs()
	peers := r.host.listPeers(view, r.memberIDs)
	r.host.addSplitPeers(peers)
	r.transport.SetPeers(peers)
}

func (r *ReplicaRuntime) getCommit() gtid.Sequence { return gtid.Sequence(r.commit.Load()) }

func (r *ReplicaRuntime) getProgress() shard.Progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.progress
}
