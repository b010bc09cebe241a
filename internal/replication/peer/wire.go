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

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/tree"
)

// A connection carries packets: a little-endian 24-bit size, the sender's format
// version (version.go), then that many bytes of CBOR.
// The first packet is a hello. After it,
//
//   - a control connection carries protocol.Message packets. An empty message
//     is a ping, which the receiver echoes;
//   - a stream carries tree.Ack packets up and delivery packets down. A
//     delivery is followed by its frames, exactly as they are in the log.
const (
	// maxPacketSize leaves room for a GTID set of about 100,000 epochs.
	maxPacketSize = 4 << 20
	sizeFieldSize = 4
	// flushSize is how many bytes of frames are sent with one system call.
	flushSize = 128 << 10
	// maxBacklogSize bounds the acknowledgements or messages that wait for a peer to read.
	maxBacklogSize = 2 * maxPacketSize
	readBufferSize = 32 << 10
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
	Subscription *tree.Subscription
}

// delivery is an append message, or a refusal if Refusal is set.
type delivery struct {
	_          struct{} `cbor:",toarray"`
	State      tree.ParentState
	FrameCount int
	Refusal    *tree.Refusal
}

// The options are constants, so neither call can fail.
var (
	encoding, _ = cbor.EncOptions{TextMarshaler: cbor.TextMarshalerTextString}.UserBufferEncMode()
	decoding, _ = cbor.DecOptions{TextUnmarshaler: cbor.TextUnmarshalerTextString}.DecMode()
)

// connection may be used by one reading and one writing goroutine at a time.
type connection struct {
	// secured is socket with TLS, if the cluster uses that.
	secured   net.Conn
	socket    *network.Socket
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

// newConnection closes secured when ctx ends, which interrupts reads and writes.
func newConnection(ctx context.Context, secured net.Conn, bytesSent *atomic.Uint64) *connection {
	c := &connection{secured: secured, socket: network.GetSocket(secured), bytesSent: bytesSent}
	context.AfterFunc(ctx, func() { _ = c.socket.Close() })
	c.reader = bufio.NewReaderSize(c, readBufferSize)
	return c
}

// Read reads the socket for c.reader.
func (c *connection) Read(buffer []byte) (int, error) {
	startedAt := time.Now()
	count, err := c.secured.Read(buffer)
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
		if size > maxAppendSize {
			return nil, fmt.Errorf("append message of frame_count=%d exceeds max_append_size=%d", count, maxAppendSize)
		}
		f, err := frame.Read(c.reader)
		if err != nil {
			return nil, err
		}
		frames, size = append(frames, f), size+len(f)
	}
	return frames, nil
}

// sendPacket returns once the socket has taken packet.
func (c *connection) sendPacket(packet any) error {
	if err := c.writePacket(packet, nil); err != nil {
		return err
	}
	return c.socket.Flush()
}

// postPacket sends packet without blocking. It closes the connection if that
// fails, or if the other end has stopped reading.
func (c *connection) postPacket(packet any) {
	if c.socket.UnsentSize() > maxBacklogSize || c.writePacket(packet, nil) != nil {
		go c.socket.Close()
		return
	}
	c.socket.StartFlush()
}

// writePacket writes to the socket's buffer. It blocks only if frames take more than flushSize bytes.
func (c *connection) writePacket(packet any, frames []frame.Frame) error {
	c.output.Reset()
	c.output.Write(make([]byte, sizeFieldSize))
	if err := encoding.MarshalToBuffer(packet, &c.output); err != nil {
		return err
	}
	binary.LittleEndian.PutUint32(c.output.Bytes(), c.encodeSize(c.output.Len()-sizeFieldSize))
	err, bufferedSize := c.write(c.output.Bytes()), 0
	for _, f := range frames {
		for chunk := range slices.Chunk(f, flushSize) {
			if bufferedSize += len(chunk); err == nil && bufferedSize > flushSize {
				bufferedSize, err = len(chunk), c.socket.Flush()
			}
			if err == nil {
				err = c.write(chunk)
			}
		}
	}
	return err
}

func (c *connection) write(data []byte) error {
	count, err := c.secured.Write(data)
	c.bytesSent.Add(uint64(count))
	return err
}
