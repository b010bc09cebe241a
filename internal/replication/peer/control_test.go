package peer

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/replication/protocol"
)

var testMessage = protocol.Message{StoreID: "store"}

// fakePeer is the other end of a Transport's control connections.
type fakePeer struct {
	dialCount, messageCount atomic.Int32
	ignoresPings            atomic.Bool
	// dialDelay is the duration of each dial that starts now.
	dialDelay    atomic.Int64
	lastAccepted atomic.Pointer[connection]
}

// startTransport returns the Transport of node "near", whose only peer is "far".
func startTransport(t *testing.T) (*Transport, *fakePeer) {
	far := new(fakePeer)
	transport := New(t.Context(), Options{
		NodeID: "near", Format: &memoryFormat{version: 2}, Counters: new(Counters), Logger: slog.New(slog.DiscardHandler),
		Dial: func(ctx context.Context, _ string) (net.Conn, error) {
			if !wakeup.Sleep(ctx, time.Duration(far.dialDelay.Load())) {
				return nil, ctx.Err()
			}
			dialed, accepted := net.Pipe()
			far.dialCount.Add(1)
			far.lastAccepted.Store(newConnection(t.Context(), network.NewSocket(accepted), new(atomic.Uint64)))
			go far.serve(far.lastAccepted.Load())
			return network.NewSocket(dialed), nil
		},
	})
	t.Cleanup(transport.Wait)
	transport.SetPeers(map[string]Peer{"near": {MayVote: true}, "far": {MayVote: true}})
	return transport, far
}

func (p *fakePeer) serve(c *connection) {
	_ = c.readPacket(new(hello)) // The next read fails too.
	c.format = new(memoryFormat)
	for message := (protocol.Message{}); c.readPacket(&message) == nil; message = (protocol.Message{}) {
		if message == testMessage {
			p.messageCount.Add(1)
		} else if !p.ignoresPings.Load() {
			c.postPacket(message)
		}
	}
}

func (p *fakePeer) expectCounts(t *testing.T, dialCount, messageCount int32) {
	t.Helper()
	if synctest.Wait(); p.dialCount.Load() != dialCount || p.messageCount.Load() != messageCount {
		t.Fatalf("dial_count=%d message_count=%d, expected %d and %d", p.dialCount.Load(), p.messageCount.Load(), dialCount, messageCount)
	}
}

func TestControlConnectionIsReplacedWhenSilentAndClosedWhenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport, far := startTransport(t)
		transport.Send("stranger", testMessage)
		far.expectCounts(t, 0, 0)
		transport.Send("far", testMessage)
		time.Sleep(2 * pingTimeout)
		transport.Send("far", testMessage)
		far.expectCounts(t, 1, 2)

		far.ignoresPings.Store(true)
		time.Sleep(2 * pingTimeout)
		far.ignoresPings.Store(false)
		transport.Send("far", testMessage)
		far.expectCounts(t, 2, 3)

		time.Sleep(2 * idleTimeout)
		transport.Send("far", testMessage)
		far.expectCounts(t, 3, 4)
	})
}

func TestControlConnectionThatOpensBeforeItsFirstMessageIsNotIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport, far := startTransport(t)
		transport.mutex.Lock()
		link := transport.getControlLink("far")
		transport.mutex.Unlock()
		far.expectCounts(t, 1, 0)
		link.send(testMessage)
		far.expectCounts(t, 1, 1)
	})
}

func TestHeartbeatsNeedNoLockOfTheFramesAndEndWithoutRenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = heartbeatLifetime / 100
		transport, far := startTransport(t)
		time.Sleep(2 * batchInterval) // The idle timer takes the mutex.
		transport.SetHeartbeat([]string{"far"}, testMessage, interval)
		time.Sleep(interval)
		far.expectCounts(t, 1, 2)
		transport.mutex.Lock()
		time.Sleep(2 * heartbeatLifetime)
		transport.mutex.Unlock()
		far.expectCounts(t, 1, 100)

		transport.SetHeartbeat([]string{"far"}, testMessage, interval)
		far.expectCounts(t, 1, 101)
		transport.SetHeartbeat(nil, testMessage, interval)
		time.Sleep(10 * interval)
		far.expectCounts(t, 1, 101)
	})
}

func TestControlConnectionOpensOnSlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 8 * pingTimeout
		transport, far := startTransport(t)
		far.dialDelay.Store(int64(roundTrip))
		far.ignoresPings.Store(true)
		transport.Send("far", testMessage)
		for range 2 * roundTrip / pingTimeout {
			time.Sleep(pingTimeout)
			transport.Send("far", testMessage)
		}
		far.expectCounts(t, 1, 17)
	})
}

func TestLostDialDelaysNoControlConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport, far := startTransport(t)
		far.dialDelay.Store(int64(time.Hour))
		transport.Send("far", testMessage)
		time.Sleep(10*pingTimeout + pingTimeout/2)
		far.dialDelay.Store(0)
		transport.Send("far", testMessage)
		time.Sleep(pingTimeout)
		far.expectCounts(t, 1, 2)
	})
}

func TestClosedSpareIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport, far := startTransport(t)
		transport.SetPeers(map[string]Peer{"near": {MayVote: true}, "far": {MayVote: true, IsWarm: true}})
		time.Sleep(2 * idleRedialInterval)
		far.expectCounts(t, 2, 0)
		_ = far.lastAccepted.Load().socket.Close() // The spare is dialed after the control connection.
		time.Sleep(2 * idleRedialInterval)
		far.expectCounts(t, 3, 0)
	})
}
