package server

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/config"
)

// succession is two nodes with unrelated data. Both lead, until a test makes former follow "other", which is successor.
type succession struct {
	former, successor *fixture
	isPartitioned     atomic.Bool
	// editReplies, if set, changes what former reads from successor. An empty result fails the connection.
	editReplies func(replies string) string
}

type editedConnection struct {
	net.Conn
	edit func(string) string
}

func (c editedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:len(buffer)/2])
	if count = copy(buffer, c.edit(string(buffer[:count]))); count == 0 && err == nil {
		return 0, net.ErrClosed
	}
	return count, err
}

func runSuccession(t *testing.T, options Options, test func(s *succession)) {
	synctest.Test(t, func(t *testing.T) {
		s := &succession{successor: startInMemory(t, Options{Users: options.Users})}
		options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			switch {
			case address == "self:6379":
				return s.former.pipes.dial(ctx)
			case s.isPartitioned.Load():
				return nil, errors.New("partitioned")
			case s.editReplies != nil:
				connection, err := s.successor.pipes.dial(ctx)
				return editedConnection{connection, s.editReplies}, err
			default:
				return s.successor.pipes.dial(ctx)
			}
		}
		s.former = startInMemory(t, options)
		test(s)
	})
}

func TestFormerPrimaryForwardsInOrder(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		c := s.former.connect()
		s.former.Follow(2, "other")
		c.send("MSET {a}from 9 {a}to 0", "GET {a}to", "PING", "FCALL transfer 3 {a}p {a}from {a}to 100", "INCR {a}to",
			"MULTI", "INCR {a}to", "HSET {a}h field 1", "EXEC", "HGETALL {a}h", "GET {b}").
			expectReplies("OK", "0", "PONG", "-INSUFFICIENT", "1", "OK", "QUEUED", "QUEUED", "[2 1]", "[field 1]", movedToForeign)
		c.send(slices.Repeat([]string{"INCR {a}"}, 1000)...).expectReplies(formatEach(1000, "%d")...)
		s.successor.connect().send("GET {a}to").expectReplies("2")
		if count := s.former.GetFrameCount(); count != 0 {
			t.Errorf("the former primary has frame_count=%d, expected 0", count)
		}
	})
}

func TestRequestsInFlightAreForwardedOnlyIfDiscarded(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		resume := s.former.pauseReplication()
		c := s.former.connect().send("INCRBY {a}kept 5")
		time.Sleep(batchTimeout)
		c.send("INCR {a}kept", "MULTI", "INCR {a}kept")
		s.former.Depose()
		c.send("EXEC").expectNoReply()
		s.former.DiscardFrames(1)
		s.former.Follow(2, "other")
		resume()
		// The successor's own count starts at 0, and so shows that the first request stayed here.
		c.expectReplies("5", "1", "OK", "QUEUED", "[2]")
	})
}

func TestForwardingUsesClientsPermissions(t *testing.T) {
	users := config.Accounts{
		{Name: "operator", Role: config.RoleReadWrite, PasswordSHA256: config.HashPassword("all")},
		{Name: "shop", Role: config.RolePayments, PasswordSHA256: config.HashPassword("pay")},
	}
	runSuccession(t, Options{Users: users}, func(s *succession) {
		s.former.Follow(2, "other")
		// Only the successor can know that the key exists, which the payments role must not replace.
		s.former.connect().send("SET {a} 0", "AUTH operator all", "SET {a} 1", "AUTH shop pay", "SET {a} 2", "GET {a}").
			expectReplies("-NOAUTH", "OK", "OK", "OK", "-NOPERM", "1")
	})
}

func TestSomeRequestsAreRedirectedAtOnce(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		watcher := s.former.connect().send("WATCH {a}")
		s.former.Follow(2, "other")
		watcher.send("MULTI", "INCR {a}", "EXEC").send("WATCH {a}").expectReplies("OK", "OK", "QUEUED", "nil", movedToOther)
		s.former.connect().send("INCR {a}", "CLIENT CAPA redirect", "INCR {a}").expectReplies("1", "OK", movedToOther)
		s.former.connect().send("SET {a} " + strings.Repeat("x", 2<<20)).expectReplies(movedToOther)
	})
}

func TestClientsAreRedirectedGradually(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		clients := []*client{s.former.connect(), s.former.connect(), s.former.connect(), s.former.connect()}
		s.former.Follow(2, "other")
		for _, step := range []struct {
			delay         time.Duration
			expectedCount int
		}{{0, 0}, {redirectDelay, 1}, {redirectInterval / 2, 1}, {redirectInterval, 2}, {forwardingPeriod, len(clients)}} {
			time.Sleep(step.delay)
			for index, c := range clients {
				if c.send("GET {a}"); index < step.expectedCount {
					c.expectReplies(movedToOther)
				} else {
					c.expectReplies("nil")
				}
			}
		}
		s.former.Promote(3)
		clients[0].send("SET {a} local").expectReplies("OK")
		s.former.Follow(4, "other")
		clients[0].send("GET {a}").expectReplies("nil")
	})
}

