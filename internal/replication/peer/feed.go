package peer

import (
	"context"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/protocol"
)

const (
	// closeTimeout is how long a closed feed may take to send its refusal.
	closeTimeout = time.Second
	// maxQueuedCommands exceeds what the protocol issues to a child that reads.
	maxQueuedCommands = 16
)

// feed is the parent's end of a stream: a cursor on the log, and nothing that
// grows if the child is slow (T5).
type feed struct {
	id     protocol.FeedID
	cancel context.CancelFunc
	// commands is closed, under the Transport's mutex, when the feed is.
	commands chan feedCommand
	// changed is notified of new state, a new command and the feed's closing.
	changed wakeup.Signal
	// sender is nil unless the feed is shipping. The Transport's mutex guards it.
	sender *feedSender
}

// feedCommand sends refusal or, if that is nil, starts shipping.
type feedCommand struct {
	refusal  *protocol.Refusal
	mode     protocol.Mode
	after    gtid.Position
	isUrgent bool
}

// StartFeed implements protocol.Effects.
func (t *Transport) StartFeed(id protocol.FeedID, mode protocol.Mode, after gtid.Position, isUrgent bool) {
	t.queueFeedCommand(id, feedCommand{mode: mode, after: after, isUrgent: isUrgent})
}

// SendRefusal implements protocol.Effects.
func (t *Transport) SendRefusal(id protocol.FeedID, refusal protocol.Refusal) {
	t.queueFeedCommand(id, feedCommand{refusal: &refusal})
}

func (t *Transport) queueFeedCommand(id protocol.FeedID, command feedCommand) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	select {
	case t.feeds[id].commands <- command:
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
	close(f.commands)
	f.changed.Notify()
	time.AfterFunc(closeTimeout, f.cancel)
}

func (t *Transport) serveFeed(ctx context.Context, cancel context.CancelFunc, c *connection, subscription protocol.Subscription) {
	f := &feed{cancel: cancel, commands: make(chan feedCommand, maxQueuedCommands), changed: wakeup.New()}
	t.mutex.Lock()
	t.lastFeedID++
	id := t.lastFeedID
	f.id, t.feeds[id] = id, f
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
		case command, isOpen := <-f.commands:
			if !isOpen || t.executeFeedCommand(ctx, id, f, c, command) != nil {
				return
			}
		}
	}
}

// executeFeedCommand returns an error if the connection can no longer be used.
func (t *Transport) executeFeedCommand(ctx context.Context, id protocol.FeedID, f *feed, c *connection, command feedCommand) error {
	if command.refusal != nil {
		return c.sendPacket(delivery{Refusal: command.refusal})
	}
	cursor, err := OpenFeedCursor(t.options.Log, command.after)
	if err == nil {
		defer cursor.Close()
		err = t.runSender(ctx, f, c, cursor, command)
	}
	reason, isRefusal := FindRefusalReason(err)
	if !isRefusal {
		return err
	}
	t.options.Step(func(replica *protocol.Replica) { replica.HandleFeedFailure(id, reason) })
	return nil
}
