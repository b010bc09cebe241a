package peer

import (
	"context"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/protocol"
)

const (
	// maxShipmentSize bounds a shipment of several frames.
	maxShipmentSize = 512 << 10
	// batchInterval spaces the shipments of a committed feed that is current.
	// No commit waits for them, and each costs both ends a wake-up.
	batchInterval = 4 * time.Millisecond
	// closeTimeout is how long a closed feed may take to send its refusal.
	closeTimeout = time.Second
	// maxQueuedOrders exceeds what the protocol issues to a child that reads.
	maxQueuedOrders = 16
)

// feed is the parent's end of a stream: a cursor on the log, and nothing that
// grows if the child is slow (T5).
type feed struct {
	mode   protocol.Mode
	cancel context.CancelFunc
	// orders is closed, under the Transport's mutex, when the feed is.
	orders chan feedOrder
	// changed is notified of new state, a new order and the feed's closing.
	changed wakeup.Signal
}

// feedOrder sends refusal or, if that is nil, starts shipping.
type feedOrder struct {
	refusal  *protocol.Refusal
	mode     protocol.Mode
	after    gtid.Position
	isUrgent bool
}

// StartFeed implements protocol.Effects.
func (t *Transport) StartFeed(id protocol.FeedID, mode protocol.Mode, after gtid.Position, isUrgent bool) {
	t.orderFeed(id, feedOrder{mode: mode, after: after, isUrgent: isUrgent})
}

// SendRefusal implements protocol.Effects.
func (t *Transport) SendRefusal(id protocol.FeedID, refusal protocol.Refusal) {
	t.orderFeed(id, feedOrder{refusal: &refusal})
}

func (t *Transport) orderFeed(id protocol.FeedID, order feedOrder) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	select {
	case t.feeds[id].orders <- order:
		t.feeds[id].changed.Notify()
	default:
		t.feeds[id].cancel()
	}
}

// CloseFeed implements protocol.Effects.
func (t *Transport) CloseFeed(id protocol.FeedID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	f := t.feeds[id]
	delete(t.feeds, id)
	close(f.orders)
	f.changed.Notify()
	time.AfterFunc(closeTimeout, f.cancel)
}

// PublishFeedState wakes the feeds that state gives something to send.
func (t *Transport) PublishFeedState(state protocol.FeedState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	old := t.feedState
	t.feedState = state
	for _, f := range t.feeds {
		if protocol.HasPendingUpdate(f.mode, old, state) {
			f.changed.Notify()
		}
	}
}

// getFeedState returns false once the feed is closed: from then on the state
// may describe a log that its cursor is no longer part of.
func (t *Transport) getFeedState(id protocol.FeedID) (protocol.FeedState, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.feedState, t.feeds[id] != nil
}

func (t *Transport) serveFeed(ctx context.Context, cancel context.CancelFunc, c *connection, subscription protocol.Subscription) {
	f := &feed{mode: subscription.Mode, cancel: cancel, orders: make(chan feedOrder, maxQueuedOrders), changed: wakeup.New()}
	t.mutex.Lock()
	t.lastFeedID++
	id := t.lastFeedID
	t.feeds[id] = f
	t.mutex.Unlock()
	t.options.Step(func(replica *protocol.Replica) { replica.HandleSubscription(id, subscription) })
	defer t.options.Step(func(replica *protocol.Replica) { replica.HandleFeedClosed(id) })

	t.goroutines.Go(func() {
		defer cancel()
		var ack protocol.Ack
		handleAck := func(replica *protocol.Replica) { replica.HandleAck(id, ack) }
		for ; c.readPacket(&ack) == nil; ack = (protocol.Ack{}) {
			t.options.Step(handleAck)
		}
	})
	for {
		select {
		case <-ctx.Done():
			return
		case order, isOpen := <-f.orders:
			if !isOpen || t.executeOrder(ctx, id, f, c, order) != nil {
				return
			}
		}
	}
}

// executeOrder returns an error if the connection can no longer be used.
func (t *Transport) executeOrder(ctx context.Context, id protocol.FeedID, f *feed, c *connection, order feedOrder) error {
	if order.refusal != nil {
		return c.writePacket(delivery{Refusal: order.refusal}, nil)
	}
	cursor, err := OpenFeedCursor(t.options.Log, order.after)
	if err == nil {
		defer cursor.Close()
		t.mutex.Lock()
		f.mode = order.mode
		t.mutex.Unlock()
		sender := feedSender{transport: t, id: id, feed: f, connection: c, cursor: cursor, isUrgent: order.isUrgent}
		err = sender.run(ctx)
	}
	reason, isRefusal := FindRefusalReason(err)
	if !isRefusal {
		return err
	}
	t.options.Step(func(replica *protocol.Replica) { replica.HandleFeedFailure(id, reason) })
	return nil
}
