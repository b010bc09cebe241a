package executor

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/serving/executor/executortest"
)

// maxHoldDelay is how long after its timeout a hold may still count, if no time is lost in a failover.
const maxHoldDelay = 1300 * time.Millisecond

// holdFixture has an account, and a node that commits everything at once.
type holdFixture struct {
	*fixture
	version shard.FormatVersion
}

func runWithAccount(t *testing.T, version shard.FormatVersion, test func(f *holdFixture)) {
	runOnPrimary(t, func(base *fixture) {
		f := &holdFixture{base, version}
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		f.exchangeClocks(0, 0)
		f.setVersion(version)
		f.expectPrefix("ACCOUNT.OPEN {a}x CURRENCY EUR FLOOR -10", "[ok")
		test(f)
	})
}

func (f *holdFixture) setVersion(version shard.FormatVersion) {
	f.version = version
	f.Update(func(progress *shard.Progress) { progress.FormatVersion = version })
	synctest.Wait()
}

// promote makes the node the primary of epoch, which it enters with the fixture's format version.
func (f *holdFixture) promote(epoch gtid.Epoch) {
	f.Follow(epoch, executortest.NodeID)
	f.setVersion(f.version)
	f.Update(func(progress *shard.Progress) { progress.LeaderEpoch, progress.Accepting = epoch, true })
	synctest.Wait()
}

// exchangeClocks gives the node the readings of two other voters, whose steady clocks have these offsets.
func (f *holdFixture) exchangeClocks(offsets ...time.Duration) {
	var readings []shardclock.Reading
	for _, offset := range offsets {
		readings = append(readings, shardclock.Reading{Wall: time.Now().Add(max(offset, 0)), Steady: time.Now().Add(offset)})
	}
	f.executor.shardClock.Synchronize(readings, 3)
}

// restartVoters stops all voters for outage, by which their steady clocks then are behind. The node leads epoch 2.
func (f *holdFixture) restartVoters(outage time.Duration) {
	f.Depose()
	time.Sleep(outage)
	f.executor.monitor.mutex.Lock()
	f.executor.monitor.arrivals = arrivalRing{}
	f.executor.monitor.mutex.Unlock()
	f.exchangeClocks(-outage, -outage)
	f.promote(2)
	time.Sleep(time.Second)
}

func (f *holdFixture) expectPrefix(request, prefix string) {
	f.t.Helper()
	if reply := f.execute(request)[0]; !strings.HasPrefix(reply, prefix) {
		f.t.Fatalf("request=%q has reply=%q, expected prefix=%q", request, reply, prefix)
	}
}

// expectTimeoutAt checks both bounds of the hold at key.
func (f *holdFixture) expectTimeoutAt(key string, deadline time.Time) {
	f.t.Helper()
	time.Sleep(time.Until(deadline) - time.Millisecond)
	f.expectPrefix("HGET "+key+" status", "held")
	time.Sleep(maxHoldDelay)
	f.expectPrefix("HGET "+key+" status", "expired")
}

// The hold has its deadline from steady clocks that were stopped for 45 s. The next primary has been cut off, or has other voters, and so its own were not.
func TestHoldOutlastsJumpOfSteadyClocks(t *testing.T) {
	for _, version := range []shard.FormatVersion{shard.FormatVersion5, shard.FormatVersion6} {
		runWithAccount(t, version, func(f *holdFixture) {
			f.restartVoters(45 * time.Second)
			f.expectPrefix("HOLD {a}h {a}x 1 TIMEOUT 30000", "[ok")
			deadline := time.Now().Add(30 * time.Second)
			f.Follow(3, "other")
			synctest.Wait()
			f.exchangeClocks(0, 0)
			f.promote(4)
			f.exchangeClocks(0, 0)
			time.Sleep(time.Until(deadline) - time.Millisecond)
			f.expectPrefix("HGET {a}h status", "held")
		})
	}
}

// One voter has restarted long before the other, and the third is down.
func TestHoldEndsOnTimeWhileSteadyClocksDiffer(t *testing.T) {
	runWithAccount(t, shard.FormatVersion6, func(f *holdFixture) {
		f.Depose()
		f.exchangeClocks(30*time.Second, 30*time.Second)
		f.promote(2)
		f.exchangeClocks(-30 * time.Second)
		f.expectPrefix("HOLD {a}h {a}x 1 TIMEOUT 1000", "[ok")
		f.expectTimeoutAt("{a}h", time.Now().Add(time.Second))
	})
}

