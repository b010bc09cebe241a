package routing_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

// splitFixture has a stream to shard 0. Each request is "INCR name" in a slot of its own choice.
type splitFixture struct {
	t      *testing.T
	nodes  *routingtest.Cluster
	stream *routing.Stream

	mutex sync.Mutex
	// received has "shard name session number" for each request that a node has seen.
	received []string
	// replies maps "shard name" to a reply other than 1.
	replies map[string]string
}

func runSplit(t *testing.T, test func(*splitFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &splitFixture{t: t, replies: map[string]string{}}
		f.nodes = routingtest.NewCluster(t.Context(), 1, func() routingtest.Handler { return f.handleCommand })
		shard := connectShard(t, &routing.Dialer{Dial: f.nodes.Dial}, "voter1:1", "writer")
		f.stream = shard.OpenStream(t.Context(), routing.StreamOptions{Identity: routing.Identity{Password: "secret"}, HasStandby: true})
		f.nodes.AnnounceSplit(0, 1)
		time.Sleep(time.Second)
		test(f)
	})
}

func (f *splitFixture) handleCommand(address string, command []string) string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch shard := routingtest.GetShard(address); command[0] {
	case "CASCADE.SESSION":
		return fmt.Sprintf(":%d\r\n", 100+shard)
	case "CASCADE.NUMBERED":
		f.received = append(f.received, fmt.Sprint(shard, " ", command[5], " ", command[1], " ", command[3]))
		if reply := f.replies[fmt.Sprint(shard, " ", command[5])]; reply != "" {
			return reply
		}
	case "CASCADE.DEADLINE":
		return "-ERR unknown command\r\n"
	}
	return ":1\r\n"
}

func (f *splitFixture) setReply(reply string, requests ...string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, request := range requests {
		f.replies[request] = reply
	}
}

func (f *splitFixture) submit(slot int, names ...string) (requests []*routing.Request) {
	for _, name := range names {
		request := &routing.Request{IsWrite: true, OnComplete: func() {}}
		request.AppendStrings("INCR", name)
		request.SetSlot(slot)
		requests = append(requests, request)
	}
	f.stream.Submit(requests...)
	synctest.Wait()
	return requests
}

// expectReceived compares the start of each request that shard has seen, without repetitions.
func (f *splitFixture) expectReceived(shard int, expected ...string) {
	f.t.Helper()
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var actual []string
	for _, entry := range f.received {
		if request, isOwn := strings.CutPrefix(entry, fmt.Sprint(shard, " ")); isOwn && !slices.Contains(actual, request) {
			actual = append(actual, request)
		}
	}
	if !slices.EqualFunc(actual, expected, strings.HasPrefix) {
		f.t.Errorf("shard=%d has received %q, expected %q", shard, actual, expected)
	}
}

const movedReply = "-MOVED 7 voter1:2\r\n"

func TestUnansweredWriteKeepsItsNumberAtTheChild(t *testing.T) {
	runSplit(t, func(f *splitFixture) {
		f.setReply(routingtest.CloseConnection, "0 unanswered")
		f.submit(8, "before")
		requests := f.submit(7, "unanswered")
		f.setReply(movedReply, "0 unanswered", "0 refused")
		requests = append(requests, f.submit(7, "refused")...)
		time.Sleep(time.Second)
		// The cutover must wait for no handshake and no timer.
		f.nodes.Update(func(state *routingtest.State) { state.DialDelay = time.Second })
		f.nodes.Fork(1, hashslot.Ranges{{First: 7, Last: 7}})
		synctest.Wait()
		requests = slices.Concat(requests, f.submit(7, "later"), f.submit(8, "kept"))
		f.expectReceived(1, "unanswered 100 2", "refused 101 1", "later 101 2")
		f.expectReceived(0, "before 100 1", "unanswered 100 2", "refused 100 3", "kept 100 4")
		for index, request := range requests {
			if string(request.Reply) != ":1\r\n" {
				f.t.Errorf("request=%d has reply=%q", index, request.Reply)
			}
		}
	})
}

func TestSecondSplitKeepsTheOrderOfRequestsAtTheFirstChild(t *testing.T) {
	runSplit(t, func(f *splitFixture) {
		f.setReply(movedReply, "0 first", "0 trigger")
		f.setReply(routingtest.StaySilent, "1 first")
		f.nodes.Fork(1, hashslot.Ranges{{First: 7, Last: 8}})
		f.submit(7, "first")
		f.nodes.AnnounceSplit(1, 2)
		f.nodes.AnnounceSplit(0, 3)
		time.Sleep(time.Second)
		f.nodes.Fork(2, hashslot.Ranges{{First: 7, Last: 7}})
		f.nodes.Fork(3, hashslot.Ranges{{First: 9, Last: 9}})
		f.submit(9, "trigger")
		time.Sleep(time.Second)
		f.submit(7, "second")
		canceled := f.submit(7, "canceled")[0]
		f.expectReceived(2)
		if !f.stream.Cancel(canceled, errorcode.Unavailable, "timeout") || !canceled.IsAbandoned() {
			f.t.Errorf("the canceled request has reply=%q", canceled.Reply)
		}
		time.Sleep(routing.DefaultResponseTimeout)
		f.expectReceived(2, "first 101 1", "second ")
	})
}

func TestStreamClosesItsIdleConnectionsToChild(t *testing.T) {
	runSplit(t, func(f *splitFixture) {
		countConnections := func() (count int) {
			f.nodes.Update(func(state *routingtest.State) { count = state.OpenCounts["voter3:2"] })
			return count
		}
		time.Sleep(time.Minute)
		before := countConnections()
		f.nodes.Fork(1, hashslot.Ranges{{First: 7, Last: 7}})
		if time.Sleep(time.Minute); before != 2 || countConnections() != 1 {
			f.t.Errorf("a voter of the child has connection_count=%d before the fork and %d after it, expected a watch and a standby, and then the watch", before, countConnections())
		}
	})
}

func TestForwardingNodeGivesUpOnlyMovedRequests(t *testing.T) {
	runSplit(t, func(f *splitFixture) {
		var slots atomic.Pointer[hashslot.Map]
		slots.Store(hashslot.NewEvenMap(1))
		shard := routing.NewShard(&routing.Dialer{Dial: f.nodes.Dial}, 0, slots.Load)
		shard.PublishPrimary(1, "voter1:1")
		f.stream = shard.OpenStream(f.t.Context(), routing.StreamOptions{Identity: routing.Identity{Password: "secret"}})
		f.setReply(routingtest.CloseConnection, "0 unanswered")
		requests := f.submit(7, "unanswered")
		f.setReply(movedReply, "0 unanswered", "0 refused")
		requests = slices.Concat(requests, f.submit(7, "refused"), f.submit(8, "kept"))
		slots.Store(slots.Load().Assign(1, hashslot.Ranges{{First: 7, Last: 7}}))
		time.Sleep(time.Second)
		synctest.Wait()
		for index, expected := range []errorcode.Code{errorcode.Uncertain, errorcode.ClusterDown, ""} {
			if reply := requests[index].Reply; reply == nil || routing.ParseErrorCode(reply) != expected {
				f.t.Errorf("request=%d has reply=%q, expected code=%q", index, reply, expected)
			}
		}
	})
}
