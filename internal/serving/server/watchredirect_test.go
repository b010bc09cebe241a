package server

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// ClusterClient.Watch returns nil without calling its function if its fourth attempt gets MOVED.
func TestWatchOfGoRedisIsNotRetriedDuringOutage(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		f.Depose()
		c := f.connect().nameLibrary("go-redis")
		for range 4 {
			c.send("WATCH {a}")
			time.Sleep(holdDuration)
			c.send("UNWATCH").expectReplies("-UNAVAILABLE", "OK")
		}
		f.Follow(2, "other")
		c.send("WATCH {a}").expectReplies(movedToOther)
	})
}

// The first three attempts of the call may have found the node down.
func TestWatchOfGoRedisIsNotRedirectedJustAfterStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipes := pipeListener{make(chan net.Conn), make(chan struct{})}
		f := startFixtureWithRole(t, Options{}, pipes, func(f *fixture) { f.Follow(2, "other") })
		f.pipes = pipes
		c := f.connect().nameLibrary("go-redis")
		c.send("WATCH {a}").send("UNWATCH").send("GET {a}").expectReplies("-UNAVAILABLE", "OK", movedToOther)
		f.connect().send("WATCH {a}").expectReplies(movedToOther)
		time.Sleep(10 * time.Second)
		c.send("WATCH {a}").expectReplies(movedToOther)

		// Or they may have used pooled TLS connections, whose closure the library does not notice.
		c = f.connect().nameLibrary("go-redis")
		c.send("WATCH {a}").send("UNWATCH").send("WATCH {a}").expectReplies("-UNAVAILABLE", "OK", movedToOther)
	})
}
