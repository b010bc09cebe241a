//go:build compat

package compat

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/serving/executor"
	"example.com/cascade/internal/serving/executor/executortest"
	"example.com/cascade/internal/serving/server"
)

// The tests in this file run the default role. With each library, a program either
// is refused on its first run, or gets the right result whatever happens to its connections.

// allClients adds the clients that the tests of replica reads and failovers omit.
var allClients = slices.Concat(libraries, []library{
	{"redis-py-asyncio", newDriverConnector("python", "python/redis_asyncio.py")},
	{"valkey-cli", connectValkeyCLI},
})

// formatAtomic returns an ATOMIC with a new request id.
func formatAtomic(key, conditions string, commands ...string) string {
	request := fmt.Sprintf("FCALL atomic 1 %s %d %s %s", key, time.Now().UnixMilli(), rand.Text(), conditions)
	for _, command := range commands {
		request += fmt.Sprintf(" DO %d %s", len(strings.Fields(command)), command)
	}
	return strings.Join(strings.Fields(request), " ")
}

func formatIdempotent(key, command string) string {
	return fmt.Sprintf("FCALL idempotent 1 %s %d %s %s", key, time.Now().UnixMilli(), rand.Text(), command)
}

// getRequestID takes the result of formatAtomic or formatIdempotent.
func getRequestID(request string) string { return strings.Fields(request)[5] }

// sendUntilDecided repeats an unchanged request until it has committed or finally failed. It returns the reply or the error.
func sendUntilDecided(t *testing.T, send sendFunc, request string) (reply string) {
	t.Helper()
	waitUntil(t, request+" is decided", func() bool {
		var err error
		if reply, err = send(batchingNone, request); err != nil {
			reply = err.Error()
		}
		return err == nil || strings.Contains(reply, "CONDITION") || strings.Contains(reply, "NOPERM")
	})
	return reply
}

func expectSubstring(t *testing.T, description, actual, expected string) {
	t.Helper()
	if !strings.Contains(actual, expected) {
		t.Errorf("%s: result=%q, expected %q", description, actual, expected)
	}
}

// otherClient is a second application, whose keys have the hash tag of one test.
type otherClient struct {
	t    *testing.T
	send sendFunc
	tag  string
}

func (c otherClient) expandKeys(text string) string { return strings.ReplaceAll(text, "{}", c.tag) }

func (c otherClient) expectReply(request, expected string) {
	c.t.Helper()
	if reply := sendUntilDecided(c.t, c.send, c.expandKeys(request)); reply != expected {
		c.t.Errorf("%s: reply=%q, expected %q", request, reply, expected)
	}
}

func (c otherClient) write(commands ...string) {
	c.t.Helper()
	expectSubstring(c.t, commands[0], sendUntilDecided(c.t, c.send, c.expandKeys(formatAtomic("{}", "", commands...))), "ok ")
}

// runWithEachClient runs test in parallel for allClients, on one cluster that also has a gateway.
func runWithEachClient(t *testing.T, test func(t *testing.T, cluster *devcluster.Cluster, l library, other otherClient)) {
	cluster := devtest.Start(t, devcluster.Options{HasNoDelay: true})
	requireNoError(t, cluster.ExecuteUntilDone(t.Context(), adminapi.Request{Kind: adminapi.KindPause, Shard: new(0)}))
	gateway := []string{devtest.StartGateway(t, listSeeds(cluster))}
	for _, l := range allClients {
		t.Run(l.name, func(t *testing.T) {
			t.Parallel()
			other := otherClient{t, connectGoRedis(t, settingsPrimary, gateway), "{" + l.name + "}"}
			other.write("SETNX {}from 100", "SETNX {}to 0")
			test(t, cluster, l, other)
		})
	}
}

// listReplicaFirst returns the seeds with the primary last, so that a tool that takes the first one is redirected.
func listReplicaFirst(t *testing.T, cluster *devcluster.Cluster) []string {
	primary, err := cluster.WaitForPrimary(t.Context(), 0)
	requireNoError(t, err)
	return append(slices.DeleteFunc(listSeeds(cluster), func(address string) bool { return address == primary.Client.Address }), primary.Client.Address)
}

func TestWriteThatReconnectCouldRepeatOrSplitIsRefused(t *testing.T) {
	runWithEachClient(t, func(t *testing.T, cluster *devcluster.Cluster, l library, other otherClient) {
		legs := []string{"FCALL transfer 3 {}leg1 {}from {}to 1", "FCALL transfer 3 {}leg2 {}from {}to 2"}
		programs := map[batching][]string{
			batchingNone: {"HSET {}hash field 1"}, batchingPipeline: {"INCR {}to", "ZADD {}set 1 member"},
			batchingTransaction: legs, batchingWatch: {"INCR {}to"},
		}
		if l.name == "ioredis" {
			programs[batchingUnpipelinedTransaction] = legs
		}
		for route, addresses := range map[string][]string{"direct": listReplicaFirst(t, cluster), "gateway": {devtest.StartGateway(t, listSeeds(cluster))}} {
			send := l.connect(t, settingsPrimary, addresses)
			for mode, commands := range programs {
				reply, err := send(mode, strings.Split(other.expandKeys(strings.Join(commands, ";")), ";")...)
				// redis-py removes the code from the message.
				if !strings.Contains(fmt.Sprint(err), "ATOMIC") {
					t.Errorf("route=%s batching=%s: reply=%q error=%v, expected a refusal that names ATOMIC", route, mode, reply, err)
				}
			}
		}
		other.expectReply("MGET {}from {}to", "100 0")
		other.expectReply("EXISTS {}hash {}set {}leg1 {}leg2", "0")
	})
}

