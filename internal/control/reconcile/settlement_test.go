package reconcile

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/channel"
)

func TestSettlementWatchFailsOnlyWithoutProgress(t *testing.T) {
	newEnd := func(sent, settled uint64) channel.Outbound {
		return channel.Outbound{Sent: channel.Position{Number: sent}, Settled: channel.Position{Number: settled}}
	}
	for name, test := range map[string]struct {
		later             []channel.Outbound
		isDone, isFailure bool
	}{
		"stuck":           {[]channel.Outbound{newEnd(10, 4), newEnd(20, 4)}, false, true},
		"stuck after one": {[]channel.Outbound{newEnd(10, 5), newEnd(10, 5), newEnd(10, 5)}, false, true},
		"slow":            {[]channel.Outbound{newEnd(10, 5), newEnd(10, 6), newEnd(10, 7)}, false, false},
		"under load":      {[]channel.Outbound{newEnd(50, 10)}, true, false},
		"displaced":       {[]channel.Outbound{newEnd(4, 4), newEnd(4, 4)}, true, false},
	} {
		now, err := time.Unix(0, 0), error(nil)
		watch := NewSettlementWatch(newEnd(10, 4), now)
		for _, end := range test.later {
			now = now.Add(SettlementTimeout / 2)
			err = watch.Observe(end, now)
		}
		if watch.IsDone() != test.isDone || (err != nil) != test.isFailure {
			t.Errorf("%s: is_done=%t error=%v, expected is_done=%t is_failure=%t", name, watch.IsDone(), err, test.isDone, test.isFailure)
		}
	}
}
