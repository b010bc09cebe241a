package gateway

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command/commandtest"
)

// fault is what a fake primary does instead of answering a request.
type fault int

const (
	faultRefuse            fault = iota + 1 // Replies MOVED without executing.
	faultCloseAfterCommit                   // Executes, then closes the connection.
	faultSilentAfterCommit                  // Executes, never answers, and is replaced.
	faultRejectRetry                        // Like faultCloseAfterCommit, followed by faultReject.
	faultReject                             // Replies OOM without executing.
)

// fakeCluster is two shards that share one in-memory store.
type fakeCluster struct {
	mutex    sync.Mutex
	store    *commandtest.Store
	replaced chan struct{}
	// faults is keyed by command name. Each fault happens once.
	faults map[string]fault
}

func (*fakeCluster) ShardCount() int { return 2 }

func (f *fakeCluster) DialPrimary(context.Context, int) (net.Conn, <-chan struct{}, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	gatewaySide, primarySide := net.Pipe()
	go f.servePrimary(primarySide)
	return gatewaySide, f.replaced, nil
}

func (f *fakeCluster) injectFault(commandName string, kind fault) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.faults[commandName] = kind
}

func (f *fakeCluster) servePrimary(socket net.Conn) {
	defer socket.Close()
	reader, session := resp.NewReader(socket), &commandtest.Connection{Store: f.store}
	var request resp.Request
	for reader.ReadRequest(&request) == nil {
		var arguments []string
		for _, argument := range request.Arguments {
			arguments = append(arguments, string(argument))
		}
		reply, kind := f.execute(session, arguments)
		if kind == faultCloseAfterCommit || kind == faultRejectRetry {
			return
		}
		if kind != faultSilentAfterCommit {
			_, _ = socket.Write([]byte(reply))
		}
	}
}

func (f *fakeCluster) execute(session *commandtest.Connection, arguments []string) (string, fault) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	kind := f.faults[arguments[0]]
	delete(f.faults, arguments[0])
	switch {
	case kind == faultRefuse:
		_, _ = session.Execute("DISCARD") // A refused EXEC ends the transaction.
		return "-MOVED 1 127.0.0.1:1\r\n", kind
	case kind == faultReject:
		return "-OOM The request was not executed\r\n", kind
	case kind == faultRejectRetry:
		f.faults[arguments[0]] = faultReject
	case kind == faultSilentAfterCommit:
		close(f.replaced)
		f.replaced = make(chan struct{})
	case arguments[0] == "HELLO":
		session.Version = resp.Version3
		return "%0\r\n", kind
	}
	reply, _ := session.Execute(arguments...) // The in-memory store never fails.
	return reply, kind
}

type testClient struct {
	t      *testing.T
	socket net.Conn
	reader *resp.Reader
}

