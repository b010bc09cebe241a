package delivery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/executor"
	"example.com/cascade/internal/serving/executor/executortest"
)

// Of three shards, these tags are on the shard of their index.
var shardTags = [...]string{"{b}", "{c}", "{a}"}

var testBudget = memorybudget.NewBudget(1 << 30)

// testNode is the only voter of its shard, and a net.Listener.
type testNode struct {
	executortest.Node
	t        *testing.T
	ctx      context.Context
	shardID  int
	service  *Service
	incoming chan net.Conn
	// isDialRefused fails its dials.
	isDialRefused            atomic.Bool
	resumeAt                 atomic.Pointer[time.Time]
	writeCount, paymentCount atomic.Int64
}

func (n *testNode) Accept() (net.Conn, error) {
	select {
	case connection := <-n.incoming:
		return connection, nil
	case <-n.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (*testNode) Close() error   { return nil }
func (*testNode) Addr() net.Addr { return new(net.TCPAddr) }

// nodeConnection counts the writes of node, and reads nothing before its resumeAt.
type nodeConnection struct {
	net.Conn
	node *testNode
}

func (c nodeConnection) Write(data []byte) (int, error) {
	c.node.writeCount.Add(1)
	return c.Conn.Write(data)
}

func (c nodeConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	time.Sleep(time.Until(*c.node.resumeAt.Load()))
	return size, err
}

func runNodes(t *testing.T, test func(nodes []*testNode)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer cancel()
		routes, nodes := topology.NewRoutes(len(shardTags)), make([]*testNode, len(shardTags))
		for shardID := range nodes {
			id := fmt.Sprint(shardID)
			routes.Shards[shardID].Primary, routes.Shards[shardID].Nodes = id, []topology.NodeSpec{{ID: id, Role: shard.RoleVoter, AdminAddress: id + ":1"}}
			n := &testNode{t: t, ctx: ctx, shardID: shardID, incoming: make(chan net.Conn, len(nodes))}
			nodes[shardID] = n
			n.resumeAt.Store(new(time.Time))
			runner := executor.New(executor.Options{
				Shard: shardID, Engine: &n.Engine, Replicator: n, GetSlots: func() *hashslot.Map { return routes.Slots },
				OnEntries: func(epoch gtid.Epoch, entries []channel.Queued) { n.service.HandleEntries(epoch, entries) },
			})
			n.Observer = runner
			n.SetBehavior(executortest.Behavior{IsAutomatic: true})
			n.service = New(ctx, Options{
				Shard: shardID, Executor: runner, Clock: shardclock.New(time.Now, time.Time{}), GetRoutes: func() *topology.Routes { return routes }, Logger: slog.New(slog.DiscardHandler),
				Dial: func(_ context.Context, address string) (net.Conn, error) {
					if n.isDialRefused.Load() {
						return nil, errors.New("the dial is refused")
					}
					local, remote := net.Pipe()
					peer := nodes[address[0]-'0']
					peer.incoming <- network.NewSocket(nodeConnection{remote, peer})
					return network.NewSocket(nodeConnection{local, n}), nil
				},
			})
			tasks.Go(func() { _ = runner.Run(ctx) })
			tasks.Go(func() { _ = n.service.Run(ctx) })
			tasks.Go(func() { _ = http.Serve(n, n.service) })
		}
		test(nodes)
	})
}

func (n *testNode) submit(request string, onComplete func(*executor.Group)) {
	group, call, runner := &executor.Group{Stream: executor.NewOwnStream()}, new(command.Call), n.service.options.Executor
	for argument := range strings.FieldsSeq(request) {
		call.AppendArgument([]byte(argument))
	}
	new(command.Session).Prepare(call, new(resp.Writer))
	group.Memory.Account, group.OnComplete = testBudget.NewAccount(), func() { onComplete(group) }
	if _, err := runner.Add(group, call); err != nil || !runner.TryPrefetch(group) {
		n.t.Errorf("request=%q has error=%v, or needs the disk", request, err)
	}
	runner.Submit(group)
}

func (n *testNode) start() {
	n.Promote(1)
	n.submit("SET "+shardTags[n.shardID]+"a 1000000", func(*executor.Group) {})
}

// pay returns a counter that becomes 1 once the payment is credited and settled.
func (n *testNode) pay(destination int) *atomic.Int64 {
	paidCount, own := new(atomic.Int64), shardTags[n.shardID]
	n.submit(fmt.Sprintf("TRANSFER %sp%d %sa %sa 1", own, n.paymentCount.Add(1), own, shardTags[destination]), func(group *executor.Group) {
		n.service.Await(group.Tickets, func() {
			if len(group.Tickets) == 1 && group.Tickets[0].IsDecided && group.Tickets[0].Outcome.Reason == 0 {
				paidCount.Add(1)
			}
		})
	})
	return paidCount
}

// expectPayment lets less time pass than a tick of the dispatcher takes.
func (n *testNode) expectPayment(destination int) {
	n.t.Helper()
	paidCount := n.pay(destination)
	time.Sleep(time.Millisecond)
	if synctest.Wait(); paidCount.Load() != 1 {
		n.t.Fatalf("a payment from shard=%d to shard=%d is not paid after 1 ms", n.shardID, destination)
	}
}

func TestNewPrimaryDeliversWithoutAHandshake(t *testing.T) {
	runNodes(t, func(nodes []*testNode) {
		nodes[0].start()
		nodes[2].start()
		time.Sleep(time.Second)
		nodes[1].isDialRefused.Store(true)
		nodes[1].start()
		time.Sleep(time.Millisecond)
		nodes[1].expectPayment(0)
		nodes[1].expectPayment(2)
	})
}

func TestReceiptSharesAWriteWithADelivery(t *testing.T) {
	runNodes(t, func(nodes []*testNode) {
		for _, n := range nodes {
			n.start()
		}
		time.Sleep(time.Second)
		for _, pair := range [][2]int{{0, 1}, {1, 0}} {
			first, second := nodes[pair[0]], nodes[pair[1]]
			second.SetBehavior(executortest.Behavior{})
			paidCounts := []*atomic.Int64{first.pay(pair[1]), second.pay(pair[0])}
			time.Sleep(10 * time.Millisecond)
			second.writeCount.Store(0)
			second.SetBehavior(executortest.Behavior{IsAutomatic: true})
			time.Sleep(10 * time.Millisecond)
			if count := second.writeCount.Load(); count != 1 || paidCounts[0].Load()+paidCounts[1].Load() != 2 {
				t.Errorf("shard=%d has write_count=%d, expected 1, or a payment is not paid", pair[1], count)
			}
		}
	})
}

func TestStalledShardDelaysOnlyItsOwnPayments(t *testing.T) {
	runNodes(t, func(nodes []*testNode) {
		for _, n := range nodes {
			n.start()
		}
		time.Sleep(time.Second)
		resumeAt := time.Now().Add(5 * time.Second)
		for nodes[2].resumeAt.Store(&resumeAt); time.Since(resumeAt) < time.Second; time.Sleep(49 * time.Millisecond) {
			nodes[0].pay(2)
			time.Sleep(time.Millisecond)
			nodes[0].expectPayment(1)
			nodes[1].expectPayment(0)
		}
		nodes[0].expectPayment(2)
	})
}
