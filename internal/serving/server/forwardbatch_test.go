package server

import (
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// delayReplies makes each read from the successor take delay. It must precede the first forwarded request.
func (s *succession) delayReplies(delay time.Duration) {
	s.editReplies = func(replies string) string {
		if replies != "" {
			time.Sleep(delay)
		}
		return replies
	}
}

// The successor recovers when the first write has less than a round trip left, and the second has more.
func TestForwardedWriteIsNotSentAfterSkippedOne(t *testing.T) {
	const delay, interval = 20 * time.Millisecond, 200 * time.Millisecond
	var outcomes [][]string
	for outage := forwardTimeout - interval; outage <= forwardTimeout; outage += delay / 4 {
		runSuccession(t, Options{}, func(s *succession) {
			s.delayReplies(delay)
			s.former.Follow(2, "other")
			c := s.former.connect().send("SET {a} 0")
			time.Sleep(interval)
			c.expectReplies("OK")
			s.successor.Depose()
			c.send("INCR {a}")
			time.Sleep(interval)
			c.send("INCR {a}")
			time.Sleep(outage - interval)
			s.successor.Promote(2)
			time.Sleep(forwardTimeout)
			replies := c.takeReplies()
			if outcomes = append(outcomes, replies); len(replies) != 2 || replies[0] != "1" && replies[1] == "1" {
				t.Errorf("outage=%v: replies=%q, expected no write after a failed one", outage, replies)
			}
		})
	}
	if first, last := outcomes[0], outcomes[len(outcomes)-1]; !slices.Equal(first, []string{"1", "2"}) || last[0] == "1" {
		t.Errorf("first_replies=%q last_replies=%q, expected the outages to span the timeout", first, last)
	}
}

// With a lost reply, each read must still have the value from before the next write.
func TestLongPipelineInForwardedWatchSucceeds(t *testing.T) {
	const pairCount = 500
	for _, losesReply := range []bool{false, true} {
		runSuccession(t, Options{}, func(s *succession) {
			var hasFailed atomic.Bool
			s.editReplies = func(replies string) string {
				if losesReply && strings.Contains(replies, ":20\r\n") && !hasFailed.Swap(true) {
					return ""
				}
				if replies != "" {
					time.Sleep(time.Millisecond)
				}
				return replies
			}
			s.former.Follow(2, "other")
			c := s.former.connect().nameLibrary("go-redis").send("SET {a}count 0", "WATCH {a}")
			time.Sleep(maxForwardDelay)
			c.expectReplies("OK", "OK")
			c.send(slices.Repeat([]string{"GET {a}count", "INCR {a}count"}, pairCount)...)
			time.Sleep(forwardTimeout)
			var expected []string
			for count := range pairCount {
				expected = append(expected, strconv.Itoa(count), strconv.Itoa(count+1))
			}
			if c.expectReplies(expected...); hasFailed.Load() != losesReply {
				t.Errorf("has_failed=%t, expected %t", hasFailed.Load(), losesReply)
			}
		})
	}
}

// The primary does not store the reply of the first payment, so its retry would follow SET.
func TestForwardedWriteWaitsForPaymentBeforeRecordedRead(t *testing.T) {
	const delay = 50 * time.Millisecond
	runSuccession(t, Options{}, func(s *succession) {
		s.editReplies = func(replies string) string {
			if strings.Contains(replies, "\r\nok\r\n") {
				time.Sleep(delay)
			}
			return replies
		}
		s.former.Follow(2, "other")
		c, other := s.former.connect().nameLibrary("go-redis"), s.successor.connect()
		c.send("MSET {a}from 9 {a}to 0", "TRANSFER {a}p1 {a}from {a}to 1", "SET {a} 0", "WATCH {a}")
		time.Sleep(4 * delay)
		c.send("TRANSFER {a}p2 {a}from {a}to 1").send("GET {a}to", "SET {a} 1", "TRANSFER {a}p3 {a}from {a}to 1")
		time.Sleep(delay / 2)
		other.send("MGET {a}to {a}").expectReplies("[2 0]")
		time.Sleep(4 * delay)
		other.send("MGET {a}to {a}").expectReplies("[3 1]")
	})
}
