package server

import (
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/shard"
)

const (
	movedToSelf = "-MOVED 15495 self:6379"
	// holdDuration exceeds the time for which the executor holds a request without a primary.
	holdDuration = time.Second + 50*time.Millisecond
	// libraryTimeout is the default read timeout of go-redis, after which it sends a request again.
	libraryTimeout = 5 * time.Second
)

func TestRefusedTransactionAfterWatchAborts(t *testing.T) {
	for name, depose := range map[string]func(*fixture){
		"switchover": func(f *fixture) { f.Follow(2, "other") },
		"outage":     func(f *fixture) { f.Depose() },
	} {
		t.Run(name, func(t *testing.T) {
			runServer(t, Options{}, func(f *fixture) {
				c := f.connect().send("WATCH {a}")
				depose(f)
				c.send("GET {a}", "WATCH {a}second", "MULTI", "SET {a} 1", "EXEC")
				time.Sleep(holdDuration)
				c.expectReplies("OK", "-", "-", "OK", "QUEUED", "nil")
			})
		})
	}
}

func TestWatchEndsWithThePrimaryRole(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		s.successor.connect().send("SET {a} 500").expectReplies("OK")
		c := s.former.connect().send("WATCH {a}")
		s.former.Follow(2, "other")
		c.send("GET {a}").send("MULTI", "SET {a} 501", "EXEC").send("GET {a}").expectReplies("OK", "500", "OK", "QUEUED", "nil", "500")
	})
}

func TestRefusedWatchEnds(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		f.Follow(2, "other")
		c, foreign := f.connect().send("WATCH {a}", "WATCH {a}second", "GET {a}"), f.connect().send("WATCH {b}")
		pipelined := f.connect().send("WATCH {a}", "MULTI")
		f.Promote(3)
		c.send("MULTI", "INCR {a}", "EXEC").expectReplies(movedToOther, movedToOther, movedToOther, "OK", "QUEUED", "[1]")
		foreign.send("MULTI", "INCR {a}", "EXEC").expectReplies(movedToForeign, "OK", "QUEUED", "[2]")
		pipelined.send("INCR {a}", "EXEC").expectReplies(movedToOther, "OK", "QUEUED", "nil")
	})
}

func TestOutageMakesNoLibraryRepeatPipeline(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		f.Depose()
		c := f.connect()
		for _, expected := range []string{"-TRYAGAIN The shard has no primary", movedToSelf, "-TRYAGAIN"} {
			c.send("INCR {a}")
			time.Sleep(holdDuration)
			c.expectReplies(expected)
		}
		// The node has not read the last request when it refuses the first, and may still execute it.
		c = f.connect().send("INCR {a}", "SCAN 0").send("INCR {a}")
		time.Sleep(holdDuration)
		f.Promote(2)
		c.expectReplies("-UNAVAILABLE", "-UNAVAILABLE", "1")
	})
}

func TestUncertainPipelineIsAnsweredBeforeLibraryTimeout(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		f.pauseReplication()
		c := f.connect().send("EXISTS {a}", "INCR {a}")
		split := f.connect().send("EXISTS {a}")
		time.Sleep(500 * time.Millisecond)
		split.send("INCR {a}")
		time.Sleep(libraryTimeout - holdDuration)
		c.expectReplies("-UNAVAILABLE", "-UNCERTAIN")
		split.expectReplies("-UNAVAILABLE", "-UNCERTAIN")
	})
}

func TestReadDoesNotSeeLaterUncertainWrite(t *testing.T) {
	for name, elect := range map[string]func(*fixture){
		"reelected": func(f *fixture) { f.Promote(2) },
		"replaced":  func(f *fixture) { f.Follow(2, "other") },
	} {
		t.Run(name, func(t *testing.T) {
			runSuccession(t, Options{}, func(s *succession) {
				s.successor.connect().send("SET {a} 2").expectReplies("OK")
				resume := s.former.pauseReplication()
				oneGroup := s.former.connect().send("GET {a}", "INCR {a}")
				twoGroups := s.former.connect().send("GET {a}", "MULTI", "INCR {a}", "EXEC")
				time.Sleep(batchTimeout)
				s.former.Depose()
				time.Sleep(200 * time.Millisecond)
				elect(s.former)
				resume()
				time.Sleep(batchTimeout)
				oneGroup.expectReplies("-UNAVAILABLE", "-UNCERTAIN")
				twoGroups.expectReplies("-UNAVAILABLE", "OK", "QUEUED", "-UNCERTAIN")
			})
		})
	}
}

func TestReplicaReadFollowsForwardedRequests(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		c := s.former.connect().send("READONLY", "SET {a} local")
		s.former.Follow(2, "other")
		time.Sleep(time.Millisecond)
		c.send("SET {a} forwarded", "GET {a}").send("READAFTER {a} 1:1:1 GET {a}").expectReplies("OK", "OK", "OK", "forwarded", "forwarded")
		time.Sleep(time.Millisecond)
		s.former.Update(func(progress *shard.Progress) { progress.CurrentAt = time.Now() })
		c.send("GET {a}").expectReplies("local") // The two nodes have unrelated data.
	})
}

