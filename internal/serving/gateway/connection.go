package gateway

import (
	"bufio"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"strings"
	"time"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
)

// A batch ends at either limit.
const (
	maxBatchOperationCount = 512
	maxBatchSize           = 256 << 10
)

// deepPipelineSize is the size of a read from which a connection gets readAhead.
// A batch takes a round trip, so the size of a read limits a connection's rate.
const deepPipelineSize = 8 << 10

const authenticationTimeout = 30 * time.Second

// connection is one client.
type connection struct {
	options   *Options
	socket    net.Conn
	output    *bufio.Writer
	forwarder forwarder
	// readAhead buffers a whole batch from socket. It is nil until the client pipelines deeply.
	readAhead *bufio.Reader
	// homeShard answers the commands that have no key.
	homeShard int

	// unfinishedSize counts the bytes read since the last complete request.
	unfinishedSize int
	isQuitting     bool

	call    command.Call
	session command.Session
	// transaction holds the encoded requests from MULTI on.
	transaction operation
	watch       *watch

	batch     []*operation
	batchSize int
}

func serveConnection(ctx context.Context, socket net.Conn, options *Options, pool *linkPool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { socket.Close() })
	shardCount := options.Cluster.ShardCount()
	c := &connection{
		options: options, socket: socket, output: bufio.NewWriter(socket), homeShard: rand.N(shardCount),
		forwarder: forwarder{ctx: ctx, pool: pool, identity: identity{version: resp.Version2}, dedicatedLinks: make([]*link, shardCount)},
	}
	reader := resp.NewReader(c)
	authenticationTimer := time.AfterFunc(authenticationTimeout, cancel)
	defer authenticationTimer.Stop()
	for !c.isQuitting {
		if c.unfinishedSize = 0; c.isAuthenticated() {
			authenticationTimer.Stop()
		}
		c.call.Reset()
		if err := reader.ReadRequest(&c.call.Request); err != nil {
			if protocolErr, ok := errors.AsType[*resp.ProtocolError](err); ok {
				c.addError(protocolErr.Error())
			}
			break
		}
		c.handleRequest()
		if len(c.batch) >= maxBatchOperationCount || c.batchSize >= maxBatchSize {
			c.finishBatch()
		}
	}
	c.finishBatch()
}

// Read answers the requests parsed so far before it waits for more input.
func (c *connection) Read(buffer []byte) (int, error) {
	if c.readAhead != nil {
		if c.readAhead.Buffered() == 0 {
			c.finishBatch()
		}
		return c.readAhead.Read(buffer)
	}
	c.finishBatch()
	if !c.isAuthenticated() && c.unfinishedSize > resp.MaxUnauthenticatedSize {
		return 0, resp.ErrUnauthenticatedSize
	}
	count, err := c.socket.Read(buffer)
	c.unfinishedSize += count
	if count >= deepPipelineSize && c.isAuthenticated() {
		c.readAhead = bufio.NewReaderSize(c.socket, maxBatchSize)
	}
	return count, err
}

func (c *connection) isAuthenticated() bool {
	return !c.options.RequiresAuthentication || c.forwarder.identity.user != ""
}

func (c *connection) handleRequest() {
	name := strings.ToLower(string(c.call.Arguments[0]))
	switch handle := connectionCommands[name]; {
	case !c.isAuthenticated() && name != "auth" && name != "hello" && name != "quit":
		c.addError(errorcode.NoAuth.Sprintf("Authentication required."))
	case handle != nil && (name == "quit" || !c.session.InTransaction()):
		handle(c)
	default:
		c.handleDataCommand(name)
	}
}

func (c *connection) addOperation(added *operation) {
	c.batch = append(c.batch, added)
	c.batchSize += len(added.requests) + len(added.reply)
}

// addReply adds an operation that the gateway answers itself.
func (c *connection) addReply(write func(reply *resp.Writer)) {
	c.addOperation(&operation{reply: encodeReply(c.forwarder.identity.version, write)})
}

func (c *connection) addError(message string) {
	c.addReply(func(reply *resp.Writer) { reply.WriteError(message) })
}

func encodeReply(version resp.Version, write func(reply *resp.Writer)) []byte {
	reply := resp.Writer{Version: version}
	write(&reply)
	return reply.Buffer
}

// finishBatch executes the batch and sends its replies in order.
func (c *connection) finishBatch() {
	c.forwarder.execute(c.batch)
	for _, finished := range c.batch {
		_, _ = c.output.Write(finished.reply) // The error is sticky, and Flush returns it.
	}
	if c.output.Flush() != nil {
		c.isQuitting = true
	}
	clear(c.batch)
	c.batch, c.batchSize = c.batch[:0], 0
}
