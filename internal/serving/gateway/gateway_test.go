package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/client"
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

// dialDuration passes on the synctest clock.
const dialDuration = 100 * time.Millisecond

// fakeCluster is two shards that share one in-memory store.
type fakeCluster struct {
	dialCount atomic.Int64
	// answeredCount counts the requests that primaries have answered.
	answeredCount atomic.Int64

	mutex         sync.Mutex
	electionCount int
	store         *commandtest.Store
	replaced      chan struct{}
	// faults is keyed by command name. Each fault happens once.
	faults map[string]fault
}

func (*fakeCluster) ShardCount() int { return 2 }

func (*fakeCluster) RefreshRoute(int) {}

func (f *fakeCluster) GetRoute(context.Context, int) (client.Route, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	voters := []string{"voter1:1", "voter2:1", "voter3:1"}
	return client.Route{Primary: voters[f.electionCount%len(voters)], Voters: voters, Replaced: f.replaced}, nil
}

func (f *fakeCluster) DialNode(string) (net.Conn, error) {
	time.Sleep(dialDuration)
	f.dialCount.Add(1)
	gatewaySide, primarySide := net.Pipe()
	go f.servePrimary(primarySide)
	return gatewaySide, nil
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
		if kind == faultSilentAfterCommit {
			_, _ = io.Copy(io.Discard, socket)
		}
		f.answeredCount.Add(1)
		_, _ = socket.Write([]byte(reply))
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
		f.electionCount++
		close(f.replaced)
		f.replaced = make(chan struct{})
	case arguments[0] == "HELLO":
		session.Version = resp.Version(arguments[1][0] - '0')
		return "%0\r\n", kind
	case arguments[0] == "AUTH" && arguments[1] == "secret":
		return "+OK\r\n", kind
	case arguments[0] == "AUTH":
		return "-WRONGPASS\r\n", kind
	}
	reply, _ := session.Execute(arguments...) // The in-memory store never fails.
	return reply, kind
}

type testClient struct {
	t      *testing.T
	socket net.Conn
	reader *resp.Reader
}

// runGateway runs test on in-memory connections and a synctest clock.
func runGateway(t *testing.T, options Options, test func(t *testing.T, cluster *fakeCluster, connect func() *testClient)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{store: commandtest.NewStore(), replaced: make(chan struct{}), faults: map[string]fault{}}
		options.Cluster = cluster
		pool := &linkPool{ctx: t.Context(), cluster: cluster, sets: map[linkKey]*linkSet{}}
		t.Cleanup(func() { time.Sleep(2 * dialDuration) })
		test(t, cluster, func() *testClient {
			socket, gatewaySide := net.Pipe()
			go serveConnection(t.Context(), gatewaySide, &options, pool)
			// The deadline is below responseTimeout, so only an announced replacement can end a silence.
			_ = socket.SetDeadline(time.Now().Add(responseTimeout - time.Second))
			return &testClient{t: t, socket: socket, reader: resp.NewReader(socket)}
		})
	})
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
			runGateway(t, Options{}, func(_ *testing.T, cluster *fakeCluster, connect func() *testClient) {
				client := connect()
				client.expectReplies("HELLO 3", "%0")
				cluster.injectFault("IDEMPOTENT", kind)
				client.expectReplies("INCRBY a 5", ":5")
				cluster.injectFault("IDEMPOTENT", kind)
				client.expectReplies("FCALL withgtid 1 a INCRBY a 5", "*2 :10 $5 0:1:3")
				client.expectReplies("GET a;GET b", "$2 10 _") // The null shows that RESP3 was restored.
			})
		})
	}
}

func TestRejectedRetryLeavesTheWriteUncertain(t *testing.T) {
	runGateway(t, Options{}, func(_ *testing.T, cluster *fakeCluster, connect func() *testClient) {
		client := connect()
		cluster.injectFault("IDEMPOTENT", faultReject)
		client.expectReplies("INCR a", "-OOM")
		cluster.injectFault("IDEMPOTENT", faultRejectRetry)
		client.expectReplies("INCR a", "-UNCERTAIN")
		client.expectReplies("GET a", "$1 1")
	})
}

func TestPipelineAcrossShardsKeepsOrder(t *testing.T) {
	runGateway(t, Options{AdvertisedAddress: "127.0.0.1:6379"}, func(_ *testing.T, _ *fakeCluster, connect func() *testClient) {
		client := connect()
		client.expectReplies("SET a $;SET b 2;PING;GETDEL a;BOGUS;INCR b", "+OK +OK +PONG $1 $ -ERR unknown command 'BOGUS', with args beginning with: :3")
		client.expectReplies("SCAN 0", "-ERR SCAN covers one shard")
		client.expectReplies("CLUSTER SLOTS", "*1 *3 :0 :16383 *3 $9 127.0.0.1")
		client.expectReplies("*x", "-ERR Protocol error")
	})
}

