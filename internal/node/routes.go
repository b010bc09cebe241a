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
func (n *node) watchContact(ctx context.Context) {
	for contactAt := time.Now(); wakeup.Sleep(ctx, contactCheckInterval); {
		if n.hasContact() {
			contactAt = time.Now()
		}
		n.isContactOverdue.Store(time.Since(contactAt) > contactTimeout)
		if i := n.instance.Load(); i != nil {
			progress := i.getProgress()
			n.syncStall.observeProgress(progress, time.Now())
			if progress.LeaderEpoch != 0 {
				n.ledAt.Store(new(time.Now()))
			}
		}
	}
}

// hasContact reports whether the node is a working primary, or hears from one.
func (n *node) hasContact() bool {
	i := n.instance.Load()
	if i == nil {
		return false
	}
	progress := i.executor.Progress()
	return !progress.PrimaryLost && (progress.LeaderEpoch == 0 || n.GetStatus().State != shard.StateBlocked)
}

// hasLostShard becomes true after contactTimeout without contact, and false as soon as contact returns.
func (n *node) hasLostShard() bool { return n.isContactOverdue.Load() && !n.hasContact() }

func (n *node) getConnectivity() server.Connectivity {
	switch {
	case !n.hasLostShard():
		return server.Connected
	case n.routes.ReachesOtherShard():
		return server.ShardUnreachable
	default:
		return server.Isolated
	}
}

// serveRoute also answers while the node opens its data, since old voters must learn of a forced failover then too (S3).
func (n *node) serveRoute(*http.Request) (nodeapi.HistoryReport, error) {
	route := nodeapi.Route{ClusterID: n.Cluster.ID, Shard: n.spec.Shard}
	if i := n.instance.Load(); i != nil && i.ctx.Err() == nil {
		progress := i.executor.Progress()
		route.Epoch, route.Primary = progress.PrimaryEpoch, progress.Primary
		// Until its first timeout, a restarted node does not suspect the primary that its log names.
		route.IsCurrent = progress.Primary != "" && !progress.PrimaryLost && !n.hasLostShard() && progress.CurrentAt.After(n.startedAt)
	}
	return nodeapi.HistoryReport{Route: route, Claims: lineage.BuildClaims(n.directory.State()), SignedRecovery: n.evidence.get().Proof.GetSigned()}, nil
}

func (n *node) queryRoute(ctx context.Context, address string) (nodeapi.Route, error) {
	return nodeapi.NewClient(n.Network.HTTPClient(), n.Network.URL).GetRoute(ctx, address)
}
