package election

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/gtid"
)

// tickUntilDue returns how long a primary that is slow in every period-th tick stays, up to an hour.
func tickUntilDue(stepDown *SlownessMonitor, period int, processorCount float64) (elapsed time.Duration) {
	for index := 0; !stepDown.IsDue(testTimeout) && elapsed < time.Hour; index++ {
		elapsed += testTick
		var latency Latency
		if index%period == 0 {
			latency.Serving = time.Second
		}
		stepDown.Tick(testTick, testTimeout, Performance{Latency: latency, ProcessorTime: time.Duration(stepDown.usage.total) + time.Duration(processorCount*float64(testTick))})
	}
	return elapsed
}

func TestStepDown(t *testing.T) {
	testCases := []struct {
		name                     string
		period                   int
		processorCount           float64
		minExpected, maxExpected time.Duration
	}{
		{"slow at its usual load", 1, 1, 2 * testTimeout, 2 * testTimeout},
		{"slow half of the time", 2, 1, 4 * testTimeout, 6 * testTimeout},
		{"rarely slow", 10, 1, time.Hour, time.Hour},
		{"overloaded", 1, 4, 2 * time.Second, 4 * time.Second},
	}
	for _, testCase := range testCases {
		stepDown := SlownessMonitor{usage: rateMeter{recent: 1, usual: 1, total: 1, usualWindow: loadWindow}}
		if actual := tickUntilDue(&stepDown, testCase.period, testCase.processorCount); actual < testCase.minExpected || actual > testCase.maxExpected {
			t.Errorf("%s: the primary stays for %s, expected %s to %s", testCase.name, actual, testCase.minExpected, testCase.maxExpected)
		}
	}
}

func TestSlightlySlowPrimaryStaysLonger(t *testing.T) {
	for latency, expected := range map[time.Duration]time.Duration{
		testTimeout * 5 / 4: 8 * testTimeout, 2 * testTimeout: 2 * testTimeout, Unavailable: 2 * testTimeout,
	} {
		var stepDown SlownessMonitor
		for !stepDown.IsDue(testTimeout) {
			stepDown.Tick(testTick, testTimeout, Performance{Latency: Latency{Serving: latency}})
		}
		if stepDown.leaderDuration != expected {
			t.Errorf("a primary with latency=%s stays for %s, expected %s", latency, stepDown.leaderDuration, expected)
		}
	}
}

func TestCommitWaitCountsOnlyAtReducedThroughput(t *testing.T) {
	for commitsPerTick, expected := range map[gtid.Sequence]bool{100: true, 200: false, 2000: false} {
		var stepDown SlownessMonitor
		var performance Performance
		for range 100 {
			performance.Commit += 200
			stepDown.Tick(testTick, testTimeout, performance)
		}
		for range 40 {
			performance.Commit, performance.CommitWait = performance.Commit+commitsPerTick, time.Second
			stepDown.Tick(testTick, testTimeout, performance)
		}
		if actual := stepDown.IsDue(testTimeout); actual != expected {
			t.Errorf("is_due=%t at commits_per_tick=%d after 200, expected %t", actual, commitsPerTick, expected)
		}
	}
}

func TestMinimumTenureEndsOnceSuccessorIsFast(t *testing.T) {
	var stepDown SlownessMonitor
	stepDown.Restart(8 * time.Second)
	if actual := tickUntilDue(&stepDown, 1, 0); actual != 8*time.Second || stepDown.GetNextMinLeaderDuration() != 16*time.Second {
		t.Errorf("tenure=%s next_tenure=%s, expected 8s and 16s", actual, stepDown.GetNextMinLeaderDuration())
	}
	stepDown.Restart(8 * time.Second)
	stepDown.Tick(RecoveryDuration, testTimeout, Performance{})
	if actual := tickUntilDue(&stepDown, 1, 0); actual != 2*testTimeout {
		t.Errorf("a successor that was fast stays slow for %s, expected %s", actual, 2*testTimeout)
	}
}

func TestEstimateCommit(t *testing.T) {
	var roundTrips RoundTrips
	configuration := newMembership("a", "b", "c").Current
	expectEstimate := func(now, expected time.Duration) {
		t.Helper()
		if actual := roundTrips.EstimateCommit(configuration, now, false); actual != expected {
			t.Errorf("at time=%s EstimateCommit = %s, expected %s", now, actual, expected)
		}
	}
	roundTrips.RecordPing("b", 0)
	roundTrips.RecordPing("c", 0)
	expectEstimate(1, Unavailable)
	roundTrips.RecordAnswer("b", 0, 2, 0)
	expectEstimate(50, 2)
	roundTrips.RecordPing("b", 50)
	roundTrips.RecordPing("b", 70)
	expectEstimate(90, 40)
}

func TestLagMeter(t *testing.T) {
	var meter LagMeter
	for _, step := range []struct {
		now               time.Duration
		issued, completed uint64
		expected          time.Duration
	}{{0, 5, 0, 0}, {30, 9, 4, 30}, {40, 9, 5, 40}, {45, 9, 9, 5}, {100, 9, 9, 0}} {
		meter.Observe(step.now, step.issued, step.completed)
		if actual := meter.Get(step.now); actual != step.expected {
			t.Errorf("after %+v lag=%s", step, actual)
		}
	}
}

func TestBacklogReportsTheAgeOfItsOldestItem(t *testing.T) {
	var backlog Backlog
	for _, step := range []struct {
		nowMs             int
		issued, completed uint64
		expectedMs        int64
	}{{0, 1, 0, 0}, {5, 2, 0, 5}, {10, 3, 0, 10}, {20, 4, 1, 15}, {40, 4, 2, 30}, {50, 4, 4, 0}} {
		now := time.Duration(step.nowMs) * time.Millisecond
		if backlog.Observe(now, step.issued, step.completed); backlog.GetAge(now).Milliseconds() != step.expectedMs {
			t.Errorf("after %+v age=%s", step, backlog.GetAge(now))
		}
	}
}

// Otherwise a voter whose disk has just stalled would pass for a fast successor, and blame its leader for a missing frame.
func TestSyncLagIncludesPresentSync(t *testing.T) {
	var health Health
	health.ObserveLog(0, 1, 0)
	health.ObserveLog(time.Millisecond, 2, 1)
	if lag := health.GetSyncLag(41 * time.Millisecond); lag != 40*time.Millisecond {
		t.Errorf("GetSyncLag() = %v, expected the 40ms for which sequence=2 has waited", lag)
	}
}
