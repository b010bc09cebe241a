package client

import (
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cascade/internal/serving/routing/routingtest"
)

// connectToFake returns a client of a new shard whose primary is voter1.
func connectToFake(t *testing.T, options Options, handle routingtest.Handler) (*Client, *routingtest.Cluster) {
	t.Helper()
	cluster := routingtest.NewCluster(t.Context(), 1, func() routingtest.Handler {
		return func(address string, command []string) string {
			switch command[0] {
			case "HELLO":
				return "%1\r\n+proto\r\n:3\r\n"
			case "CASCADE.RESUME", "CASCADE.FENCE", "CASCADE.DEADLINE":
				return "-ERR unknown command, as in the previous release\r\n"
			case "EXISTS":
				return ":0\r\n"
			default:
				return handle(address, command)
			}
		}
	})
	options.Addresses, options.Dial = []string{"voter1:1"}, cluster.Dial
	client, err := Connect(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		client.Close()
		time.Sleep(time.Minute) // Runs valkey-go's remaining timers on the fake clock.
	})
	return client, cluster
}

// replyInOrder returns a handler that gives replies one by one and then
// repeats the last, and a function that lists the requests received.
func replyInOrder(replies ...string) (routingtest.Handler, func() []string) {
	var mutex sync.Mutex
	var requests []string
	handle := func(address string, command []string) string {
		mutex.Lock()
		defer mutex.Unlock()
		requests = append(requests, address+" "+strings.Join(command, " "))
		return replies[min(len(requests), len(replies))-1]
	}
	return handle, func() []string {
		mutex.Lock()
		defer mutex.Unlock()
		return requests
	}
}
