//go:build knownissues

package knownissues

import (
	"bytes"
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cascade/client"
)

// largeValue gets a lease of several seconds.
var largeValue = strings.Repeat("v", 40<<10) + "end"

// delayedWrite is a SET of largeValue that a client has sent, and that the network has not delivered yet.
type delayedWrite struct {
	socket net.Conn
}

// delayingConnection withholds its output from the start of largeValue on, and then also its close.
type delayingConnection struct {
	net.Conn
	delayed chan<- delayedWrite
	mutex   sync.Mutex
	held    []byte
}

func (c *delayingConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.held == nil && !bytes.Contains(data, []byte(largeValue[:64])) {
		return c.Conn.Write(data)
	}
	if c.held = append(c.held, data...); bytes.Contains(c.held, []byte("vend\r\n")) {
		select {
		case c.delayed <- delayedWrite{c.Conn}:
		default:
		}
	}
	return len(data), nil
}

func (c *delayingConnection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.held == nil {
		return c.Conn.Close()
	}
	return c.SetReadDeadline(time.Now())
}

// startDelayedWrite returns a channel with the result of its call.
func (f *fixture) startDelayedWrite(ctx context.Context) <-chan error {
	delayed, result := make(chan delayedWrite, 1), make(chan error, 1)
	sender := f.connectClient(client.Options{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		dialed, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return &delayingConnection{Conn: dialed, delayed: delayed}, nil
	}})
	go func() {
		reply, _ := sender.Write(ctx, "SET", "key", largeValue)
		result <- reply.Error()
	}()
	select {
	case write := <-delayed:
		f.t.Cleanup(func() { _ = write.socket.Close() })
		return result
	case err := <-result:
		f.t.Fatalf("the call ended with error=%v before it had sent its write", err)
		return nil
	}
}

func TestCanceledCallReturnsAtOnce(t *testing.T) {
	const maxDuration = time.Second
	f := startFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	result := f.startDelayedWrite(ctx)
	canceledAt := time.Now()
	cancel()
	err := <-result
	elapsed := time.Since(canceledAt)
	expectFailure(t, err != nil && elapsed > maxDuration, "the call returned error=%v after elapsed=%s, expected at most %s", err, elapsed, maxDuration)
}
