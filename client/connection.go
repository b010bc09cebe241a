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
	// callCount counts the calls in flight. There have been some since busySince.
	callCount atomic.Int32
	busySince atomic.Pointer[time.Time]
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

// silenceLimitedSocket reports errSilent once limitSilence has closed it.
type silenceLimitedSocket struct {
	net.Conn
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// limitSilence closes socket once no input has arrived for maxSilence, or for responseTimeout while calls are in flight.
func (n *connection) limitSilence(socket net.Conn, responseTimeout, maxSilence time.Duration) net.Conn {
	ctx, cancel := context.WithCancelCause(n.lifetime)
	n.inputAt.Store(new(time.Now()))
	go func() {
		for delay := responseTimeout; wakeup.Sleep(ctx, min(delay, responseTimeout)); {
			silence := time.Since(*n.inputAt.Load())
			if delay = maxSilence - silence; n.callCount.Load() > 0 {
				delay = min(delay, responseTimeout-min(silence, time.Since(*n.busySince.Load())))
			}
			if delay <= 0 {
				cancel(fmt.Errorf("%w for timeout=%s: %w", errSilent, responseTimeout, os.ErrDeadlineExceeded))
				_ = socket.Close() // It fails only if it is closed.
			}
		}
	}()
	return silenceLimitedSocket{timedSocket{socket, &n.inputAt}, ctx, cancel}
}

func (s silenceLimitedSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if err != nil {
		if s.cancel(err); errors.Is(context.Cause(s.ctx), errSilent) {
			err = context.Cause(s.ctx)
		}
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
					return n.limitSilence(socket, c.options.ResponseTimeout, c.options.ResponseTimeout+2*pingInterval), nil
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
	if n.callCount.Load() == 0 {
		n.busySince.Store(new(time.Now()))
	}
	n.callCount.Add(1)
	defer n.callCount.Add(-1)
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
