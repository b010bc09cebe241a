package fairshare

import (
	"iter"
	"sync/atomic"
	"time"
)

const (
	// Requests are late after MaxSharedDelay while another account has sent one within delaySharingPeriod.
	delaySharingPeriod = time.Second
	// activityInterval is the resolution of an Activity.
	activityInterval = 50 * time.Millisecond
)

// Activity says whether an account competes with others. It is safe for concurrent use.
type Activity struct {
	// activeAt is the time of a recent request, and otherActiveAt that of another account's. Both are 0 before the first.
	activeAt, otherActiveAt atomic.Int64
}

// Record follows a request at now, which must be positive. all lists every account, and may include this one.
func (a *Activity) Record(now time.Duration, all iter.Seq[*Activity]) {
	if activeAt := a.GetTime(); activeAt == 0 || now-activeAt >= activityInterval {
		a.publish(now, all)
	}
}

func (a *Activity) publish(now time.Duration, all iter.Seq[*Activity]) {
	a.activeAt.Store(int64(now))
	for other := range all {
		if other != a {
			other.otherActiveAt.Store(int64(now))
		}
	}
}

// GetTime returns about when the account has sent its last request, or 0.
func (a *Activity) GetTime() time.Duration { return time.Duration(a.activeAt.Load()) }

// HasCompetitor reports whether another account has sent a request within period before this one's last.
func (a *Activity) HasCompetitor(period time.Duration) bool {
	otherActiveAt := time.Duration(a.otherActiveAt.Load())
	return otherActiveAt != 0 && a.GetTime()-otherActiveAt < period
}

// GetMaxDelay returns the wait after which the account's requests are late.
func (a *Activity) GetMaxDelay() time.Duration {
	if a.HasCompetitor(delaySharingPeriod) {
		return MaxSharedDelay
	}
	return MaxSoleDelay
}

// DescribeRefusal names the cause of refusing the account's late requests. server names what has delayed them.
func (a *Activity) DescribeRefusal(server string) string {
	if a.GetMaxDelay() == MaxSoleDelay {
		return "the " + server + " is too slow for the rate of requests; no other account is using it"
	}
	return "the account exceeds its share of the " + server
}
