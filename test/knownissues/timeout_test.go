//go:build knownissues

package knownissues

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/serving/command/commandtest"
	"example.com/cascade/internal/serving/routing/routingtest"
)

// newSimulatedCluster returns a shard that, like a real primary, refuses a late write and the requests behind it.
func newSimulatedCluster(ctx context.Context) *routingtest.Cluster {
	var mutex sync.Mutex
	store := commandtest.NewStore()
	return routingtest.NewCluster(ctx, 1, func() routingtest.Handler {
		session, isRefusing := &commandtest.Connection{Store: store}, false
		return func(_ string, command []string) string {
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case command[0] == "HELLO":
				return "%0\r\n"
			case command[0] == "CASCADE.RESUME":
				isRefusing = false
				return "+OK\r\n"
			case isRefusing && command[0] != "CASCADE.DEADLINE":
				return "-TRYAGAIN\r\n"
			}
			reply, err := session.Execute(command...)
			if err != nil {
				isRefusing, reply = true, "-TRYAGAIN "+errorcode.FencedText+"\r\n"
			}
			return reply
		}
	})
}

func TestCallWithShortTimeoutFailsNoOtherCall(t *testing.T) {
	const roundTrip = 70 * time.Millisecond
	var result error
	synctest.Test(t, func(t *testing.T) {
		cluster := newSimulatedCluster(t.Context())
		sender, err := client.Connect(t.Context(), client.Options{Addresses: []string{routingtest.Members[0].Address}, Dial: cluster.Dial, ConnectionCount: 1})
		requireNoError(t, err)
		defer sender.Close()
		cluster.Update(func(state *routingtest.State) { state.LinkDelay = roundTrip })
		writeKey := func(key string, timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			reply, _ := sender.Write(ctx, "SET", key, "1")
			return reply.Error()
		}
		requireNoError(t, writeKey("first", time.Minute))
		requireNoError(t, writeKey("control", 2*roundTrip))
		var calls sync.WaitGroup
		defer calls.Wait()
		calls.Go(func() { _ = writeKey("late", roundTrip/2) })
		synctest.Wait()
		result = writeKey("other", 2*roundTrip)
	})
	expectFailure(t, result != nil && strings.Contains(result.Error(), "UNAVAILABLE"), "a call with a timeout of two round trips got error=%v", result)
}
