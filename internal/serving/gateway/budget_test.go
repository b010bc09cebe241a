package gateway

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

// Each client's first shard answers late, so that the replies of its second one fill the budget.
// With more clients than loans, each also holds a loan that another's first request waits for.
func TestPipelinesOverTwoShardsFinishBeyondTheBudget(t *testing.T) {
	const bufferSize, valueSize, readCount = 4 << 20, 12 << 10, 2 * maxSharedReadCount
	for _, clientCount := range []int{8, 4 * maxDedicatedCount} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
				if slices.Contains(command, "{a}first") || slices.Contains(command, "{b}first") {
					time.Sleep(100 * time.Millisecond)
				}
				return handle(address, command)
			})
			f.startGateway(Options{BufferSize: bufferSize}, routing.Identity{})
			value := strings.Repeat("v", valueSize)
			f.connect().expectReplies("SET a "+value+";SET b "+value, "+OK +OK")
			var clients sync.WaitGroup
			for index := range clientCount {
				keys := []string{"a", "b", "a"}[index%2:]
				client := f.connect().send("ZRANGE {" + keys[0] + "}first 0 -1;" + repeatRequest("GET "+keys[1], readCount))
				clients.Go(func() {
					for range 1 + readCount {
						if reply := client.readReplies(1); reply != "*0" && !strings.HasSuffix(reply, value) {
							t.Errorf("client_count=%d: reply=%.100q, expected a value", clientCount, reply)
							client.socket.Close()
							return
						}
					}
				})
			}
			clients.Wait()
		})
	}
}
