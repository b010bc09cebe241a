package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/replication/protocol"
)

func applyRecord(t *testing.T, r *ReplicaRuntime, key string, frameTime time.Time) {
	t.Helper()
	var builder writeset.Builder
	builder.PutRecord([]byte(key), []byte("record"))
	builder.EndTransaction()
	f := frame.Build(r.log.Last(), frame.Header{Kind: frame.KindTransactions, Epoch: 1, Count: 1, Time: frameTime}, builder.Bytes())
	requireNoError(t, r.log.Append(f))
	requireNoError(t, r.log.Sync())
	requireNoError(t, r.engine.Apply([]frame.Frame{f}))
}

func TestSteadyClockWithoutSavedReadingStartsAtLastRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, recordTime := vfs.NewMem(), time.Now().Add(-100*24*time.Hour)
		first := openRuntime(t, sizedFS{disk}, "/", "voter", nil)
		applyRecord(t, first, "payment", recordTime)
		first.stop(nil)
		requireNoError(t, first.close())
		requireNoError(t, first.host.directory.Close())

		if steady := startDiskTasks(t, disk, "voter").host.shardClock.Read().Steady; steady.Sub(recordTime).Abs() > time.Minute {
			t.Errorf("steady=%v, expected the record's time=%v and not the wall clock", steady, recordTime)
		}
	})
}

func TestEmptyVoterShowsNoSteadyClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if reading, _ := startDiskTasks(t, vfs.NewMem(), "voter").host.serveClock(nil); !reading.Steady.IsZero() {
			t.Errorf("reading=%+v, expected none: a majority of empty voters would outvote the one with the records", reading)
		}
	})
}

// advanceSteadyClock makes the wall clock of i slow by offset, as the other voters' readings would.
func advanceSteadyClock(r *ReplicaRuntime, offset time.Duration) {
	reading := shardclock.Reading{Wall: time.Now().Add(offset), Steady: time.Now().Add(offset)}
	sample := shardclock.Sample{Reading: reading, ReceivedAt: time.Now()}
	r.host.shardClock.EndExchange(time.Now(), []shardclock.Sample{sample, sample}, true)
}

func TestSlowWallClockSkipsNoYoungRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const offset = 2 * time.Hour
		disk := vfs.NewMem()
		first := openRuntime(t, sizedFS{disk}, "/", "voter", nil)
		applyRecord(t, first, "young", time.Now().Add(offset))
		first.stop(nil)
		requireNoError(t, first.close())
		requireNoError(t, first.host.directory.Close())

		r := startDiskTasks(t, disk, "voter")
		applyRecord(t, r, "stamped by a slow clock", time.Now())
		advanceSteadyClock(r, offset)
		if horizon := r.findSequenceHorizon(r.host.shardClock.Now().Earliest.Add(-time.Hour)); horizon != 0 {
			t.Errorf("horizon=%d, expected that no record expires", horizon)
		}
	})
}

func TestWinnerStampsRecordsWithItsVotersTime(t *testing.T) {
	runShardTest(t, func(s *testShard, primary *testVoter, others []*testVoter) {
		const offset = 2 * time.Hour
		slow := others[0]
		for _, v := range append(others[1:], primary) {
			advanceSteadyClock(v.ReplicaRuntime, offset)
		}
		s.waitUntil("the switchover", func() bool {
			primary.step(func(replica *protocol.Replica) { _, _ = replica.StartSwitchover(slow.host.NodeID) }) // It is refused until the target is caught up.
			return slow.getProgress().Accepting
		})
		if lead := time.Until(slow.host.shardClock.Now().Latest); lead < offset-time.Minute {
			t.Errorf("the new primary stamps records lead=%v ahead of its slow clock, expected %v", lead, offset)
		}
	})
}

func TestOnlyFirstClockExchangeSkipsSilentVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &Host{shardClock: shardclock.New(time.Now, time.Time{})}
		voters := []topology.NodeSpec{{AdminAddress: "fast"}, {AdminAddress: "slow"}, {AdminAddress: "silent"}, {AdminAddress: "silent"}}
		delays := map[string]time.Duration{"fast": time.Millisecond, "slow": 10 * time.Millisecond, "silent": time.Hour}
		readClock := func(ctx context.Context, address string) (shardclock.Reading, error) {
			select {
			case <-time.After(delays[address]):
				return shardclock.Reading{Wall: time.Now(), Steady: time.Now()}, nil
			case <-ctx.Done():
				return shardclock.Reading{}, ctx.Err()
			}
		}
		for _, expected := range []time.Duration{delays["slow"], memberTimeout} {
			startedAt := time.Now()
			h.exchangeClocks(t.Context(), voters, readClock, true)
			if duration, earliest := time.Since(startedAt), h.shardClock.Now().Earliest; duration != expected || earliest.IsZero() {
				t.Errorf("the exchange took duration=%v and gave earliest=%v, expected %v and a time", duration, earliest, expected)
			}
		}
	})
}

func TestSilentOrSlowVotersSetNoClockBack(t *testing.T) {
	for name, test := range map[string]struct {
		delays      []time.Duration
		expectedLag time.Duration
	}{
		"silent": {[]time.Duration{0, 0, 0, time.Hour}, 0},
		"slow":   {[]time.Duration{time.Second, time.Second, time.Second, time.Second}, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			h := &Host{shardClock: shardclock.New(time.Now, time.Time{})}
			var voters []topology.NodeSpec
			for _, delay := range test.delays {
				voters = append(voters, topology.NodeSpec{AdminAddress: delay.String()})
			}
			readClock := func(ctx context.Context, address string) (shardclock.Reading, error) {
				delay, _ := time.ParseDuration(address)
				if reading := (shardclock.Reading{Wall: time.Now(), Steady: time.Now()}); wakeup.Sleep(ctx, delay) {
					return reading, nil
				}
				return shardclock.Reading{}, ctx.Err()
			}
			for range 2 {
				h.exchangeClocks(t.Context(), voters, readClock, true)
			}
			if steadyLag, lag := time.Since(h.shardClock.Read().Steady), time.Since(h.shardClock.Now().Earliest); steadyLag != 0 || lag != test.expectedLag {
				t.Errorf("case=%s has steady_lag=%v and earliest_lag=%v, expected 0 and %v", name, steadyLag, lag, test.expectedLag)
			}
		})
	}
}
