package routing

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"example.com/cascade/internal/base/network"
)

func TestAbandonedSocketDropsUnsentBytes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	// A forwarding node's connections have such layers.
	dialer := Dialer{Dial: func(_ context.Context, address string) (net.Conn, error) {
		tcp, err := net.Dial("tcp", address)
		return network.NewSocket(tcp), err
	}}
	socket, err := dialer.OpenSocket(ctx, listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	writtenSize, _ := socket.Write(make([]byte, 64<<20)) // Nothing reads, so it blocks until ctx ends.
	peer, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer peer.Close()
	if receivedSize, _ := io.Copy(io.Discard, peer); receivedSize >= int64(writtenSize) {
		t.Errorf("received_size=%d, expected less than written_size=%d", receivedSize, writtenSize)
	}
}
