package server

import (
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
)

const holdRequest = "HOLD {a}h {a}x 1 TIMEOUT 1000"

// connectWithAccount opens the account in format version 5, whose holds need the clocks of the voters.
func (f *fixture) connectWithAccount() *client {
	f.Update(func(progress *shard.Progress) { progress.FormatVersion = shard.FormatVersion5 })
	c := f.connect()
	c.send("ACCOUNT.OPEN {a}x CURRENCY EUR FLOOR -10").expectAccepted()
	return c
}

func TestHoldWaitsForClocksOfVoters(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		c := f.connectWithAccount().send(holdRequest)
		time.Sleep(maxClockWait / 2)
		c.expectNoReply()
		f.shardClock.Synchronize(nil, 1)
		time.Sleep(10 * time.Millisecond)
		c.expectAccepted()
	})
}

func TestHoldsWithoutClocksOfVotersDelayOtherRequestsOnlyOnce(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		c := f.connectWithAccount().send(holdRequest)
		time.Sleep(maxClockWait + 10*time.Millisecond)
		c.expectReplies("-UNCERTAIN cause=clock")
		c.send(holdRequest, "INCR {a}count").expectReplies("-UNCERTAIN cause=clock", "1")
		f.shardClock.Synchronize(nil, 1)
		c.send(holdRequest).expectAccepted()
	})
}

func TestMonotonicHoldsNeedNoClocksOfVoters(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		c := f.connect()
		c.send("ACCOUNT.OPEN {a}x CURRENCY EUR FLOOR -10").expectAccepted()
		time.Sleep(maxClockWait)
		c.send(holdRequest).expectAccepted()
	})
}

// expectAccepted accepts any token, because the primary also commits the time.
func (c *client) expectAccepted() {
	c.t.Helper()
	if replies := c.takeReplies(); len(replies) != 1 || !strings.HasPrefix(replies[0], "[ok ") {
		c.t.Fatalf("replies=%q, expected one ok", replies)
	}
}
