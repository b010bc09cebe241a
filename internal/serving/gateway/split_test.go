package gateway

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

// runSplit announces that the key "b" moves to shard 2. Shard 0 takes a while to refuse each INCR of it.
func runSplit(t *testing.T, test func(f *fixture, fork func())) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
			if routingtest.GetShard(address) == 0 && slices.Contains(command, "INCR") && slices.Contains(command, "b") {
				time.Sleep(20 * time.Millisecond)
				return "-MOVED 3300 voter1:3\r\n"
			}
			return handle(address, command)
		})
		f.startGateway(Options{}, routing.Identity{})
		f.connect().expectReplies("SET b 0", "+OK")
		f.AnnounceSplit(0, 2)
		time.Sleep(time.Second)
		test(f, func() {
			slot := hashslot.Compute([]byte("b"))
			f.Fork(2, hashslot.Ranges{{First: slot, Last: slot}})
			synctest.Wait()
		})
	})
}

func TestRequestAfterSplitDoesNotOvertakeOneAtTheSource(t *testing.T) {
	runSplit(t, func(f *fixture, fork func()) {
		c := f.connect().send("INCR b")
		synctest.Wait()
		fork()
		if actual := c.send("INCR b;INCR b").readReplies(3); actual != ":1 :2 :3" {
			f.t.Errorf("replies=%q, expected them in the order of the requests", actual)
		}
	})
}

func TestCutoverWaitsForNoHandshake(t *testing.T) {
	runSplit(t, func(f *fixture, fork func()) {
		f.Update(func(state *routingtest.State) { state.DialDelay = dialDelay })
		fork()
		start := time.Now()
		if f.connect().expectReplies("INCR b", ":1"); time.Since(start) >= dialDelay {
			f.t.Errorf("the first write at the child took elapsed=%v", time.Since(start))
		}
	})
}

func TestTransactionFollowsItsWatchToTheChild(t *testing.T) {
	runSplit(t, func(f *fixture, fork func()) {
		c := f.connect()
		c.expectReplies("WATCH b", "+OK")
		fork()
		c.expectReplies("MULTI;INCR b;EXEC", "+OK +QUEUED *1 :1")
	})
}
