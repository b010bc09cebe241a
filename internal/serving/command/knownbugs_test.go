package command_test

import (
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/command/commandtest"
)

// The tests in this file show bugs of docs/known-issues.md, and are expected to fail.

// After a stop of all voters, the steady clocks are behind by its duration. A primary that has not read them yet takes the deadline from its wall clock.
func TestHoldOfUnsynchronizedPrimaryEndsOnTime(t *testing.T) {
	const outage, timeout, maxDelay = time.Minute, time.Second, 2 * time.Second
	connection := newConnection()
	store, steady := connection.Store, connection.Store.Now.Earliest
	expectReply(t, connection, "ACCOUNT.OPEN {a}x CURRENCY EUR FLOOR -10", "*2 ok...")
	store.Now = shardclock.Interval{Latest: steady.Add(outage)}
	expectReply(t, connection, "HOLD {a}h {a}x 1 TIMEOUT 1000", "*2 ok...")
	for range (timeout + maxDelay) / command.LedgerClockInterval {
		steady = steady.Add(command.LedgerClockInterval * 11 / 10)
		store.Now = shardclock.Interval{Earliest: steady, Latest: store.Now.Latest.Add(command.LedgerClockInterval)}
		if err := store.GetInterpreter().AdvanceLedgerClock(store, command.LedgerClockInterval); err != nil {
			t.Fatal(err)
		}
	}
	reply := commandtest.ExecuteRead(store, "HGET", "{a}h", "status")
	knownissuetest.ExpectFailure(t, strings.Contains(reply, "held"), "the hold has status=%q after timeout=%v and delay=%v, expected expired", reply, timeout, maxDelay)
}
