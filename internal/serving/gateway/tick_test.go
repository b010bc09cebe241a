package gateway

import (
	"bytes"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/base/eventloop"
	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

// countingPoller counts the ticks of an event loop.
type countingPoller struct {
	eventloop.Poller
	tickCount *atomic.Int64
}

func (p countingPoller) PollAfter(delay time.Duration, events []eventloop.Event) ([]eventloop.Event, error) {
	p.tickCount.Add(1)
	return p.Poller.PollAfter(delay, events)
}

// newSlowFixture has nodes that take delay for each command of that name.
func newSlowFixture(t *testing.T, commandName string, delay time.Duration, wrapConnection func(net.Conn) net.Conn) *fixture {
	f := newFixture(t)
	f.wrapConnection = wrapConnection
	f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
		if command[0] == commandName {
			time.Sleep(delay)
		}
		return handle(address, command)
	})
	f.startGateway(Options{}, routing.Identity{})
	return f
}

func TestTicksKeepTheOrderThroughFailoversAndEndWithTheLoad(t *testing.T) {
	const clientCount, paymentCount, faultInterval = 32, 60, 400
	synctest.Test(t, func(t *testing.T) {
		f := newSlowFixture(t, "TRANSFER", 100*time.Microsecond, nil)
		faults, executedCount := []fault{faultCloseAfterCommit, faultSilentAfterCommit, faultUncertainBeforeCommit, faultRefuse}, 0
		f.setFaults(func([]string) (selected fault) {
			if executedCount++; executedCount%faultInterval == 0 && len(faults) > 0 {
				selected, faults = faults[0], faults[1:]
			}
			return selected
		})
		var clients sync.WaitGroup
		for index := range clientCount {
			client := f.connect()
			client.expectReplies(fmt.Sprintf("MSET {a}%d.0 1 {a}%[1]d.1 0", index), "+OK")
			clients.Go(func() {
				// One unit goes back and forth, so a payment that overtakes another is declined.
				for time.Sleep(time.Second); index < clientCount*paymentCount; index += 2 * clientCount {
					client.send(fmt.Sprintf("TRANSFER {a}p%d {a}%d.0 {a}%[2]d.1 1", index, index%clientCount))
					time.Sleep(time.Duration(index%7) * 300 * time.Microsecond)
					client.send(fmt.Sprintf("TRANSFER {a}q%d {a}%d.1 {a}%[2]d.0 1", index, index%clientCount))
					if replies := client.readReplies(2); strings.Count(replies, " ok ")+strings.Count(replies, " duplicate ") != 2 {
						t.Errorf("index=%d has replies=%q, expected two paid payments", index, replies)
					}
				}
			})
		}
		clients.Wait()
		time.Sleep(time.Second)
		tickCount, client, startedAt := f.tickCount.Load(), f.connect(), time.Now()
		if tickCount < 50 || len(faults) > 0 {
			t.Errorf("tick_count=%d with unused faults=%v, expected at least 50 and none", tickCount, faults)
		}
		if client.expectReplies("MSETNX {a}0.0 5", ":0"); time.Since(startedAt) > 0 || f.tickCount.Load() != tickCount {
			t.Errorf("a single request took duration=%v and tick_count=%d, expected 0", time.Since(startedAt), f.tickCount.Load()-tickCount)
		}
	})
}

// stallingConnection takes delay for a write that contains marker, as a full socket does.
type stallingConnection struct {
	net.Conn
	marker []byte
	delay  time.Duration
}

func (c stallingConnection) Write(data []byte) (int, error) {
	if bytes.Contains(data, c.marker) {
		time.Sleep(c.delay)
	}
	return c.Conn.Write(data)
}

func TestFullSocketOfNodeBlocksNoTick(t *testing.T) {
	const stallDuration, inFlightCount, roundCount = 100 * time.Millisecond, 20, 10
	synctest.Test(t, func(t *testing.T) {
		f := newSlowFixture(t, "STRLEN", stallDuration, func(connection net.Conn) net.Conn {
			return stallingConnection{connection, []byte("{a}stall"), stallDuration}
		})
		stalled, other := f.connect(), f.connect()
		stalled.expectReplies("EXISTS a;EXISTS b", ":0 :0")
		time.Sleep(time.Second)
		stalled.send("STRLEN a" + strings.Repeat(";EXISTS a", inFlightCount-2))
		time.Sleep(stallDuration / 10)
		f.tickCount.Store(0)
		stalled.send("EXISTS a") // Its poll finds the others in flight.
		if synctest.Wait(); f.tickCount.Load() == 0 {
			t.Fatalf("no tick has begun with in_flight_count=%d", inFlightCount)
		}
		for range roundCount {
			startedAt := time.Now()
			stalled.send("EXISTS {a}stall")
			if other.expectReplies("EXISTS b", ":0"); time.Since(startedAt) > 2*routing.BatchingInterval {
				t.Fatalf("a read of another shard took duration=%v", time.Since(startedAt))
			}
		}
		if replies := stalled.readReplies(inFlightCount + roundCount); strings.Count(replies, ":0") != inFlightCount+roundCount {
			t.Errorf("replies=%q, expected zero_count=%d", replies, inFlightCount+roundCount)
		}
	})
}
