package peer

import (
	"context"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/replication/protocol"
)

const (
	// maxQueuedMessages bounds a peer's queue. The protocol repeats what is lost.
	maxQueuedMessages = 64
	// A control connection is replaced when its pings go unanswered. After a
	// partition that is quicker than TCP's retransmission backoff.
	pingInterval = 250 * time.Millisecond
	pingTimeout  = time.Second
	// redialInterval spaces dials while messages are waiting, and
	// idleRedialInterval while none is.
	redialInterval     = 20 * time.Millisecond
	idleRedialInterval = 500 * time.Millisecond
)

// controlSender sends control messages to one peer.
type controlSender struct {
	queue  chan protocol.Message
	cancel context.CancelFunc
}

// Send implements protocol.Effects.
func (t *Transport) Send(to string, message protocol.Message) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, found := t.peers[to]; !found {
		return
	}
	select {
	case t.getControlSender(to).queue <- message:
	default:
	}
}

// getControlSender starts the controlSender of id if needed. The caller holds t.mutex.
func (t *Transport) getControlSender(id string) *controlSender {
	m := t.controlSenders[id]
	if m == nil {
		ctx, cancel := context.WithCancel(t.ctx)
		m = &controlSender{queue: make(chan protocol.Message, maxQueuedMessages), cancel: cancel}
		t.controlSenders[id] = m
		t.goroutines.Go(func() { t.runControlSender(ctx, id, m.queue) })
	}
	return m
}

func (t *Transport) runControlSender(ctx context.Context, id string, queue chan protocol.Message) {
	var first protocol.Message
	for ctx.Err() == nil {
		t.sendMessages(ctx, id, first, queue)
		for len(queue) > 0 {
			<-queue // An old pre-vote or heartbeat would only mislead.
		}
		wakeup.Sleep(ctx, redialInterval)
		select {
		case first = <-queue:
		case <-time.After(idleRedialInterval):
			first = protocol.Message{}
		case <-ctx.Done():
		}
	}
}

// sendMessages sends message and then the queue, until the connection fails.
func (t *Transport) sendMessages(ctx context.Context, id string, message protocol.Message, queue <-chan protocol.Message) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(pingTimeout, cancel)
	defer watchdog.Stop()
	c, err := t.connect(ctx, id, nil)
	if err != nil {
		return
	}
	watchdog.Reset(pingTimeout)
	t.goroutines.Go(func() {
		defer cancel()
		for c.readPacket(new(protocol.Message)) == nil {
			watchdog.Reset(pingTimeout)
		}
	})
	ping := time.NewTicker(pingInterval)
	defer ping.Stop()
	for c.writePacket(message, nil) == nil {
		select {
		case message = <-queue:
		case <-ping.C:
			message = protocol.Message{}
		case <-ctx.Done():
			return
		}
	}
}

func (t *Transport) receiveMessages(c *connection, from string) {
	for {
		var message protocol.Message
		if c.readPacket(&message) != nil {
			return
		}
		switch {
		case message == protocol.Message{}:
			if c.writePacket(message, nil) != nil {
				return
			}
		case t.maySend(from):
			t.options.Step(func(replica *protocol.Replica) { replica.HandleMessage(from, message) })
		}
	}
}