func TestForwardingTimeoutStatesOutcome(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		s.isPartitioned.Store(true)
		s.former.Follow(2, "other")
		c := s.former.connect().send("INCR {a}")
		time.Sleep(forwardTimeout / 2)
		c.send("INCR {a}").expectNoReply()
		time.Sleep(forwardTimeout / 2)
		c.expectReplies(movedToOther, movedToOther)
		s.former.connect().send("INCR {a}").expectReplies(movedToOther)
		s.isPartitioned.Store(false)
		time.Sleep(forwardTimeout)
		s.successor.connect().send("GET {a}").expectReplies("nil")
	})
	runSuccession(t, Options{}, func(s *succession) {
		s.former.Follow(2, "other")
		c := s.former.connect().send("INCR {a}")
		s.successor.pauseReplication()
		c.send("INCR {a}", "GET {a}", "INCR {a}")
		time.Sleep(forwardTimeout)
		c.expectReplies("1", "-UNCERTAIN", movedToOther, movedToOther)
	})
}

func TestReelectionKeepsOrderOfForwardedRequests(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		s.isPartitioned.Store(true)
		s.former.Follow(2, "other")
		c := s.former.connect().send("INCR {a}")
		s.former.Depose()
		c.send("INCR {a}").expectNoReply()
		s.former.Promote(3)
		c.send("INCR {a}").expectReplies("1", "2", "3")
	})
}

func TestForwardedRepliesStayWithinBudget(t *testing.T) {
	runSuccession(t, Options{BufferSize: testBufferSize}, func(s *succession) {
		const readCount = 100
		s.successor.connect().send("SET {a} " + largeValue).expectReplies("OK")
		s.former.Follow(2, "other")
		c := s.former.connectWithoutReading().send(slices.Repeat([]string{"GET {a}"}, readCount)...)
		s.former.checkMemoryBound()
		if replies := c.startReading().takeReplies(); len(replies) != readCount || replies[0] != largeValue || !strings.HasPrefix(replies[readCount-1], "-OOM") {
			t.Errorf("replies=%.20q, expected the value and later OOM", replies)
		}
	})
}

func TestShutdownAnswersForwardedRequests(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		s.former.Follow(2, "other")
		c := s.former.connect().send("INCR {a}")
		s.successor.pauseReplication()
		c.send("INCR {a}")
		s.former.stop()
		c.expectReplies("1", "-UNCERTAIN")
	})
}

func TestForwardedPaymentNeedsNoNewConnection(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		c := s.former.connect()
		c.send("TRANSFER {a}p1 {a}from {a}to 1").expectReplies("-NOACCOUNT")
		s.isPartitioned.Store(true) // This fails only new connections.
		s.former.Follow(2, "other")
		c.send("TRANSFER {a}p2 {a}from {a}to 1").expectReplies("-NOACCOUNT")
	})
}

func TestShutdownDuringElectionForwardsHeldRequests(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		s.former.Depose()
		c := s.former.connect().send("INCR {a}")
		time.AfterFunc(2*forwardingIdleTime, func() { s.former.Follow(2, "other") })
		s.former.server.WaitForRedirects(s.former.t.Context())
		s.former.stop()
		c.expectReplies("1")
	})
}

func TestForwardedLargeWriteEndsAtTheTimeout(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		s.former.Follow(2, "other")
		c := s.former.connect().send("INCR {a}")
		s.successor.pauseReplication()
		c.send("SET {a} " + strings.Repeat("x", 40<<10))
		time.Sleep(forwardTimeout)
		c.expectReplies("1", "-UNCERTAIN")
	})
}

func TestForwardedPaymentIsNotRepeatedAfterLaterWrite(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		var hasFailed atomic.Bool
		s.editReplies = func(replies string) string {
			if strings.Contains(replies, "\r\nok\r\n") && !hasFailed.Swap(true) {
				time.Sleep(batchTimeout)
				return ""
			}
			return replies
		}
		s.former.Follow(2, "other")
		c := s.former.connect().send("MSET {a}from 9 {a}to 0")
		c.expectReplies("OK")
		c.send("TRANSFER {a}p {a}from {a}to 1", "DEL {a}p")
		time.Sleep(forwardTimeout)
		if replies := c.takeReplies(); len(replies) != 2 || !strings.HasPrefix(replies[0], "[ok ") || replies[1] != "1" {
			t.Errorf("replies=%q, expected the results of the first attempt", replies)
		}
	})
}

func TestMalformedForwardedReplyShiftsNoOther(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		s.editReplies = func(replies string) string {
			return strings.Replace(replies, "*2\r\n$5\r\nfield", "*0\r\n$5\r\nfield", 1)
		}
		s.former.Follow(2, "other")
		c := s.former.connect().send("HSET {a}h field 1", "HGETALL {a}h", "GET {a}")
		time.Sleep(forwardTimeout)
		c.expectReplies("1", "-IOERR", "nil")
	})
}

