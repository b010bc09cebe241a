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
	"example.com/cascade/internal/serving/delivery"
)

const (
	adminHeaderTimeout = 10 * time.Second
	adminReadTimeout   = 30 * time.Second
	// adminIdleTimeout exceeds that of the cluster's own clients, so that they close first.
	adminIdleTimeout = 2 * time.Minute
)

var errOpening = errors.New(nodeapi.OpeningDetail)

func (h *Host) serveAdmin(ctx context.Context, listener net.Listener) {
	mux := http.NewServeMux()
	nodeapi.Register(mux, h)
	mux.Handle("GET "+nodeapi.RoutePath, jsonhttp.Handle(h.serveRoute))
	mux.HandleFunc("POST "+nodeapi.RouteFeedPath, h.serveRouteFeed)
	mux.Handle("POST "+nodeapi.RouteSourcePath, jsonhttp.Handle(h.serveRouteSource))
	mux.Handle("GET "+nodeapi.ViewPath, jsonhttp.Handle(h.serveView))
	mux.Handle("POST "+nodeapi.ProbePath, jsonhttp.Handle(h.probePrimary))
	mux.Handle("GET "+nodeapi.ClockPath, jsonhttp.Handle(h.serveClock))
	mux.Handle("GET "+nodeapi.LoadPath, jsonhttp.Handle(h.serveLoad))
	mux.HandleFunc("/v1/snapshot/", h.checkReaderFormat(h.serveDonor))
	mux.HandleFunc("/v1/log", h.checkReaderFormat(h.serveDonor))
	mux.HandleFunc("GET "+nodeapi.ExcludedPath, h.serveExcluded)
	mux.Handle("POST "+nodeapi.RecordPath, jsonhttp.Handle(h.serveRecord))
	mux.Handle("POST "+nodeapi.RequireBackupPath, jsonhttp.Handle(h.handleRequireBackup))
	mux.Handle("POST "+nodeapi.BackupPath, jsonhttp.Handle(h.handleBackupReport))
	mux.HandleFunc("GET "+delivery.Path, h.serveDeliveries)
	h.registerReconciliation(mux)
	h.registerSplits(mux)
	mux.Handle("GET /metrics", h.metrics.newHandler())
	mux.HandleFunc("GET /healthz", serveHealth)
	mux.HandleFunc("GET /readyz", h.serveReadiness)
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	if h.spare != nil {
		h.spare.registerRoutes(mux, h)
	}
	h.serveAdminRoutes(ctx, listener, mux)
}

func serveHealth(writer http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintln(writer, "ok") }

// serveAdminRoutes serves mux to the permitted callers until ctx ends.
func (h *Host) serveAdminRoutes(ctx context.Context, listener net.Listener, mux *http.ServeMux) {
	admin := &http.Server{
		Handler:           http.NewCrossOriginProtection().Handler(h.authorizeAdmin(mux)),
		ReadHeaderTimeout: adminHeaderTimeout,
		ReadTimeout:       adminReadTimeout,
		IdleTimeout:       adminIdleTimeout,
		ErrorLog:          slog.NewLogLogger(h.Logger.Handler(), slog.LevelDebug),
	}
	context.AfterFunc(ctx, func() { _ = admin.Close() })
	if err := admin.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		h.Logger.Error("serve admin requests", "error", err)
	}
}

// serveReadiness succeeds if the node can answer clients in its present role.
func (h *Host) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	status := h.GetStatus()
	isFresh := time.Since(status.CurrentAt) < h.Cluster.Settings.MaxStaleness && status.LagMs < float64(h.Cluster.Settings.MaxStaleness.Milliseconds())
	if status.State != shard.StateLeading && (status.State != shard.StateStreaming || !isFresh) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
	_, _ = fmt.Fprintln(writer, status.State)
}

