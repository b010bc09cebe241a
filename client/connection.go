package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"

	"github.com/valkey-io/valkey-go"

	"example.com/cascade/internal/serving/routing"
)

const (
	// A scale is log2 of the number of calls in flight. Further calls wait for a free entry.
	replicaScale = 10
	// bufferSizePerCall sizes a connection's read and write buffers.
	bufferSizePerCall = 16
)

// connection is a pipelined connection to one replica that redials on demand and
// never re-sends a command.
type connection struct {
	address string
	// close fails the calls in flight at once, without waiting for the node.
	close    context.CancelFunc
	opened   chan struct{} // Closed once pipeline is set.
	pipeline valkey.Client
}

// openConnection starts connecting to address and returns without waiting.
func (c *Client) openConnection(address string, scale int) *connection {
	lifetime, cancel := context.WithCancel(c.lifetime)
	n := &connection{address: address, close: cancel, opened: make(chan struct{})}
	go func() {
		// With ForceSingleClient the only error is that of the first dial, and
		// the pipeline is usable: the first call dials again and reports it.
		n.pipeline, _ = valkey.NewClient(valkey.ClientOption{
			InitAddress:         []string{address},
			Username:            c.options.Username,
			Password:            c.options.Password,
			ClientSetInfo:       valkey.DisableClientSetInfo,
			Dialer:              net.Dialer{Timeout: routing.DialTimeout},
			ConnWriteTimeout:    c.options.ResponseTimeout,
			RingScaleEachConn:   scale,
			ReadBufferEachConn:  bufferSizePerCall << scale,
			WriteBufferEachConn: bufferSizePerCall << scale,
			PipelineMultiplex:   -1, // One socket.
			BlockingPipeline:    -1, // Large batches use that socket too.
			ForceSingleClient:   true,
			AlwaysPipelining:    true,
			DisableCache:        true,
			DisableRetry:        true,
			DialCtxFn: func(context.Context, string, *net.Dialer, *tls.Config) (net.Conn, error) {
				return c.dialer.OpenVerifiedSocket(lifetime, address, c.identity)
			},
		})
		close(n.opened)
		context.AfterFunc(lifetime, n.pipeline.Close)
	}()
	return n
}

// send pipelines commands and returns one result for each.
func (n *connection) send(ctx context.Context, commands ...[]string) []Reply {
	select {
	case <-n.opened:
	case <-ctx.Done():
		return repeatError(fmt.Errorf("connect to address=%s: %w", n.address, ctx.Err()), len(commands))
	}
	completed := make([]valkey.Completed, len(commands))
	for index, command := range commands {
		completed[index] = n.pipeline.B().Arbitrary(command...).Build()
	}
	return n.pipeline.DoMulti(ctx, completed...)
}
