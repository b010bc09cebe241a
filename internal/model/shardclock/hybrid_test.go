package shardclock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestHybridClockFollowsOnlyBoundedLeads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var wallOffset time.Duration
		clock := New(func() time.Time { return time.Now().Add(wallOffset) }, time.Time{})
		expectLead := func(cause string, expected time.Duration) {
			t.Helper()
			if lead := time.Until(clock.ReadHybrid()); lead != expected {
				t.Errorf("lead=%v after %s, expected %v", lead, cause, expected)
			}
		}
		clock.ObserveHybrid(time.Now().Add(-time.Second))
		expectLead("an earlier time", 0)
		clock.ObserveHybrid(time.Now().Add(MaxHybridLead))
		expectLead("a time beyond the limit", 0)
		clock.ObserveHybrid(time.Now().Add(MaxHybridLead - 1))
		expectLead("a time at the limit", MaxHybridLead)
		if latest := clock.Now().Latest; !latest.Equal(time.Now()) {
			t.Errorf("latest=%v, expected that another shard's time does not stamp records", latest)
		}
		time.Sleep(MaxHybridLead)
		expectLead("the wall clock has caught up", 0)

		wallOffset = time.Second
		expectLead("a short jump", time.Second)
		wallOffset = 0
		expectLead("the end of a short jump", time.Second)

		wallOffset = time.Hour
		expectLead("a long jump", time.Hour)
		wallOffset = 0
		expectLead("the end of a long jump", 0)

		wallOffset = time.Hour
		expectLead("another long jump", time.Hour)
		wallOffset = 0
		clock.ObserveHybrid(time.Now().Add(2 * time.Second))
		expectLead("the end of a long jump, and a message", 2*time.Second+1)
	})
}
