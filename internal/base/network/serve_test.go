package network_test

import (
	"context"
	"log/slog"
	"net"
	"syscall"
	"testing"

	"example.com/cascade/internal/base/network"
)

// exhaustedListener fails its first Accept as a process without free descriptors does.
type exhaustedListener struct {
	net.Listener
	hasFailed bool
}

func (l *exhaustedListener) Accept() (net.Conn, error) {
	if !l.hasFailed {
		l.hasFailed = true
		return nil, syscall.EMFILE
	}
	return l.Listener.Accept()
}

func TestServeOutlastsAcceptError(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	client, err := network.DialTCP(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	isServed := false
	err = network.Serve(ctx, &exhaustedListener{Listener: listener}, slog.New(slog.DiscardHandler), func(_ context.Context, socket net.Conn) {
		cancel()
		isServed = socket.Close() == nil
	})
	if err != nil || !isServed {
		t.Errorf("Serve() = %v with is_served=%t, expected nil and true", err, isServed)
	}
}