func TestHoldAgesThroughFailovers(t *testing.T) {
	runWithAccount(t, shard.FormatVersion6, func(f *holdFixture) {
		f.expectPrefix("HOLD {a}h {a}x 1 TIMEOUT 60000", "[ok")
		deadline := time.Now().Add(time.Minute)
		for epoch := gtid.Epoch(2); epoch < 12; epoch++ {
			time.Sleep(900 * time.Millisecond)
			f.Depose()
			time.Sleep(3 * time.Second)
			f.promote(epoch)
		}
		f.expectTimeoutAt("{a}h", deadline)
	})
}

func TestHoldsKeepTheirTimeoutsThroughActivation(t *testing.T) {
	runWithAccount(t, shard.FormatVersion5, func(f *holdFixture) {
		f.expectPrefix("HOLD {a}old {a}x 1 TIMEOUT 20000", "[ok")
		deadline := time.Now().Add(20 * time.Second)
		f.Depose()
		time.Sleep(5 * time.Second)
		f.version = shard.FormatVersion6
		f.promote(2)
		time.Sleep(time.Second)
		f.exchangeClocks(0, 0)
		time.Sleep(time.Second)
		f.expectPrefix("HOLD {a}new {a}x 1 TIMEOUT 20000", "[ok")
		f.exchangeClocks(time.Hour, time.Hour)
		f.expectTimeoutAt("{a}old", deadline)
		f.expectTimeoutAt("{a}new", deadline.Add(7*time.Second))
	})
}

func TestOnlyFrameOfSameEpochBoundsBuildTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ring arrivalRing
		ring.record(gtid.GTID{Epoch: 1, Sequence: 5})
		ring.record(gtid.GTID{Epoch: 2, Sequence: 9})
		time.Sleep(time.Second)
		if bound := ring.findBuildBound(gtid.GTID{Epoch: 1, Sequence: 7}); !bound.IsZero() {
			t.Errorf("bound=%v, expected none: the primary of epoch 1 may still be building frames", bound)
		}
		arrivedAt := time.Now()
		for sequence := range gtid.Sequence(1000) {
			ring.record(gtid.GTID{Epoch: 1, Sequence: 7 + sequence})
			time.Sleep(time.Millisecond)
		}
		if delay := ring.findBuildBound(gtid.GTID{Epoch: 1, Sequence: 7}).Sub(arrivedAt); delay < 0 || delay > arrivalResolution {
			t.Errorf("the bound is delay=%v after the arrival, expected 0 to %v", delay, arrivalResolution)
		}
	})
}

func TestExhaustedDiskStopsLedgerClock(t *testing.T) {
	runWithAccount(t, shard.FormatVersion6, func(f *holdFixture) {
		f.expectPrefix("HOLD {a}old {a}x 1 TIMEOUT 1000", "[ok")
		var isFull atomic.Bool
		f.executor.checkSpace = func() error {
			if isFull.Load() {
				return ErrNoSpaceForRemovals
			}
			return nil
		}
		f.Commit() // Its report orders that write before the executor's next step.
		isFull.Store(true)
		frameCount := f.GetFrameCount()
		time.Sleep(time.Minute + 100*time.Millisecond)
		if f.expectPrefix("GET {a}x", "0"); f.GetFrameCount() != frameCount {
			t.Errorf("frame_count=%d, expected %d on an exhausted disk", f.GetFrameCount(), frameCount)
		}
		isFull.Store(false)
		f.expectPrefix("HOLD {a}new {a}x 1 TIMEOUT 5000", "[ok")
		f.expectPrefix("HGET {a}old status", "expired")
		f.expectTimeoutAt("{a}new", time.Now().Add(5*time.Second))
	})
}

// The primary goes on writing the clock after it is cut off. Its successor gets those frames only when the partition ends.
func TestHoldAgesThroughPartition(t *testing.T) {
	runWithAccount(t, shard.FormatVersion6, func(f *holdFixture) {
		f.expectPrefix("HOLD {a}h {a}x 1 TIMEOUT 80000", "[ok")
		deadline := time.Now().Add(80 * time.Second)
		for epoch := gtid.Epoch(2); epoch < 7; epoch++ {
			time.Sleep(2100 * time.Millisecond)
			cutAt := time.Now()
			f.SetBehavior(executortest.Behavior{})
			time.Sleep(time.Second)
			f.Depose()
			time.Sleep(10 * time.Second)
			f.executor.monitor.mutex.Lock()
			lateCount := 0
			for index, recorded := range f.executor.monitor.arrivals.arrivals {
				if recorded.at.After(cutAt) {
					f.executor.monitor.arrivals.arrivals[index].at = time.Now()
					lateCount++
				}
			}
			f.executor.monitor.mutex.Unlock()
			if lateCount < 2 {
				t.Fatalf("late_count=%d, expected several writes of the clock after the cut", lateCount)
			}
			f.SetBehavior(executortest.Behavior{IsAutomatic: true})
			f.promote(epoch)
		}
		f.expectTimeoutAt("{a}h", deadline)
	})
}
