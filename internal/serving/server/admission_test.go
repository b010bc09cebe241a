package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/fairshare"
)

const (
	unavailableOverload = "-UNAVAILABLE cause=overload"
	uncertainOverload   = "-UNCERTAIN cause=overload"
)

// withUsers returns options with users, whose password is "secret".
func withUsers(users ...config.Account) Options {
	for index := range users {
		users[index].Role, users[index].PasswordSHA256 = config.RoleReadWrite, config.HashPassword("secret")
	}
	return Options{Users: users}
}

func (f *fixture) connectAs(user string) *client {
	c := f.connect().send("AUTH " + user + " secret")
	c.expectReplies("OK")
	return c
}

func (c *client) sendAndExpect(requests []string, expected ...string) {
	c.t.Helper()
	c.send(requests...)
	time.Sleep(batchTimeout)
	c.expectReplies(expected...)
}

func TestRateLimitRefusesRestOfPipeline(t *testing.T) {
	runServer(t, withUsers(config.Account{Name: "limited", RateLimit: 2}, config.Account{Name: "other"}), func(f *fixture) {
		f.connectAs("other").sendAndExpect([]string{"MSET {a}1 10 {a}2 0 {a}3 0", "GET {a}1", "GET {a}2"}, "OK", "10", "0")
		c, payments := f.connectAs("limited"), []string{"TRANSFER {a}p1 {a}1 {a}2 10", "TRANSFER {a}p2 {a}2 {a}3 10"}
		c.sendAndExpect([]string{"INCR {a}n", "INCR {a}n", payments[0], "DEL {a}n", "PING", "GET {a}n"},
			"1", "2", uncertainOverload, unavailableOverload, "PONG", unavailableOverload)

		// The limit allows the second payment by now. It is the end of a request that began before the refusal ended, and would be declined.
		encoded := encodeRequests(payments[1])
		c.sendBytes(encoded[:10])
		time.Sleep(time.Second)
		c.sendBytes(encoded[10:]).expectReplies(uncertainOverload)

		c.send(payments...)
		f.connectAs("other").sendAndExpect([]string{"MGET {a}1 {a}2 {a}3 {a}n"}, "[0 0 10 2]")
	})
}

func TestRefusalLastsUntilClientCanHaveSeenIt(t *testing.T) {
	runServer(t, withUsers(config.Account{Name: "limited", RateLimit: 100}), func(f *fixture) {
		for _, isResumable := range []bool{false, true} {
			c := f.connectAs("limited")
			if time.Sleep(time.Second); isResumable {
				c.send("CASCADE.RESUME").expectReplies("OK")
			}
			c.sendAndExpect(slices.Repeat([]string{"EXISTS {a}"}, 101), append(slices.Repeat([]string{"0"}, 100), unavailableOverload)...)
			time.Sleep(fairshare.RefusalDuration / 2)
			c.sendAndExpect([]string{"EXISTS {a}"}, unavailableOverload)
			if time.Sleep(fairshare.RefusalDuration); isResumable {
				c.sendAndExpect([]string{"TRANSFER {a}p {a}1 {a}2 1", "CASCADE.RESUME"}, unavailableOverload, "OK")
			}
			c.sendAndExpect([]string{"EXISTS {a}"}, "0")
		}
	})
}

// The log of runLoad commits slowLogCapacity payments in each slowLogTick.
const (
	slowLogTick     = 5 * time.Millisecond
	slowLogCapacity = 10
)

// sender pays paymentCount times in each slowLogTick, whatever the replies.
type sender struct {
	*client
	paymentCount int
	// unsent stands for the client's socket buffer.
	unsent strings.Builder
	// sentTicks has the tick of each unanswered payment.
	sentTicks               []int
	paidCount, refusedCount int
	maxLatency              time.Duration
}

func (f *fixture) connectSenders(user string, connectionCount, paymentCount int) (senders []*sender) {
	for range connectionCount {
		senders = append(senders, &sender{client: f.connectAs(user), paymentCount: paymentCount})
	}
	return senders
}

// runLoad runs senders for duration against a log that commits nothing for the first stall. It measures from settlingTime on.
func (f *fixture) runLoad(senders []*sender, stall, settlingTime, duration time.Duration) {
	f.connectAs("heavy").sendAndExpect([]string{"MSET {a}from 1000000000 {a}to 0"}, "OK")
	defer f.pauseReplication()()
	memo := strings.Repeat("m", 1000)
	for tick := 0; time.Duration(tick)*slowLogTick < duration; tick++ {
		for index, s := range senders {
			s.unsent.WriteString(encodeRequests(formatEach(s.paymentCount, fmt.Sprintf("TRANSFER {a}%d.%d.%%d {a}from {a}to 1 MEMO %s", index, tick, memo))...))
			if len(s.requests) == 0 {
				s.requests <- s.unsent.String()
				s.unsent.Reset()
			}
			s.sentTicks = append(s.sentTicks, slices.Repeat([]int{tick}, s.paymentCount)...)
		}
		if time.Sleep(slowLogTick); time.Duration(tick)*slowLogTick >= stall {
			f.Update(func(progress *shard.Progress) { progress.Commit = min(progress.Last, progress.Commit+slowLogCapacity) })
		}
		for _, s := range senders {
			s.countReplies(tick, time.Duration(tick)*slowLogTick >= settlingTime)
		}
	}
}

