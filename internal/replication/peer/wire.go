package peer

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
)

// A connection carries packets: a little-endian 24-bit size, the sender's format
// version (version.go), then that many bytes of CBOR.
// The first packet is a hello. After it,
//
//   - a control connection carries protocol.Message packets. An empty message
//     is a ping, which the receiver echoes;
//   - a stream carries protocol.Ack packets up and delivery packets down. A
//     delivery is followed by its frames, exactly as they are in the log.
const (
	// maxPacketSize leaves room for a GTID set of about 100,000 epochs.
	maxPacketSize = 4 << 20
	sizeFieldSize = 4
	// maxCoalescedSize is the largest write that is copied into one buffer,
	// which with TLS or a wrapped socket saves a system call for each frame.
	maxCoalescedSize = 64 << 10
	readBufferSize   = 32 << 10
)

// identity must be as the receiver expects it, or it drops the connection (T3).
type identity struct {
	ClusterID string
	Shard     int
	From, To  string
}

type hello struct {
	identity
	// Version is the sender's format version.
	Version shard.FormatVersion
	Build   shard.Build
	// Subscription is nil on a control connection.
	Subscription *protocol.Subscription
}

// delivery is a shipment, or a refusal if Refusal is set.
type delivery struct {
	_          struct{} `cbor:",toarray"`
	State      protocol.FeedState
	FrameCount int
	Refusal    *protocol.Refusal
}

// The options are constants, so neither call can fail.
var (
	encoding, _ = cbor.EncOptions{TextMarshaler: cbor.TextMarshalerTextString}.UserBufferEncMode()
	decoding, _ = cbor.DecOptions{TextUnmarshaler: cbor.TextUnmarshalerTextString}.DecMode()
)

// connection may be used by one reading and one writing goroutine.
type connection struct {
	socket    net.Conn
	bytesSent *atomic.Uint64
	reader    *bufio.Reader
	input     []byte
	output    bytes.Buffer
	// format is nil until the hello is sent or accepted. receivedVersion is the highest adopted.
	format          Format
	receivedVersion shard.FormatVersion
	// onRead, if set, is called after each read of the socket.
	onRead func(startedAt time.Time, size int)
}

// newConnection closes socket when ctx ends, which interrupts reads and writes.
func newConnection(ctx context.Context, socket net.Conn, bytesSent *atomic.Uint64) *connection {
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	c := &connection{socket: socket, bytesSent: bytesSent}
	c.reader = bufio.NewReaderSize(c, readBufferSize)
	return c
}

// Read reads the socket for c.reader.
func (c *connection) Read(buffer []byte) (int, error) {
	startedAt := time.Now()
	count, err := c.socket.Read(buffer)
	if count > 0 && c.onRead != nil {
		c.onRead(startedAt, count)
	}
	return count, err
}

func (c *connection) readPacket(packet any) error {
	c.input = slices.Grow(c.input[:0], sizeFieldSize)[:sizeFieldSize]
	if _, err := io.ReadFull(c.reader, c.input); err != nil {
		return err
	}
	size, err := c.decodeSize(binary.LittleEndian.Uint32(c.input))
	if err != nil {
		return err
	}
	if size > maxPacketSize {
		return fmt.Errorf("packet size=%d exceeds max_packet_size=%d", size, maxPacketSize)
	}
	c.input = slices.Grow(c.input[:0], int(size))[:size]
	if _, err := io.ReadFull(c.reader, c.input); err != nil {
		return err
	}
	return decoding.Unmarshal(c.input, packet)
}

// readFrames reads the frames of one delivery, and verifies their checksums.
func (c *connection) readFrames(count int) ([]frame.Frame, error) {
	var frames []frame.Frame
	for size := 0; len(frames) < count; {
		if size > maxShipmentSize {
			return nil, fmt.Errorf("shipment of frame_count=%d exceeds max_shipment_size=%d", count, maxShipmentSize)
		}
		f, err := frame.Read(c.reader)
		if err != nil {
			return nil, err
		}
		frames, size = append(frames, f), size+len(f)
	}
	return frames, nil
}

func (c *connection) writePacket(packet any, frames []frame.Frame) error {
	c.output.Reset()
	c.output.Write(make([]byte, sizeFieldSize))
	if err := encoding.MarshalToBuffer(packet, &c.output); err != nil {
		return err
	}
	binary.LittleEndian.PutUint32(c.output.Bytes(), c.encodeSize(c.output.Len()-sizeFieldSize))
	for _, f := range frames {
		if c.output.Len()+len(f) > maxCoalescedSize {
			if err := c.flush(); err != nil {
				return err
			}
		}
		if len(f) <= maxCoalescedSize {
			c.output.Write(f)
		} else if err := c.write(f); err != nil {
			return err
		}
	}
	return c.flush()
}

func (c *connection) flush() error {
	if c.output.Len() == 0 {
		return nil
	}
	defer c.output.Reset()
	return c.write(c.output.Bytes())
}

func (c *connection) write(data []byte) error {
	count, err := c.socket.Write(data)
	c.bytesSent.Add(uint64(count))
	return err
}
