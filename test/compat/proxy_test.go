//go:build compat

package compat

import (
	"bytes"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

// interception takes over the first connection whose requests contain marker.
type interception struct {
	marker string
	// handle gets the input that has the marker. The proxy relays nothing more on that connection.
	handle func(client, gateway net.Conn, input []byte)
}

// proxy is a load balancer in front of two gateways. It moves to the other one at each interception.
type proxy struct {
	address           string
	gateways          [2]string
	interceptionCount atomic.Int32
	next              atomic.Pointer[interception]
}

func startProxy(t *testing.T, cluster *devcluster.Cluster) *proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	p := &proxy{address: listener.Addr().String()}
	for index := range p.gateways {
		p.gateways[index] = devtest.StartGateway(t, listSeeds(cluster), "--advertise", p.address)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go p.relayRequests(client)
		}
	}()
	return p
}

func (p *proxy) relayRequests(client net.Conn) {
	defer client.Close()
	gateway, err := net.Dial("tcp", p.gateways[p.interceptionCount.Load()%2])
	if err != nil {
		return
	}
	defer gateway.Close()
	// After an interception, its handler reads the replies from this pipe.
	replies, replyWriter := net.Pipe()
	defer replies.Close()
	var isIntercepted atomic.Bool
	go func() {
		_, _ = io.Copy(writerFunc(func(data []byte) (int, error) {
			if isIntercepted.Load() {
				return replyWriter.Write(data)
			}
			return client.Write(data)
		}), gateway)
	}()
	for buffer := make([]byte, 64<<10); ; {
		count, err := client.Read(buffer)
		if err != nil {
			return
		}
		if next := p.next.Load(); next != nil && bytes.Contains(buffer[:count], []byte(next.marker)) && p.next.CompareAndSwap(next, nil) {
			isIntercepted.Store(true)
			p.interceptionCount.Add(1)
			next.handle(client, interceptedConnection{gateway, replies}, buffer[:count])
			return
		}
		if _, err := gateway.Write(buffer[:count]); err != nil {
			return
		}
	}
}

type writerFunc func([]byte) (int, error)

func (write writerFunc) Write(data []byte) (int, error) { return write(data) }

type interceptedConnection struct {
	net.Conn
	replies io.Reader
}

func (c interceptedConnection) Read(buffer []byte) (int, error) { return c.replies.Read(buffer) }

// exchangeInput sends input, and returns the start of its reply.
func exchangeInput(gateway net.Conn, input []byte) string {
	_, _ = gateway.Write(input) // The read fails too.
	reply := make([]byte, 1<<10)
	count, _ := gateway.Read(reply)
	return string(reply[:count])
}
