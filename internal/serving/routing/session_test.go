package routing_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

func TestLaterStreamReusesSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var numbers []string
		sessionCount := 0
		cluster := routingtest.NewCluster(t.Context(), 1, func() routingtest.Handler {
			return func(_ string, command []string) string {
				mutex.Lock()
				defer mutex.Unlock()
				switch command[0] {
				case "CASCADE.SESSION":
					sessionCount++
				case "CASCADE.NUMBERED":
					numbers = append(numbers, strings.Join(command[1:4], " "))
				}
				return fmt.Sprintf(":%d\r\n", sessionCount)
			}
		})
		shard := routing.NewShard(&routing.Dialer{Dial: cluster.Dial}, 0, func() *hashslot.Map { return hashslot.NewEvenMap(1) })
		shard.PublishPrimary(1, routingtest.Members[0].Address)
		for _, user := range []string{"first", "first", "second", "first"} {
			ctx, cancel := context.WithCancel(t.Context())
			completed := make(chan struct{})
			request := &routing.Request{IsWrite: true, OnComplete: func() { close(completed) }}
			request.AppendStrings("INCR", "key")
			shard.OpenStream(ctx, routing.StreamOptions{Identity: routing.Identity{User: user, Password: "secret"}}).Submit(request)
			<-completed
			cancel()
			synctest.Wait()
		}
		mutex.Lock()
		defer mutex.Unlock()
		if expected := []string{"1 1 1", "1 1 2", "2 1 1", "1 1 3"}; !slices.Equal(numbers, expected) {
			t.Errorf("sessions, reply indexes and numbers=%q, expected %q", numbers, expected)
		}
	})
}