func TestLostSessionRefusesLaterRequestsOfItsStream(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		f.connect().send("CASCADE.RESUME", "CASCADE.NUMBERED 7 1 1 INCR {a}", "INCR {a}").expectReplies("OK", "-NOSESSION", "-TRYAGAIN")
	})
}

func TestTransactionIsForwardedOrRedirectedWhileQueued(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		c := s.former.connect().send("MULTI", "INCR {a}", "EXEC", "MULTI", "INCR {b}", "EXEC")
		c.expectReplies("OK", "QUEUED", "[1]", "OK", movedToForeign, "-EXECABORT")
		s.former.Follow(2, "other")
		c.send("INCR {a}", "MULTI", "INCR {a}", "SET {a}large "+strings.Repeat("x", 2<<20))
		time.Sleep(redirectDelay)
		c.send("EXEC")
		time.Sleep(batchTimeout)
		c.expectReplies("1", "OK", "QUEUED", "QUEUED", "[2 OK]")
		c.send("MULTI", "INCR {a}", "EXEC", "INCR {a}").expectReplies("OK", movedToOther, "-EXECABORT", movedToOther)
	})
}

func TestTransactionAfterRedirectedWatchIsNotForwarded(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		s.former.Follow(2, "other")
		s.former.connect().send("WATCH {a}").send("MULTI", "INCR {a}", "EXEC").expectReplies(movedToOther, "OK", movedToOther, "-EXECABORT")
	})
}

func TestWriteWithDeadlineIsNotForwarded(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		s.former.Follow(2, "other")
		c := s.former.connect().send("CASCADE.DEADLINE 1")
		c.takeReplies()
		c.send("INCR {a}").expectReplies(movedToOther)
	})
}

// A library writes a long pipeline in parts, and re-sends the refused ones only after the last reply.
func TestNothingIsForwardedAfterRefusalOfItsConnection(t *testing.T) {
	for name, refuse := range map[string]func(s *succession, c *client){
		"large request": func(s *succession, c *client) {
			s.former.Follow(2, "other")
			c.send("SET {a} " + strings.Repeat("x", 2<<20)).expectReplies(movedToOther)
		},
		"queued command": func(s *succession, c *client) {
			s.former.Follow(2, "other")
			time.Sleep(redirectDelay)
			c.send("MULTI", "INCR {a}", "EXEC").expectReplies("OK", movedToOther, "-EXECABORT")
		},
		"slow pipeline": func(s *succession, c *client) {
			s.former.Follow(2, "other")
			resume := s.successor.pauseReplication()
			c.send("GET {a}", "INCR {a}")
			time.Sleep(maxForwardDelay)
			resume()
			c.expectReplies("nil", movedToOther)
		},
		"election": func(s *succession, c *client) {
			s.former.Depose()
			c.send("INCR {a}")
			time.Sleep(holdDuration)
			c.expectReplies("-TRYAGAIN")
			s.former.Follow(2, "other")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSuccession(t, Options{}, func(s *succession) {
				c := s.former.connect()
				refuse(s, c)
				c.send("TRANSFER {a}p {a} {a}to 1").expectReplies(movedToOther)
			})
		})
	}
}

// A library may follow MOVED without changing its slot map until it has reloaded the topology.
func TestStoppingNodeWaitsForClientThatItHasRedirected(t *testing.T) {
	for _, requests := range [][]string{{"GET {a}"}, {"MULTI", "INCR {a}", "EXEC"}} {
		runSuccession(t, Options{}, func(s *succession) {
			c := s.former.connect()
			s.former.Follow(2, "other")
			time.Sleep(redirectDelay)
			var hasReturned atomic.Bool
			go func() {
				s.former.server.WaitForRedirects(s.former.t.Context())
				hasReturned.Store(true)
			}()
			for range 10 {
				if replies := c.send(requests...).takeReplies(); !slices.Contains(replies, movedToOther) || hasReturned.Load() {
					s.former.t.Fatalf("replies=%q with has_returned=%t, expected MOVED from a node that waits", replies, hasReturned.Load())
				}
				time.Sleep(forwardingIdleTime / 2)
			}
			if time.Sleep(forwardingIdleTime); !hasReturned.Load() {
				s.former.t.Error("the node still waits after its client has left")
			}
		})
	}
}

// CLUSTERDOWN would make redis-py repeat a whole pipeline.
func TestShutdownRedirectsRequestsThatItHasNotSent(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		s.isPartitioned.Store(true)
		s.former.Follow(2, "other")
		c := s.former.connect().send("GET {a}", "TRANSFER {a}p {a} {a}to 1")
		s.former.stop()
		c.expectReplies(movedToOther, movedToOther)
	})
}
