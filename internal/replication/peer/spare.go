package peer

import (
	"context"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/replication/tree"
)

// spare is an open connection to another voter that awaits its subscription.
// It takes the TCP and TLS handshakes out of a failover (F2).
type spare struct {
	*connection
	close context.CancelFunc
	// readable is closed once the first byte has arrived or the connection has ended. Nothing else may read before.
	readable chan struct{}
}

// offerSpares keeps one spare to node id ready. ctx is that of the control
// connection, whose pings show that the node is still the same process.
func (t *Transport) offerSpares(ctx context.Context, id string, spares chan<- spare) {
	for ctx.Err() == nil {
		if !t.offerSpare(ctx, id, spares) {
			wakeup.Sleep(ctx, idleRedialInterval)
		}
	}
}

// offerSpare reports whether a stream took the spare.
func (t *Transport) offerSpare(ctx context.Context, id string, spares chan<- spare) bool {
	spareCtx, cancel := context.WithCancel(t.ctx)
	if c, err := t.connect(spareCtx, id, &tree.Subscription{}); err == nil {
		// A spare can end alone: one that has fallen back to TCP is closed once datagrams pass again.
		readable := make(chan struct{})
		t.goroutines.Go(func() {
			defer close(readable)
			_, _ = c.reader.Peek(1) // The next read fails too.
		})
		select {
		case spares <- spare{c, cancel, readable}:
			return true
		case <-readable:
		case <-ctx.Done():
		}
	}
	cancel()
	return false
}

// subscribe opens a stream, on a spare if it is for a leader's log and one is ready.
func (t *Transport) subscribe(ctx context.Context, parent string, subscription tree.Subscription) (*connection, error) {
	var spares chan spare
	t.mutex.Lock()
	if link := t.controlLinks[parent]; link != nil && subscription.Mode != tree.ModeCommitted {
		spares = link.spares
	}
	t.mutex.Unlock()
	select {
	case s := <-spares:
		context.AfterFunc(ctx, s.close)
		if err := s.sendPacket(subscription); err != nil {
			return nil, err
		}
		<-s.readable
		return s.connection, nil
	default:
		return t.connect(ctx, parent, &subscription)
	}
}

// awaitSubscription completes the hello of a spare, whose subscription is empty.
func (t *Transport) awaitSubscription(ctx context.Context, cancel context.CancelFunc, c *connection, greeting hello) error {
	if greeting.Subscription == nil || greeting.Subscription.Child.ID != "" {
		return nil
	}
	if err := t.admit(ctx, c.secured, &caller{id: greeting.From, disconnect: cancel}); err != nil {
		return err
	}
	c.format = peerFormat{ctx, t, greeting.From, false}
	return c.readPacket(greeting.Subscription)
}
