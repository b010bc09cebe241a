package datagram

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// maxConnectionCount bounds a Listener's memory, and maxHostConnectionCount keeps
// one host from excluding the others. A dialer beyond either gets no answer.
const maxConnectionCount, maxHostConnectionCount = 1024, 128

// maxControlSize fits the control message that names a packet's local address.
const maxControlSize = 128

// path is where a packet came from.
type path struct {
	remote netip.AddrPort
	// control makes a reply come from the address that was dialed, if the host has several.
	control []byte
}

// Listener accepts streams on a UDP port. It implements net.Listener.
//
// It keeps no state for a hello, and answers with no more bytes than it got. A
// stream starts only once the dialer has shown that it receives at its address.
type Listener struct {
	socket   *net.UDPConn
	secret   []byte
	accepted chan *Conn
	senders  sync.WaitGroup

	mutex                sync.Mutex
	connections          map[connectionID]*Conn
	hostConnectionCounts map[netip.Addr]int
	isClosed             bool
}

// Listen returns a Listener on address.
func Listen(address netip.AddrPort) (*Listener, error) {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	enlargeBuffers(socket)
	requestLocalAddresses(socket)
	l := &Listener{
		socket: socket, secret: []byte(rand.Text()), accepted: make(chan *Conn, maxConnectionCount),
		connections: map[connectionID]*Conn{}, hostConnectionCounts: map[netip.Addr]int{},
	}
	go l.receivePackets()
	return l, nil
}

func (l *Listener) receivePackets() {
	defer close(l.accepted)
	for buffer, control := make([]byte, maxPacketSize), make([]byte, maxControlSize); ; {
		size, controlSize, _, source, err := l.socket.ReadMsgUDPAddrPort(buffer, control)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if p, isValid := decodePacket(buffer[:max(size, 0)]); isValid {
			clearInterfaceIndex(control[:controlSize])
			l.handlePacket(&p, path{source, control[:controlSize]})
		}
	}
}

func (l *Listener) handlePacket(p *packet, source path) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hasRoom := !l.isClosed && max(len(l.connections), len(l.accepted)) < maxConnectionCount &&
		l.hostConnectionCounts[source.remote.Addr()] < maxHostConnectionCount
	switch c := l.connections[p.id]; {
	case c != nil:
		c.handlePacket(p)
	case p.kind == kindHello && hasRoom:
		l.send((&packet{kind: kindWelcome, id: l.computeID(p.id, source.remote)}).encode(nil), source)
	case p.kind == kindHello || p.kind == kindReset:
	case p.isOpening && hasRoom && l.isIssued(p.id, source.remote):
		l.startConnection(p.id, source).handlePacket(p)
	default:
		l.send((&packet{kind: kindReset, id: p.id}).encode(nil), source)
	}
}

// computeID completes the nonce at the start of id.
func (l *Listener) computeID(id connectionID, source netip.AddrPort) connectionID {
	mac := hmac.New(sha256.New, l.secret)
	mac.Write(source.AppendTo(id[:nonceSize:nonceSize]))
	copy(id[nonceSize:], mac.Sum(nil))
	return id
}

func (l *Listener) isIssued(id connectionID, source netip.AddrPort) bool {
	expected := l.computeID(id, source)
	return hmac.Equal(id[:], expected[:])
}

func (l *Listener) startConnection(id connectionID, source path) *Conn {
	source.control = bytes.Clone(source.control)
	c := newConn(id, l.Addr(), net.UDPAddrFromAddrPort(source.remote), func(b batch) { l.sendBatch(b, source) })
	host := source.remote.Addr()
	l.connections[id] = c
	l.hostConnectionCounts[host]++
	l.accepted <- c
	l.senders.Go(func() {
		c.run()
		// Meanwhile a delayed opening packet cannot start the stream again.
		time.AfterFunc(time.Second, func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			delete(l.connections, id)
			if l.hostConnectionCounts[host]--; l.hostConnectionCounts[host] == 0 {
				delete(l.hostConnectionCounts, host)
			}
		})
	})
	return c
}

func (l *Listener) sendBatch(b batch, destination path) {
	if len(b.contents) == b.packetSize || sendSegmented(l.socket, b, destination) != nil {
		for data := range slices.Chunk(b.contents, b.packetSize) {
			l.send(data, destination)
		}
	}
}

// send treats an error as the loss of the packet.
func (l *Listener) send(data []byte, destination path) {
	_, _, _ = l.socket.WriteMsgUDPAddrPort(data, destination.control, destination.remote)
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	if c, isOpen := <-l.accepted; isOpen {
		return c, nil
	}
	return nil, net.ErrClosed
}

// Addr implements net.Listener.
func (l *Listener) Addr() net.Addr { return l.socket.LocalAddr() }

// Close also resets the accepted streams, since they share the Listener's socket.
func (l *Listener) Close() error {
	l.mutex.Lock()
	l.isClosed = true
	for _, c := range l.connections {
		c.fail(net.ErrClosed)
	}
	l.mutex.Unlock()
	l.senders.Wait()
	return l.socket.Close()
}
