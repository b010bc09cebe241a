package shardclock

import (
	"testing"
	"testing/synctest"
	"time"
)

const (
	voterCount = 5
	day        = 24 * time.Hour
)

// voters runs on the clock of testing/synctest, which is the true time.
type voters struct {
	t       *testing.T
	offsets [voterCount]time.Duration
	clocks  [voterCount]*Clock
}

func runVoters(t *testing.T, offsets [voterCount]time.Duration, test func(v *voters)) {
	synctest.Test(t, func(t *testing.T) {
		v := &voters{t: t, offsets: offsets}
		for index := range voterCount {
			v.startVoter(index, time.Time{})
		}
		test(v)
	})
}

func (v *voters) startVoter(index int, saved time.Time) {
	v.clocks[index] = New(func() time.Time { return time.Now().Add(v.offsets[index]) }, saved)
}

// exchangeReadings lets duration pass, and then synchronizes the first connectedCount voters.
func (v *voters) exchangeReadings(duration time.Duration, connectedCount int) {
	time.Sleep(duration)
	for _, clock := range v.clocks[:connectedCount] {
		var others []Reading
		for _, other := range v.clocks[:connectedCount] {
			if other != clock {
				others = append(others, other.Read())
			}
		}
		clock.Synchronize(others, voterCount)
	}
}

// expectInterval compares the bounds of voter 0 with offsets from the true time.
func (v *voters) expectInterval(earliest, latest time.Duration) {
	v.t.Helper()
	if now := v.clocks[0].Now(); time.Until(now.Earliest) != earliest || time.Until(now.Latest) != latest {
		v.t.Errorf("interval = [%v, %v], expected [%v, %v]", time.Until(now.Earliest), time.Until(now.Latest), earliest, latest)
	}
}

func TestMinorityOfFastClocksAgesNothing(t *testing.T) {
	runVoters(t, [voterCount]time.Duration{100 * day, 100 * day}, func(v *voters) {
		if v.exchangeReadings(time.Second, 2); !v.clocks[0].Now().Earliest.IsZero() {
			t.Error("two of five voters have bounded the time")
		}
		for _, connectedCount := range []int{3, 4, 5} {
			v.exchangeReadings(365*day, connectedCount)
			v.expectInterval(0, 100*day)
		}
	})
}

func TestSlowClockStampsNothingAsOld(t *testing.T) {
	runVoters(t, [voterCount]time.Duration{-100 * day}, func(v *voters) {
		v.exchangeReadings(time.Second, 4)
		v.expectInterval(0, 0)
	})
}

func TestJumpOfAllClocksIsOnlySlewed(t *testing.T) {
	for jump, expected := range map[time.Duration][2]time.Duration{100 * day: {time.Minute, 100 * day}, -100 * day: {-100 * day, -time.Minute}} {
		runVoters(t, [voterCount]time.Duration{}, func(v *voters) {
			for index, clock := range v.clocks {
				v.offsets[index] = jump
				v.startVoter(index, clock.Read().Steady)
			}
			v.exchangeReadings(10*time.Minute, voterCount)
			v.expectInterval(expected[0], expected[1])
			clear(v.offsets[:])
			v.exchangeReadings(10*time.Minute, voterCount)
			v.expectInterval(0, 0)
		})
	}
}

func TestRollingRestartLosesNoTime(t *testing.T) {
	runVoters(t, [voterCount]time.Duration{}, func(v *voters) {
		for index := range voterCount {
			saved := v.clocks[index].Read().Steady
			time.Sleep(day)
			v.startVoter(index, saved)
			v.exchangeReadings(time.Second, voterCount)
		}
		v.expectInterval(0, 0)
	})
}

func TestStoppedShardCatchesUp(t *testing.T) {
	runVoters(t, [voterCount]time.Duration{}, func(v *voters) {
		for index := range voterCount {
			v.startVoter(index, time.Now().Add(-time.Hour))
		}
		v.exchangeReadings(5*time.Hour, voterCount)
		v.expectInterval(-30*time.Minute, 0)
		v.exchangeReadings(6*time.Hour, voterCount)
		v.expectInterval(0, 0)
	})
}

func TestSlowClockStampsNothingAsOldWithBareMajority(t *testing.T) {
	runVoters(t, [voterCount]time.Duration{-100 * day}, func(v *voters) {
		v.exchangeReadings(time.Second, 3)
		time.Sleep(time.Minute)
		v.expectInterval(-100*day, 0)
	})
}

func TestSlowClockStampsNothingAsOldWhileSteadyClocksAreBehind(t *testing.T) {
	runVoters(t, [voterCount]time.Duration{-2 * time.Hour}, func(v *voters) {
		for index := range voterCount {
			v.startVoter(index, time.Now().Add(-2*time.Hour))
		}
		v.exchangeReadings(0, voterCount)
		v.expectInterval(-2*time.Hour, 0)
	})
}

func TestVoteCorrectsSlowWinnerAndSpreadsNoFastClock(t *testing.T) {
	runVoters(t, [voterCount]time.Duration{-2 * time.Hour, 0, day}, func(v *voters) {
		for index := range voterCount {
			v.startVoter(index, time.Now().Add(-2*time.Hour))
		}
		if v.clocks[0].RaiseLatest(v.clocks[1].GetStampBound()); time.Until(v.clocks[0].Now().Latest) != 0 {
			t.Errorf("latest=%v, expected the true time", v.clocks[0].Now().Latest)
		}
		if v.exchangeReadings(0, voterCount); time.Until(v.clocks[2].GetStampBound()) != 0 {
			t.Errorf("the fast voter has stamp_bound=%v, expected the true time", v.clocks[2].GetStampBound())
		}
	})
}

func TestFirstPrimaryStartsAtTheTimeOfTheMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, offset := range []time.Duration{-day, day} {
			clock := NewUnstarted(func() time.Time { return time.Now().Add(offset) })
			clock.CompareWallClocks([]time.Time{time.Now(), time.Now(), time.Now()}, voterCount)
			if clock.Start(); time.Until(clock.Read().Steady) != 0 {
				t.Errorf("offset=%v: steady=%v, expected the true time", offset, clock.Read().Steady)
			}
		}
	})
}

func TestDeadlineIsNeitherEarlyNorLate(t *testing.T) {
	const timeout, step = time.Hour, 100 * time.Millisecond
	for name, test := range map[string]struct {
		offsets  [voterCount]time.Duration
		downtime time.Duration
	}{
		"right clocks": {}, "fast primary": {offsets: [voterCount]time.Duration{day}}, "slow primary": {offsets: [voterCount]time.Duration{-day}}, "after a stop": {downtime: day},
	} {
		runVoters(t, test.offsets, func(v *voters) {
			for index := range voterCount {
				v.startVoter(index, time.Now().Add(-test.downtime))
			}
			v.exchangeReadings(time.Second, voterCount)
			startedAt, deadline := time.Now(), v.clocks[0].Now().ComputeDeadline(timeout)
			for v.exchangeReadings(timeout-step, voterCount); v.clocks[0].Now().Earliest.Before(deadline); {
				v.exchangeReadings(step, voterCount)
			}
			if elapsed := time.Since(startedAt); elapsed < timeout || elapsed > timeout+maxSteadyDrift+step {
				t.Errorf("case=%q reaches its deadline after elapsed=%v, expected %v", name, elapsed, timeout)
			}
		})
	}
}
