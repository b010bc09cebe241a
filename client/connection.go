package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/valkey-io/valkey-go"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/serving/routing"
)

const (
	// A scale is log2 of the number of calls in flight. Further calls wait for a free entry.
	replicaScale = 10
	// bufferSizePerCall sizes a connection's read and write buffers.
	bufferSizePerCall = 16
	// maxReplyDuration is the library's timeout for a PING, which waits behind replies of any size.
	maxReplyDuration = 24 * time.Hour
)

var errSilent = errors.New("the node has sent nothing")

// connection is a pipelined connection to one replica that redials on demand and
// never re-sends a command.
type connection struct {
	address string
	// close fails the calls in flight at once, without waiting for the node.
	close    context.CancelFunc
	opened   chan struct{} // Closed once pipeline is set.
	pipeline valkey.Client
	lifetime context.Context
	// inputAt is the time of the last input, or nil.
	inputAt atomic.Pointer[time.Time]
}

// timedSocket records the time of each input.
type timedSocket struct {
	net.Conn
	inputAt *atomic.Pointer[time.Time]
}

func (s timedSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if count > 0 {
		s.inputAt.Store(new(time.Now()))
	}
	return count, err
}

// silenceLimitedSocket closes itself once no input has arrived for maxSilence.
type silenceLimitedSocket struct {
	net.Conn
	maxSilence time.Duration
	timer      *time.Timer
}

func limitSilence(socket net.Conn, maxSilence time.Duration) net.Conn {
	return silenceLimitedSocket{socket, maxSilence, time.AfterFunc(maxSilence, func() { _ = socket.Close() })}
}

func (s silenceLimitedSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if count > 0 {
		s.timer.Reset(s.maxSilence)
	} else if err != nil && !s.timer.Stop() {
		err = fmt.Errorf("%w for timeout=%s: %w", errSilent, s.maxSilence, os.ErrDeadlineExceeded)
	}
	return count, err
}

// openConnection starts connecting to address and returns without waiting. A negative pingInterval disables the library's
// PING. Otherwise the connection is replaced after a silence, in which an idle one has sent a PING within two intervals.
func (c *Client) openConnection(address string, scale int, pingInterval time.Duration) *connection {
	lifetime, cancel := context.WithCancel(c.lifetime)
	pingTimeout := c.options.ResponseTimeout
	if pingInterval > 0 {
		pingTimeout = maxReplyDuration
	}
	n := &connection{address: address, close: cancel, opened: make(chan struct{}), lifetime: lifetime}
	go func() {
		// With ForceSingleClient the only error is that of the first dial, and
		// the pipeline is usable: the first call dials again and reports it.
		n.pipeline, _ = valkey.NewClient(valkey.ClientOption{
			InitAddress:         []string{address},
			Username:            c.options.Username,
			Password:            c.options.Password,
			ClientSetInfo:       valkey.DisableClientSetInfo,
			Dialer:              net.Dialer{Timeout: routing.DialTimeout, KeepAlive: pingInterval},
			ConnWriteTimeout:    pingTimeout,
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
				socket, err := c.dialer.OpenVerifiedSocket(lifetime, address, c.identity)
				if err != nil {
					return nil, err
				}
				if pingInterval > 0 {
					return limitSilence(socket, c.options.ResponseTimeout+2*pingInterval), nil
				}
				return timedSocket{socket, &n.inputAt}, nil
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

// sendUntilSilent is send for a reply of any size. It closes the connection once no input has arrived for maxSilence.
func (n *connection) sendUntilSilent(ctx context.Context, maxSilence time.Duration, commands ...[]string) []Reply {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for delay := maxSilence; wakeup.Sleep(ctx, delay); {
			if inputAt := n.inputAt.Load(); inputAt != nil && time.Since(*inputAt) < maxSilence {
				delay = maxSilence - time.Since(*inputAt)
				continue
			}
			cancel(errSilent)
		}
	}()
	replies := n.send(ctx, commands...)
	if errors.Is(context.Cause(ctx), errSilent) {
		n.close()
		return repeatError(fmt.Errorf("%w for timeout=%s: %w", errSilent, maxSilence, context.DeadlineExceeded), len(commands))
	}
	return replies
}
