package network

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// failingSocket carries UDP until a direction has used up its remaining packets.
type failingSocket struct {
	net.Conn
	remainingSendCount, remainingReceiveCount atomic.Int64
	sendErr                                   error
}

func (s *failingSocket) Write(data []byte) (int, error) {
	if s.remainingSendCount.Add(-1) < 0 {
		return len(data), s.sendErr
	}
	return s.Conn.Write(data)
}

func (s *failingSocket) Read(buffer []byte) (int, error) {
	for {
		if size, err := s.Conn.Read(buffer); err != nil || s.remainingReceiveCount.Add(-1) >= 0 {
			return size, err
		}
	}
}

// startSource returns the address of a listener that sends size bytes on each connection.
func startSource(t *testing.T, network *Network, size int) string {
	listener, err := network.ListenPeers("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				_, _ = connection.Write(make([]byte, size))
				_ = connection.Close()
			}()
		}
	}()
	return listener.Addr().String()
}

func TestBrokenUDPPathFallsBackToTCP(t *testing.T) {
	const transferSize, unlimited = 1 << 20, 1 << 30
	for name, testCase := range map[string]struct {
		sendCount, receiveCount int64
		sendErr                 error
	}{
		"from the start":               {0, 0, nil},
		"after the handshake":          {1, 1, nil},
		"rejected after the handshake": {1, unlimited, syscall.ECONNREFUSED},
		"inbound, during the stream":   {unlimited, 100, nil},
		"outbound, during the stream":  {3, unlimited, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, _ := New(Options{DialUDP: func(ctx context.Context, address string) (net.Conn, error) {
				connection, err := new(net.Dialer).DialContext(ctx, "udp", address)
				socket := &failingSocket{Conn: connection, sendErr: testCase.sendErr}
				socket.remainingSendCount.Store(testCase.sendCount)
				socket.remainingReceiveCount.Store(testCase.receiveCount)
				return socket, err
			}})
			address := startSource(t, network, transferSize)
			download := func(timeout time.Duration) error {
				connection, err := network.DialDistant(t.Context(), address)
				if err != nil {
					return err
				}
				defer connection.Close()
				_ = connection.SetDeadline(time.Now().Add(timeout))
				_, err = io.CopyN(io.Discard, connection, transferSize)
				return err
			}
			if download(3*time.Second) != nil {
				if err := download(10 * time.Second); err != nil {
					t.Fatalf("the second connection failed too: %v", err)
				}
			}
		})
	}
}

func TestStallDoesNotCountAsBrokenPath(t *testing.T) {
	t.Parallel()
	const unlimited = 1 << 30
	socket := &failingSocket{}
	socket.remainingSendCount.Store(unlimited)
	socket.remainingReceiveCount.Store(1)
	network, _ := New(Options{
		Dial: func(ctx context.Context, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
		DialUDP: func(ctx context.Context, address string) (_ net.Conn, err error) {
			socket.Conn, err = new(net.Dialer).DialContext(ctx, "udp", address)
			return socket, err
		},
	})
	address := startSource(t, network, 1<<20)
	connection, err := network.dialLongLink(t.Context(), address)
	if err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the path seems broken", connection.(*datagramConnection).IsPathBroken)
	if _ = connection.Close(); !network.suspensions.isSuspended(address, time.Now()) {
		t.Fatal("closing a silent connection did not suspend UDP")
	}
	socket.remainingReceiveCount.Store(unlimited)
	waitUntil(t, "the suspension is forgotten", func() bool {
		network.suspensions.mutex.Lock()
		defer network.suspensions.mutex.Unlock()
		return len(network.suspensions.byAddress) == 0
	})
}

func waitUntil(t *testing.T, description string, isDone func() bool) {
	for deadline := time.Now().Add(30 * time.Second); !isDone(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func TestSuspensionGrowsOnlyWithRelapses(t *testing.T) {
	var suspensions datagramSuspensions
	now := time.Now()
	for _, step := range []struct{ workingDuration, expected time.Duration }{
		{0, minSuspension}, {time.Second, suspensionGain * minSuspension}, {relapseInterval, minSuspension},
	} {
		now = now.Add(step.workingDuration)
		suspensions.add("address", now)
		suspensions.add("address", now)
		if now = now.Add(step.expected); !suspensions.isSuspended("address", now.Add(-1)) || suspensions.isSuspended("address", now) {
			t.Fatalf("suspension=%+v, expected duration=%s", suspensions.byAddress["address"], step.expected)
		}
	}
}
