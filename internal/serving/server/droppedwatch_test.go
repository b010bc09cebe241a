package server

import (
	"testing"
	"time"
)

func TestTransactionAfterRedirectedWatchIsNotForwarded(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		c := s.former.connect()
		s.former.Follow(2, "other")
		c.send("WATCH {a}").expectReplies(movedToOther)
		c.send("GET {a}").expectReplies("nil")
		s.successor.connect().send("SET {a} 500").expectReplies("OK")
		c.send("MULTI", "SET {a} 1", "EXEC").expectReplies("OK", "QUEUED", "nil")
		c.send("MULTI", "INCR {a}", "EXEC").expectReplies("OK", "QUEUED", "[501]")

		c.send("WATCH {a}").expectReplies(movedToOther)
		c.send("UNWATCH", "MULTI", "INCR {a}", "EXEC").expectReplies("OK", "OK", "QUEUED", "[502]")
	})
}

func TestConnectionIsRedirectedOnceItKnowsThatItsWatchIsLost(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		c := f.connect()
		c.send("WATCH {a}").expectReplies("OK")
		f.Follow(2, "other")
		for range 2 {
			c.send("GET {a}").expectReplies("-UNAVAILABLE") // It may reach another caller than the one that watches.
		}
		time.Sleep(time.Minute)
		c.send("GET {a}", "GET {a}").expectReplies("-UNAVAILABLE", "-UNAVAILABLE")
		c.send("GET {a}").expectReplies(movedToOther)
		c.send("WATCH {a}").expectReplies(movedToOther)
		c.send("GET {a}").expectReplies(movedToOther)
		c.send("MULTI", "SET {a} 1", "EXEC").expectReplies("OK", "QUEUED", "nil")
	})
}
