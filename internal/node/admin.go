package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
	"example.com/cascade/internal/replication/rebuild"
)

const (
	adminHeaderTimeout = 10 * time.Second
	adminReadTimeout   = 30 * time.Second
	// adminIdleTimeout exceeds that of the cluster's own clients, so that they close first.
	adminIdleTimeout = 2 * time.Minute
)

var errOpening = errors.New(nodeapi.OpeningDetail)

func (n *node) serveAdmin(ctx context.Context, listener net.Listener) {
	mux := http.NewServeMux()
	nodeapi.Register(mux, n)
	mux.Handle("GET "+nodeapi.RoutePath, jsonhttp.Handle(n.serveRoute))
	mux.Handle("GET "+nodeapi.ViewPath, jsonhttp.Handle(n.serveView))
	mux.Handle("POST "+nodeapi.ProbePath, jsonhttp.Handle(n.probePrimary))
	mux.Handle("GET "+nodeapi.ClockPath, jsonhttp.Handle(n.serveClock))
	mux.HandleFunc("/v1/snapshot/", n.checkReaderFormat(n.serveDonor))
	mux.HandleFunc("/v1/log", n.checkReaderFormat(n.serveDonor))
	mux.HandleFunc("GET "+nodeapi.ExcludedPath, n.serveExcluded)
	mux.Handle("POST "+nodeapi.RecordPath, jsonhttp.Handle(n.serveRecord))
	mux.Handle("POST "+nodeapi.BackupPath, jsonhttp.Handle(n.handleBackupReport))
	mux.Handle("GET /metrics", n.metrics.newHandler())
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", n.serveReadiness)
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)

	admin := &http.Server{
		Handler:           http.NewCrossOriginProtection().Handler(n.authorizeAdmin(mux)),
		ReadHeaderTimeout: adminHeaderTimeout,
		ReadTimeout:       adminReadTimeout,
		IdleTimeout:       adminIdleTimeout,
		ErrorLog:          slog.NewLogLogger(n.Logger.Handler(), slog.LevelDebug),
	}
	context.AfterFunc(ctx, func() { _ = admin.Close() })
	if err := admin.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		n.Logger.Error("serve admin requests", "error", err)
	}
}

// serveReadiness succeeds if the node can answer clients in its present role.
func (n *node) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	status := n.GetStatus()
	isFresh := time.Since(status.CurrentAt) < n.Cluster.Settings.MaxStaleness && status.LagMs < float64(n.Cluster.Settings.MaxStaleness.Milliseconds())
	if status.State != shard.StateLeading && (status.State != shard.StateStreaming || !isFresh) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
	_, _ = fmt.Fprintln(writer, status.State)
}

// GetStatus implements nodeapi.Node.
func (n *node) GetStatus() nodeapi.NodeStatus {
	status := nodeapi.NodeStatus{
		Status: shard.Status{Role: n.getRole(), State: shard.StateStarting, Detail: errOpening.Error()},
		ID:     n.NodeID, Shard: n.spec.Shard, StartedAt: n.startedAt, PID: os.Getpid(), DataDirectory: n.spec.DataDirectory,
		Addresses: []string{n.spec.Client.Address, n.spec.Peer.Address, n.spec.Admin.Address}, Events: n.events.list(), Backup: n.backup.progress.Load(),
		Counters: nodeapi.Counters{
			Snapshots: n.rebuilder.GetSnapshotCount(), StreamOpens: n.counters.StreamOpens.Load(), BytesSent: n.counters.BytesSent.Load(),
		},
	}
	status.ClusterID, status.Certificate = n.Cluster.ID, n.Network.GetOwnCertificate()
	n.viewFilter.describeViews(&status)
	status.SignedRecoveryEpoch = n.evidence.get().Proof.GetHistory().OriginEpoch
	status.IsSyncStalled = n.syncStall.isStalled.Load()
	status.OutdatedReader = n.outdatedReader.getBuild()
	status.Disk, status.Clock = n.diskReport.get(), n.shardClock.Read()
	if err := n.store.GetWatchError(); err != nil {
		status.StoreError = err.Error()
	}
	if n.directory.IsStorageRemoved() {
		status.State, status.Detail = shard.StateRebuilding, "the node has no storage, because it was damaged or took the room for a snapshot, and waits for a snapshot"
		status.IsLogUnopened = !rebuild.MustReplaceLog(n.directory.State())
	}
	status.Counters.CPUSeconds, status.Counters.RSSBytes = readProcessUsage()
	if i := n.instance.Load(); i != nil {
		status.Disk.IsWarming = !i.engine.IsWarm()
		if ledAt := n.ledAt.Load(); ledAt != nil {
			status.IsRedirecting = time.Since(*ledAt) < redirectTimeout && i.server.IsRedirecting()
		}
		status.ClientError = i.clientHealth.getError()
		i.step(func(replica *protocol.Replica) {
			status.Status = replica.GetStatus()
			status.AppliedGTID = i.engine.Applied().History.Last()
			i.describeLag(&status)
			if membership, err := durability.ParseMembership(i.log.Checkpoint().Configuration); err == nil {
				status.LoggedRule = membership.Current.Rule
			}
		})
	}
	if epoch := status.Durable.GetSupersedingEpoch(); epoch != 0 {
		status.Detail = fmt.Sprintf("fenced: the shard has continued in epoch=%d after a forced failover", epoch)
	}
	if status.Durable.GetConflictingOrigin() != nil {
		status.Detail = "fenced: a later forced failover, from another store, has continued the shard with another history"
	}
	if currentAt := n.currentAtFence.Load(); currentAt != nil && status.State == shard.StateStarting {
		status.CurrentAt = *currentAt
	}
	return status
}

