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
	// idleTimeout closes an unused connection to a peer that is not kept warm.
	idleTimeout = 5 * time.Second
)

// controlSender sends control messages to one peer.
type controlSender struct {
	queue  chan protocol.Message
	cancel context.CancelFunc
	// isWarm keeps the connection open while there is nothing to send, and a spare ready.
	isWarm bool
	spares chan spare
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
		m = &controlSender{queue: make(chan protocol.Message, maxQueuedMessages), cancel: cancel, isWarm: t.peers[id].IsWarm, spares: make(chan spare)}
		t.controlSenders[id] = m
		t.goroutines.Go(func() { t.runControlSender(ctx, id, m) })
	}
	return m
}

func (t *Transport) runControlSender(ctx context.Context, id string, m *controlSender) {
	var first protocol.Message
	for ctx.Err() == nil {
		t.sendMessages(ctx, id, first, m)
		for len(m.queue) > 0 {
			<-m.queue // An old pre-vote or heartbeat would only mislead.
		}
		wakeup.Sleep(ctx, redialInterval)
		var redial <-chan time.Time
		if m.isWarm {
			redial = time.After(idleRedialInterval)
		}
		select {
		case first = <-m.queue:
		case <-redial:
			first = protocol.Message{}
		case <-ctx.Done():
		}
	}
}

// sendMessages sends message and then the queue, until the connection fails.
func (t *Transport) sendMessages(ctx context.Context, id string, message protocol.Message, m *controlSender) {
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
	if m.isWarm {
		t.goroutines.Go(func() { t.offerSpares(ctx, id, m.spares) })
	}
	ping := time.NewTicker(pingInterval)
	defer ping.Stop()
	for usedAt := time.Now(); c.writePacket(message, nil) == nil && (m.isWarm || time.Since(usedAt) < idleTimeout); {
		select {
		case message = <-m.queue:
			usedAt = time.Now()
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
		case message.IsOpenToReplicas() || t.maySend(from):
			t.options.Step(func(replica *protocol.Replica) { replica.HandleMessage(from, message) })
		}
	}
}
