package routing

import (
	"context"
	"io"
	"net"
	"testing"
	"time"
)

func TestAbandonedSocketDropsUnsentBytes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	socket, err := new(Dialer).OpenSocket(ctx, listener.Addr().String())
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
