package gateway

import (
	"bufio"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"strings"

	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
)

// A batch ends at either limit.
const (
	maxBatchOperationCount = 512
	maxBatchSize           = 256 << 10
)

// connection is one client.
type connection struct {
	ctx     context.Context
	socket  net.Conn
	output  *bufio.Writer
	cluster Cluster
	// upstreams is indexed by shard. An entry is nil until it is needed.
	upstreams []*upstream
	// homeShard answers the commands that have no key.
	homeShard int

	version resp.Version
	// authentication is the last accepted request that carried credentials.
	authentication []byte
	isQuitting     bool

	call    command.Call
	session command.Session
	// transaction holds the encoded requests from MULTI on.
	transaction operation
	watch       *watch

	batch     []*operation
	batchSize int
}

func serveConnection(ctx context.Context, socket net.Conn, cluster Cluster) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { socket.Close() })
	c := &connection{
		ctx: ctx, socket: socket, output: bufio.NewWriter(socket), cluster: cluster,
		upstreams: make([]*upstream, cluster.ShardCount()), homeShard: rand.N(cluster.ShardCount()),
	}
	reader := resp.NewReader(c)
	for !c.isQuitting {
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
	c.finishBatch()
	return c.socket.Read(buffer)
}

func (c *connection) handleRequest() {
	name := strings.ToLower(string(c.call.Arguments[0]))
	if handle := connectionCommands[name]; handle != nil && (name == "quit" || !c.session.InTransaction()) {
		handle(c)
	} else {
		c.handleDataCommand(name)
	}
}

func (c *connection) addOperation(added *operation) {
	c.batch = append(c.batch, added)
	c.batchSize += len(added.requests) + len(added.reply)
}

// addReply adds an operation that the gateway answers itself.
func (c *connection) addReply(write func(reply *resp.Writer)) {
	c.addOperation(&operation{reply: encodeReply(c.version, write)})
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
	c.executeOperations(c.batch)
	for _, finished := range c.batch {
		_, _ = c.output.Write(finished.reply) // The error is sticky, and Flush returns it.
	}
	if c.output.Flush() != nil {
		c.isQuitting = true
	}
	clear(c.batch)
	c.batch, c.batchSize = c.batch[:0], 0
}
