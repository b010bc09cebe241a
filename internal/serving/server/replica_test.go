package server

import (
	"fmt"
	"testing"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// runReplica runs test on a replica of "other" that has applied 1:1-2,2:3 and {a} = 1.
func runReplica(t *testing.T, test func(f *fixture)) {
	runServer(t, Options{}, func(f *fixture) {
		f.connect().send("SET {a} 1").expectReplies("OK")
		f.Follow(2, "other")
		test(f)
	})
}

func TestReplicaServesOnlyReadsThatAllowIt(t *testing.T) {
	runReplica(t, func(f *fixture) {
		c := f.connect()
		c.send("GET {a}").send("SCAN 0").expectReplies(movedToOther, "[0 [{a}]]")
		c.send("READONLY", "GET {a}", "GET {b}").send("MULTI", "GET {a}", "EXEC", "WATCH {a}").send("SET {a} 2").
			expectReplies("OK", "1", movedToForeign, "OK", "QUEUED", "[1]", movedToOther, movedToOther)
		c.send("READWRITE", "GET {a}").expectReplies("OK", movedToOther)

		// Within one pipeline, no read of the shard executes after a redirect.
		f.connect().send("GET {a}", "SCAN 0").expectReplies(movedToOther, "-UNAVAILABLE An earlier request")
		f.connect().send("READONLY", "GET {a}", "SET {a} 2", "GET {b}", "MULTI", "GET {a}", "EXEC", "WATCH {a}").
			expectReplies("OK", "1", movedToOther, movedToForeign, "OK", "QUEUED", movedToOther, movedToOther)
	})
}

func TestDrainedReplicaRedirectsReads(t *testing.T) {
	runReplica(t, func(f *fixture) {
		routes := newTestRoutes()
		routes.Shards[1].Nodes[2].Drained = true
		f.routes.Store(routes)
		f.connect().send("READONLY", "GET {a}", "READAFTER {a} 1:1:2 GET {a}").expectReplies("OK", movedToOther, movedToOther)
	})
}

func TestReplicaServesNoReadUntilCaughtUp(t *testing.T) {
	runReplica(t, func(f *fixture) {
		c := f.connect()
		f.Update(func(progress *shard.Progress) { progress.Readable = false })
		c.send("READONLY", "GET {a}", "READAFTER {a} 1:1:2 GET {a}").expectReplies("OK", "-LOADING", "-LOADING")

		f.pauseReplication()
		f.Follow(3, "other")
		f.Update(func(progress *shard.Progress) { progress.ReadableFrom = progress.Commit })
		c.send("GET {a}").expectReplies("-LOADING")
		f.Apply()
		c.send("GET {a}").expectReplies("1")
	})
}

func TestStaleReplicaRefusesReads(t *testing.T) {
	runReplica(t, func(f *fixture) {
		c := f.connect()
		time.Sleep(DefaultMaxStaleness)
		c.send("READONLY", "GET {a}").expectReplies("OK", "1")
		time.Sleep(time.Millisecond)
		c.send("GET {a}").expectReplies("-STALE")

		// The log is current again, but the engine is not until it has applied it.
		f.pauseReplication()
		f.Follow(3, "other")
		c.send("GET {a}").expectReplies("-STALE")
		f.Apply()
		c.send("GET {a}").expectReplies("1")
	})
}

func TestTokenIsCheckedAgainstHistory(t *testing.T) {
	exchanges := [][2]string{
		{"1:1:2", "1"},
		{"1:2:3", "1"},
		{"0:1:2", "-ERR token=0:1:2 is not from the key's shard"},
		{"1:1:3", "-ERR token=1:1:3 is not in this shard's history"},
		{"1:1:900", "-ERR token=1:1:900 is not in this shard's history"},
		{"1:5:2", "-ERR token=1:5:2 is not in this shard's history"},
	}
	runReplica(t, func(f *fixture) {
		c := f.connect()
		for _, exchange := range exchanges {
			c.send("READAFTER {a} " + exchange[0] + " GET {a}").expectReplies(exchange[1])
		}
		f.Promote(3)
		for _, exchange := range exchanges {
			c.send("FCALL_RO readafter 1 {a} " + exchange[0] + " GET {a}").expectReplies(exchange[1])
		}
	})
}

// The replica's last transactions may be those that a forced failover has lost.
func TestOnlyCurrentReplicaDeniesTokenOfLaterGeneration(t *testing.T) {
	runReplica(t, func(f *fixture) {
		c, token := f.connect(), gtid.Token{Shard: 1, GTID: gtid.GTID{Epoch: gtid.Epoch(2).NextGeneration(), Sequence: 2}}
		time.Sleep(time.Millisecond)
		c.send(fmt.Sprintf("READAFTER {a} %s GET {a}", token))
		time.Sleep(tokenTimeout)
		c.expectReplies("-STALE")

		c.send(fmt.Sprintf("READAFTER {a} %s GET {a}", token))
		time.Sleep(tokenTimeout / 2)
		f.Update(func(progress *shard.Progress) { progress.CurrentAt = time.Now() })
		time.Sleep(currencyPollInterval)
		c.expectReplies("-ERR token=" + token.String() + " is not in this shard's history")
	})
}

func TestTokenReadWaitsUntilApplied(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		f.pauseReplication()
		f.connect().send("SET {a} 1")
		f.Follow(2, "other")
		c := f.connect()
		c.send("PING", "READAFTER {a} 1:1:2 GET {a}").expectReplies("PONG")
		f.Apply()
		c.expectReplies("1")

		// A pipeline waits for the timeout once, not once per request.
		c.send("READAFTER {a} 1:2:4 GET {a}", "READAFTER {a} 1:2:5 GET {a}").expectNoReply()
		time.Sleep(tokenTimeout)
		c.expectReplies("-STALE", "-STALE")
	})
}

func TestPrimaryConfirmsReadsThatAllowReplica(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		f.pauseReplication()
		var clients []*client
		for _, request := range []string{"GET {a}", "HGETALL {a}", "SCAN 0", "READAFTER {a} 1:1:1 GET {a}"} {
			c := f.connect()
			c.send("READONLY", request).expectReplies("OK")
			clients = append(clients, c)
		}
		time.Sleep(batchTimeout)
		f.Confirm()
		for index, expected := range []string{"nil", "[]", "[0 []]", "nil"} {
			clients[index].expectReplies(expected)
		}
	})
}

func TestReplicaReadFollowsHeldWrite(t *testing.T) {
	runReplica(t, func(f *fixture) {
		f.Update(func(progress *shard.Progress) { progress.PrimaryLost = true })
		c := f.connect()
		c.send("READONLY", "SET {a} 2", "GET {a}").expectReplies("OK")
		// The write commits on this node, now the primary, but is not applied.
		f.pauseReplication()
		f.Promote(3)
		f.Apply()
		c.expectNoReply()
		f.Commit()
		c.expectReplies("OK")
		f.Confirm()
		c.expectReplies("2")
	})
}
