package timeouts

import (
	"slices"
	"testing"
	"time"
)

func requireAscending(t *testing.T, reason string, durations ...time.Duration) {
	t.Helper()
	if !slices.IsSorted(durations) {
		t.Errorf("durations=%v do not ascend, expected that %s", durations, reason)
	}
}

func TestTimeoutsAreOrderedUnderEverySetting(t *testing.T) {
	for _, failureTimeout := range []time.Duration{0, 10 * time.Millisecond, 500 * time.Millisecond, time.Minute} {
		for _, clientTimeout := range []time.Duration{time.Second, DefaultClientTimeout, time.Minute} {
			for _, roundTrip := range []time.Duration{0, 140 * time.Millisecond, time.Hour} {
				c := Compute(failureTimeout, clientTimeout).WithRoundTrip(roundTrip)
				requireAscending(t, "a silent primary is replaced before a blocked one",
					time.Millisecond, c.SilenceTimeout, c.ElectionTimeout, c.ContendedTimeout, c.FailureTimeout, c.MaxSilenceTimeout, c.BlockedTimeout)
				requireAscending(t, "a candidate gets as long as a primary", c.ElectionTimeout, c.CandidateTimeout, c.MaxSilenceTimeout)
				requireAscending(t, "failed campaigns lengthen the next", c.CampaignTimeout, c.BlockedTimeout)
				requireAscending(t, "a round trip is no silence", min(roundTrip, c.BlockedTimeout), c.LinkAllowance, c.BlockedTimeout)
				requireAscending(t, "a held request is answered before the client times out", c.DrainTimeout, c.HoldTimeout, c.ForwardTimeout, clientTimeout-1)
				requireAscending(t, "a node answers before its caller gives up", c.HoldTimeout+c.CommitTimeout, c.ResponseTimeout-1)
				requireAscending(t, "a primary answers its requests before it gives up", c.HoldTimeout+c.CommitTimeout, c.BlockedTimeout)
			}
		}
	}
}

func TestHeldRequestOutlastsChangeOfPrimaryByDefault(t *testing.T) {
	requireAscending(t, "it outlasts a switchover whose target fails", Default.DrainTimeout+Default.FailureTimeout+Default.CampaignTimeout, Default.HoldTimeout)
	requireAscending(t, "it outlasts the failover of an idle shard whose first candidate fails",
		Default.FailureTimeout+Default.CandidateTimeout+2*Default.CampaignTimeout, Default.HoldTimeout)
}
