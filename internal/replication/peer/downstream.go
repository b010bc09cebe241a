package peer

import (
	"context"
	"time"

	"example.com/cascade/internal/base/tracepoint"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/protocol"
	"example.com/cascade/internal/replication/tree"
)

const (
	// closeTimeout is how long a closed downstream may take to send its refusal.
	closeTimeout = time.Second
	// maxQueuedCommands exceeds what the protocol issues to a child that reads.
	maxQueuedCommands = 16
)

// downstream is the parent's end of a stream: a cursor on the log, and nothing that
// grows if the child is slow (T5).
type downstream struct {
	id     tree.DownstreamID
	cancel context.CancelFunc
	// commands is closed, under the Transport's mutex, when the downstream is.
	commands chan downstreamCommand
	// changed is notified of new state, a new command and the downstream's closing.
	changed wakeup.Signal
	// sender is nil unless the downstream is shipping. The Transport's mutex guards it.
	sender *sender
}

// downstreamCommand sends refusal or, if that is nil, starts shipping.
type downstreamCommand struct {
	refusal  *tree.Refusal
	mode     tree.Mode
	after    gtid.Position
	isUrgent bool
}

// StartDownstream implements protocol.Effects.
func (t *Transport) StartDownstream(id tree.DownstreamID, mode tree.Mode, after gtid.Position, isUrgent bool) {
	t.queueCommand(id, downstreamCommand{mode: mode, after: after, isUrgent: isUrgent})
}

// SendRefusal implements protocol.Effects.
func (t *Transport) SendRefusal(id tree.DownstreamID, refusal tree.Refusal) {
	t.queueCommand(id, downstreamCommand{refusal: &refusal})
}

func (t *Transport) queueCommand(id tree.DownstreamID, command downstreamCommand) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	select {
	case t.downstreams[id].commands <- command:
		t.downstreams[id].changed.Notify()
	default:
		t.downstreams[id].cancel()
	}
}

// CloseDownstream implements protocol.Effects.
func (t *Transport) CloseDownstream(id tree.DownstreamID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	f := t.downstreams[id]
	delete(t.downstreams, id)
	close(f.commands)
	f.changed.Notify()
	time.AfterFunc(closeTimeout, f.cancel)
}

func (t *Transport) serveDownstream(ctx context.Context, cancel context.CancelFunc, c *connection, subscription tree.Subscription) {
	f := &downstream{cancel: cancel, commands: make(chan downstreamCommand, maxQueuedCommands), changed: wakeup.New()}
	t.mutex.Lock()
	t.lastDownstreamID++
	id := t.lastDownstreamID
	f.id, t.downstreams[id] = id, f
	t.mutex.Unlock()
	t.options.Step(func(replica *protocol.Replica) { replica.HandleSubscription(id, subscription) })
	defer t.options.Step(func(replica *protocol.Replica) { replica.HandleDownstreamClosed(id) })

	t.goroutines.Go(func() {
		defer cancel()
		var ack tree.Ack
		handleAck := func(replica *protocol.Replica) { replica.HandleAck(id, ack) }
		for synced := subscription.Log.Position().Sequence; c.readPacket(&ack) == nil; ack, synced = (tree.Ack{}), max(synced, ack.Synced) {
			tracepoint.RecordRange(tracepoint.Acknowledged, synced, ack.Synced, time.Time{}, subscription.Child.ID)
			t.options.Step(handleAck)
		}
	})
	for {
		select {
		case <-ctx.Done():
			return
		case command, isOpen := <-f.commands:
			if !isOpen || t.executeCommand(ctx, id, f, c, command) != nil {
				return
			}
		}
	}
}

// executeCommand returns an error if the connection can no longer be used.
func (t *Transport) executeCommand(ctx context.Context, id tree.DownstreamID, f *downstream, c *connection, command downstreamCommand) error {
	if command.refusal != nil {
		return c.sendPacket(delivery{Refusal: command.refusal})
	}
	cursor, err := OpenCursor(t.options.Log, command.after)
	if err == nil {
		defer cursor.Close()
		err = t.runSender(ctx, f, c, cursor, command)
	}
	reason, isRefusal := FindRefusalReason(err)
	if !isRefusal {
		return err
	}
	t.options.Step(func(replica *protocol.Replica) { replica.HandleDownstreamFailure(id, reason) })
	return nil
}
