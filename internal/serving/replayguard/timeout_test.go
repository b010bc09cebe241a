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
