package datagram

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"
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

// FuzzPackets passes a connection three datagrams, which must not crash it or exceed its window.
func FuzzPackets(f *testing.F) {
	data := packet{kind: kindData, number: 1, index: 1, shard: []byte{1, 0, 'a'}}
	parity := packet{kind: kindParity, number: 2, shape: blockShape{2, 1}, shard: []byte{0xff, 0xff}}
	ack := packet{kind: kindAck, ack: ack{ackTotals: ackTotals{lastNumber: 1}, nextIndex: 1, gaps: []indexRange{{0, 9}}}}
	f.Add(data.encode(nil), parity.encode(nil), ack.encode(nil))
	f.Add(data.encode(nil)[:20], parity.encode(nil)[:35], ack.encode(nil)[:60])
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		c := newConn(connectionID{}, nil, nil, nil)
		c.sender.write(pattern[:5000])
		for _, datagram := range [][]byte{first, second, third} {
			c.nextPacket(time.Now())
			if p, isValid := decodePacket(datagram); isValid {
				c.handlePacket(&p)
			}
			c.receiver.read(make([]byte, maxPacketSize))
			if limit := c.receiver.buildAck().limitIndex; uint64(len(c.receiver.segments)) > limit+maxBlockLength {
				t.Fatalf("segment_count=%d exceeds limit_index=%d", len(c.receiver.segments), limit)
			}
		}
	})
}
