package gateway

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

func TestNoWriteOvertakesFailedRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
			if slices.Contains(command, "{a}unreadable") {
				return "-IOERR a storage read failed\r\n"
			}
			return handle(address, command)
		})
		f.startGateway(Options{}, routing.Identity{})
		client := f.connect()
		client.send("ZRANK {a}unreadable member;INCR {a}n;EXISTS {a}n")
		for _, expected := range []string{"-IOERR", "-UNCERTAIN cause=ioerr", ":0"} {
			if reply := client.readReplies(1); !strings.HasPrefix(reply, expected) {
				t.Errorf("reply=%q, expected %q", reply, expected)
			}
		}
		client.expectReplies("INCR {a}n", ":1")
	})
}
