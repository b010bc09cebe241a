// Package gateway presents a whole cluster as one server that never fails over.
//
// Each client connection has its own connection to each primary that it uses,
// so authentication, the protocol version and WATCH keep their meaning, and
// replies are relayed without being decoded. The requests that arrive together
// form a batch, which is sent, retried and answered before the next is read.
package gateway

import (
	"context"
	"log/slog"
	"net"

	"golang.org/x/net/netutil"

	"example.com/cascade/internal/base/network"
)

// Cluster finds primaries. *client.Client implements it.
type Cluster interface {
	ShardCount() int
	// DialPrimary also returns a channel that is closed when a newer primary is known.
	DialPrimary(ctx context.Context, shard int) (socket net.Conn, replaced <-chan struct{}, err error)
}

// Serve serves up to maxConnectionCount clients at a time until ctx ends. It closes listener.
func Serve(ctx context.Context, listener net.Listener, cluster Cluster, maxConnectionCount int, logger *slog.Logger) error {
	return network.Serve(ctx, netutil.LimitListener(listener, maxConnectionCount), logger, func(ctx context.Context, socket net.Conn) {
		serveConnection(ctx, socket, cluster)
	})
}
