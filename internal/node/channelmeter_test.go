package node

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/channel"
)

func expectChannels(t *testing.T, meter *channelMeter, elapsed time.Duration, expectedCount int, expectsBacklog bool) {
	t.Helper()
	if count, hasBacklog := meter.poll(time.Unix(1000, 0).Add(elapsed)); count != expectedCount || hasBacklog != expectsBacklog {
		t.Fatalf("count=%d has_backlog=%t after elapsed=%s, expected %d and %t", count, hasBacklog, elapsed, expectedCount, expectsBacklog)
	}
}

func TestPaymentInEitherDirectionKeepsChannelActive(t *testing.T) {
	var meter channelMeter
	expectChannels(t, &meter, 0, 0, false)
	meter.recordEntries([]channel.Queued{{Destination: 1}, {Destination: 5}, {Destination: 1}})
	meter.recordDelivery(2, 1)
	meter.recordDelivery(5, 1)
	meter.recordDelivery(3, 0)
	expectChannels(t, &meter, channelWindow/2, 3, false)
	meter.recordDelivery(5, 1)
	expectChannels(t, &meter, channelWindow, 1, false)
	expectChannels(t, &meter, 2*channelWindow, 0, false)
}

func TestOnlyLastingSeriesOfFullDeliveriesIsBacklog(t *testing.T) {
	var meter channelMeter
	expectChannels(t, &meter, 0, 0, false)
	for index, step := range []struct {
		entryCount     int
		expectsBacklog bool
	}{
		{channel.MaxDeliveryCount, false}, {1, false}, {channel.MaxDeliveryCount, false}, {channel.MaxDeliveryCount, true}, {1, false},
	} {
		meter.recordDelivery(1, step.entryCount)
		expectChannels(t, &meter, time.Duration(index+1)*minBacklogDuration, 1, step.expectsBacklog)
	}
}