func TestTransactionIsResentOnlyIfSafe(t *testing.T) {
	runGateway(t, Options{}, func(_ *testing.T, cluster *fakeCluster, connect func() *testClient) {
		client := connect()
		cluster.injectFault("EXEC", faultRefuse)
		client.expectReplies("MULTI;INCR a;EXEC", "+OK +QUEUED *1 :1")
		cluster.injectFault("EXEC", faultCloseAfterCommit)
		client.expectReplies("MULTI;INCR a;EXEC", "+OK +QUEUED -UNCERTAIN")
		client.expectReplies("SET {a}b 0", "+OK")
		cluster.injectFault("EXEC", faultCloseAfterCommit)
		client.expectReplies("MULTI;TRANSFER {a}p a {a}b 1;GET a;EXEC", "+OK +QUEUED +QUEUED *2 *2 $9 duplicate $5 0:1:5 $1 1")
	})
}

func TestWatchNeverOutlivesItsConnection(t *testing.T) {
	runGateway(t, Options{}, func(_ *testing.T, cluster *fakeCluster, connect func() *testClient) {
		client := connect()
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
	})
}

// The clock advances only when every goroutine is blocked, so an elapsed time of 0
// shows that neither a timer nor a dial was on the path.
func TestClientsShareWarmLinksThroughFailover(t *testing.T) {
	runGateway(t, Options{}, func(t *testing.T, cluster *fakeCluster, connect func() *testClient) {
		const clientCount = 100
		connect().expectReplies("INCR a", ":1")
		time.Sleep(time.Second)
		cluster.injectFault("IDEMPOTENT", faultSilentAfterCommit)
		start, dialCount := time.Now(), cluster.dialCount.Load()
		var clients sync.WaitGroup
		for index := range clientCount {
			clients.Go(func() {
				connect().expectReplies(fmt.Sprintf("INCRBY {a}%d 1%02[1]d", index), fmt.Sprintf(":1%02d", index))
			})
		}
		clients.Wait()
		if elapsed, newDialCount := time.Since(start), cluster.dialCount.Load()-dialCount; elapsed != 0 || newDialCount != 0 {
			t.Errorf("the failover took elapsed=%v and dial_count=%d, expected neither", elapsed, newDialCount)
		}
	})
}

func TestClientsOfDifferentVersionsShareNoLink(t *testing.T) {
	runGateway(t, Options{}, func(_ *testing.T, _ *fakeCluster, connect func() *testClient) {
		connect().expectReplies("HELLO 3;GET a", "%0 _")
		connect().expectReplies("GET a", "$-1")
	})
}

func TestCommandsNeedAuthentication(t *testing.T) {
	runGateway(t, Options{RequiresAuthentication: true}, func(t *testing.T, _ *fakeCluster, connect func() *testClient) {
		connect().expectReplies("AUTH secret;INCR a", "+OK :1")
		unauthenticated := connect()
		unauthenticated.expectReplies("AUTH guess;MULTI", "-WRONGPASS -NOAUTH")
		_ = unauthenticated.socket.SetDeadline(time.Now().Add(2 * authenticationTimeout))
		if _, err := unauthenticated.reader.ReadReply(nil); !errors.Is(err, io.EOF) {
			t.Errorf("an unauthenticated connection ended with error=%v, expected EOF", err)
		}
	})
}

func TestIdentityFollowsHandshake(t *testing.T) {
	initial := identity{"old", "older", resp.Version2}
	for request, expected := range map[string]identity{
		"HELLO":                                 initial,
		"HELLO 3 SETNAME auth":                  {"old", "older", resp.Version3},
		"auth secret":                           {"default", "secret", resp.Version2},
		"AUTH auth auth":                        {"auth", "auth", resp.Version2},
		"HELLO 3 SETNAME auth AUTH user secret": {"user", "secret", resp.Version3},
		"HELLO 2 AUTH user auth SETNAME name":   {"user", "auth", resp.Version2},
	} {
		if actual := initial.applyRequest(bytes.Fields([]byte(request))); actual != expected {
			t.Errorf("%s gives identity=%+v, expected %+v", request, actual, expected)
		}
	}
}

func TestDeepPipelineNeedsTwoBatches(t *testing.T) {
	runGateway(t, Options{}, func(t *testing.T, cluster *fakeCluster, connect func() *testClient) {
		const requestCount = 400
		client := connect()
		go func() {
			_, _ = io.WriteString(client.socket, strings.Repeat("SET a "+strings.Repeat("v", 250)+"\r\n", requestCount))
		}()
		// The pipe is unbuffered, so the gateway blocks on the replies of the second batch.
		if _, err := client.socket.Read(make([]byte, 4096)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * dialDuration)
		if count := cluster.answeredCount.Load(); count < requestCount {
			t.Errorf("answered_count=%d after two batches, expected at least %d", count, requestCount)
		}
	})
}
