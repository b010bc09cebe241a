package gateway

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/base/eventloop/eventlooptest"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command/commandtest"
	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

// fault is what a fake primary does instead of answering a request.
type fault int

const (
	faultNone                  fault = iota
	faultRefuse                      // Replies TRYAGAIN without executing.
	faultUncertainBeforeCommit       // Replies UNCERTAIN without executing.
	faultUncertainAfterCommit        // Executes, and replies UNCERTAIN.
	faultCloseAfterCommit            // Executes, then closes the connection.
	faultSilentAfterCommit           // Executes this and later requests, never answers, and is replaced.
	faultReject                      // Replies OOM without executing.
	faultDropReplies                 // Executes this and later requests, and never answers.
	faultDiskFull                    // Undoes a request that writes, and replies DISKFULL.
	faultDelay                       // Executes after delayDuration, as a node that was paused does.
)

// These pass on the synctest clock.
const (
	dialDelay     = 100 * time.Millisecond
	delayDuration = 10 * time.Second
)

// fixture is a gateway in front of two shards that share one in-memory store. The key "a" is in shard 1, and "b" in shard 0.
type fixture struct {
	refusesSessions bool
	*routingtest.Cluster
	t       *testing.T
	sockets chan net.Conn
	stop    context.CancelFunc
	// wrapConnection, unless nil, wraps each connection to a node.
	wrapConnection func(net.Conn) net.Conn
	tickCount      atomic.Int64

	mutex         sync.Mutex
	store         *commandtest.Store
	electionCount int
	// selectFault is given the name and arguments of the command inside any CASCADE.NUMBERED.
	selectFault func(command []string) fault
}

// runGateway runs test on in-memory connections and a synctest clock.
func runGateway(t *testing.T, options Options, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.startGateway(options, routing.Identity{})
		f.Update(func(state *routingtest.State) { state.DialDelay = dialDelay })
		test(f)
	})
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, sockets: make(chan net.Conn), store: commandtest.NewStore()}
	f.Cluster = routingtest.NewCluster(t.Context(), 2, f.newHandler)
	f.injectFaults("")
	return f
}

// wrapHandler lets answer replace the nodes' replies. It must precede startGateway.
func (f *fixture) wrapHandler(answer func(address string, command []string, handle routingtest.Handler) string) {
	f.Cluster = routingtest.NewCluster(f.t.Context(), 2, func() routingtest.Handler {
		handle := f.newHandler()
		return func(address string, command []string) string { return answer(address, command, handle) }
	})
}

// startGateway returns a function that waits for the result of serve.
func (f *fixture) startGateway(options Options, identity routing.Identity) (wait func() error) {
	ctx, stop := context.WithCancel(f.t.Context())
	f.stop, options.Logger = stop, slog.New(slog.DiscardHandler)
	options.Cluster = routing.NewCluster(&routing.Dialer{Dial: f.dialNode}, []string{"voter1:1"}, identity)
	var serving errgroup.Group
	poller, _ := eventlooptest.NewPoller() // It cannot fail.
	poller = countingPoller{poller, &f.tickCount}
	listening, closeListener := context.WithCancel(ctx)
	serving.Go(func() error { return serve(ctx, pipeListener{listening, closeListener, f.sockets}, poller, options) })
	f.t.Cleanup(func() { _ = serving.Wait(); options.Cluster.Close() })
	synctest.Wait()
	return serving.Wait
}

// dialNode returns the kind of connection that the gateway's command uses.
func (f *fixture) dialNode(ctx context.Context, address string) (net.Conn, error) {
	connection, err := f.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	if f.wrapConnection != nil {
		connection = f.wrapConnection(connection)
	}
	return network.NewSocket(connection), nil
}

type pipeListener struct {
	ctx     context.Context
	close   context.CancelFunc
	sockets chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case socket := <-l.sockets:
		return socket, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l pipeListener) Close() error { l.close(); return nil }
func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (f *fixture) setFaults(selectFault func(command []string) fault) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.selectFault = selectFault
}

// injectFaults applies one of faults to each of the next commands of that name.
func (f *fixture) injectFaults(commandName string, faults ...fault) {
	f.setFaults(func(command []string) (selected fault) {
		if command[0] == commandName && len(faults) > 0 {
			selected, faults = faults[0], faults[1:]
		}
		return selected
	})
}

func (f *fixture) startOutage() { f.setFaults(func([]string) fault { return faultRefuse }) }

// fakeConnection extends a refusal to the requests before the next CASCADE.RESUME, as a node does.
type fakeConnection struct {
	commandtest.Connection
	isRefusing, isSilent bool
}

