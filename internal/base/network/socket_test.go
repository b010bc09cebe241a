package network

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"slices"
	"testing"
	"time"
)

func newSocketPair(t *testing.T) (near, far *Socket) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	wrap := func(connection net.Conn, err error) *Socket {
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = connection.Close() })
		return NewSocket(connection)
	}
	return wrap(DialTCP(t.Context(), listener.Addr().String())), wrap(listener.Accept())
}

func TestBufferedWritesNeverBlockAndKeepTheirOrder(t *testing.T) {
	near, far := newSocketPair(t)
	near.BufferWrites()
	expected := make([]byte, 32<<20)
	_, _ = rand.Read(expected)
	received := make(chan []byte)
	for index, chunk := range slices.Collect(slices.Chunk(expected, 1<<20)) {
		if _, err := near.Write(chunk); err != nil {
			t.Fatal(err)
		}
		if near.StartFlush(); index != 24 {
			continue
		}
		if near.UnsentSize() == 0 {
			t.Fatal("the kernel took every byte, although nothing reads them")
		}
		go func() {
			actual, _ := io.ReadAll(far)
			received <- actual
		}()
	}
	if err := near.Flush(); err != nil || near.Close() != nil || !bytes.Equal(<-received, expected) {
		t.Errorf("Flush returned %v, or the bytes read differ from those written", err)
	}
}

func TestFailedFlushFailsLaterWrites(t *testing.T) {
	near, _ := newSocketPair(t)
	near.BufferWrites()
	_, _ = near.Write([]byte("lost"))
	_ = near.Close()
	near.StartFlush()
	flushErr := near.Flush()
	if _, err := near.Write([]byte("next")); flushErr == nil || err == nil {
		t.Errorf("Flush returned %v and Write %v, expected errors", flushErr, err)
	}
}

func TestInputIsUnhandledUntilTheReaderAsksForMore(t *testing.T) {
	near, far := newSocketPair(t)
	_, _ = near.Write([]byte("x"))
	if _, err := far.Read(make([]byte, 1)); err != nil || !far.HasUnhandledInput() {
		t.Fatalf("after a Read with error %v, HasUnhandledInput() = false", err)
	}
	go func() { _, _ = far.Read(make([]byte, 1)) }()
	for deadline := time.Now().Add(10 * time.Second); far.HasUnhandledInput(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("HasUnhandledInput() = true while the reader waits on an empty socket")
		}
	}
}
