package peer

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/hedge"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/replication/protocol"
)

const (
	// maxQueuedMessages bounds the messages that wait for a dial. The protocol repeats what is lost.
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

var errDialReplaced = errors.New("another dial has replaced this one")

// controlLink carries control messages to one peer.
type controlLink struct {
	cancel context.CancelFunc
	// isWarm keeps the connection open while there is nothing to send, and a spare ready.
	isWarm bool
	spares chan spare
	queued wakeup.Signal

	mutex sync.Mutex
	// While connection is nil, messages wait in queue.
	connection *connection
	queue      []protocol.Message
	usedAt     time.Time
}

// Send implements protocol.Effects.
func (t *Transport) Send(to string, message protocol.Message) {
	t.mutex.Lock()
	link := t.getControlLink(to)
	t.mutex.Unlock()
	if link != nil {
		link.send(message)
	}
}

// getControlLink starts the link to id if needed, and returns nil if id is no
// member. The caller holds t.mutex.
func (t *Transport) getControlLink(id string) *controlLink {
	if peer, isMember := t.peers[id]; isMember && t.controlLinks[id] == nil {
		ctx, cancel := context.WithCancel(t.ctx)
		link := &controlLink{cancel: cancel, isWarm: peer.IsWarm, spares: make(chan spare), queued: wakeup.New(), usedAt: time.Now()}
		t.controlLinks[id] = link
		t.goroutines.Go(func() { t.runControlLink(ctx, id, link) })
	}
	return t.controlLinks[id]
}

func (l *controlLink) send(message protocol.Message) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.usedAt = time.Now(); l.connection != nil {
		l.connection.postPacket(message)
	} else if len(l.queue) < maxQueuedMessages {
		l.queue = append(l.queue, message)
		l.queued.Notify()
	}
}

// setConnection sends the queue on c. If c is nil it drops the queue, since an
// old pre-vote or heartbeat would only mislead.
func (l *controlLink) setConnection(c *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection = c; c != nil {
		for _, message := range l.queue {
			c.postPacket(message)
		}
	}
	l.queue = nil
	l.queued.Clear()
}

// sendPing reports whether the connection is still needed.
func (l *controlLink) sendPing() (isNeeded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connection.postPacket(protocol.Message{})
	return l.isWarm || time.Since(l.usedAt) < idleTimeout
}

func (t *Transport) runControlLink(ctx context.Context, id string, link *controlLink) {
	for ctx.Err() == nil {
		t.runControlConnection(ctx, id, link)
		link.setConnection(nil)
		wakeup.Sleep(ctx, redialInterval)
		var redial <-chan time.Time
		if link.isWarm {
			redial = time.After(idleRedialInterval)
		}
		select {
		case <-link.queued:
		case <-redial:
		case <-ctx.Done():
		}
	}
}

// runControlConnection gives link a connection, and returns when that has failed or is idle.
func (t *Transport) runControlConnection(ctx context.Context, id string, link *controlLink) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startedAt := time.Now()
	c, err := t.connect(ctx, id, nil)
	if err != nil {
		return
	}
	// The first answer takes a round trip, as the dial did. Later ones follow each other.
	watchdog := time.AfterFunc(pingTimeout+2*time.Since(startedAt), cancel)
	defer watchdog.Stop()
	link.setConnection(c)
	t.goroutines.Go(func() {
		defer cancel()
		for c.readPacket(new(protocol.Message)) == nil {
			watchdog.Reset(pingTimeout)
		}
	})
	if link.isWarm {
		t.goroutines.Go(func() { t.offerSpares(ctx, id, link.spares) })
	}
	for link.sendPing() && wakeup.Sleep(ctx, pingInterval) {
	}
}

// dialRepeatedly lets its first dial take as long as a slow link needs. Beside that it starts
// a brief one every pingTimeout, which after a partition is quicker than TCP's retransmission backoff.
func (t *Transport) dialRepeatedly(ctx context.Context, address string) (net.Conn, error) {
	var hasFirstStarted, isDecided atomic.Bool
	policy := hedge.Policy{
		TargetCount: 1, Preferred: new(atomic.Int32), Delay: pingTimeout, MaxAttempts: int(connectTimeout / pingTimeout),
		IsFinal: func(err error) bool { return !errors.Is(err, errDialReplaced) },
	}
	return hedge.Do(ctx, policy, func(ctx context.Context, _ int) (net.Conn, error) {
		if hasFirstStarted.Swap(true) {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, pingTimeout)
			defer cancel()
		}
		socket, err := t.options.Dial(ctx, address)
		if ctx.Err() == nil && !errors.Is(err, context.DeadlineExceeded) && !isDecided.Swap(true) {
			return socket, err
		}
		if err == nil {
			_ = socket.Close() // Nothing was sent on it.
		}
		return nil, errDialReplaced
	})
}

func (t *Transport) receiveMessages(c *connection, from string) {
	for {
		var message protocol.Message
		if c.readPacket(&message) != nil {
			return
		}
		switch {
		case message == protocol.Message{}:
			c.postPacket(message)
		case message.IsOpenToReplicas() || t.maySend(from):
			t.options.Step(func(replica *protocol.Replica) { replica.HandleMessage(from, message) })
		}
	}
}

// HasUnreadMessage implements protocol.Effects. A stream whose goroutine is
// syncing the log counts too, since nothing reads it meanwhile.
func (t *Transport) HasUnreadMessage(from string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, s := range t.streams {
		if s.parent == from && s.isSyncing.Load() {
			return true
		}
	}
	return slices.ContainsFunc(t.callers, func(c *caller) bool {
		return c.id == from && c.controlSocket != nil && c.controlSocket.HasUnhandledInput()
	})
}