// GetStatus implements nodeapi.Node.
func (h *Host) GetStatus() nodeapi.NodeStatus {
	status := nodeapi.NodeStatus{
		Status: shard.Status{Role: h.getRole(), State: shard.StateStarting, Detail: errOpening.Error()},
		ID:     h.NodeID, Shard: h.spec.Shard, StartedAt: h.startedAt, PID: os.Getpid(), DataDirectory: h.spec.DataDirectory,
		Addresses: []string{h.spec.Client.Address, h.spec.Peer.Address, h.spec.Admin.Address}, Events: h.events.list(), Backup: h.backup.progress.Load(),
		Counters: nodeapi.Counters{
			Snapshots: h.rebuilder.GetSnapshotCount(), StreamOpens: h.counters.StreamOpens.Load(), BytesSent: h.counters.BytesSent.Load(),
		},
	}
	status.ClusterID, status.Certificate = h.Cluster.ID, h.Network.GetOwnCertificate()
	status.Location = h.getLocation()
	h.viewFilter.describeViews(&status)
	status.SignedRecoveryEpoch = h.evidence.get().Proof.GetHistory().OriginEpoch
	routes := h.routes.Load()
	status.SplitChildren, status.RoutedSplits = h.listChildShards(routes), routes.ListSplits(h.spec.Shard)
	status.IsSyncStalled = h.syncStall.isStalled.Load()
	status.OutdatedReader = h.outdatedReader.getBuild()
	status.Disk, status.Clock = h.diskReport.get(), h.shardClock.Read()
	if err := h.store.GetWatchError(); err != nil {
		status.StoreError = err.Error()
	}
	if h.directory.IsStorageRemoved() {
		status.State, status.Detail = shard.StateRebuilding, "the node has no storage, because it was damaged or took the room for a snapshot, and waits for a snapshot"
		status.IsLogUnopened = !rebuild.MustReplaceLog(h.directory.State())
	}
	status.Counters.CPUSeconds, status.Counters.RSSBytes = readProcessUsage()
	if r := h.runtime.Load(); r != nil {
		status.Disk.IsWarming = !r.engine.IsWarm()
		if ledAt := h.ledAt.Load(); ledAt != nil {
			status.IsRedirecting = time.Since(*ledAt) < redirectTimeout && r.server.IsRedirecting()
		}
		status.ClientError, status.Outbox = r.clientHealth.getError(), r.channels.GetReport()
		if err := r.checkSpace(); err != nil {
			status.SpaceRefusal = err.Error()
		}
		if ids := r.unreachableVoters.Load(); ids != nil {
			status.UnreachableVoters = *ids
		}
		status.OutdatedClient = r.server.FindOutdatedClient()
		r.step(func(replica *protocol.Replica) {
			status.Status = replica.GetStatus()
			status.AppliedGTID = r.engine.Applied().History.Last()
			r.describeLag(&status)
			if membership, err := durability.ParseMembership(r.log.Checkpoint().Configuration); err == nil {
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
	return status
}

func (h *Host) getLocation() shard.Location {
	return shard.NewLocation(h.directory.MachineID, h.spec.Peer.Address)
}

// Switchover implements nodeapi.Node.
func (h *Host) Switchover(ctx context.Context, request nodeapi.SwitchoverRequest) (nodeapi.SwitchoverResult, error) {
	r := h.runtime.Load()
	if r == nil {
		return nodeapi.SwitchoverResult{}, errOpening
	}
	return r.switchOver(ctx, request)
}

// ProposeChecksum implements nodeapi.Node.
func (h *Host) ProposeChecksum(ctx context.Context) (gtid.GTID, error) {
	r := h.runtime.Load()
	if r == nil {
		return gtid.GTID{}, errOpening
	}
	return r.executor.ProposeChecksum(ctx)
}

// GetChecksum implements nodeapi.Node.
func (h *Host) GetChecksum(ctx context.Context, sequence gtid.Sequence) (nodeapi.Checksum, error) {
	r := h.runtime.Load()
	if r == nil {
		return nodeapi.Checksum{}, errOpening
	}
	return r.waitForChecksum(ctx, sequence)
}

// AdoptStore implements nodeapi.Node. A restart ends any primary role (C6),
// and the new replica takes part in nothing until it has booted from that store.
func (h *Host) AdoptStore(ctx context.Context, request nodeapi.AdoptStoreRequest) (nodeapi.NodeStatus, error) {
	isAbandoned := request.Origin == nil && request.NeedsRestart(h.directory.State()) && h.rebuilder.AbandonReinstallation()
	if !isAbandoned && h.runtime.Load() == nil {
		return nodeapi.NodeStatus{}, errOpening
	}
	storeID := request.StoreID
	defer h.offerRecovery(request.SignedRecovery, "controller") // Any earlier, the node would fence itself instead.
	var asked *ReplicaRuntime
	for ticker := time.Tick(pollInterval); ; {
		// A runtime that is already stopping for another reason ignores the request.
		if r := h.runtime.Load(); r != asked {
			asked = r
			r.startAdoption(request)
		}
		if status := h.GetStatus(); status.Durable.StoreID == storeID {
			return status, nil
		}
		select {
		case <-ticker:
		case <-ctx.Done():
			return nodeapi.NodeStatus{}, fmt.Errorf("adopt store_id=%s: %w", storeID, ctx.Err())
		}
	}
}

func (r *ReplicaRuntime) startAdoption(request nodeapi.AdoptStoreRequest) {
	if request.NeedsRestart(r.host.directory.State()) {
		var status shard.Status
		r.step(func(replica *protocol.Replica) { status = replica.GetStatus() })
		r.stop(lifecycle.RestartForAdoption(request.StoreID, request.Origin, r.host.getLocation().NewIncarnation(nil, rand.Uint64()), status))
	} else {
		r.step(func(replica *protocol.Replica) { replica.AdoptStore(request.StoreID) })
		r.viewChanged.Notify() // The replica has ignored that store's record until now.
	}
}
