package routing_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

func TestLargeWriteOfDepartedClientIsRecalledAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasExecuted atomic.Bool
		cluster := routingtest.NewCluster(t.Context(), 1, func() routingtest.Handler {
			return func(_ string, command []string) string {
				if command[0] == "SET" {
					hasExecuted.Store(true)
				}
				return ":0\r\n"
			}
		})
		shard := routing.NewShard(&routing.Dialer{Dial: cluster.Dial}, 0, func() *hashslot.Map { return hashslot.NewEvenMap(1) })
		shard.PublishPrimary(1, routingtest.Members[0].Address)
		stream := shard.OpenStream(t.Context(), routing.StreamOptions{Identity: routing.Identity{Password: "secret"}})
		connected := make(chan struct{})
		stream.Probe(func() { close(connected) })
		<-connected

		cluster.Update(func(state *routingtest.State) { state.PartitionEnd = time.Now().Add(10 * time.Millisecond) })
		request := &routing.Request{IsWrite: true, IsIdempotent: true, OnComplete: func() {}}
		request.AppendStrings("SET", "key", strings.Repeat("v", 1<<20))
		stream.Submit(request)
		synctest.Wait()
		stream.Cancel(request, errorcode.Unavailable, "the client has disconnected")
		time.Sleep(routing.MaxWriteLease)
		if !request.MayHaveExecuted || hasExecuted.Load() {
			t.Errorf("was_sent=%t and has_executed=%t, expected a sent write that the node drops", request.MayHaveExecuted, hasExecuted.Load())
		}
	})
}
