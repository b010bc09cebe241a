package replayguard

import (
	"testing"
	"time"

	"example.com/cascade/internal/base/eventloop"
)

func TestReplyIsLateOnlyIfLibraryMayHaveTimedOut(t *testing.T) {
	const tickCount, tickInterval = 50, 100 * time.Millisecond
	advancing := func(tick int64) eventloop.ReadProgress { return eventloop.ReadProgress{Size: tick} }
	closedWindow := func(int64) eventloop.ReadProgress { return eventloop.ReadProgress{IsWindowClosed: true} }
	for name, test := range map[string]struct {
		getProgress   func(tick int64) eventloop.ReadProgress
		pauseDuration time.Duration
		ending        Ending
		expected      bool
	}{
		"steady replies":                   {advancing, 0, EndingClose, false},
		"slow reader on another host":      {closedWindow, 0, EndingClose, false},
		"close before the last reply":      {closedWindow, 0, EndingAbort, true},
		"pause of the server":              {advancing, libraryTimeout, EndingClose, true},
		"replies that stop in the middle":  {func(tick int64) eventloop.ReadProgress { return advancing(min(tick, 20)) }, 0, EndingClose, true},
		"acknowledgment that arrives late": {func(tick int64) eventloop.ReadProgress { return advancing(-tick % 2) }, 0, EndingClose, true},
	} {
		client := newSender(New())
		client.ExpectPooledWatch()
		client.EndRead(Input{Size: 30, StartsBurst: true}, client.now)
		client.RecordWrite(increment, 0, true)
		client.BeginRead(1, true)
		for tick := range int64(tickCount) {
			if client.now = client.now.Add(tickInterval); tick == tickCount/2 {
				client.now = client.now.Add(test.pauseDuration)
			}
			client.CheckReadProgress(client.now, func() eventloop.ReadProgress { return test.getProgress(tick) })
		}
		client.Advance(1, client.now)
		client.Suspend(test.ending)
		if isLate := client.MayHaveDiscardedReply(true, true); isLate != test.expected || client.HasClientStalled() {
			t.Errorf("%s: is_late=%v has_stalled=%v, expected %v and false", name, isLate, client.HasClientStalled(), test.expected)
		}
	}
}

// The client shares the machine, so it reads and discards its reply before the server can look again.
func TestCloseAfterPauseOfMachineLeavesWriteThatWasNotSeenRead(t *testing.T) {
	for name, test := range map[string]struct {
		// Each delay precedes a tick. The client reads after the first unreadTickCount ticks.
		tickDelays      []time.Duration
		unreadTickCount int
		closeDelay      time.Duration
		expected        int
	}{
		"close before a tick":  {nil, 0, 3 * time.Second, 1},
		"close after a tick":   {[]time.Duration{3 * time.Second}, 0, 0, 1},
		"pause during a stall": {[]time.Duration{time.Second, time.Second, time.Minute}, 2, 0, 1},
		"short pause":          {[]time.Duration{time.Second}, 0, 0, 0},
		"reply that was read":  {[]time.Duration{progressInterval, 3 * time.Second}, 0, 0, 0},
		"close long after it":  {[]time.Duration{3 * time.Second, 10 * time.Second}, 0, 0, 0},
	} {
		guard := New()
		client := newSender(guard)
		client.ExpectPooledWatch()
		client.send(30, time.Millisecond)
		for index, delay := range test.tickDelays {
			client.now = client.now.Add(delay)
			client.Advance(1, client.now)
			client.CheckReadProgress(client.now, func() eventloop.ReadProgress {
				return eventloop.ReadProgress{HasUnreadOutput: index < test.unreadTickCount}
			})
		}
		client.Advance(1, client.now.Add(test.closeDelay))
		client.Suspend(EndingClose)
		client.Settle(!client.MayHaveDiscardedReply(false, false))
		if actual := countReplays(guard); actual != test.expected {
			t.Errorf("%s: orphan_count=%d, expected %d", name, actual, test.expected)
		}
	}
}