// The first attempt commits, its reply is lost, and another client overwrites its field. The next attempt reaches another gateway.
func TestResentWriteExecutesOnce(t *testing.T) {
	runWithEachClient(t, func(t *testing.T, cluster *devcluster.Cluster, l library, other otherClient) {
		p := startProxy(t, cluster)
		send := l.connect(t, settingsTuned, []string{p.address})
		for index, loseReply := range []func(client net.Conn){
			func(net.Conn) {},
			func(client net.Conn) { _ = client.(*net.TCPConn).SetLinger(0) },
			func(client net.Conn) { // The library's timeout ends the connection, or the proxy's if it has none.
				_ = client.SetReadDeadline(time.Now().Add(3 * time.Second))
				_, _ = io.Copy(io.Discard, client)
			},
		} {
			for _, request := range []string{
				formatIdempotent("{}", "HSET {}hash field first"),
				formatAtomic("{}", "", fmt.Sprintf("TRANSFER {}a%d {}from {}to 1", index), fmt.Sprintf("TRANSFER {}b%d {}from {}to 2", index), "HSET {}hash field first"),
				formatAtomic("{}", "", "HSET {}hash field first", "HINCRBY {}hash count 1"),
			} {
				isOverwritten := make(chan struct{})
				p.next.Store(&interception{getRequestID(request), func(client, gateway net.Conn, input []byte) {
					defer close(isOverwritten)
					expectSubstring(t, "the first attempt", exchangeInput(gateway, input), "*")
					other.write("HSET {}hash field second")
					loseReply(client)
				}})
				sendUntilDecided(t, send, other.expandKeys(request))
				<-isOverwritten
				other.expectReply("HGET {}hash field", "second")
			}
			other.expectReply("HGET {}hash count", strconv.Itoa(index+1))
			other.expectReply("GET {}to", strconv.Itoa(3*(index+1)))
		}
	})
}

// The network holds a request until its sender has lost the connection, and another client has changed the value.
func TestLateWriteFailsItsCondition(t *testing.T) {
	runWithEachClient(t, func(t *testing.T, cluster *devcluster.Cluster, l library, other otherClient) {
		p := startProxy(t, cluster)
		send := l.connect(t, settingsPrimary, []string{p.address})
		other.write("HSET {}hash field read")
		expectSubstring(t, "the read", sendUntilDecided(t, send, other.expandKeys("HGET {}hash field")), "read")
		request := other.expandKeys(formatAtomic("{}", "MEMBEREQ {}hash field read", "HSET {}hash field late"))
		lateReply := make(chan string, 1)
		p.next.Store(&interception{getRequestID(request), func(client, gateway net.Conn, input []byte) {
			other.write("HSET {}hash field acknowledged")
			_ = client.Close()
			lateReply <- exchangeInput(gateway, input)
		}})
		expectSubstring(t, "the re-sent attempt", sendUntilDecided(t, send, request), "CONDITION")
		expectSubstring(t, "the late attempt", <-lateReply, "-CONDITION")
		other.expectReply("HGET {}hash field", "acknowledged")
	})
}

func TestDuplicatePaymentRepeatsNoOtherWrite(t *testing.T) {
	runWithEachClient(t, func(t *testing.T, cluster *devcluster.Cluster, l library, other otherClient) {
		send := l.connect(t, settingsPrimary, listReplicaFirst(t, cluster))
		formatDebit := func() string {
			return other.expandKeys(formatAtomic("{}", "", "TRANSFER {}payment {}from {}to 5", "HSETNX {}pending payment 5"))
		}
		debit := formatDebit()
		expectSubstring(t, "the payment", sendUntilDecided(t, send, debit), "ok ")
		other.write("HDEL {}pending payment")
		expectSubstring(t, "the same request", sendUntilDecided(t, send, debit), "ok ")
		expectSubstring(t, "a new request", sendUntilDecided(t, send, formatDebit()), "duplicate ")
		other.expectReply("EXISTS {}pending", "0")
		other.expectReply("GET {}to", "5")
	})
}