func (s *sender) countReplies(tick int, isMeasured bool) {
	for _, reply := range s.takeReplies() {
		latency := time.Duration(tick+1-s.sentTicks[0]) * slowLogTick
		switch s.sentTicks = s.sentTicks[1:]; {
		case strings.HasPrefix(reply, uncertainOverload):
			s.refusedCount++
		case !strings.HasPrefix(reply, "[ok "):
			s.t.Fatalf("reply=%q, expected ok or an overload", reply)
		case isMeasured:
			s.paidCount, s.maxLatency = s.paidCount+1, max(s.maxLatency, latency)
		}
	}
}

func sumCounts(senders []*sender) (paidCount, refusedCount int) {
	for _, s := range senders {
		paidCount, refusedCount = paidCount+s.paidCount, refusedCount+s.refusedCount
	}
	return paidCount, refusedCount
}

func TestOverloadIsRefusedAndSparesOtherAccount(t *testing.T) {
	runServer(t, withUsers(config.Account{Name: "heavy"}, config.Account{Name: "light"}), func(f *fixture) {
		light, heavy := f.connectSenders("light", 1, 1), f.connectSenders("heavy", 4, slowLogCapacity/2)
		f.runLoad(slices.Concat(light, heavy), 0, 4*time.Second, 6*time.Second)
		// The smallest window holds about 130 of these payments, which take this log 65 ms, and the largest takes 4 s.
		if light[0].refusedCount > 0 || light[0].paidCount < 380 || light[0].maxLatency > 250*time.Millisecond {
			t.Errorf("the light account has refused_count=%d, paid_count=%d and max_latency=%v", light[0].refusedCount, light[0].paidCount, light[0].maxLatency)
		}
		const capacity = 400 * slowLogCapacity
		if paidCount, refusedCount := sumCounts(heavy); refusedCount < capacity || paidCount+light[0].paidCount < capacity*8/10 {
			t.Errorf("the heavy account has paid_count=%d and refused_count=%d at capacity=%d", paidCount, refusedCount, capacity)
		}
	})
}

func TestBurstAfterStallAndBulkLoadAreNotRefused(t *testing.T) {
	for name, test := range map[string]struct {
		connectionCount, paymentCount int
		stall                         time.Duration
	}{"stall at 60% of capacity": {5, 1, 800 * time.Millisecond}, "bulk load": {1, 2 * slowLogCapacity, 0}} {
		runServer(t, withUsers(config.Account{Name: "heavy"}, config.Account{Name: "light"}), func(f *fixture) {
			senders := slices.Concat(f.connectSenders("light", 1, 1), f.connectSenders("heavy", test.connectionCount, test.paymentCount))
			f.runLoad(senders, test.stall, 0, 4*time.Second)
			if paidCount, refusedCount := sumCounts(senders); refusedCount > 0 || paidCount < 4500 {
				t.Errorf("%s: paid_count=%d and refused_count=%d", name, paidCount, refusedCount)
			}
		})
	}
}

func TestDiskReadsAlternateBetweenAccounts(t *testing.T) {
	runServer(t, withUsers(config.Account{Name: "heavy"}, config.Account{Name: "light"}), func(f *fixture) {
		light, heavy := f.connectAs("light"), f.connectSenders("heavy", 64, 0)
		f.Engine.ReadDelay = time.Second
		for index, s := range heavy {
			s.send(fmt.Sprintf("TRANSFER {a}%d {a}from {a}to 1", index))
			for batch := range 20 {
				s.send(fmt.Sprintf("TRANSFER {a}%d.%d {a}from {a}to 1", index, batch))
			}
		}
		light.send("TRANSFER {a}light {a}from {a}to 1")
		// It waits for one round of reads, and then for its own three.
		if time.Sleep(7 * time.Second); len(light.takeReplies()) != 1 {
			t.Error("the light account's payment waits behind the disk reads of all other connections")
		}
		time.Sleep(time.Minute)
	})
}

func TestSaturatingAccountsShareByPriority(t *testing.T) {
	runServer(t, withUsers(config.Account{Name: "heavy"}, config.Account{Name: "preferred", Priority: 3}), func(f *fixture) {
		heavy, preferred := f.connectSenders("heavy", 1, 2*slowLogCapacity), f.connectSenders("preferred", 1, 2*slowLogCapacity)
		f.runLoad(slices.Concat(heavy, preferred), 0, 4*time.Second, 14*time.Second)
		if ratio := float64(preferred[0].paidCount) / float64(heavy[0].paidCount); ratio < 2.5 || ratio > 3.7 {
			t.Errorf("paid_counts=%d and %d, expected a ratio of about 3", preferred[0].paidCount, heavy[0].paidCount)
		}
	})
}

func TestForwardedOverloadRedirectsRestOfPipeline(t *testing.T) {
	runSuccession(t, withUsers(config.Account{Name: "limited", RateLimit: 4}), func(s *succession) {
		c := s.former.connectAs("limited")
		s.successor.connectAs("limited").sendAndExpect([]string{"MSET {a}1 10 {a}2 0 {a}3 0", "EXISTS {a}", "EXISTS {a}"}, "OK", "0", "0")
		s.former.Follow(2, "other")
		c.sendAndExpect([]string{"INCR {a}n", "TRANSFER {a}p1 {a}1 {a}2 10", "TRANSFER {a}p2 {a}2 {a}3 10"}, "1", movedToOther, movedToOther)
		time.Sleep(time.Second)
		s.successor.connectAs("limited").sendAndExpect([]string{"MGET {a}1 {a}n", "EXISTS {a}p1 {a}p2"}, "[10 1]", "0")
	})
}
