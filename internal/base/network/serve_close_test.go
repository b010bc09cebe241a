package network

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// slowListener fails Accept long before its Close returns, as one with two sockets can.
type slowListener struct {
	net.Listener
	isClosed atomic.Bool
}

func (l *slowListener) Close() error {
	err := l.Listener.Close()
	time.Sleep(100 * time.Millisecond)
	l.isClosed.Store(true)
	return err
}

func TestServeReturnsOnlyAfterListenerIsClosed(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := &slowListener{Listener: socket}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := Serve(ctx, listener, slog.New(slog.DiscardHandler), func(context.Context, net.Conn) {}); err != nil || !listener.isClosed.Load() {
		t.Errorf("Serve returned error=%v with is_closed=%t; expected a closed listener", err, listener.isClosed.Load())
	}
}
