// Package gateway presents a whole cluster as one server that never fails over.
//
// The requests that arrive together form a batch, which is sent, retried and
// answered before the next is read. Clients with the same account and protocol
// version share pipelined links to the voters, and replies are relayed without
// being decoded. WATCH, and whatever else a node ties to a connection or is slow
// to answer, goes over a link of the client's own.
package gateway

import (
	"context"
	"log/slog"
	"net"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/network"
)

// Cluster finds primaries. *client.Client implements it, and documents the methods.
type Cluster interface {
	ShardCount() int
	GetRoute(ctx context.Context, shard int) (client.Route, error)
	RefreshRoute(shard int)
	DialNode(address string) (net.Conn, error)
}

// Options configures Serve.
type Options struct {
	Cluster Cluster
	// RequiresAuthentication makes the gateway itself refuse a client's commands
	// until a node has accepted its credentials.
	RequiresAuthentication bool
	// AdvertisedAddress is the HOST:PORT in topology replies. It defaults to the
	// address, or TLS server name, that the client connected to.
	AdvertisedAddress string
	Logger            *slog.Logger
}

// Serve serves clients until ctx ends. It closes listener.
func Serve(ctx context.Context, listener net.Listener, options Options) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pool := &linkPool{ctx: ctx, cluster: options.Cluster, sets: map[linkKey]*linkSet{}}
	return network.Serve(ctx, listener, options.Logger, func(ctx context.Context, socket net.Conn) {
		serveConnection(ctx, socket, &options, pool)
	})
}
