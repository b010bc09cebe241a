package gateway

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cascade/internal/serving/routing/routingtest"
)

// startWrites sends a write on a new connection in each interval of duration. The returned function waits for the replies.
func (f *fixture) startWrites(duration, interval time.Duration) (countErrors func() int32) {
	var clients sync.WaitGroup
	var errorCount atomic.Int32
	for range duration / interval {
		clients.Go(func() {
			client := f.connect()
			defer client.socket.Close()
			if !strings.HasPrefix(client.send(fmt.Sprint("SET a ", time.Now().UnixNano())).readReplies(1), "+OK") {
				errorCount.Add(1)
			}
		})
		time.Sleep(interval)
	}
	return func() int32 { clients.Wait(); return errorCount.Load() }
}

func TestNoWriteFailsWhenLinkBecomesSlow(t *testing.T) {
	for _, delay := range []time.Duration{700 * time.Millisecond, time.Second, 1400 * time.Millisecond} {
		for _, interval := range []time.Duration{130 * time.Millisecond, 12 * time.Second} {
			runGateway(t, Options{}, func(f *fixture) {
				f.connect().expectReplies("SET a 0", "+OK")
				f.Update(func(state *routingtest.State) { state.LinkDelay = delay })
				if count := f.startWrites(40*time.Second, interval)(); count != 0 {
					f.t.Errorf("delay=%v interval=%v: error_count=%d, expected 0", delay, interval, count)
				}
			})
		}
	}
}

func TestBacklogOfOutageFailsNoLaterWrite(t *testing.T) {
	const interval = 10 * time.Millisecond
	for _, delay := range []time.Duration{70 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		runGateway(t, Options{}, func(f *fixture) {
			f.connect().expectReplies("SET a 0", "+OK")
			f.Update(func(state *routingtest.State) {
				state.LinkDelay, state.PartitionEnd = delay, time.Now().Add(3*time.Second)
			})
			defer f.startWrites(4*time.Second+6*delay, interval)()
			if count := f.startWrites(3*time.Second, interval)(); count != 0 {
				f.t.Errorf("delay=%v: error_count=%d after the outage, expected 0", delay, count)
			}
		})
	}
}

// The first request is never sent, because it waits for its session.
func TestHalfOpenConnectionFailsOnlyOneRequest(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		client := f.connect()
		f.injectFaults("CASCADE.SESSION", faultDropReplies)
		client.expectReplies("INCR a", "-UNAVAILABLE")
		client.expectReplies("INCR a", ":1")
	})
}
