package node

import (
	"context"
	"net/http"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/lineage"
	"example.com/cascade/internal/serving/server"
)

const (
	contactCheckInterval = 250 * time.Millisecond
	// contactTimeout outlasts an election, during which a node holds requests.
	contactTimeout = 700 * time.Millisecond
)

// watchContact keeps isContactOverdue, syncStall and ledAt current until ctx ends.
func (h *Host) watchContact(ctx context.Context) {
	for contactAt := time.Now(); wakeup.Sleep(ctx, contactCheckInterval); {
		if h.hasContact() {
			contactAt = time.Now()
		}
		h.isContactOverdue.Store(time.Since(contactAt) > contactTimeout)
		if r := h.runtime.Load(); r != nil {
			progress := r.getProgress()
			h.syncStall.observeProgress(progress, time.Now())
			if progress.LeaderEpoch != 0 {
				h.ledAt.Store(new(time.Now()))
			}
		}
	}
}

// hasContact reports whether the node is a working primary, or hears from one.
func (h *Host) hasContact() bool {
	r := h.runtime.Load()
	if r == nil {
		return false
	}
	progress := r.executor.Progress()
	return !progress.PrimaryLost && (progress.LeaderEpoch == 0 || h.GetStatus().State != shard.StateBlocked)
}

// hasLostShard becomes true after contactTimeout without contact, and false as soon as contact returns.
func (h *Host) hasLostShard() bool { return h.isContactOverdue.Load() && !h.hasContact() }

// hasOnlySavedRole reports whether the routes name this node as the primary, and it has not led since its start.
func (h *Host) hasOnlySavedRole() bool {
	routes := h.routes.Load()
	return h.ledAt.Load() == nil && routes != nil && h.spec.Shard < len(routes.Shards) && routes.Shards[h.spec.Shard].Primary == h.NodeID
}

func (h *Host) getConnectivity() server.Connectivity {
	switch {
	case !h.hasLostShard():
		return server.Connected
	case h.store.IsRefused(), h.hasOnlySavedRole(): // A node that was removed while it was down never learns its shard's primary again.
		return server.Isolated
	case h.routes.ReachesOtherShard():
		return server.ShardUnreachable
	default:
		return server.Isolated
	}
}

// serveRoute also answers while the node opens its data, since old voters must learn of a forced failover then too (S3).
func (h *Host) serveRoute(*http.Request) (nodeapi.HistoryReport, error) {
	route := nodeapi.Route{ClusterID: h.Cluster.ID, Shard: h.spec.Shard, Splits: h.routes.ListSplits()}
	if r := h.runtime.Load(); r != nil && r.ctx.Err() == nil {
		progress := r.executor.Progress()
		route.Epoch, route.Primary = progress.PrimaryEpoch, progress.Primary
		// Until its first timeout, a restarted node does not suspect the primary that its log names.
		route.IsCurrent = progress.Primary != "" && !progress.PrimaryLost && !h.hasLostShard() && progress.CurrentAt.After(h.startedAt)
	}
	return nodeapi.HistoryReport{Route: route, Claims: lineage.BuildClaims(h.directory.State()), SignedRecovery: h.evidence.get().Proof.GetSigned()}, nil
}

func (h *Host) queryRoute(ctx context.Context, address string) (nodeapi.Route, error) {
	return nodeapi.NewClient(h.Network.HTTPClient(), h.Network.URL).GetRoute(ctx, address)
}
