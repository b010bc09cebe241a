package gateway

import (
	"testing"
	"testing/synctest"

	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

func TestExecFailsAfterForbiddenWatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
			if command[0] == "CASCADE.WATCH" {
				return "-NOPERM 'watch' is unsafe, because a reconnect drops it; use ATOMIC with IFEQ or MEMBEREQ\r\n"
			}
			return handle(address, command)
		})
		f.startGateway(Options{}, routing.Identity{})
		client := f.connect()
		client.expectReplies("WATCH a", "-NOPERM")
		synctest.Wait()
		client.expectReplies("MULTI;GET a;EXEC", "+OK +QUEUED -EXECABORT")
		client.expectReplies("MULTI;GET a;EXEC", "+OK +QUEUED *1 $-1")
	})
}

func TestFirstLoginNeedsNoParticularShard(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		f.connect().expectReplies("INCR a", ":1")
		for _, member := range routingtest.Members {
			f.Pause(member.Address)
		}
		f.connect().expectReplies("AUTH payer secret;INCR a", "+OK :2")
	})
}
