package checker

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/gomodule/redigo/redis"

	"example.com/cascade/internal/base/wakeup"
)

const (
	dialTimeout    = 2 * time.Second
	redialInterval = 20 * time.Millisecond
	// drainTimeout is how long a client waits for its replies once it stops sending.
	drainTimeout = time.Second
)

// client sends operations on one connection at a time, without waiting for the
// replies, and never re-sends one by itself.
type client struct {
	recorder *Recorder
	mix      []Kind
	route    Route
	nodes    []Node
	// nodeIndex is the node of the next connection. An attached client never changes it.
	nodeIndex  int
	isAttached bool
	// The client sends batchSize operations at each interval, while fewer than
	// maxPendingCount are unanswered.
	interval                   time.Duration
	batchSize, maxPendingCount int
	replyTimeout               time.Duration
}

func (c *client) run(ctx context.Context) {
	for ctx.Err() == nil {
		var redirectAddress string
		if connection, err := c.recorder.dial(ctx, c.nodes[c.nodeIndex], c.route, c.replyTimeout); err == nil {
			redirectAddress = c.runConnection(ctx, connection)
		}
		if !c.isAttached {
			c.nodes, c.nodeIndex = c.recorder.findNextNode(c.nodes, c.nodeIndex, redirectAddress)
		}
		if redirectAddress == "" {
			wakeup.Sleep(ctx, redialInterval)
		}
	}
}

// findNextNode returns the index of the node at redirectAddress, or else the one after current.
// With Options.FollowsSplits, it adds a node that nodes lack.
func (r *Recorder) findNextNode(nodes []Node, current int, redirectAddress string) ([]Node, int) {
	if index := slices.IndexFunc(nodes, func(node Node) bool { return node.Address == redirectAddress }); index >= 0 {
		return nodes, index
	}
	if redirectAddress != "" && r.options.FollowsSplits {
		return append(slices.Clip(nodes), Node{ID: redirectAddress, Address: redirectAddress}), len(nodes)
	}
	return nodes, (current + 1) % len(nodes)
}

// parseRedirect returns the address in a MOVED error, or "" for any other err.
func parseRedirect(err error) string {
	errorReply, _ := errors.AsType[redis.Error](err)
	if fields := strings.Fields(string(errorReply)); len(fields) == 3 && fields[0] == "MOVED" {
		return fields[2]
	}
	return ""
}

// runConnection returns when the connection fails, ctx ends, or the node
// refuses a client that is not attached.
func (c *client) runConnection(ctx context.Context, connection *connection) (redirectAddress string) {
	ctx, stopSending := context.WithCancel(ctx)
	defer stopSending()
	defer connection.Close()
	context.AfterFunc(ctx, func() { time.AfterFunc(drainTimeout, func() { _ = connection.Close() }) })
	if slices.Contains(c.mix, KindReplicaRead) {
		if _, err := connection.Do("READONLY"); err != nil {
			return ""
		}
	}
	pending := make(chan Operation, c.maxPendingCount)
	go c.sendOperations(ctx, connection, pending)
	for operation := range pending {
		err := connection.receive(&operation)
		c.recorder.addOperation(operation)
		if connection.Err() != nil || !c.isAttached && operation.Outcome == OutcomeRefused {
			stopSending()
		}
		if address := parseRedirect(err); address != "" {
			redirectAddress = address
		}
	}
	return redirectAddress
}

func (c *client) sendOperations(ctx context.Context, connection *connection, pending chan<- Operation) {
	defer close(pending)
	ticker := time.NewTicker(c.interval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		for range min(c.batchSize, cap(pending)-len(pending)) {
			operation := c.recorder.workload.generateOperation(c.mix)
			connection.send(&operation)
			pending <- operation
		}
		if connection.Flush() != nil {
			return
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
}

// connection times operations on a RESP connection. One goroutine may send while another receives.
type connection struct {
	redis.Conn
	recorder *Recorder
	id       int
	nodeID   string
	route    Route
}

func (r *Recorder) dial(ctx context.Context, node Node, route Route, replyTimeout time.Duration) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	options := &r.options
	socket, err := redis.DialContext(ctx, "tcp", node.Address,
		redis.DialReadTimeout(replyTimeout), redis.DialWriteTimeout(replyTimeout),
		redis.DialUseTLS(options.TLS != nil && !slices.Contains(options.Gateways, node.Address)), redis.DialTLSConfig(options.TLS),
		redis.DialUsername(options.Username), redis.DialPassword(options.Password))
	if err != nil {
		return nil, err
	}
	if route == RouteDirect {
		socket = DisableForwarding(socket)
	}
	return &connection{Conn: socket, route: route, recorder: r, id: int(r.connectionCount.Add(1)), nodeID: node.ID}, nil
}

// send buffers the request. A failure breaks the connection, so receive reports it.
func (c *connection) send(operation *Operation) {
	requests := c.recorder.workload.encodeRequests(operation)
	operation.Route, operation.requestCount = c.route, len(requests)
	operation.Node, operation.Connection, operation.Start = c.nodeID, c.id, c.recorder.Elapsed()
	for _, request := range requests {
		_ = c.Send(request.name, request.arguments...)
	}
}

// receive completes the oldest unanswered operation. It returns the last reply's error or the connection's error.
func (c *connection) receive(operation *Operation) error {
	replies := make([]any, operation.requestCount)
	var err error
	for index := range replies {
		if err = c.Err(); err == nil {
			replies[index], err = c.Receive()
		}
		if err != nil {
			replies[index] = err
		}
	}
	operation.End = c.recorder.Elapsed()
	c.recorder.workload.decodeReplies(operation, replies, err)
	return err
}
