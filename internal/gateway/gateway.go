// Package gateway presents a whole cluster as one server that never fails over.
//
// Each client connection has its own connection to each primary that it uses,
// so authentication, the protocol version and WATCH keep their meaning, and
// replies are relayed without being decoded. The requests that arrive together
// form a batch, which is sent, retried and answered before the next is read.
package gateway

import (
	"context"
	"fmt"
	"net"
	"sync"

	"golang.org/x/net/netutil"
)

// Cluster finds primaries. *client.Client implements it.
type Cluster interface {
	ShardCount() int
	// DialPrimary also returns a channel that is closed when a newer primary is known.
	DialPrimary(ctx context.Context, shard int) (socket net.Conn, replaced <-chan struct{}, err error)
}

// Serve serves up to maxConnectionCount clients at a time until ctx ends. It closes listener.
func Serve(ctx context.Context, listener net.Listener, cluster Cluster, maxConnectionCount int) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	listener = netutil.LimitListener(listener, maxConnectionCount)
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		socket, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil {
				return nil
			}
			return fmt.Errorf("accept on address=%s: %w", listener.Addr(), err)
		}
		connections.Go(func() { serveConnection(ctx, socket, cluster) })
	}
}
