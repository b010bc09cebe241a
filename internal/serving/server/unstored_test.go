package server

import (
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

func TestNoWriteOvertakesOneThatFullDiskRefused(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		direct, forwarded := s.successor.connect(), s.former.connect()
		direct.send("HSET {a}open order 1").expectReplies("1")
		s.former.Follow(2, "other")
		s.successor.isDiskFull.Store(true)
		for c, refusal := range map[*client]string{direct: "-UNAVAILABLE An earlier request", forwarded: "-UNCERTAIN cause=diskfull"} {
			c.send("HSET {a}done order 1", "HDEL {a}open order", "DEL {a}done", "HGET {a}open order")
			time.Sleep(100 * time.Millisecond)
			c.expectReplies("-UNCERTAIN cause=diskfull", refusal, refusal, "1")
		}
		direct.send("HDEL {a}open order").expectReplies("1")
	})
}

func TestChildRedirectsRestOfBurstAfterForkArrives(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		routes := newTestRoutes()
		routes.Shards[1].Source = &topology.SplitSource{}
		f.routes.Store(routes)
		f.Update(func(progress *shard.Progress) { progress.AwaitsFork = true })
		c := f.connect().send("INCR {b}", "INCR {b}", "READAFTER {a} 1:1:99 GET {a}", "INCR {b}")
		time.Sleep(forkTimeout + forkTimeout/2)
		routes = routes.Clone()
		routes.Slots = hashslot.NewEvenMap(1).Assign(1, hashslot.Ranges{{First: 0, Last: hashslot.Count - 1}})
		f.routes.Store(routes)
		f.Update(func(progress *shard.Progress) { progress.AwaitsFork = false })
		time.Sleep(tokenTimeout)
		c.expectReplies(movedToForeign, movedToForeign, "-STALE", movedToForeign)
		c.send("INCR {b}").expectReplies("1")
	})
}

// The forwarding node loses the first replies that have a refusal, and the cause of the refusal ends before its retry.
func TestRefusedHoldDoesNotExecuteAfterLaterPayment(t *testing.T) {
	for name, isNumbered := range map[string]bool{"first refusal": false, "later refusal": true} {
		t.Run(name, func(t *testing.T) {
			runSuccession(t, Options{}, func(s *succession) {
				var dropsRefusal atomic.Bool
				s.editReplies = func(replies string) string {
					if strings.Contains(replies, "-CLOCK") && dropsRefusal.Swap(false) {
						s.successor.shardClock.Synchronize(nil, 1)
						return ""
					}
					return replies
				}
				direct := s.successor.connectWithAccount()
				direct.send("ACCOUNT.OPEN {a}y CURRENCY EUR").expectAccepted()
				direct.send(holdRequest)
				time.Sleep(maxClockWait + 10*time.Millisecond)
				direct.expectReplies("-UNCERTAIN cause=clock")
				s.former.Follow(2, "other")
				c := s.former.connect()
				if isNumbered {
					c.send(holdRequest).expectReplies("-UNCERTAIN cause=clock")
				}
				dropsRefusal.Store(true)
				c.send(holdRequest, "TRANSFER {a}p {a}x {a}y 10")
				time.Sleep(forwardTimeout)
				expected := regexp.MustCompile(`^\[ok .*;-INSUFFICIENT `)
				if isNumbered {
					expected = regexp.MustCompile(`^-UNCERTAIN .*CLOCK.*;\[ok `)
				}
				if replies := strings.Join(c.takeReplies(), ";"); !expected.MatchString(replies) {
					t.Errorf("replies=%q, expected %q", replies, expected)
				}
			})
		})
	}
}

func TestRefusedHoldsHoldUpNoWriteOfSharedStream(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		direct := s.successor.connectWithAccount()
		direct.send("ACCOUNT.OPEN {a}y CURRENCY EUR").expectAccepted()
		direct.send(holdRequest)
		time.Sleep(maxClockWait + 10*time.Millisecond)
		var retryCount atomic.Int64
		s.editReplies = func(replies string) string {
			retryCount.Add(int64(strings.Count(replies, "-TRYAGAIN")))
			return replies
		}
		s.former.Follow(2, "other")
		var requests []string
		for _, payment := range formatEach(10, "TRANSFER {a}p%d {a}x {a}y 1") {
			requests = append(requests, holdRequest, payment)
		}
		c := s.former.connect().send(requests...)
		time.Sleep(100 * time.Millisecond)
		replies := strings.Join(c.takeReplies(), ";")
		if strings.Count(replies, "-UNCERTAIN cause=clock") != 10 || strings.Count(replies, "[ok ") != 10 || retryCount.Load() >= int64(len(requests)) {
			t.Errorf("replies=%q after retry_count=%d, expected 10 refusals and 10 payments, and at most one retry of each", replies, retryCount.Load())
		}
	})
}
