package datagram

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"
)

// dialWithStockBuffers returns a group with the buffers that the default net.core.rmem_max grants, and its peer.
func dialWithStockBuffers(t *testing.T) (group net.Conn, peer *net.UDPConn) {
	peer = openSilentSocket(t)
	group, err := DialUDP(t.Context(), peer.LocalAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	for _, socket := range group.(*socketGroup).sockets {
		if err := socket.SetReadBuffer(212992); err != nil {
			t.Fatal(err)
		}
	}
	timeout := time.AfterFunc(20*time.Second, func() { _ = group.Close() })
	t.Cleanup(func() {
		timeout.Stop()
		_ = group.Close()
	})
	return group, peer
}

func TestStalledReaderGetsAllPacketsInOrder(t *testing.T) {
	const packetCount = 1500 // 200 ms at liveRate.
	group, peer := dialWithStockBuffers(t)
	shard := make([]byte, maxShardSize)
	for number := range uint64(packetCount) {
		p := packet{kind: kindParity, number: number, shape: blockShape{1, 1}, shard: shard}
		if _, err := peer.WriteTo(p.encode(nil), group.LocalAddr()); err != nil {
			t.Fatal(err)
		}
	}
	buffer := make([]byte, maxPacketSize)
	for expected := range uint64(packetCount) {
		size, err := group.Read(buffer)
		if p, isValid := decodePacket(buffer[:size]); err != nil || !isValid || p.number != expected {
			t.Fatalf("read number=%d with error=%v; expected number=%d", p.number, err, expected)
		}
	}
}

func TestSocketGroupReportsUnreachablePortOnce(t *testing.T) {
	group, peer := dialWithStockBuffers(t)
	_ = peer.Close()
	if _, err := group.Write([]byte{0}); err != nil {
		t.Fatal(err)
	}
	if _, err := group.Read(nil); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("first read: %v; expected a refusal", err)
	}
	time.AfterFunc(20*time.Millisecond, func() { _ = group.Close() })
	if _, err := group.Read(nil); !errors.Is(err, net.ErrClosed) {
		t.Errorf("second read: %v; expected it to wait for Close", err)
	}
}
