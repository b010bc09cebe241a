package server

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/cascade/internal/base/suspension"
)

func TestResumedReplicaRefusesReadsUntilItIsCurrent(t *testing.T) {
	var total atomic.Int64
	suspensions := suspension.NewTracker(func() time.Duration { return time.Duration(total.Load()) })
	runServer(t, Options{Suspensions: suspensions}, func(f *fixture) {
		f.connect().send("SET {a} 1").expectReplies("OK")
		f.Follow(2, "other")
		c := f.connect()
		c.send("READONLY", "GET {a}").expectReplies("OK", "1")
		total.Store(int64(DefaultMaxStaleness + time.Second))
		c.send("GET {a}").expectReplies("-STALE")

		time.Sleep(time.Millisecond)
		f.Follow(2, "other")
		c.send("GET {a}").expectReplies("1")
	})
}
