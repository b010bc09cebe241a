package gateway

import (
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
)

// After the timeout of a pipeline's send, redis.asyncio re-sends it. The first connection reads nothing, and stays open to flush its buffer.
func TestWriteOfAsyncioAppliesOnceAfterTimeoutOfItsSend(t *testing.T) {
	var reply string
	runGateway(t, Options{}, func(f *fixture) {
		first, second := f.connect(), f.connect()
		first.expectReplies("CLIENT SETINFO LIB-NAME redis-py", "+OK")
		first.send("INCR a")
		for range 30 {
			time.Sleep(100 * time.Millisecond)
			first.send("INCR b")
		}
		second.expectReplies("CLIENT SETINFO LIB-NAME redis-py", "+OK")
		reply = second.send("INCR a").readReplies(1)
	})
	knownissuetest.ExpectFailure(t, reply == ":2", "the re-sent INCR got reply=%q, expected 1 or UNCERTAIN", reply)
}
