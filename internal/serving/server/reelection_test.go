package server

import (
	"testing"
	"time"
)

func TestCommittedReadFollowsRepeatedReadOfItsConnection(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		writer := f.connect().send("HSET {a} count 0")
		resume := f.pauseReplication()
		reader := f.connect()
		writer.send("GET {a}other") // Its batch keeps the next one open.
		writer.send("HINCRBY {a} count 1")
		reader.send("HGETALL {a}")
		f.Depose()
		time.Sleep(batchTimeout)
		f.Promote(2)
		time.Sleep(batchTimeout)
		f.ApplySome(1)
		reader.send("HGETALL {a}")
		resume()
		time.Sleep(batchTimeout)
		reader.expectReplies("[count 1]", "[count 1]")
	})
}