func TestReplicaReadFollowsUnappliedAcknowledgedWrite(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		f.pauseReplication()
		c := f.connect().send("READONLY", "SET {a} 1")
		f.Commit()
		c.expectReplies("OK", "OK")
		f.Depose()
		c.send("GET {a}")
		f.Apply()
		c.expectReplies("1")
	})
}

func TestReplicaReadDoesNotPassRefusedWrite(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		f.Follow(2, "other")
		f.connect().send("SET {a} 2", "READAFTER {a} 1:1:1 GET {a}").expectReplies(movedToOther, movedToOther)
	})
}

// A library may write a pipeline in parts, and repeat only its redirected commands.
func TestReplicaAnswersNoReadAfterRefusedWrite(t *testing.T) {
	for write, expected := range map[string]string{"SET {a} 2": movedToOther, "SET {b} 2": movedToForeign} {
		runReplica(t, func(f *fixture) {
			c := f.connect()
			c.send("READONLY", "GET {a}").send(write).send("GET {a}").expectReplies("OK", "1", expected, movedToOther)
			time.Sleep(time.Hour)
			f.Update(func(progress *shard.Progress) { progress.CurrentAt = time.Now() })
			c.send("READAFTER {a} 1:1:1 GET {a}").send("SCAN 0").expectReplies(movedToOther, "-STALE")
			c.send("RESET", "READONLY", "GET {a}").expectReplies("RESET", "OK", movedToOther)
			f.connect().send("READONLY", "GET {a}", "SCAN 0").expectReplies("OK", "1", "[0 [{a}]]")
		})
	}
}

func TestRedirectedReadLeavesReplicaReadable(t *testing.T) {
	runReplica(t, func(f *fixture) {
		f.connect().send("GET {a}").send("GET {b}").send("READONLY", "GET {a}").expectReplies(movedToOther, movedToForeign, "OK", "1")
	})
}

func TestResumableStreamReadsOnlyOnPrimary(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		f.Follow(2, "other")
		c := f.connect().send("CASCADE.RESUME")
		c.takeReplies()
		c.send("READAFTER {a} 1:1:1 GET {a}").expectReplies(movedToOther)
	})
}

func TestWriteAfterLoadingIsNotForwarded(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		s.former.Follow(2, "other")
		s.former.Update(func(progress *shard.Progress) { progress.Readable = false })
		s.former.connect().send("READONLY").send("GET {a}", "INCR {a}").expectReplies("OK", "-LOADING", movedToOther)
	})
}

func TestSlowForwardedPipelineIsRedirected(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		const pairCount = 60
		s.successor.Engine.ReadDelay = 30 * time.Millisecond
		s.former.Follow(2, "other")
		c := s.former.connect().send(slices.Repeat([]string{"GET {a}", "INCR {a}"}, pairCount)...)
		time.Sleep(forwardTimeout)
		replies := c.takeReplies()
		firstError := slices.IndexFunc(replies, func(reply string) bool { return strings.HasPrefix(reply, "-") })
		if len(replies) != 2*pairCount || firstError < 2 || !slices.Equal(slices.Compact(replies[firstError:]), []string{movedToOther}) {
			t.Fatalf("replies=%.30q, expected results and then only MOVED", replies)
		}
		reader := s.successor.connect().send("GET {a}")
		time.Sleep(time.Second)
		reader.expectReplies(replies[firstError-1])
	})
}

func TestShutdownWaitsForForwardedReplies(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		s.former.Follow(2, "other")
		c := s.former.connect().send("INCR {a}")
		time.AfterFunc(3*forwardingIdleTime, s.successor.pauseReplication())
		c.send("INCR {a}")
		s.former.server.WaitForRedirects(s.former.t.Context())
		s.former.stop()
		c.expectReplies("1", "2")
	})
}

func TestResetWithdrawsForwardedRequests(t *testing.T) {
	for name, requests := range map[string][]string{
		"reading":             {"GET {a}", "SET {a} late"},
		"waiting for replies": {"GET {a}", "SET {a} late", "SCAN 0"},
	} {
		t.Run(name, func(t *testing.T) {
			runSuccession(t, Options{}, func(s *succession) {
				s.isPartitioned.Store(true)
				s.former.Follow(2, "other")
				local, remote := net.Pipe()
				s.former.pipes.sockets <- resettingPipe{remote}
				s.former.startClient(local).send(requests...)
				local.Close()
				synctest.Wait()
				s.isPartitioned.Store(false)
				time.Sleep(forwardTimeout)
				s.successor.connect().send("GET {a}").expectReplies("nil")
			})
		})
	}
}

func TestOversizedRequestKeepsTheConnection(t *testing.T) {
	for _, oversized := range []string{"DEL" + strings.Repeat(" {a}", resp.MaxArgumentCount), "SET {a} " + strings.Repeat("v", resp.MaxRequestSize) + " NX"} {
		runServer(t, Options{}, func(f *fixture) {
			f.connect().send("INCR {a}", "MULTI", oversized, "EXEC", "GET {a}").expectReplies("1", "OK", "-ERR Protocol error", "-EXECABORT", "1")
		})
	}
}