func (f *fixture) newHandler() routingtest.Handler {
	connection := &fakeConnection{Connection: commandtest.Connection{Store: f.store}}
	return func(_ string, command []string) string {
		if command[0] == "READAFTER" {
			time.Sleep(time.Second)
			return "-STALE\r\n"
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if reply := f.executeLocked(connection, command); !connection.isSilent {
			return reply
		}
		return ""
	}
}

func (f *fixture) executeLocked(c *fakeConnection, command []string) string {
	inner := command
	switch {
	case command[0] == "HELLO":
		c.Version = resp.Version(command[1][0] - '0')
		return "%0\r\n"
	case command[0] == "CASCADE.RESUME":
		c.isRefusing = false
		return "+OK\r\n"
	case command[0] == "CASCADE.NUMBERED" && len(command) > 4:
		inner = command[4:]
	}
	selected := faultNone
	if isLocal := inner[0] == "MULTI" || inner[0] == "UNWATCH" || inner[0] == "ECHO" || inner[0] == "CASCADE.DEADLINE" || c.InTransaction() && inner[0] != "EXEC"; !isLocal {
		if selected = faultRefuse; !c.isRefusing {
			selected = f.selectFault(inner)
		}
	}
	if selected == faultRefuse || selected == faultUncertainBeforeCommit || selected == faultReject {
		command = []string{"DISCARD"} // A refused EXEC ends the transaction.
	}
	if selected == faultDelay {
		f.mutex.Unlock()
		time.Sleep(delayDuration)
		f.mutex.Lock()
	}
	if f.refusesSessions && (command[0] == "CASCADE.SESSION" || command[0] == "CASCADE.FENCE") {
		return "-ERR refused\r\n"
	}
	reply, err := c.Execute(command...)
	if err != nil { // The in-memory store never fails, so the request is fenced.
		selected, c.isRefusing, reply = faultNone, true, "-TRYAGAIN "+errorcode.FencedText+"\r\n"
	}
	c.isRefusing = c.isRefusing || strings.HasPrefix(reply, "-NOSESSION")
	switch selected {
	case faultRefuse:
		c.isRefusing, reply = true, "-TRYAGAIN\r\n"
	case faultUncertainBeforeCommit, faultUncertainAfterCommit:
		c.isRefusing, reply = true, "-UNCERTAIN\r\n"
	case faultReject:
		reply = "-OOM\r\n"
	case faultDiskFull:
		if f.store.Writes.Size() > 0 {
			f.store.Rollback()
			reply = "-DISKFULL\r\n"
		}
	case faultCloseAfterCommit:
		reply = routingtest.CloseConnection
	case faultDropReplies:
		c.isSilent = true
	case faultSilentAfterCommit:
		c.isSilent = true
		f.electionCount++
		f.Publish(routingtest.Members[f.electionCount%5].Address)
	}
	return reply
}

type testClient struct {
	t      *testing.T
	socket net.Conn
	reader *resp.Reader
}

func (f *fixture) connect() *testClient {
	socket, gatewaySide := net.Pipe()
	f.sockets <- gatewaySide
	f.t.Cleanup(func() { socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(time.Hour))
	return &testClient{t: f.t, socket: socket, reader: resp.NewReader(socket)}
}

// send writes requests, which are separated by semicolons, as one pipeline.
func (c *testClient) send(requests string) *testClient {
	c.t.Helper()
	var encoded resp.Writer
	for request := range strings.SplitSeq(requests, ";") {
		words := strings.Fields(request)
		encoded.WriteArray(len(words))
		for _, word := range words {
			encoded.WriteBulkString(word)
		}
	}
	if _, err := c.socket.Write(encoded.Buffer); err != nil {
		c.t.Errorf("send %.80s: %v", requests, err)
	}
	return c
}

// readReplies returns count replies on one line. It ends with the error if the connection fails.
func (c *testClient) readReplies(count int) string {
	var replies []byte
	for range count {
		var err error
		if replies, err = c.reader.ReadReply(replies); err != nil {
			replies = append(replies, err.Error()...)
			break
		}
	}
	return strings.TrimSpace(strings.ReplaceAll(string(replies), "\r\n", " "))
}

// expectReplies writes all requests before it reads, and compares the start of the replies.
func (c *testClient) expectReplies(requests, expected string) {
	c.t.Helper()
	if actual := c.send(requests).readReplies(strings.Count(requests, ";") + 1); !strings.HasPrefix(actual, expected) {
		c.t.Errorf("%.300s\n  actual:   %.300s\n  expected: %.300s", requests, actual, expected)
	}
}

func repeatRequest(request string, count int) string {
	return strings.Repeat(request+";", count-1) + request
}

// runWithRestart is runGateway with a function that stops the gateway, and starts another for new connections.
func runWithRestart(t *testing.T, test func(f *fixture, restart func())) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.startGateway(Options{}, routing.Identity{})
		test(f, func() {
			f.stop()
			synctest.Wait()
			f.startGateway(Options{}, routing.Identity{})
		})
	})
}