func startGateway(t *testing.T) (*fakeCluster, *testClient) {
	cluster := &fakeCluster{store: commandtest.NewStore(), replaced: make(chan struct{}), faults: map[string]fault{}}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	served := make(chan error)
	go func() { served <- Serve(t.Context(), listener, cluster, 10, slog.New(slog.DiscardHandler)) }()
	t.Cleanup(func() {
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	// The deadline is below responseTimeout, so only an announced replacement can end a silence.
	_ = socket.SetDeadline(time.Now().Add(responseTimeout - time.Second))
	return cluster, &testClient{t: t, socket: socket, reader: resp.NewReader(socket)}
}

// expectReplies pipelines requests, which are separated by semicolons, and compares the start of the replies.
func (c *testClient) expectReplies(requests, expected string) {
	c.t.Helper()
	if _, err := c.socket.Write([]byte(strings.ReplaceAll(requests, ";", "\r\n") + "\r\n")); err != nil {
		c.t.Fatal(err)
	}
	var replies []byte
	for range strings.SplitSeq(requests, ";") {
		var err error
		if replies, err = c.reader.ReadReply(replies); err != nil {
			c.t.Fatalf("%s: replies=%q error=%v", requests, replies, err)
		}
	}
	if actual := strings.Join(strings.Fields(string(replies)), " "); !strings.HasPrefix(actual, expected) {
		c.t.Errorf("%s\n  actual:   %s\n  expected: %s", requests, actual, expected)
	}
}

func TestWriteExecutesOnceThroughFault(t *testing.T) {
	for name, kind := range map[string]fault{"refused": faultRefuse, "closed": faultCloseAfterCommit, "silent": faultSilentAfterCommit} {
		t.Run(name, func(t *testing.T) {
			cluster, client := startGateway(t)
			client.expectReplies("HELLO 3", "%0")
			cluster.injectFault("IDEMPOTENT", kind)
			client.expectReplies("INCRBY a 5", ":5")
			cluster.injectFault("IDEMPOTENT", kind)
			client.expectReplies("FCALL withgtid 1 a INCRBY a 5", "*2 :10 $5 0:1:3")
			client.expectReplies("GET a;GET b", "$2 10 _") // The null shows that RESP3 was restored.
		})
	}
}

func TestRejectedRetryLeavesTheWriteUncertain(t *testing.T) {
	cluster, client := startGateway(t)
	cluster.injectFault("IDEMPOTENT", faultReject)
	client.expectReplies("INCR a", "-OOM")
	cluster.injectFault("IDEMPOTENT", faultRejectRetry)
	client.expectReplies("INCR a", "-UNCERTAIN")
	client.expectReplies("GET a", "$1 1")
}

func TestPipelineAcrossShardsKeepsOrder(t *testing.T) {
	_, client := startGateway(t)
	client.expectReplies("SET a $;SET b 2;PING;GETDEL a;BOGUS;INCR b", "+OK +OK +PONG $1 $ -ERR unknown command 'BOGUS', with args beginning with: :3")
	client.expectReplies("SCAN 0", "-ERR SCAN covers one shard")
	client.expectReplies("CLUSTER SLOTS", "*1 *3 :0 :16383 *3 $9 127.0.0.1")
	client.expectReplies("*x", "-ERR Protocol error")
}

func TestTransactionIsResentOnlyIfSafe(t *testing.T) {
	cluster, client := startGateway(t)
	cluster.injectFault("EXEC", faultRefuse)
	client.expectReplies("MULTI;INCR a;EXEC", "+OK +QUEUED *1 :1")
	cluster.injectFault("EXEC", faultCloseAfterCommit)
	client.expectReplies("MULTI;INCR a;EXEC", "+OK +QUEUED -UNCERTAIN")
	client.expectReplies("SET {a}b 0", "+OK")
	cluster.injectFault("EXEC", faultCloseAfterCommit)
	client.expectReplies("MULTI;TRANSFER {a}p a {a}b 1;GET a;EXEC", "+OK +QUEUED +QUEUED *2 *2 $9 duplicate $5 0:1:5 $1 1")
}

func TestWatchNeverOutlivesItsConnection(t *testing.T) {
	cluster, client := startGateway(t)
	client.expectReplies("WATCH a;INCR a;UNWATCH;MULTI;INCR a;EXEC", "+OK :1 +OK +OK +QUEUED *1 :2")
	client.expectReplies("WATCH a;MULTI;INCR a;EXEC", "+OK +OK +QUEUED *1 :3")

	cluster.injectFault("GET", faultCloseAfterCommit)
	client.expectReplies("WATCH a;GET a", "+OK $1 3")
	client.expectReplies("MULTI;INCR a;EXEC", "+OK +QUEUED *-1")

	cluster.injectFault("EXEC", faultRefuse)
	client.expectReplies("WATCH a;MULTI;INCR a;EXEC", "+OK +OK +QUEUED *-1")
	client.expectReplies("WATCH a;MULTI;INCR b;EXEC", "+OK +OK +QUEUED -CROSSSLOT")

	cluster.injectFault("EXEC", faultCloseAfterCommit)
	client.expectReplies("WATCH a;MULTI;INCR a;EXEC", "+OK +OK +QUEUED -UNCERTAIN")
	client.expectReplies("GET a", "$1 4")
}