// The deposit has had no effect when the payment that needs its funds arrives.
func TestPaymentThatNamesItsDepositIsNotDeclinedWithoutIt(t *testing.T) {
	runWithEachClient(t, func(t *testing.T, cluster *devcluster.Cluster, l library, other otherClient) {
		send := l.connect(t, settingsPrimary, listReplicaFirst(t, cluster))
		formatPayment := func() string {
			return other.expandKeys(formatAtomic("{}", "MEMBEREQ {}deposit status ok", "TRANSFER {}payment {}to {}from 5"))
		}
		expectSubstring(t, "before the deposit", sendUntilDecided(t, send, formatPayment()), "CONDITION")
		_, err := send(batchingPipeline, other.expandKeys("FCALL transfer 3 {}deposit {}from {}to 5"), formatPayment())
		requireNoError(t, err)
		other.expectReply("HGET {}payment status", "ok")
	})
}

// startInProcessPrimary serves one shard from in-memory storage, whose free space checkSpace reports.
func startInProcessPrimary(t *testing.T, checkSpace func() error) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	node, routes := new(executortest.Node), topology.NewRoutes(1)
	routes.Shards[0].Nodes = []topology.NodeSpec{{ID: executortest.NodeID, Role: shard.RoleVoter, ClientAddress: listener.Addr().String()}}
	primary := executor.New(executor.Options{Engine: &node.Engine, Replicator: node, CheckSpace: checkSpace})
	node.Observer = primary
	node.SetBehavior(executortest.Behavior{IsAutomatic: true})
	node.Promote(1)
	front := server.New(server.Options{
		NodeID: executortest.NodeID, Engine: &node.Engine, Executor: primary, AnonymousRole: config.RolePayments,
		Routes: func() *topology.Routes { return routes },
	})
	var services errgroup.Group
	services.Go(func() error { return primary.Run(t.Context()) })
	services.Go(func() error { return front.Serve(t.Context(), listener) })
	t.Cleanup(func() { requireNoError(t, services.Wait()) })
	return listener.Addr().String()
}

func TestFullDiskLeavesOutcomeOfPaymentUnknown(t *testing.T) {
	for _, l := range allClients {
		t.Run(l.name, func(t *testing.T) {
			t.Parallel()
			var isFull atomic.Bool
			direct := []string{startInProcessPrimary(t, func() error {
				if isFull.Load() {
					return syscall.ENOSPC
				}
				return nil
			})}
			for index, addresses := range [][]string{direct, {devtest.StartGateway(t, direct)}} {
				send, payment := l.connect(t, settingsPrimary, addresses), fmt.Sprintf("FCALL transfer 3 {a}payment%d {a}from {a}to 1", index)
				sendUntilDecided(t, send, "MSETNX {a}from 2 {a}to 0")
				isFull.Store(true)
				_, err := send(batchingNone, payment)
				expectSubstring(t, "on a full disk", fmt.Sprint(err), "UNCERTAIN cause=diskfull")
				isFull.Store(false)
				expectSubstring(t, "with space", sendUntilDecided(t, send, payment), "ok ")
			}
		})
	}
}

// partedConnection writes the rest of a pipeline, from marker on, only after the reply to its start has arrived.
type partedConnection struct {
	net.Conn
	marker    string
	readAhead []byte
}

func (c *partedConnection) Write(data []byte) (int, error) {
	index := strings.Index(string(data), c.marker)
	if index <= 0 {
		return c.Conn.Write(data)
	}
	c.readAhead = []byte(exchangeInput(c.Conn, data[:index]))
	count, err := c.Conn.Write(data[index:])
	return index + count, err
}

func (c *partedConnection) Read(buffer []byte) (int, error) {
	if len(c.readAhead) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.readAhead)
	c.readAhead = c.readAhead[count:]
	return count, nil
}

// go-redis takes a replica for the primary, as after a switchover, and repeats only the redirected commands of a pipeline.
func TestReadInLaterPartOfPipelineSeesRedirectedWrite(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{HasNoDelay: true})
	replica := listReplicaFirst(t, cluster)[0]
	reader := newSocketConnector("tcp", replica)(t, resp.Version2)
	mustExecute(t, reader, "READONLY")
	waitUntil(t, "the replica serves reads", func() bool { return mustExecute(t, reader, "EXISTS", "key") == ":0\r\n" })
	library := redis.NewClusterClient(&redis.ClusterOptions{
		ReadOnly: true, DisableIdentity: true, Protocol: 2,
		OnConnect: func(ctx context.Context, connection *redis.Conn) error { return connection.ReadOnly(ctx).Err() },
		ClusterSlots: func(context.Context) ([]redis.ClusterSlot, error) {
			return []redis.ClusterSlot{{Start: 0, End: 16383, Nodes: []redis.ClusterNode{{Addr: replica}}}}, nil
		},
		Dialer: func(ctx context.Context, network, address string) (net.Conn, error) {
			dialed, err := new(net.Dialer).DialContext(ctx, network, address)
			return &partedConnection{Conn: dialed, marker: "*2\r\n$3\r\nget\r\n"}, err
		},
	})
	defer library.Close()
	pipeline := library.Pipeline()
	write, read := pipeline.SetNX(t.Context(), "key", "written", 0), pipeline.Get(t.Context(), "key")
	if _, err := pipeline.Exec(t.Context()); errors.Join(err, write.Err()) != nil || read.Val() != "written" {
		t.Errorf("write=%v read=%v error=%v, expected the written value", write, read, err)
	}
}
