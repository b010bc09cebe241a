package datagram

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/nettest"
)

func listenOnLoopback(t *testing.T) *Listener {
	listener, err := Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func openSilentSocket(t *testing.T) *net.UDPConn {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func connectTo(t *testing.T, listener *Listener) (dialed, accepted net.Conn, err error) {
	socket, err := DialUDP(t.Context(), listener.Addr().String())
	if err != nil {
		return nil, nil, err
	}
	if dialed, err = Connect(t.Context(), socket); err != nil {
		return nil, nil, err
	}
	accepted, err = listener.Accept()
	return dialed, accepted, err
}

func TestConnMeetsContractOfNetConn(t *testing.T) {
	listener := listenOnLoopback(t)
	nettest.TestConn(t, func() (dialed, accepted net.Conn, stop func(), err error) {
		dialed, accepted, err = connectTo(t, listener)
		return dialed, accepted, func() { _ = errors.Join(dialed.Close(), accepted.Close()) }, err
	})
}

func TestClosedListenerResetsStreamsAndRefusesNewOnes(t *testing.T) {
	listener := listenOnLoopback(t)
	dialed, _, err := connectTo(t, listener)
	if err := errors.Join(err, listener.Close()); err != nil {
		t.Fatal(err)
	}
	if _, err := dialed.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("read: %v; expected a reset", err)
	}
	if _, _, err := connectTo(t, listener); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("connect: %v; expected a refusal", err)
	}
}

func TestStreamStartsOnlyWithIDIssuedForItsAddress(t *testing.T) {
	listener, other := listenOnLoopback(t), listenOnLoopback(t)
	source := other.Addr().(*net.UDPAddr).AddrPort()
	for expectedCount, issuedFor := range []netip.AddrPort{listener.Addr().(*net.UDPAddr).AddrPort(), source} {
		listener.handlePacket(&packet{kind: kindPing, isOpening: true, id: listener.computeID(connectionID{}, issuedFor)}, path{remote: source})
		if count := len(listener.accepted); count != expectedCount {
			t.Errorf("accepted_count=%d with an ID for address=%s, expected %d", count, issuedFor, expectedCount)
		}
	}
}

func TestOneHostCannotTakeAllConnections(t *testing.T) {
	listener, source := listenOnLoopback(t), openSilentSocket(t).LocalAddr().(*net.UDPAddr).AddrPort()
	for index := range maxHostConnectionCount + 1 {
		id := listener.computeID(connectionID{byte(index), byte(index >> 8)}, source)
		listener.handlePacket(&packet{kind: kindPing, isOpening: true, id: id}, path{remote: source})
	}
	if count := len(listener.accepted); count != maxHostConnectionCount {
		t.Errorf("accepted_count=%d; expected %d", count, maxHostConnectionCount)
	}
}

func TestStreamEndsWhenPeerSendsButNeverAcknowledges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newConn(connectionID{}, nil, nil, func(batch) {})
		defer c.fail(net.ErrClosed)
		go c.run()
		for number := range uint64(2 * silenceTimeout / time.Second) {
			time.Sleep(time.Second)
			c.handlePacket(&packet{kind: kindPing, number: number})
		}
		if _, err := c.Write([]byte{0}); !errors.Is(err, syscall.ETIMEDOUT) {
			t.Errorf("write: %v; expected a timeout", err)
		}
	})
}
