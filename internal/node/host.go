// Package node runs one replica of one shard: it wires the protocol to the
// log, the storage engine, the store and the node's three listeners.
//
// A Host lives as long as its process. It owns a ReplicaRuntime, which holds everything
// that depends on the contents of the data directory, and is replaced when those
// contents are: after a snapshot, or on finding them corrupt.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/model/slotload"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/hostmark"
	"example.com/cascade/internal/replication/peer"
	"example.com/cascade/internal/replication/rebuild"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/discovery"
	"example.com/cascade/internal/serving/server"
)

// catchUpBurstSize is the most that the catch-up budget lets through at once.
const catchUpBurstSize = 1 << 20

// Options configures a node.
type Options struct {
	Cluster *config.Cluster
	NodeID  string
	Network *network.Network
	FS      vfs.FS
	Logger  *slog.Logger
	// LoadCluster, unless nil, reads the cluster file again. A spare node does so when it gets a shard.
	LoadCluster func() (*config.Cluster, error)
	// HostMarkPath, unless empty, is a file in memory for package hostmark.
	HostMarkPath string
	// HasOwnMemoryLimit says that no other node shares the memory limit of this process's control group.
	HasOwnMemoryLimit bool
	// StoppedMachineIDs is that of datadir.Options.
	StoppedMachineIDs string
}

// Host holds what outlasts a replica: the store connection, the routes, the budgets and the admin listener.
type Host struct {
	Options
	spec config.Node
	// spare is nil unless the cluster file lists the node as a spare one.
	spare     *spare
	startedAt time.Time
	directory *datadir.Directory
	rebuilder *rebuild.Rebuilder
	store     *metadata.Store
	records   recordStore
	limiter   *rate.Limiter
	// hostMark is nil if the machine cannot keep one. The runtime's mutex guards it.
	hostMark *hostmark.File

	shardClock *shardclock.Clock
	journals   command.JournalIndex

	runtime   atomic.Pointer[ReplicaRuntime] // the latest, possibly stopped
	view      atomic.Pointer[topology.ShardView]
	routes    *discovery.Table
	routeFeed *discovery.Feed
	// viewFilter decides which of the store's views become view.
	viewFilter viewFilter
	syncStall  syncStall
	// ledAt is about when the node last was the primary.
	ledAt atomic.Pointer[time.Time]
	// routesKnown is closed once routes is set.
	routesKnown chan struct{}
	voters      server.VoterWatch
	// isContactOverdue is set if, at the last check, the node had had no working primary for contactTimeout.
	isContactOverdue atomic.Bool
	evidence         evidenceKeeper

	metrics     *metrics
	events      eventLog
	counters    peer.Counters
	backup      backupState
	diskReport  diskReport
	spaceMeter  spaceMeter
	stateWaiter fsutil.SpaceWaiter
	diskMetrics diskMetrics
	loadMeter   slotload.Meter

	outdatedReader outdatedReader
	// ownsIncarnation and fenceEvidence are those of protocol.Options, for the next runtime.
	ownsIncarnation bool
	fenceEvidence   *shard.FenceEvidence
}

// Run runs a node until ctx ends, then hands over the primary role if it has
// it. It returns an error if the node cannot start or its disk fails (D5).
func Run(ctx context.Context, options Options) error {
	spec, err := options.Cluster.FindNode(options.NodeID)
	if err != nil {
		return err
	}
	if spec.Shard == config.NoShard {
		return runSpare(ctx, options, spec)
	}
	return runHost(ctx, options, spec, nil)
}

func runHost(ctx context.Context, options Options, spec config.Node, spare *spare) error {
	h := &Host{
		Options:     options,
		spare:       spare,
		spec:        spec,
		startedAt:   time.Now(),
		routesKnown: make(chan struct{}),
		limiter:     rate.NewLimiter(rate.Limit(options.Cluster.Settings.CatchUpBandwidth), catchUpBurstSize),
	}
	h.metrics = newMetrics(h)
	h.diskMetrics = newDiskMetrics(h.metrics.registry, &h.diskReport)
	h.routes = discovery.NewTable(h.Cluster.ID, spec.Shard, h.queryRoute)
	h.routes.OnChange = h.handleRoutes
	if err := h.openDirectory(spec.DataDirectory); err != nil {
		return err
	}
	h.openHostMark()
	defer h.closeHostMark()
	h.shardClock = h.loadShardClock()
	return errors.Join(h.serve(ctx), h.directory.Close())
}

func (h *Host) serve(ctx context.Context) (err error) {
	// The store and the admin API outlast ctx, because the switchover needs them.
	background, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	group := h.spare.getControllerGroup()
	h.store, err = metadata.Connect(background, metadata.Options{
		Endpoints: h.Cluster.SelectControllerGroup(group).ListStoreAddresses(), Dial: h.Network.DialWithoutTLS, TLS: h.Network.NewClientTLS(h.Cluster.ListStoreIdentities()...),
		ClusterID: h.Cluster.ID, Logger: h.Logger,
	})
	if err != nil {
		return err
	}
	defer func() { _ = h.store.Close() }()
	h.records = h.store
	listener, err := h.Network.ListenAdmin(h.spec.Admin.Listen)
	if err != nil {
		return fmt.Errorf("listen for admin requests: %w", err)
	}

	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	defer h.rebuilder.GetForwarder().Close()
	h.Network.ExpectServers(h.findServers)
	goroutines.Go(func() { h.followControllerGroup(background, group) })
	h.followStore(background, &goroutines)
	goroutines.Go(func() { h.serveAdmin(background, listener) })
	goroutines.Go(func() { h.trackBackupProgress(background) })
	goroutines.Go(func() { h.synchronizeShardClock(background) })
	goroutines.Go(func() { h.routes.Run(background) })
	goroutines.Go(func() { h.watchContact(background) })
	return h.runRuntimes(ctx)
}

func (h *Host) runRuntimes(ctx context.Context) error {
	for ctx.Err() == nil {
		run := h.runRuntime
		if h.directory.IsStorageRemoved() {
			run = h.rebuilder.ReinstallStorage
		}
		err := run(ctx)
		if restart := lifecycle.FindRestart(err); restart != nil {
			h.Logger.Info("restarting the replica", "reason", restart.Reason)
			h.ownsIncarnation, h.fenceEvidence, err = restart.KeepsIncarnation, restart.FenceEvidence, restart.Change(h.directory)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
