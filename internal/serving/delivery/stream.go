package delivery

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/topology"
)

// A stream starts as "GET Path?source=SHARD&destination=SHARD&duplex=1", which is answered with status 101. If that
// upgrades to duplexProtocol, both ends announce their epochs and may deliver. Release 0.5.0 has only one-way
// streams, on which the end that has dialed delivers, and the other announces. encoding.go has the messages.

// Path is that of a stream on a node's admin listener.
const Path = "/v1/channel"

const (
	upgradeProtocol = "cascade-channel/1"
	duplexProtocol  = "cascade-channel/2"
	maxMessageSize  = 64 << 20
	// maxUnsentSize exceeds the unanswered deliveries of a channel. A stream whose peer has not taken that much drops further messages.
	maxUnsentSize = 16 << 20
	// maxRetainedSize bounds the buffers that a stream reuses.
	maxRetainedSize = 256 << 10
	// A node sends its epoch every announceInterval. A stream that is silent for silenceTimeout is closed.
	announceInterval = 2 * time.Second
	silenceTimeout   = 5 * time.Second
)

// stream is an open connection to a voter of another shard. No method but read blocks.
type stream struct {
	connection net.Conn
	socket     *network.Socket
	batcher    *batcher
	peer       peerIdentity
	// nodeID is empty if the peer has dialed.
	nodeID   string
	isDuplex bool
	// leaderEpoch is the peer's last announcement. Service.mutex guards it.
	leaderEpoch gtid.Epoch

	// These belong to the goroutine that reads.
	input       *bufio.Reader
	inputBuffer []byte
	deadlineAt  time.Time

	mutex sync.Mutex
	// pending holds the messages that flush has yet to take. The batcher has the stream while there are any.
	pending []byte

	flushMutex sync.Mutex
	spare      []byte
}

func (s *Service) newStream(connection net.Conn, input *bufio.Reader, peer peerIdentity, nodeID string, isDuplex bool) *stream {
	_ = connection.SetDeadline(time.Time{}) // The next read fails too.
	socket := network.GetSocket(connection)
	socket.BufferWrites()
	return &stream{connection: connection, socket: socket, batcher: &s.batcher, peer: peer, nodeID: nodeID, isDuplex: isDuplex, input: input}
}

// isAccepted reports whether the peer has dialed.
func (s *stream) isAccepted() bool { return s.nodeID == "" }

func (s *stream) sendDelivery(delivery *channel.Delivery) {
	s.send(func(buffer []byte) []byte { return appendDelivery(buffer, s.isDuplex, delivery) })
}

func (s *stream) sendReceipt(receipt *channel.Receipt) {
	s.send(func(buffer []byte) []byte { return appendReceipt(buffer, s.isDuplex, receipt) })
}

func (s *stream) announceEpoch(epoch gtid.Epoch) {
	if s.isDuplex || s.isAccepted() {
		s.send(func(buffer []byte) []byte {
			return appendCBOR(buffer, s.isDuplex, kindAnswer, answer{LeaderEpoch: epoch})
		})
	}
}

func (s *stream) send(appendBody func([]byte) []byte) {
	const prefixSize = 4
	s.mutex.Lock()
	defer s.mutex.Unlock()
	start := len(s.pending)
	s.pending = appendBody(append(s.pending, make([]byte, prefixSize)...))
	if binary.BigEndian.PutUint32(s.pending[start:], uint32(len(s.pending)-start-prefixSize)); start == 0 {
		s.batcher.addStream(s)
	}
}

func (s *stream) flush() {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	s.mutex.Lock()
	output := s.pending
	s.pending, s.spare = s.spare, nil
	s.mutex.Unlock()
	if s.socket.UnsentSize() < maxUnsentSize {
		if _, err := s.connection.Write(output); err != nil {
			_ = s.socket.Close() // The reader then ends the stream.
		}
		s.socket.StartFlush()
	}
	if cap(output) <= maxRetainedSize {
		s.spare = output[:0]
	}
}

// read waits for the next message. It fails if the peer should announce its epoch, and is silent.
func (s *stream) read(received *message) error {
	if now := time.Now(); (s.isDuplex || !s.isAccepted()) && now.Sub(s.deadlineAt) >= silenceTimeout/64 { // Moving a deadline costs more than most messages.
		s.deadlineAt = now
		_ = s.connection.SetReadDeadline(now.Add(silenceTimeout)) // The read fails too.
	}
	prefix, err := s.input.Peek(4)
	if err != nil {
		return err
	}
	size := int(binary.BigEndian.Uint32(prefix))
	if size == 0 || size > maxMessageSize {
		return fmt.Errorf("message_size=%d: expected 1 to %d bytes", size, maxMessageSize)
	}
	if cap(s.inputBuffer) < len(prefix)+size {
		s.inputBuffer = make([]byte, len(prefix)+size)
	}
	if _, err := io.ReadFull(s.input, s.inputBuffer[:len(prefix)+size]); err != nil {
		return err
	}
	switch body := s.inputBuffer[len(prefix):][:size]; {
	case s.isDuplex:
		return received.decode(messageKind(body[0]), body[1:])
	case s.isAccepted():
		return received.decode(kindDelivery, body)
	default:
		return received.decode(kindAnswer, body)
	}
}

// peerIdentity is what the other end of a stream has proved. It is zero without TLS, where nothing proves a name.
type peerIdentity struct {
	hasTLS      bool
	name        string
	certificate network.Certificate
}

func newPeerIdentity(state *tls.ConnectionState) peerIdentity {
	if state == nil {
		return peerIdentity{}
	}
	return peerIdentity{true, network.GetIdentity(*state), network.GetCertificate(*state)}
}

// checkVoter returns an error unless the peer is at present a voter of shard. It runs for each
// message, so an open stream ends with the removal, demotion or revocation of its node.
func (p peerIdentity) checkVoter(routes *topology.Routes, shard int) error {
	if routes == nil || shard < 0 || shard >= len(routes.Shards) {
		return fmt.Errorf("this node has no route for shard=%d", shard)
	}
	if p.hasTLS && !routes.Shards[shard].AcceptsVoter(p.name, p.certificate) {
		return fmt.Errorf("identity=%q is no voter of shard=%d, or its certificate is revoked", p.name, shard)
	}
	return nil
}
