package node

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/channel"
)

func TestChannelIsActiveForOneToTwoWindows(t *testing.T) {
	var meter channelMeter
	start := time.Unix(1000, 0)
	expectCount := func(elapsed time.Duration, expected int) {
		t.Helper()
		if count := meter.countActive(start.Add(elapsed)); count != expected {
			t.Fatalf("count=%d after elapsed=%s, expected %d", count, elapsed, expected)
		}
	}
	expectCount(0, 0)
	meter.recordEntries([]channel.Queued{{Destination: 1}, {Destination: 5}, {Destination: 1}})
	expectCount(channelWindow, 2)
	meter.recordEntries([]channel.Queued{{Destination: 5}})
	expectCount(2*channelWindow-1, 2)
	expectCount(2*channelWindow, 1)
	expectCount(3*channelWindow, 0)
}
