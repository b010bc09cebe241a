package delivery

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/topology"
)

// A stream starts as "GET Path?source=SHARD&destination=SHARD", which is answered with status 101. Each
// message is then a size (4 bytes) and CBOR: a channel.Delivery from the source, and an answer to it.

// Path is that of a stream on a node's admin listener.
const Path = "/v1/channel"

const (
	upgradeProtocol = "cascade-channel/1"
	maxMessageSize  = 64 << 20
	// maxQueuedCount exceeds the unanswered deliveries of a channel. Messages beyond it are dropped.
	maxQueuedCount = 128
	// The destination sends its epoch every announceInterval. A stream that is silent or blocked for silenceTimeout is closed.
	announceInterval = 2 * time.Second
	silenceTimeout   = 5 * time.Second
)

// answer is a receipt, or else an announcement.
type answer struct {
	Receipt *channel.Receipt `cbor:",omitempty"`
	// LeaderEpoch is the epoch that the node leads, or 0.
	LeaderEpoch gtid.Epoch `cbor:",omitempty"`
}

var decodeMode, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode() // The options are valid.

// messageQueue holds the messages that a stream has yet to write.
type messageQueue chan any

// add never blocks.
func (q messageQueue) add(message any) {
	select {
	case q <- message:
	default:
	}
}

// writeMessages closes connection when ctx ends or a write fails.
func writeMessages(ctx context.Context, connection net.Conn, queue messageQueue) {
	defer func() { _ = connection.Close() }()
	var output []byte
	for {
		select {
		case <-ctx.Done():
			return
		case message := <-queue:
			encoded, err := cbor.Marshal(message)
			if output = append(binary.BigEndian.AppendUint32(output, uint32(len(encoded))), encoded...); len(queue) > 0 && err == nil {
				continue
			}
			if err != nil || connection.SetWriteDeadline(time.Now().Add(silenceTimeout)) != nil {
				return
			}
			if _, err := connection.Write(output); err != nil {
				return
			}
			output = output[:0]
		}
	}
}

// messageReader decodes the messages of a stream.
type messageReader struct {
	input  *bufio.Reader
	buffer []byte
}

func (r *messageReader) read(message any) error {
	var prefix [4]byte
	if _, err := io.ReadFull(r.input, prefix[:]); err != nil {
		return err
	}
	size := int(binary.BigEndian.Uint32(prefix[:]))
	if size > maxMessageSize {
		return fmt.Errorf("message_size=%d exceeds the limit of %d bytes", size, maxMessageSize)
	}
	if cap(r.buffer) < size {
		r.buffer = make([]byte, size)
	}
	if _, err := io.ReadFull(r.input, r.buffer[:size]); err != nil {
		return err
	}
	return decodeMode.Unmarshal(r.buffer[:size], message)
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