// Switchover implements nodeapi.Node.
func (n *node) Switchover(ctx context.Context, request nodeapi.SwitchoverRequest) (nodeapi.SwitchoverResult, error) {
	i := n.instance.Load()
	if i == nil {
		return nodeapi.SwitchoverResult{}, errOpening
	}
	return i.switchOver(ctx, request)
}

// ProposeChecksum implements nodeapi.Node.
func (n *node) ProposeChecksum(ctx context.Context) (gtid.GTID, error) {
	i := n.instance.Load()
	if i == nil {
		return gtid.GTID{}, errOpening
	}
	return i.executor.ProposeChecksum(ctx)
}

// GetChecksum implements nodeapi.Node.
func (n *node) GetChecksum(ctx context.Context, sequence gtid.Sequence) (nodeapi.Checksum, error) {
	i := n.instance.Load()
	if i == nil {
		return nodeapi.Checksum{}, errOpening
	}
	return i.waitForChecksum(ctx, sequence)
}

// AdoptStore implements nodeapi.Node. A restart ends any primary role (C6),
// and the new replica takes part in nothing until it has booted from that store.
func (n *node) AdoptStore(ctx context.Context, request nodeapi.AdoptStoreRequest) (nodeapi.NodeStatus, error) {
	isAbandoned := request.Origin == nil && request.NeedsRestart(n.directory.State()) && n.rebuilder.AbandonReinstallation()
	if !isAbandoned && n.instance.Load() == nil {
		return nodeapi.NodeStatus{}, errOpening
	}
	storeID := request.StoreID
	defer n.offerRecovery(request.SignedRecovery, "controller") // Any earlier, the node would fence itself instead.
	var asked *instance
	for ticker := time.Tick(pollInterval); ; {
		// An instance that is already stopping for another reason ignores the request.
		if i := n.instance.Load(); i != asked {
			asked = i
			i.startAdoption(request)
		}
		if status := n.GetStatus(); status.Durable.StoreID == storeID {
			return status, nil
		}
		select {
		case <-ticker:
		case <-ctx.Done():
			return nodeapi.NodeStatus{}, fmt.Errorf("adopt store_id=%s: %w", storeID, ctx.Err())
		}
	}
}

func (i *instance) startAdoption(request nodeapi.AdoptStoreRequest) {
	if request.NeedsRestart(i.directory.State()) {
		i.currentAtFence.Store(new(i.GetStatus().CurrentAt))
		i.stop(lifecycle.RestartWithStore(request.StoreID, request.Origin, shard.NewIncarnation(nil, rand.Uint64())))
	} else {
		i.step(func(replica *protocol.Replica) { replica.AdoptStore(request.StoreID) })
		i.viewChanged.Notify() // The replica has ignored that store's record until now.
	}
}
