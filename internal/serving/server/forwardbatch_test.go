package server

import (
	"slices"
	"strings"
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

// The primary does not store the reply of the first payment, so its retry would follow SET.
func TestForwardedWriteWaitsForPaymentBeforeRead(t *testing.T) {
	const delay = 50 * time.Millisecond
	runSuccession(t, Options{}, func(s *succession) {
		s.editReplies = func(replies string) string {
			if strings.Contains(replies, "\r\nok\r\n") {
				time.Sleep(delay)
			}
			return replies
		}
		s.former.Follow(2, "other")
		c, other := s.former.connect(), s.successor.connect()
		c.send("MSET {a}from 9 {a}to 0", "TRANSFER {a}p1 {a}from {a}to 1", "SET {a} 0")
		time.Sleep(4 * delay)
		c.send("TRANSFER {a}p2 {a}from {a}to 1").send("GET {a}to", "SET {a} 1", "TRANSFER {a}p3 {a}from {a}to 1")
		time.Sleep(delay / 2)
		other.send("MGET {a}to {a}").expectReplies("[2 0]")
		time.Sleep(4 * delay)
		other.send("MGET {a}to {a}").expectReplies("[3 1]")
	})
}
