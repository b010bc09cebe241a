package server

import (
	"crypto/tls"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cascade/internal/base/network"
)

func newServerTLS(t *testing.T) func(*tls.ClientHelloInfo) (*tls.Config, error) {
	directory := t.TempDir()
	authority, err := network.OpenAuthority(directory, "test")
	if err == nil {
		err = authority.Issue("node", nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	node, err := network.New(network.Options{TLSDirectory: directory, Identity: "node"})
	if err != nil {
		t.Fatal(err)
	}
	return node.NewServerTLS(tls.NoClientCert)
}

// connectWithTLS is like connectWithoutReading. The handshake starts with the first request.
func (f *fixture) connectWithTLS() *client {
	socket, _ := f.pipes.dial(f.t.Context())
	return f.startClient(tls.Client(socket, &tls.Config{InsecureSkipVerify: true}))
}

func TestSlowReaderOverTLSGetsEveryReply(t *testing.T) {
	runServer(t, Options{GetTLSConfig: newServerTLS(t)}, func(f *fixture) {
		const readCount = 10
		c := f.connectWithTLS().send("SET {a} " + largeValue).send(slices.Repeat([]string{"GET {a}"}, readCount)...)
		c.startReading().expectReplies(append([]string{"OK"}, slices.Repeat([]string{largeValue}, readCount)...)...)
	})
}

func TestHandshakesQueueApartFromPayments(t *testing.T) {
	getConfig := newServerTLS(t)
	var startedCount atomic.Int64
	getConfigSlowly := func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if startedCount.Add(1) > 1 {
			time.Sleep(time.Second)
		}
		return getConfig(hello)
	}
	runServer(t, Options{GetTLSConfig: getConfigSlowly}, func(f *fixture) {
		payer := f.connectWithTLS().send("MSET {a}from 1 {a}to 0").startReading()
		if f.server.PollBulkLoad() {
			f.t.Error("one handshake counts as a bulk load")
		}
		maxCount := max(1, runtime.GOMAXPROCS(0)/2)
		for range 2*maxCount + minBulkHandshakeCount {
			f.connectWithTLS().send("PING")
		}
		time.Sleep(time.Second / 2)
		if count := int(startedCount.Load()) - 1; count > maxCount {
			f.t.Errorf("handshake_count=%d are being computed, expected at most %d", count, maxCount)
		}
		if !f.server.PollBulkLoad() {
			f.t.Error("the waiting handshakes do not count as a bulk load")
		}
		payer.send("TRANSFER {a}p {a}from {a}to 1").expectReplies("OK", "[ok 1:1:3]")
		time.Sleep(time.Hour)
	})
}

func TestAbandonedHandshakesAreNotComputed(t *testing.T) {
	getConfig := newServerTLS(t)
	var startedCount atomic.Int64
	getConfigSlowly := func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		startedCount.Add(1)
		time.Sleep(time.Second)
		return getConfig(hello)
	}
	runServer(t, Options{GetTLSConfig: getConfigSlowly}, func(f *fixture) {
		for range 10 {
			f.connectWithTLS().send("PING").socket.Close()
		}
		time.Sleep(time.Hour)
		if count := startedCount.Load(); count != 1 {
			f.t.Errorf("handshake_count=%d were computed, expected only the first", count)
		}
	})
}
