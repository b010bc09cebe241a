package gateway

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

func TestPaymentsBetweenShortReadsCostNoRoundTripEach(t *testing.T) {
	const pairCount, linkDelay = 40, 10 * time.Millisecond
	for _, read := range []string{"STATEMENT {a}x COUNT 1", "BALANCE {a}x AT 1", "READAFTER {a} 1:1:1 EXISTS {a}x"} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
				if command[0] == "READAFTER" { // The fixture's nodes reach no token.
					return ":1\r\n"
				}
				return handle(address, command)
			})
			f.startGateway(Options{}, routing.Identity{})
			client := f.connect()
			client.expectReplies("ACCOUNT.OPEN {a}x CURRENCY EUR FLOOR -100;ACCOUNT.OPEN {a}y CURRENCY EUR", "*2 $2 ok")
			f.Update(func(state *routingtest.State) { state.LinkDelay = linkDelay })
			var requests []string
			for index := range pairCount {
				requests = append(requests, fmt.Sprintf("TRANSFER {a}p%d {a}x {a}y 1", index), read)
			}
			startedAt := time.Now()
			replies := client.send(strings.Join(requests, ";")).readReplies(len(requests))
			if duration := time.Since(startedAt); strings.Count(replies, "$2 ok") != pairCount || duration > pairCount/4*linkDelay {
				t.Errorf("read=%q: duration=%v replies=%.200q, expected %d payments in a few round trips", read, duration, replies, pairCount)
			}
		})
	}
}
